package budget

// With thousands of runs and workers, CountWorkerCalls misses the CPU caches several times. The counts of different
// workers are independent, so a batch divides them among partitionCount tasks.
const partitionCount = 16

// StartBatch defers CountWorkerCalls for many starts. No other method of the Registry may precede Apply.
type StartBatch struct {
	partitions [partitionCount][]batchedStart
}

type batchedStart struct {
	ledger *Ledger
	counts *WorkerCounts
	uid    uint64
	// isFirst is set by Apply if the worker had no count of the run.
	isFirst bool
}

// Add accompanies ObserveStart.
func (batch *StartBatch) Add(ledger *Ledger, workerID uint64, counts *WorkerCounts) {
	partition := &batch.partitions[workerID%partitionCount]
	*partition = append(*partition, batchedStart{ledger: ledger, counts: counts, uid: ledger.uid})
}

// Apply empties the batch. execute calls runTask for each index below taskCount, and may do so concurrently.
func (batch *StartBatch) Apply(execute func(taskCount int, runTask func(index int))) {
	execute(partitionCount, func(index int) {
		for position := range batch.partitions[index] {
			start := &batch.partitions[index][position]
			start.isFirst = start.counts.addCalls(start.uid, 1)
		}
	})
	for index, partition := range batch.partitions {
		for _, start := range partition {
			if start.isFirst {
				start.ledger.addUser(start.counts)
			}
		}
		clear(partition)
		batch.partitions[index] = partition[:0]
	}
}
