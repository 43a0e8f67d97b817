package scrub

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"outstep/internal/pb"
	"outstep/internal/storage/store"
)

const (
	// comparedBytesPerStep takes tens of milliseconds to decompress.
	comparedBytesPerStep = 4 << 20
	// maxAttemptCount bounds the attempts to read a changing range in the same state on all replicas.
	maxAttemptCount = 4
	callTimeout     = 10 * time.Second
)

// comparison is one step of the comparison of a shard's voters.
type comparison struct {
	config Config
	shard  int32
	task   *pb.ScrubTask
	// pass is task.Current.
	pass     *pb.ScrubPass
	voterIDs []uint64
	cost     time.Duration
}

// compareRange is the stepFunc of a comparison.
func (scrubber *Scrubber) compareRange(ctx context.Context, shard int32, task *pb.ScrubTask) (time.Duration, bool) {
	step := &comparison{
		config: scrubber.config, shard: shard, task: task, pass: task.Current,
		voterIDs: scrubber.config.GetRouting().GetShards()[shard].GetVoters(),
	}
	result, absentIDs := step.reachVerdict(ctx)
	if result.outcome == noQuorum {
		return step.cost, false
	}
	pass := step.pass
	pass.AbsentNodeIds = addNodeIDs(pass.AbsentNodeIds, absentIDs...)
	step.recordVerdict(result)
	if result.shortest.GetNext() == nil {
		if !step.reportDivergences(ctx) {
			return 0, false
		}
		step.recordResult()
		return step.cost, true
	}
	pass.ContentCursor = result.shortest.GetNext()
	pass.ReadBytes += result.shortest.GetReadBytes()
	return step.cost, false
}

func (step *comparison) getMajority() int { return len(step.voterIDs)/2 + 1 }

// reachVerdict also returns the voters that have not answered, other than those that the pass already lists.
//
// A disagreement counts only if two consecutive attempts find it. Within one, a rollback of the cluster could
// separate the answers, and equal indexes would then belong to different histories.
func (step *comparison) reachVerdict(ctx context.Context) (result verdict, absentIDs []uint64) {
	cursor := step.pass.GetContentCursor()
	for range maxAttemptCount {
		checksums, previous := step.fetchChecksums(ctx, cursor), result
		result = judgeRange(checksums, step.getMajority())
		// After its next quorum check, every replica has the steps that are final on one of them now.
		if key := result.shortest.GetFinalEndKey(); len(key) > 0 {
			cursor = &pb.ContentCursor{Key: cursor.GetKey(), LastStep: cursor.GetLastStep(), SplitKey: key}
		}
		absentIDs = slices.DeleteFunc(slices.Clone(step.voterIDs), func(nodeID uint64) bool {
			return checksums[nodeID] != nil || slices.Contains(step.pass.GetAbsentNodeIds(), nodeID)
		})
		isConfirmed := result.equals(previous) && result.outcome != changing
		if isConfirmed || result.outcome == noQuorum || result.outcome == allEqual && len(absentIDs) == 0 {
			return result, absentIDs
		}
	}
	return verdict{outcome: changing, shortest: result.shortest}, absentIDs
}

func (step *comparison) fetchChecksums(ctx context.Context, cursor *pb.ContentCursor) map[uint64]*pb.ContentChecksum {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	request := &pb.ChecksumRequest{Shard: step.shard, Cursor: cursor, MaxBytes: comparedBytesPerStep}
	responses, failures := callNodes(step.voterIDs, func(nodeID uint64) (*pb.ChecksumResponse, error) {
		return step.config.GetClient(nodeID).ComputeChecksum(ctx, request)
	})
	for nodeID, err := range failures {
		if status.Code(err) == codes.DataLoss {
			addCause(&step.pass.CorruptionCauses, nodeID, status.Convert(err).Message())
		}
	}
	checksums := map[uint64]*pb.ContentChecksum{}
	for nodeID, response := range responses {
		checksums[nodeID] = response.GetChecksum()
		step.recordStore(nodeID, response)
		step.cost += max(response.GetReadDuration().AsDuration(), minStepCost)
	}
	return checksums
}

// recordStore notes which store has answered for a node. A new one has missed the earlier ranges of the pass, and the
// findings in them do not apply to it.
func (step *comparison) recordStore(nodeID uint64, response *pb.ChecksumResponse) {
	pass, storeID := step.pass, response.GetStoreId()
	if pass.StoreIds[nodeID] != storeID {
		if pass.StoreIds == nil {
			pass.StoreIds = map[uint64]string{}
		}
		pass.StoreIds[nodeID] = storeID
		delete(pass.DivergenceCauses, nodeID)
		if pass.ContentCursor != nil {
			pass.AbsentNodeIds = addNodeIDs(pass.AbsentNodeIds, nodeID)
		}
	}
	if response.GetIsCopy() && step.task.AgreedStoreIds[nodeID] != storeID {
		pass.CopiedNodeIds = addNodeIDs(pass.CopiedNodeIds, nodeID)
	}
}

