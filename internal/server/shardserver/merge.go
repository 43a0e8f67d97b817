package shardserver

import (
	"slices"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// maxMergedBatchBytes is the size above which copying a batch costs more than handling it separately.
const maxMergedBatchBytes = 4 << 10

// mergeBatches joins the small batches of each run and generation, because every server looks up the run of every
// batch. It keeps the order of each run's records, and modifies no batch.
func mergeBatches(batches []*pb.RecordBatch) []*pb.RecordBatch {
	if len(batches) < 2 {
		return batches
	}
	var merged []*pb.RecordBatch
	// parts has the records of each merged batch, and openIndexes the index of each run's last one if that is small.
	var parts [][][]byte
	openIndexes := map[world.RunUID]int{}
	for _, batch := range batches {
		uid, isSmall := world.RunUID(batch.GetRunUid()), len(batch.GetRecords()) <= maxMergedBatchBytes
		index, isOpen := openIndexes[uid]
		if !isSmall || !isOpen || merged[index].GetGeneration() != batch.GetGeneration() {
			index, merged, parts = len(merged), append(merged, batch), append(parts, nil)
		}
		parts[index], openIndexes[uid] = append(parts[index], batch.GetRecords()), index
		if !isSmall {
			delete(openIndexes, uid)
		}
	}
	for index, first := range merged {
		if len(parts[index]) > 1 {
			merged[index] = &pb.RecordBatch{
				RunUid: first.GetRunUid(), Generation: first.GetGeneration(), Records: slices.Concat(parts[index]...),
			}
		}
	}
	return merged
}
