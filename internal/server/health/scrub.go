package health

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"outstep/internal/pb"
	"outstep/internal/rpc/api"
	"outstep/internal/server/scrub"
)

// ScrubStates has the state of each server, by node id.
type ScrubStates map[uint64]*pb.ScrubState

// listTasks returns the verification and the comparison of a replica.
func (states ScrubStates) listTasks(nodeID uint64, shard int) [2]*pb.ScrubTask {
	return [...]*pb.ScrubTask{
		states[nodeID].GetVerifications()[int32(shard)], states[nodeID].GetComparisons()[int32(shard)],
	}
}

// assessIntegrity sets the fields of shard that describe corruption and scrubs.
func assessIntegrity(shard *api.ShardHealth, observations map[uint64]*pb.ServerHealth, states ScrubStates) {
	shard.Conflict = states[shard.Leader].GetConflicts()[int32(shard.ID)]
	for _, id := range slices.Sorted(maps.Keys(observations)) {
		if cause := observations[id].GetReport().GetCorruptShards()[int32(shard.ID)]; cause != "" {
			shard.CorruptReplicas = append(shard.CorruptReplicas, api.CorruptReplica{ServerID: id, Cause: cause})
		}
	}
	var passes []*pb.ScrubPass
	for _, id := range shard.Voters {
		for _, task := range states.listTasks(id, shard.ID) {
			passes = append(passes, task.GetPrevious())
		}
	}
	if len(passes) > 0 && !slices.Contains(passes, nil) {
		oldest := slices.MinFunc(passes, func(a, b *pb.ScrubPass) int { return getEndTime(a).Compare(getEndTime(b)) })
		shard.ScrubTime = new(getEndTime(oldest))
	}
}

// isIntact is false for a replica that is corrupt, or not known to be correct. That covers those in a conflict.
func isIntact(shard int, report *pb.ServerReport) bool {
	return report.GetCorruptShards()[int32(shard)] == "" && report.GetUnverifiedShards()[int32(shard)] == ""
}

// addVerificationProblems reports each pending check of a server once, with all its shards.
func addVerificationProblems(health *api.ClusterHealth, view *pb.ClusterHealth) {
	for _, server := range view.GetServers() {
		shardsByCheck := map[string][]int32{}
		unverified := server.GetReport().GetUnverifiedShards()
		for _, shard := range slices.Sorted(maps.Keys(unverified)) {
			shardsByCheck[unverified[shard]] = append(shardsByCheck[unverified[shard]], shard)
		}
		for _, check := range slices.Sorted(maps.Keys(shardsByCheck)) {
			addProblem(health, "shards %v: server %d %s", shardsByCheck[check], server.GetId(), check)
		}
	}
}

func getEndTime(pass *pb.ScrubPass) time.Time { return pass.GetEndTime().AsTime() }

func describeCorruption(shard int, nodeID uint64, cause string) string {
	if shard == scrub.NodeFiles {
		return fmt.Sprintf("a file of server %d is corrupt: %s", nodeID, cause)
	}
	return fmt.Sprintf("the replica of shard %d on server %d is corrupt: %s", shard, nodeID, cause)
}

func describeConflict(shard int, conflict string) string {
	return fmt.Sprintf("the replicas of shard %d differ, and none is rebuilt: %s", shard, conflict)
}

// AssessScrub returns the progress of the passes that serve requestID. states has only the servers that answer.
func AssessScrub(requestID uint64, table *pb.Routing, states ScrubStates) *api.ScrubProgress {
	summary := &scrubSummary{requestID: requestID}
	summary.IsDone, summary.ShardCount = true, len(table.GetShards())
	for _, server := range table.GetServers() {
		if states[server.GetId()] == nil {
			summary.Omissions = append(summary.Omissions, fmt.Sprintf("server %d does not answer", server.GetId()))
		}
	}
	for _, id := range slices.Sorted(maps.Keys(states)) {
		pass := summary.addTask(states[id].GetVerifications()[scrub.NodeFiles])
		summary.addCause(scrub.NodeFiles, id, pass.GetCorruptionCause())
	}
	for shard, route := range table.GetShards() {
		summary.addShard(shard, route, states)
	}
	return &summary.ScrubProgress
}

type scrubSummary struct {
	api.ScrubProgress
	requestID uint64
}

// addTask returns the pass that serves the request, or nil if it has not begun.
func (summary *scrubSummary) addTask(task *pb.ScrubTask) (pass *pb.ScrubPass) {
	for _, candidate := range []*pb.ScrubPass{task.GetCurrent(), task.GetPrevious()} {
		if slices.Contains(candidate.GetRequestIds(), summary.requestID) {
			pass = candidate
		}
	}
	summary.IsDone = summary.IsDone && pass.GetEndTime() != nil
	return pass
}

func (summary *scrubSummary) addShard(shard int, route *pb.ShardRoute, states ScrubStates) {
	summary.ReplicaCount += len(route.GetReplicas())
	conflict := states[route.GetLeader()].GetConflicts()[int32(shard)]
	if conflict != "" {
		summary.Findings = append(summary.Findings, describeConflict(shard, conflict))
	}
	var comparedBytes []uint64
	isCompared := true
	for _, id := range route.GetReplicas() {
		if states[id] == nil {
			summary.Omissions = append(summary.Omissions,
				fmt.Sprintf("the replica of shard %d on server %d was not compared completely", shard, id))
			continue
		}
		tasks := states.listTasks(id, shard)
		verification, comparison := summary.addTask(tasks[0]), summary.addTask(tasks[1])
		summary.VerifiedBytes += verification.GetReadBytes()
		if verification.GetEndTime() != nil {
			summary.VerifiedReplicaCount++
		}
		isMigrating := states[id].GetDigestReports()[int32(shard)].GetIsMigrating() && conflict == ""
		isCompared = isCompared && comparison.GetEndTime() != nil && !isMigrating
		comparedBytes = append(comparedBytes, comparison.GetReadBytes())
		summary.addCause(shard, id, cmp.Or(verification.GetCorruptionCause(), comparison.GetCorruptionCause()))
	}
	summary.IsDone = summary.IsDone && isCompared
	if len(comparedBytes) > 0 {
		summary.ComparedBytes += slices.Min(comparedBytes)
		if isCompared {
			summary.ComparedShardCount++
		}
	}
}

func (summary *scrubSummary) addCause(shard int, nodeID uint64, cause string) {
	if cause != "" {
		summary.Findings = append(summary.Findings, describeCorruption(shard, nodeID, cause))
	}
}
