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
	config   Config
	shard    int32
	pass     *pb.ScrubPass
	voterIDs []uint64
	cost     time.Duration
}

// compareRange is the stepFunc of a comparison.
func (scrubber *Scrubber) compareRange(ctx context.Context, shard int32, pass *pb.ScrubPass) (time.Duration, bool) {
	step := &comparison{
		config: scrubber.config, shard: shard, pass: pass,
		voterIDs: scrubber.config.GetRouting().GetShards()[shard].GetVoters(),
	}
	result, absentIDs := step.reachVerdict(ctx)
	if result.outcome == noQuorum {
		return step.cost, false
	}
	pass.AbsentNodeIds = append(pass.AbsentNodeIds, absentIDs...)
	step.recordVerdict(result)
	if result.shortest.GetNext() == nil {
		if !step.reportDivergences(ctx) {
			return 0, false
		}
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
		step.cost += max(response.GetReadDuration().AsDuration(), minStepCost)
	}
	return checksums
}

func (step *comparison) recordVerdict(result verdict) {
	pass, content := step.pass, store.DescribeRange(result.shortest)
	for _, nodeID := range result.divergentIDs {
		addCause(&pass.DivergenceCauses, nodeID, "it differs from the majority in "+content)
	}
	switch result.outcome {
	case changing:
		pass.ChangingRangeCount++
	case noMajority:
		pass.Conflict = cmp.Or(pass.Conflict, "no majority agrees on "+content)
	default:
	}
}

// reportDivergences has the divergent replicas rebuilt, and reports whether the pass can end.
//
// It waits for the end of the pass, and requires a majority that has agreed in every range. Otherwise a replica could
// be rebuilt from one that is wrong in a later range, and the two would outvote the last intact copy of that range.
func (step *comparison) reportDivergences(ctx context.Context) bool {
	pass := step.pass
	maps.DeleteFunc(pass.DivergenceCauses, func(nodeID uint64, _ string) bool {
		return !slices.Contains(step.voterIDs, nodeID)
	})
	divergentIDs := slices.Sorted(maps.Keys(pass.DivergenceCauses))
	intactIDs := slices.DeleteFunc(slices.Clone(step.voterIDs), func(nodeID uint64) bool {
		return slices.Contains(divergentIDs, nodeID) || slices.Contains(pass.AbsentNodeIds, nodeID)
	})
	if len(divergentIDs) > 0 && len(intactIDs) < step.getMajority() {
		pass.Conflict = cmp.Or(pass.Conflict, fmt.Sprintf(
			"servers %v each differ from the others, and no majority is known to be intact", divergentIDs))
	}
	if pass.Conflict != "" {
		slog.Error("replicas differ, and none is rebuilt", "shard", step.shard, "conflict", pass.Conflict)
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	responses, failures := callNodes(divergentIDs, func(nodeID uint64) (*emptypb.Empty, error) {
		report := &pb.DivergenceReport{Shard: step.shard, Cause: pass.DivergenceCauses[nodeID]}
		return step.config.GetClient(nodeID).ReportDivergence(ctx, report)
	})
	for nodeID := range responses {
		addCause(&pass.CorruptionCauses, nodeID, pass.DivergenceCauses[nodeID])
		delete(pass.DivergenceCauses, nodeID)
	}
	return len(failures) == 0
}
