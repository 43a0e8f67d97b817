package backup

import (
	"cmp"
	"context"
	"maps"
	"math"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// The lineages cannot tell a failover from a rollback, after which other records may be saved under the keys that a
// backup has read. So the backup keeps hashes of what it reads. If the run may have branched, it reads the steps above
// the branch again, and succeeds if the cluster still has all of that.

// maxAttemptCount bounds the attempts at one record of a scan, and the comparisons of one backup.
const maxAttemptCount = 4

// trackedSource continues an interrupted scan, and keeps the hashes.
type trackedSource struct {
	Source
	// Every agent had minStep before the first scan.
	minStep     world.Step
	scans       []*scanHashes
	inputHashes []uint64
}

type scanHashes struct {
	firstStep, lastStep world.Step
	// blockSums covers the records that begin at or below minStep, by the start of their block.
	blockSums map[world.Step]uint64
	// tailHashes has one for each later record, in order. A later scan may find others between them.
	tailHashes []uint64
}

func (source *trackedSource) ScanStoredRecords(
	ctx context.Context, run *pb.Run, firstStep, lastStep world.Step, visit func(*world.Record, []byte) error,
) error {
	hashes := &scanHashes{firstStep: firstStep, lastStep: lastStep, blockSums: map[world.Step]uint64{}}
	source.scans = append(source.scans, hashes)
	return source.scanFrom(ctx, run, hashes, firstStep, func(record *world.Record, encoded []byte) error {
		if record.Step <= source.minStep {
			hashes.blockSums[record.Step.GetBlockStart()] += xxhash.Sum64(encoded)
		} else {
			hashes.tailHashes = append(hashes.tailHashes, xxhash.Sum64(encoded))
		}
		return visit(record, encoded)
	})
}

// scanFrom visits the records of scan from step on. A scan resolves and cuts the records of its first step, so each
// attempt begins where no span crosses, before the block of the next record.
func (source *trackedSource) scanFrom(
	ctx context.Context, run *pb.Run, scan *scanHashes, step world.Step, visit func(*world.Record, []byte) error,
) error {
	next := world.AgentStep{Step: step}
	for attemptCount := 1; ; attemptCount++ {
		var visitErr error
		firstStep := max(scan.firstStep, next.Step.GetBlockStart()-1)
		err := source.Source.ScanStoredRecords(ctx, run, firstStep, scan.lastStep,
			func(record *world.Record, encoded []byte) error {
				if record.Compare(next) >= 0 {
					next, attemptCount = world.AgentStep{Step: record.Step, Agent: record.Agent + 1}, 1
					visitErr = visit(record, encoded)
				}
				return visitErr
			})
		isInterrupted := status.Code(err) == codes.Unavailable && visitErr == nil && ctx.Err() == nil
		if !isInterrupted || attemptCount == maxAttemptCount {
			return err
		}
	}
}

func hashInput(input *pb.ExternalInput) uint64 {
	encoded, _ := proto.MarshalOptions{Deterministic: true}.Marshal(input) // The store has refused invalid UTF-8.
	return xxhash.Sum64(encoded)
}

func (source *trackedSource) ScanInputs(
	ctx context.Context, run *pb.Run, firstIndex int32, visit func([]*pb.ExternalInput) error,
) error {
	return source.Source.ScanInputs(ctx, run, firstIndex, func(inputs []*pb.ExternalInput) error {
		for _, input := range inputs {
			source.inputHashes = append(source.inputHashes, hashInput(input))
		}
		return visit(inputs)
	})
}

// compareAbove returns errHistoryChanged unless the cluster has the inputs, and the records above step, that were read.
func (source *trackedSource) compareAbove(ctx context.Context, run *pb.Run, step world.Step) (err error) {
	if unmatched := source.inputHashes; len(unmatched) > 0 {
		err = source.Source.ScanInputs(ctx, run, 0, func(inputs []*pb.ExternalInput) error {
			for _, input := range inputs {
				unmatched = removeMatch(unmatched, hashInput(input))
			}
			return nil
		})
		if len(unmatched) > 0 {
			return cmp.Or(err, errHistoryChanged)
		}
	}
	for index := 0; index < len(source.scans) && err == nil; index++ {
		err = source.compareScan(ctx, run, source.scans[index], min(step, source.minStep).GetBlockStart())
	}
	return err
}

func removeMatch(hashes []uint64, hash uint64) []uint64 {
	if len(hashes) > 0 && hashes[0] == hash {
		return hashes[1:]
	}
	return hashes
}

func (source *trackedSource) compareScan(ctx context.Context, run *pb.Run, scan *scanHashes, start world.Step) error {
	differences, unmatched := maps.Clone(scan.blockSums), scan.tailHashes
	err := source.scanFrom(ctx, run, scan, start, func(record *world.Record, encoded []byte) error {
		if record.Step <= source.minStep {
			differences[record.Step.GetBlockStart()] -= xxhash.Sum64(encoded)
		} else {
			unmatched = removeMatch(unmatched, xxhash.Sum64(encoded))
		}
		return nil
	})
	maps.DeleteFunc(differences, func(block world.Step, sum uint64) bool { return block < start || sum == 0 })
	if err == nil && len(differences)+len(unmatched) > 0 {
		return errHistoryChanged
	}
	return err
}

// noBranch is above every step.
const noBranch world.Step = math.MaxInt32

// findBranchStep returns the step above which a key can have had two records between the two readings. The result
// is false if a shard has lost its earlier generation.
func findBranchStep(earlierShards, laterShards []*pb.Progress, wasRunning bool) (step world.Step, isContinued bool) {
	isKnown := map[uint64]bool{}
	for _, shard := range earlierShards {
		for _, generation := range shard.GetLineage().GetGenerations() {
			isKnown[generation.GetId()] = true
		}
	}
	step = noBranch
	for shard, later := range laterShards {
		earlier := earlierShards[shard]
		hasEarlier, number := earlier.GetGeneration() == 0, earlier.GetReopeningNumber()
		mayHaveSaved := wasRunning || later.GetSavedSteps() != earlier.GetSavedSteps()
		for _, generation := range later.GetLineage().GetGenerations() {
			if generation.GetHasRecords() && !isKnown[generation.GetId()] {
				step = min(step, world.Step(generation.GetMinStep()))
			}
			if generation.GetId() != earlier.GetGeneration() {
				continue
			}
			// A shard is reopened even if it has lost steps that the coordinator had not seen yet. All of those are
			// above the reopening's min_step.
			if hasEarlier = true; generation.GetReopeningNumber() != number && mayHaveSaved {
				step = min(step, world.Step(generation.FindReopeningAfter(shard, number).GetMinStep()))
			}
		}
		if !hasEarlier {
			return 0, false
		}
	}
	return step, true
}
