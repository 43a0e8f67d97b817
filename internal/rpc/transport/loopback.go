package transport

import (
	"os"
	"sync"

	"github.com/cespare/xxhash/v2"
)

// GetLoopbackID returns equal values in processes that share a loopback interface, or 0 if /proc is unreadable.
// The boot id tells kernels apart, and the inode of the network namespace the containers of one kernel.
var GetLoopbackID = sync.OnceValue(func() uint64 {
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return 0
	}
	namespace, err := os.Readlink("/proc/self/ns/net")
	if err != nil {
		return 0
	}
	return xxhash.Sum64String(string(bootID) + namespace)
})
