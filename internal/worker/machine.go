package worker

import (
	"fmt"
	"os"

	"outstep/internal/world"
)

// getMachineName identifies the process's loopback interface. Cloned machines can share a host name, and one
// machine can have several network namespaces. Only Linux tells those apart; elsewhere both reads fail.
func getMachineName() string {
	host, _ := os.Hostname()
	bootID, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	namespace, _ := os.Readlink("/proc/self/ns/net")
	return fmt.Sprintf("%+q %x", host, world.ComputeDigest(append(bootID, namespace...)))
}
