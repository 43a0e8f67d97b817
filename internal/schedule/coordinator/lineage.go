package coordinator

import (
	"fmt"
	"maps"
	"slices"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// Inconsistency describes shards that do not hold one cut of one history.
type Inconsistency struct {
	Cause string
	// CommonStep is a step up to which every shard has every record, all of one history.
	// It is below the run's first step if there is none.
	CommonStep world.Step
	// isPanic is set if the run was refused for a panic instead (panics.go). Cause is then the whole reason.
	isPanic bool
}

// CheckLineages returns nil if the shards' records all belong to one history. A nil shard lacks the run.
//
// A generation is applied only to shards that passed this check together, or that it rewinds to
// their common step. So the shards agree up to the latest generation that all of them list. A later
// generation saved records only after every shard had applied it. If it has records, a shard that
// does not list it is therefore older than that generation, or on another branch. Every branch
// began with a generation, and shares with the others the steps that were complete at that time.
//
// A generation can also branch at a reopening (reopen.go). A shard is then older than a reopening
// that another shard lists for it.
func CheckLineages(spec *pb.RunSpec, shards []*pb.Progress) *Inconsistency {
	return CheckLineageSubset(spec, maps.Collect(slices.All(shards)))
}

// CheckLineageSubset is CheckLineages for some of the shards, by index. Its result says nothing about the others.
func CheckLineageSubset(spec *pb.RunSpec, shards map[int]*pb.Progress) *Inconsistency {
	firstStep, indexes := world.Step(spec.GetFirstStep()), slices.Sorted(maps.Keys(shards))
	found := Inconsistency{CommonStep: world.MaxStep}
	shardCounts := map[uint64]int{}
	for _, shard := range indexes {
		progress := shards[shard]
		found.CommonStep = min(found.CommonStep, world.Step(progress.GetMinStep()))
		if progress == nil || world.Step(progress.GetMinStep()) < firstStep {
			return &Inconsistency{
				Cause: fmt.Sprintf("shard %d lacks the initial states", shard), CommonStep: firstStep - 1,
			}
		}
		for _, generation := range progress.GetLineage().GetGenerations() {
			shardCounts[generation.GetId()]++
		}
	}
	for _, shard := range indexes {
		generations := shards[shard].GetLineage().GetGenerations()
		if shards[shard].GetLineage().GetTruncated() {
			dropped := &pb.Generation{MinStep: int32(firstStep), HasRecords: true}
			generations = slices.Concat([]*pb.Generation{dropped}, generations)
		}
		for _, generation := range slices.Backward(generations) {
			if shardCounts[generation.GetId()] == len(shards) {
				found.addLostReopenings(generation, shards)
				break
			}
			found.CommonStep = min(found.CommonStep, world.Step(generation.GetMinStep()))
			if generation.GetHasRecords() && found.Cause == "" {
				found.Cause = fmt.Sprintf("shard %d has steps from a period that another shard has no record of", shard)
			}
		}
	}
	found.addLostInputs(spec, shards)
	if found.Cause == "" {
		return nil
	}
	return &found
}

// addLostReopenings compares one shard's list of reopenings with the number that each shard has in that generation.
func (found *Inconsistency) addLostReopenings(common *pb.Generation, shards map[int]*pb.Progress) {
	hasID := func(generation *pb.Generation) bool { return generation.GetId() == common.GetId() }
	for _, listed := range common.GetReopenings() {
		shard := int(listed.GetShard())
		generations := shards[shard].GetLineage().GetGenerations()
		index := slices.IndexFunc(generations, hasID) // It is -1 only for a shard outside the subset.
		if index >= 0 && generations[index].GetReopeningNumber() < listed.GetNumber() {
			found.CommonStep = min(found.CommonStep, world.Step(listed.GetMinStep()))
			found.Cause = fmt.Sprintf("shard %d has no record of a period on which other shards depend", shard)
		}
	}
}

func checkSkew(lowest, highest, maxSkew world.Step) *Inconsistency {
	if highest-lowest <= maxSkew {
		return nil
	}
	cause := fmt.Sprintf(
		"clocks range from %d to %d, but max_skew, lookahead and message_delay allow a difference of %d",
		lowest, highest, maxSkew)
	return &Inconsistency{Cause: cause, CommonStep: lowest}
}
