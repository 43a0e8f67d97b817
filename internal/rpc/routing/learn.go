package routing

import (
	"context"
	"fmt"
	"log/slog"
	"slices"

	"outstep/internal/rpc/transport"
)

// addWatch dials address and follows its tables. It requires the mutex, and a call of publishServers afterwards.
func (tables *watchedTables) addWatch(address string, isLearned bool) error {
	connection, err := transport.Dial(address, tables.security, transport.WorkerProtocol, tables.clusterID.Load)
	if err != nil {
		return fmt.Errorf("server %q: %w", address, err)
	}
	ctx, cancel := context.WithCancel(tables.router.ctx)
	context.AfterFunc(ctx, connection.Close)
	watch := &tableWatch{server: &server{address: address, connection: connection}, isLearned: isLearned, end: cancel}
	tables.watches = append(tables.watches, watch)
	go tables.maintainWatch(ctx, watch)
	return nil
}

// updateLearned makes the learned watches those of the directory. It requires the mutex.
func (tables *watchedTables) updateLearned() {
	previous := tables.learned
	tables.learned = tables.directory.ListLearned()
	if slices.Equal(previous, tables.learned) {
		return
	}
	tables.watches = slices.DeleteFunc(tables.watches, func(watch *tableWatch) bool {
		isForgotten := watch.isLearned && !slices.Contains(tables.learned, watch.server.address)
		if isForgotten {
			watch.end()
			tables.directory.RecordFailure(watch.server.address)
		}
		return isForgotten
	})
	for _, address := range tables.learned {
		if slices.Contains(previous, address) {
			continue
		}
		if err := tables.addWatch(address, true); err != nil {
			slog.Warn("cannot use a learned address", "error", err)
		}
	}
	tables.publishServers()
	slog.Info("the cluster's servers have changed", "learned_addresses", tables.learned)
}

// applyClusterChoice makes exactly the servers of the directory's cluster usable. It requires the mutex.
func (tables *watchedTables) applyClusterChoice() {
	clusterID := tables.directory.GetClusterID()
	previousID := tables.clusterID.Swap(clusterID)
	hasSwitched := previousID != 0 && previousID != clusterID
	if hasSwitched {
		clear(tables.commits)
		slog.Warn("switching to the cluster that now has all servers of the previous one",
			"previous_cluster", previousID, "cluster", clusterID)
	}
	for _, watch := range tables.watches {
		isForeign := watch.table != nil && watch.table.GetClusterId() != clusterID
		watch.isIgnored = isForeign || tables.directory.IsRemoved(watch.server.address)
		if isForeign || hasSwitched {
			watch.server.nodeID.Store(0) // No path leads through a server without an id.
			watch.server.failLinks(errOtherCluster)
		}
		if watch.table != nil && !isForeign {
			watch.server.nodeID.Store(watch.table.GetNodeId())
		}
		if otherID := watch.table.GetClusterId(); isForeign && otherID != 0 && otherID != watch.loggedClusterID {
			watch.loggedClusterID = otherID
			slog.Warn("ignoring a server of another cluster; to work for that cluster, restart this worker",
				"address", watch.server.address, "other_cluster", otherID, "cluster", clusterID)
		}
	}
}

func (tables *watchedTables) publishServers() {
	var servers []*server
	for _, watch := range tables.watches {
		servers = append(servers, watch.server)
	}
	tables.router.servers.Store(&servers)
}
