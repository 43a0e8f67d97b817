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
	// openBatches has the last batch of each run, if this function has allocated it.
	openBatches := map[world.RunUID]*pb.RecordBatch{}
	for _, batch := range batches {
		uid := world.RunUID(batch.GetRunUid())
		switch open := openBatches[uid]; {
		case len(batch.GetRecords()) > maxMergedBatchBytes:
			merged = append(merged, batch)
			delete(openBatches, uid)
		case open != nil && open.Generation == batch.GetGeneration():
			open.Records = append(open.Records, batch.GetRecords()...)
		default:
			openBatches[uid] = &pb.RecordBatch{
				RunUid: batch.GetRunUid(), Generation: batch.GetGeneration(), Records: slices.Clip(batch.GetRecords()),
			}
			merged = append(merged, openBatches[uid])
		}
	}
	return merged
}
