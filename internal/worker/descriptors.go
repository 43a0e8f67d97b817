package worker

import (
	"fmt"

	"outstep/internal/filelimit"
	"outstep/internal/rpc/transport"
)

// processFileCount covers the standard streams, the poller, certificates and name resolution.
const processFileCount = 16

// learnedFileCount spare descriptors are reserved for servers that the worker discovers after its start. Idle model
// connections may use the rest.
const learnedFileCount = 32 * transport.SocketsPerWorker

// countSpareFiles returns the number of file descriptors that remain with every slot in a call.
func countSpareFiles(limit filelimit.Limit, config Config) (int, error) {
	requiredCount := processFileCount + len(config.Servers)*transport.SocketsPerWorker + config.SlotCount
	if requiredCount > int(limit) {
		return 0, fmt.Errorf("a worker with %d slots needs %d file descriptors, but %s",
			config.SlotCount, requiredCount, limit.Describe())
	}
	return int(limit) - requiredCount, nil
}
