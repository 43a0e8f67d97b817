package dispatch

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"outstep/internal/pb"
)

// latencySampleCount is about the number of calls that a worker's mean latency covers.
const latencySampleCount = 64

// workerCounters belong to one session. They are only reported, and affect no decision.
type workerCounters struct {
	successCount, failureCount, rejectionCount int64
	meanLatency                                time.Duration
	lastError                                  string
}

func (counters *workerCounters) observeReport(report *pb.CallReport) {
	switch outcome := report.GetOutcome(); {
	case outcome == pb.Outcome_OUTCOME_SUCCEEDED && !report.GetUnbilled(): // A skipped step is no call.
		counters.successCount++
		difference := time.Duration(report.GetLatencyMicroseconds())*time.Microsecond - counters.meanLatency
		counters.meanLatency += difference / time.Duration(min(counters.successCount, latencySampleCount))
	case outcome == pb.Outcome_OUTCOME_SUCCEEDED, outcome == pb.Outcome_OUTCOME_CANCELED, report.GetIsTruncationProbe():
	case outcome == pb.Outcome_OUTCOME_REJECTED:
		counters.rejectionCount, counters.lastError = counters.rejectionCount+1, report.GetError()
	default:
		counters.failureCount, counters.lastError = counters.failureCount+1, report.GetError()
	}
}

// ListWorkers describes each worker that has a session.
func (dispatcher *Dispatcher) ListWorkers() *pb.ListWorkersResponse {
	compareNames := func(a, b *worker) int { return cmp.Or(cmp.Compare(a.name, b.name), cmp.Compare(a.ID, b.ID)) }
	list := &pb.ListWorkersResponse{}
	for _, worker := range slices.SortedFunc(maps.Values(dispatcher.workers), compareNames) {
		counters, slotCount := &worker.counters, worker.announcedSlotCount
		list.Workers = append(list.Workers, &pb.WorkerStatus{
			Name: worker.name, Release: worker.release, IsDraining: worker.state == sessionDraining,
			SlotCount: int32(slotCount), BusySlotCount: int32(min(worker.BusySlotCount, slotCount)),
			SuccessCount: counters.successCount, FailureCount: counters.failureCount,
			RejectionCount: counters.rejectionCount, MeanLatency: durationpb.New(counters.meanLatency),
			LastError: counters.lastError,
		})
	}
	return list
}
