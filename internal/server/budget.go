package server

import (
	"log/slog"

	"outstep/internal/filelimit"
	"outstep/internal/rpc/transport"
	"outstep/internal/storage/store"
)

// resourceBudget divides a server's file descriptors and memory again whenever servers or replicas come and go.
type resourceBudget struct {
	limit    filelimit.Limit
	listener *transport.Listener
	// The first call of resize sets these.
	stores          *store.Resources
	cachedFileCount int
}

// resize is replica.Config.Resize.
func (budget *resourceBudget) resize(serverCount, replicaCount int) (maxReplicaCount int, err error) {
	files, err := divideFiles(budget.limit, serverCount, replicaCount)
	if budget.stores == nil {
		if err != nil {
			return 0, err
		}
		budget.stores = store.NewResources(replicaCount, files.cachedFileCount)
		budget.cachedFileCount = files.cachedFileCount
	}
	budget.stores.SetStoreCount(replicaCount)
	if err != nil {
		// Stopping would let one added server take down all the others.
		slog.Warn("this server is short of file descriptors and accepts no further replica", "cause", err)
		return 0, nil
	}
	// The file cache keeps its first size, so the clients make up the difference.
	excess := budget.cachedFileCount - files.cachedFileCount
	files.sockets.MaxClientCount -= excess
	files.sockets.MaxOpenCount -= excess
	budget.listener.SetLimits(files.sockets)
	return replicaCount + max(files.spareCount-budget.cachedFileCount, 0)/shardFileCount, nil
}
