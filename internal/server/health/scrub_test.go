package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	"outstep/internal/pb"
	"outstep/internal/rpc/api"
	"outstep/internal/server/scrub"
)

const requestID = 7

// buildScrubbedCluster has one shard on three servers. The passes of server N have ended N seconds after the epoch.
func buildScrubbedCluster() (*pb.ClusterHealth, *pb.Routing, ScrubStates) {
	ids, states := []uint64{1, 2, 3}, ScrubStates{}
	view := &pb.ClusterHealth{Map: &pb.ClusterMap{ReplicaCount: 3, Shards: []*pb.ShardPlacement{{NodeIds: ids}}}}
	for _, id := range ids {
		view.Map.Servers = append(view.Map.Servers, &pb.Server{Id: id})
		report := &pb.ServerReport{IsReady: true}
		view.Servers = append(view.Servers, &pb.ServerHealth{Id: id, IsUp: true, Report: report})
		newTask := func() *pb.ScrubTask {
			return &pb.ScrubTask{Previous: &pb.ScrubPass{
				RequestIds: []uint64{requestID}, EndTime: &timestamppb.Timestamp{Seconds: int64(id)},
			}}
		}
		states[id] = &pb.ScrubState{
			Verifications: map[int32]*pb.ScrubTask{scrub.NodeFiles: newTask(), 0: newTask()},
			Comparisons:   map[int32]*pb.ScrubTask{0: newTask()},
		}
	}
	routes := []*pb.ShardRoute{{Leader: 1, Voters: ids, Replicas: ids}}
	return view, &pb.Routing{Servers: view.Map.Servers, Shards: routes}, states
}

func TestCorruptReplicasAreProblemsAndDoNotCount(t *testing.T) {
	for expectedProblem, corrupt := range map[string]func(*pb.ClusterHealth, ScrubStates){
		"the replica of shard 0 on server 2 is corrupt: bad block": func(view *pb.ClusterHealth, _ ScrubStates) {
			view.Servers[1].Report.CorruptShards = map[int32]string{0: "bad block"}
		},
		"shards [0]: server 1 is verifying a copy": func(view *pb.ClusterHealth, _ ScrubStates) {
			view.Servers[0].Report.UnverifiedShards = map[int32]string{0: "is verifying a copy"}
		},
		"the replicas of shard 0 differ, and none is rebuilt: a tie": func(view *pb.ClusterHealth, states ScrubStates) {
			view.Servers[2].Report.UnverifiedShards = map[int32]string{0: "is migrating"}
			states[1].Conflicts = map[int32]string{0: "a tie"}
		},
	} {
		view, table, states := buildScrubbedCluster()
		require.Equal(t, 1, AssessCluster(view, table, states).ToleratedFailures)
		corrupt(view, states)
		health := AssessCluster(view, table, states)
		require.Equal(t, api.HealthDegraded, health.Status)
		require.Contains(t, health.Problems, expectedProblem)
		require.Zero(t, health.ToleratedFailures)
	}
}

func TestScrubTimeIsThatOfTheOldestPass(t *testing.T) {
	view, table, states := buildScrubbedCluster()
	require.Equal(t, time.Unix(1, 0).UTC(), AssessCluster(view, table, states).GetScrubTime())
	delete(states[2].Verifications, 0)
	require.Zero(t, AssessCluster(view, table, states).GetScrubTime())
}

func TestAssessScrub(t *testing.T) {
	_, table, states := buildScrubbedCluster()
	require.Equal(t, &api.ScrubProgress{ReplicaCount: 3, ShardCount: 1}, AssessScrub(requestID+1, table, states))
	expected := &api.ScrubProgress{
		IsDone: true, ReplicaCount: 3, VerifiedReplicaCount: 3, ShardCount: 1, ComparedShardCount: 1,
	}
	require.Equal(t, expected, AssessScrub(requestID, table, states))

	states[3].DigestReports = map[int32]*pb.DigestReport{0: {IsMigrating: true}}
	require.False(t, AssessScrub(requestID, table, states).IsDone)
	states[3].DigestReports = nil

	delete(states, 1)
	states[2].Comparisons[0].Previous.CorruptionCause = "bad step"
	states[2].Verifications[0].Previous.CorruptionCause = "bad block"
	expected.VerifiedReplicaCount = 2
	expected.Findings = []string{"the replica of shard 0 on server 2 is corrupt: bad block"}
	expected.Omissions = []string{
		"server 1 does not answer", "the replica of shard 0 on server 1 was not compared completely",
	}
	require.Equal(t, expected, AssessScrub(requestID, table, states))
}
