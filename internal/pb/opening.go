package pb

import "slices"

// Opening identifies the last OpenRun and the last RewindRun that a shard has applied to a run.
// Of two states of a shard with the same Opening, one has every record of the other.
type Opening struct{ Generation, ReopeningNumber, RewindGeneration uint64 }

// GetOpening returns the zero value for a shard that lacks the run.
func (progress *Progress) GetOpening() Opening {
	return Opening{progress.GetGeneration(), progress.GetReopeningNumber(), progress.GetRewindGeneration()}
}

// GetOpening returns that of the replica which has served the batch.
func (batch *RecordBatch) GetOpening() Opening {
	return Opening{batch.GetGeneration(), batch.GetReopeningNumber(), batch.GetRewindGeneration()}
}

// GetOpening returns that of the replica which has served the list.
func (list *MessageList) GetOpening() Opening {
	return Opening{list.GetGeneration(), list.GetReopeningNumber(), list.GetRewindGeneration()}
}

// FindGeneration returns nil if the shard's lineage lacks id.
func (progress *Progress) FindGeneration(id uint64) *Generation {
	for _, generation := range slices.Backward(progress.GetLineage().GetGenerations()) {
		if generation.GetId() == id {
			return generation
		}
	}
	return nil
}

// ContinuesOpening reports whether a shard's lineage has passed through earlier, and no rewind has followed.
func (progress *Progress) ContinuesOpening(earlier Opening) bool {
	generation := progress.FindGeneration(earlier.Generation)
	return progress.GetRewindGeneration() == earlier.RewindGeneration &&
		(earlier.Generation == 0 || generation != nil && generation.GetReopeningNumber() >= earlier.ReopeningNumber)
}

// ComputeBranchID returns the generation's id, changed by each reopening that may have saved a step up to lastStep.
// It covers the other shards only in a lineage of record store 4.
func (generation *Generation) ComputeBranchID(lastStep int32) uint64 {
	id := AddBranchPoints(generation.GetId(), generation.GetReopenings(), lastStep)
	return AddBranchPoints(id, generation.GetBranchPoints(), lastStep)
}

// AddBranchPoints changes id by each of points that may have saved a step up to lastStep.
func AddBranchPoints(id uint64, points []*Reopening, lastStep int32) uint64 {
	const oddMultiplier = 0x9e3779b97f4a7c15
	for _, point := range points {
		if step := point.GetFirstUnsavedStep(); 0 < step && step <= lastStep {
			id = id*oddMultiplier + (point.GetNumber()<<32 | uint64(point.GetShard()))
		}
	}
	return id
}
