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

// findComparison returns the most advanced copy of a shard's comparison, or nil.
func (states ScrubStates) findComparison(shard int) (latest *pb.ScrubTask) {
	for _, state := range states {
		if task := state.GetComparisons()[int32(shard)]; task.GetSequence() > latest.GetSequence() {
			latest = task
		}
	}
	return latest
}

func (states ScrubStates) getVerification(nodeID uint64, shard int) *pb.ScrubTask {
	return states[nodeID].GetVerifications()[int32(shard)]
}

// assessIntegrity sets the fields of shard that describe corruption and scrubs.
func assessIntegrity(shard *api.ShardHealth, observations map[uint64]*pb.ServerHealth, states ScrubStates) {
	comparison := states.findComparison(shard.ID)
	shard.Conflict = comparison.GetConflict()
	for _, id := range slices.Sorted(maps.Keys(observations)) {
		cause := cmp.Or(observations[id].GetReport().GetCorruptShards()[int32(shard.ID)],
			comparison.GetCurrent().GetDivergenceCauses()[id])
		if cause != "" {
			shard.CorruptReplicas = append(shard.CorruptReplicas, api.CorruptReplica{ServerID: id, Cause: cause})
		}
	}
	passes := []*pb.ScrubPass{comparison.GetPrevious()}
	for _, id := range shard.Voters {
		passes = append(passes, states.getVerification(id, shard.ID).GetPrevious())
	}
	if !slices.Contains(passes, nil) {
		oldest := slices.MinFunc(passes, func(a, b *pb.ScrubPass) int { return getEndTime(a).Compare(getEndTime(b)) })
		shard.ScrubTime = new(getEndTime(oldest))
	}
}

// isIntact is false for all replicas in a conflict, since any of them may hold the only correct copy of a range.
func isIntact(shard api.ShardHealth, nodeID uint64) bool {
	isOnNode := func(corrupt api.CorruptReplica) bool { return corrupt.ServerID == nodeID }
	return shard.Conflict == "" && !slices.ContainsFunc(shard.CorruptReplicas, isOnNode)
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
	summary := &scrubSummary{requestID: requestID, causes: map[uint64]string{}}
	summary.IsDone, summary.ShardCount = true, len(table.GetShards())
	for _, server := range table.GetServers() {
		if states[server.GetId()] == nil {
			summary.Omissions = append(summary.Omissions, fmt.Sprintf("server %d does not answer", server.GetId()))
		}
	}
	summary.addVerifications(scrub.NodeFiles, slices.Collect(maps.Keys(states)), states)
	summary.flushCauses(scrub.NodeFiles)
	for shard, route := range table.GetShards() {
		summary.ReplicaCount += len(route.GetReplicas())
		summary.VerifiedReplicaCount += summary.addVerifications(shard, route.GetReplicas(), states)
		summary.addComparison(shard, states.findComparison(shard))
		summary.flushCauses(shard)
	}
	return &summary.ScrubProgress
}

type scrubSummary struct {
	api.ScrubProgress
	requestID uint64
	// causes has the findings about one shard, by node id, since two passes may find the same replica corrupt.
	causes map[uint64]string
}

// addTask returns the pass that serves the request, or nil if it has not begun.
func (summary *scrubSummary) addTask(task *pb.ScrubTask) (pass *pb.ScrubPass, hasEnded bool) {
	for _, candidate := range []*pb.ScrubPass{task.GetCurrent(), task.GetPrevious()} {
		if slices.Contains(candidate.GetRequestIds(), summary.requestID) {
			pass = candidate
		}
	}
	maps.Copy(summary.causes, pass.GetDivergenceCauses())
	maps.Copy(summary.causes, pass.GetCorruptionCauses())
	hasEnded = pass.GetEndTime() != nil
	summary.IsDone = summary.IsDone && hasEnded
	return pass, hasEnded
}

func (summary *scrubSummary) addVerifications(shard int, nodeIDs []uint64, states ScrubStates) (endedCount int) {
	for _, id := range nodeIDs {
		if states[id] == nil {
			continue
		}
		pass, hasEnded := summary.addTask(states.getVerification(id, shard))
		summary.VerifiedBytes += pass.GetReadBytes()
		if hasEnded {
			endedCount++
		}
	}
	return endedCount
}

func (summary *scrubSummary) addComparison(shard int, task *pb.ScrubTask) {
	pass, hasEnded := summary.addTask(task)
	summary.ComparedBytes += pass.GetReadBytes()
	summary.ChangingRangeCount += pass.GetChangingRangeCount()
	if hasEnded {
		summary.ComparedShardCount++
	}
	if pass.GetConflict() != "" {
		summary.Findings = append(summary.Findings, describeConflict(shard, pass.GetConflict()))
	}
	for _, id := range pass.GetAbsentNodeIds() {
		summary.Omissions = append(summary.Omissions,
			fmt.Sprintf("the replica of shard %d on server %d was not compared completely", shard, id))
	}
}

func (summary *scrubSummary) flushCauses(shard int) {
	for _, id := range slices.Sorted(maps.Keys(summary.causes)) {
		summary.Findings = append(summary.Findings, describeCorruption(shard, id, summary.causes[id]))
	}
	clear(summary.causes)
}
