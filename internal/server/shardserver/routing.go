package shardserver

import (
	"time"

	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/rpc"
)

const (
	// Up to maxWitnessCount workers get a table whenever its commits have advanced, at most once in commitInterval.
	// One that outlives a rollback is enough to reveal it.
	maxWitnessCount = 16
	commitInterval  = 100 * time.Millisecond
)

func (server *server) WatchRouting(evidence *pb.ClusterEvidence, stream rpc.ShardService_WatchRoutingServer) error {
	server.host.HandleEvidence(evidence)
	var sent *pb.Routing
	var ticks <-chan time.Time
	witnessSlots := server.witnessSlots
	defer func() {
		if witnessSlots == nil {
			<-server.witnessSlots
		}
	}()
	filter := newCommitFilter(evidence, func(shard int32) error {
		return server.shards[shard].group.WaitReadBarrier(stream.Context())
	})
	for {
		shared, changed := server.host.GetRouting()
		table := proto.CloneOf(shared)
		table.Commits = filter.removeUnconfirmed(server.host.ListCommits())
		if !proto.Equal(table, sent) {
			if err := stream.Send(table); err != nil {
				return err
			}
			sent = table
		}
		select {
		case <-changed:
		case <-ticks:
		case result := <-filter.barrierResults:
			filter.recordBarrier(result)
		case witnessSlots <- struct{}{}:
			witnessSlots, ticks = nil, time.Tick(commitInterval)
		case <-stream.Context().Done():
			return convertError(stream.Context().Err())
		}
	}
}
