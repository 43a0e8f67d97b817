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
	connection, err := transport.Dial(address, tables.security, transport.WorkerProtocol)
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
	if tables.learned = tables.directory.ListLearned(); slices.Equal(previous, tables.learned) {
		return
	}
	tables.watches = slices.DeleteFunc(tables.watches, func(watch *tableWatch) bool {
		isForgotten := watch.isLearned && !slices.Contains(tables.learned, watch.server.address)
		if isForgotten {
			watch.end()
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

func (tables *watchedTables) publishServers() {
	var servers []*server
	for _, watch := range tables.watches {
		servers = append(servers, watch.server)
	}
	tables.router.servers.Store(&servers)
}