// addNodeIDs returns the union in ascending order.
func addNodeIDs(nodeIDs []uint64, addedIDs ...uint64) []uint64 {
	return slices.Compact(slices.Sorted(slices.Values(append(nodeIDs, addedIDs...))))
}

// recordResult updates the task at the end of a pass.
func (step *comparison) recordResult() {
	task, pass := step.task, step.pass
	if pass.Conflict != "" || len(pass.AbsentNodeIds) > 0 {
		return
	}
	task.Conflict = ""
	// A skipped range may be the one in which the disputed replicas differ.
	mayDiffer := pass.ChangingRangeCount > 0 && slices.ContainsFunc(task.DisputedNodeIds, step.isVoter)
	if len(pass.CorruptionCauses) == 0 && !mayDiffer {
		task.AgreedStoreIds = pass.StoreIds
		task.DisputedNodeIds = slices.DeleteFunc(task.DisputedNodeIds, step.isVoter)
	}
}

func (step *comparison) isVoter(nodeID uint64) bool { return slices.Contains(step.voterIDs, nodeID) }

// excludeVoters returns the voters that are in none of excludedIDs.
func (step *comparison) excludeVoters(excludedIDs ...[]uint64) []uint64 {
	return slices.DeleteFunc(slices.Clone(step.voterIDs), func(nodeID uint64) bool {
		return slices.Contains(slices.Concat(excludedIDs...), nodeID)
	})
}

// recordConflict keeps the first conflict of the pass.
func (step *comparison) recordConflict(conflict string) {
	step.pass.Conflict = cmp.Or(step.pass.Conflict, conflict)
	step.task.Conflict = step.pass.Conflict
	step.task.DisputedNodeIds = addNodeIDs(step.task.DisputedNodeIds, step.voterIDs...)
}

func (step *comparison) recordVerdict(result verdict) {
	pass, content := step.pass, store.DescribeRange(result.shortest)
	// A majority that needs a new copy shows only that replicas differ, and not which of them is wrong.
	independentIDs := step.excludeVoters(result.divergentIDs, pass.CopiedNodeIds)
	if len(result.divergentIDs) > 0 && len(independentIDs) < step.getMajority() {
		step.recordConflict(fmt.Sprintf("servers %v differ from the others in %s, and either side may be correct, "+
			"because servers %v are new copies and may share an error of their source",
			result.divergentIDs, content, pass.CopiedNodeIds))
		return
	}
	for _, nodeID := range result.divergentIDs {
		addCause(&pass.DivergenceCauses, nodeID, "it differs from the majority in "+content)
	}
	switch result.outcome {
	case changing:
		pass.ChangingRangeCount++
	case noMajority:
		step.recordConflict("no majority agrees on " + content)
	default:
	}
}

// reportDivergences has the divergent replicas rebuilt, and reports whether the pass can end.
//
// It waits for the end of the pass, and requires a majority that has agreed in every range. Otherwise a replica could
// be rebuilt from one that is wrong in a later range, and the two would outvote the last intact copy of that range.
// For the same reason, a new copy does not count toward that majority.
func (step *comparison) reportDivergences(ctx context.Context) bool {
	pass := step.pass
	maps.DeleteFunc(pass.DivergenceCauses, func(nodeID uint64, _ string) bool { return !step.isVoter(nodeID) })
	divergentIDs := slices.Sorted(maps.Keys(pass.DivergenceCauses))
	intactIDs := step.excludeVoters(divergentIDs, pass.AbsentNodeIds, pass.CopiedNodeIds)
	if len(divergentIDs) > 0 && len(intactIDs) < step.getMajority() {
		step.recordConflict(fmt.Sprintf(
			"servers %v differ from the others, of which only %v were compared completely and are not new copies",
			divergentIDs, intactIDs))
	}
	if pass.Conflict != "" {
		slog.Error("replicas differ, and none is rebuilt", "shard", step.shard, "conflict", pass.Conflict)
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	responses, failures := callNodes(divergentIDs, func(nodeID uint64) (*emptypb.Empty, error) {
		report := &pb.DivergenceReport{
			Shard: step.shard, Cause: pass.DivergenceCauses[nodeID], StoreId: pass.StoreIds[nodeID],
		}
		return step.config.GetClient(nodeID).ReportDivergence(ctx, report)
	})
	for nodeID := range responses {
		addCause(&pass.CorruptionCauses, nodeID, pass.DivergenceCauses[nodeID])
		delete(pass.DivergenceCauses, nodeID)
	}
	return len(failures) == 0
}
