package health

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/rpc/api"
)

func TestToleratedFailuresCountOnlyReadyVoters(t *testing.T) {
	type ids = []uint64
	three, five := ids{1, 2, 3}, ids{1, 2, 3, 4, 5}
	for name, test := range map[string]struct {
		desired, previous, voters, down, unready ids
		expectedStatus                           string
		expectedTolerance                        int
	}{
		"three replicas":        {three, nil, three, nil, nil, api.HealthHealthy, 1},
		"five replicas":         {five, nil, five, nil, nil, api.HealthHealthy, 2},
		"a spare is down":       {three, nil, three, ids{5}, nil, api.HealthDegraded, 1},
		"one of five is down":   {five, nil, five, ids{5}, nil, api.HealthDegraded, 1},
		"down and catching up":  {five, nil, five, ids{5}, ids{4}, api.HealthDegraded, 0},
		"two disks replaced":    {five, nil, three, nil, nil, api.HealthDegraded, 0},
		"another shard unready": {three, nil, three, nil, three, api.HealthDegraded, 0},
		"a majority is down":    {three, nil, three, ids{2, 3}, nil, api.HealthUnavailable, -1},
		"a learner is no voter": {ids{1, 2, 4}, three, three, ids{3}, nil, api.HealthDegraded, 0},
		"four voters in a move": {ids{1, 2, 4}, three, ids{1, 2, 3, 4}, nil, nil, api.HealthHealthy, 1},
		"growing to five":       {five, three, three, nil, nil, api.HealthDegraded, 1},
	} {
		view := &pb.ClusterHealth{Map: &pb.ClusterMap{
			ReplicaCount: int32(len(test.desired)),
			Shards:       []*pb.ShardPlacement{{NodeIds: test.desired, PreviousNodeIds: test.previous}},
			Servers:      []*pb.Server{{Id: 9, State: pb.ServerState_SERVER_STATE_REMOVED}},
		}}
		for _, id := range five {
			view.Map.Servers = append(view.Map.Servers, &pb.Server{Id: id})
			view.Servers = append(view.Servers, &pb.ServerHealth{
				Id: id, IsUp: !slices.Contains(test.down, id),
				Report: &pb.ServerReport{IsReady: !slices.Contains(test.unready, id)},
			})
		}
		route := &pb.ShardRoute{Leader: 1, Voters: test.voters}
		table := &pb.Routing{Shards: []*pb.ShardRoute{route}}
		health := AssessCluster(view, table, nil)
		require.Equal(t, test.expectedStatus, health.Status, name)
		require.Equal(t, test.expectedTolerance, health.ToleratedFailures, name)
		require.Equal(t, test.expectedStatus == api.HealthHealthy, len(health.Problems) == 0, name)
		require.Equal(t, min(len(test.previous), 1), health.CountMovingShards(), name)

		route.Leader = 0
		require.Equal(t, api.HealthUnavailable, AssessCluster(view, table, nil).Status, name)
	}
}

func TestARemovedServerHasNoReplicaButStillLowersTheTolerance(t *testing.T) {
	ids, ready := []uint64{1, 2, 3}, &pb.ServerReport{IsReady: true}
	view := &pb.ClusterHealth{
		Map: &pb.ClusterMap{
			ReplicaCount: 3, Shards: []*pb.ShardPlacement{{NodeIds: ids}},
			Servers: []*pb.Server{{Id: 1, State: pb.ServerState_SERVER_STATE_REMOVED}, {Id: 2}, {Id: 3}},
		},
		Servers:          []*pb.ServerHealth{{Id: 2, IsUp: true, Report: ready}, {Id: 3, IsUp: true, Report: ready}},
		CapacityProblems: []string{"no room"},
	}
	table := &pb.Routing{Shards: []*pb.ShardRoute{{Leader: 2, Voters: ids, Replicas: ids}}}
	health := AssessCluster(view, table, nil)
	require.Zero(t, health.Servers[0].ReplicaCount)
	require.Equal(t, 1, health.Servers[1].ReplicaCount)
	require.Equal(t, api.ShardHealth{Leader: 2, Voters: []uint64{2, 3}, DesiredIDs: []uint64{2, 3}}, health.Shards[0])
	require.Equal(t, []string{"no room", "shards that survive no further failure: 1 of 1"}, health.Problems)
	require.Equal(t, []uint64{1, 2, 3}, ids, "the map is shared")
}

// assessMovingShard assesses a shard that is moving from server 3 to server 4.
func assessMovingShard(outgoing *pb.ServerReport) *api.ClusterHealth {
	voters := []uint64{1, 2, 3}
	view := &pb.ClusterHealth{Map: &pb.ClusterMap{
		ReplicaCount: 3, Shards: []*pb.ShardPlacement{{NodeIds: []uint64{1, 2, 4}, PreviousNodeIds: voters}},
	}}
	for id := uint64(1); id <= 4; id++ {
		view.Map.Servers = append(view.Map.Servers, &pb.Server{Id: id})
		report := &pb.ServerReport{IsReady: true}
		view.Servers = append(view.Servers, &pb.ServerHealth{Id: id, IsUp: true, Report: report})
	}
	view.Servers[2].Report = outgoing
	return AssessCluster(view, &pb.Routing{Shards: []*pb.ShardRoute{{Leader: 1, Voters: voters}}}, nil)
}

func TestAnOutgoingVoterCountsOnlyIfItsReplicaIsReady(t *testing.T) {
	require.Equal(t, 1, assessMovingShard(&pb.ServerReport{IsReady: true}).ToleratedFailures)
	require.Zero(t, assessMovingShard(&pb.ServerReport{IsReady: true, UnreadyShards: []int32{0}}).ToleratedFailures)
}

func TestTheReasonOfAWaitIsAProblem(t *testing.T) {
	health := assessMovingShard(&pb.ServerReport{WaitReasons: map[int32]string{0: "start 5", 1: "start 5"}})
	require.Contains(t, health.Problems, "shards [0 1]: start 5")
}
