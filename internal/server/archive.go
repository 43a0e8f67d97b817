package server

import (
	"outstep/internal/rpc"
	"outstep/internal/rpc/routing"
	"outstep/internal/server/archive"
	"outstep/internal/server/query"
	"outstep/internal/storage/replica"
	"outstep/internal/storage/store"
	"outstep/internal/world"
)

// newArchiveService returns nil without config.Archive. catalog is the handle of shard 0.
func newArchiveService(
	config Config, cluster *query.Cluster, catalog *replica.Handle[*store.Store], router *routing.Router,
) *archive.Service {
	if config.Archive == nil {
		return nil
	}
	return archive.New(archive.Config{
		Bucket: config.Archive, Cluster: cluster, GetLeadership: catalog.GetLeadership, Tuning: config.Tuning.Archive,
		GetLeader: func() rpc.ArchiveServiceClient {
			return rpc.NewArchiveServiceClient(router.GetLeaderConnection(0))
		},
		WasDeleted: func(uid world.RunUID) (wasDeleted bool) {
			if local, isServing := catalog.GetStateMachine(); isServing {
				wasDeleted, _ = local.WasDropped(uid) // The archiver asks again, and the store reports its damage.
			}
			return wasDeleted
		},
	})
}
