package dispatch

import (
	"cmp"
	"time"

	"outstep/internal/cpucache"
	"outstep/internal/pb"
)

// Among many runs, each event finds its run evicted from the CPU caches, and those misses take longer than the event.
// While workers collect their reports, no slot needs a prompt answer. So the caller then collects reports and saved
// steps too, and passes them in once a round, ordered by run. journal/rounds.md has the measurements.
const (
	roundsPerReportInterval = 2
	// maxStartsPerRound replaces maxStartsPerDecision, so that the tasks of a round are built on several cores.
	maxStartsPerRound = 8192
)

// GetRoundInterval returns the time for which the caller may collect reports and saved steps, or 0.
func (dispatcher *Dispatcher) GetRoundInterval() time.Duration {
	if dispatcher.shares.runCount < cmp.Or(dispatcher.ReportPolicy.MinRoundRunCount, minManyRunCount) {
		return 0
	}
	return dispatcher.statistics.ReportInterval / roundsPerReportInterval
}

// BeginRound advances a full pass or health check that is due before the next round, which visits most runs anyway.
func (dispatcher *Dispatcher) BeginRound(now time.Duration) {
	for _, dueTime := range []*time.Duration{&dispatcher.nextFullPassTime, &dispatcher.nextHealthCheckTime} {
		if *dueTime <= now+dispatcher.GetRoundInterval() {
			*dueTime = min(*dueTime, now)
		}
	}
}

func (dispatcher *Dispatcher) getMaxStartCount() int {
	if dispatcher.GetRoundInterval() > 0 {
		return maxStartsPerRound
	}
	return maxStartsPerDecision
}

// WorkerReport is a report and its sender.
type WorkerReport struct {
	Worker WorkerID
	Report *pb.CallReport
}

// callReport is a report and the held call that it names.
type callReport struct {
	call   *call
	report *pb.CallReport
	// firstOfRun is nil unless the report is its run's first in the round.
	firstOfRun *Run
}

// FinishCalls is FinishCall for each of reports. It keeps their order only within each run.
func (dispatcher *Dispatcher) FinishCalls(now time.Duration, reports []WorkerReport) {
	sorted := dispatcher.sortReportsByRun(reports)
	for index, item := range sorted {
		preloadCallReports(sorted, index)
		dispatcher.finishCall(now, item.call, item.report)
	}
	clear(sorted)
	dispatcher.sortedReports = sorted[:0]
}

// sortReportsByRun omits those that name no held call.
func (dispatcher *Dispatcher) sortReportsByRun(reports []WorkerReport) []callReport {
	held, sorted := &dispatcher.heldCalls, dispatcher.sortedReports
	if held.count == 0 {
		return sorted
	}
	getBucket := func(item *WorkerReport) **call { return held.getBucket(CallID(item.Report.GetCallId())) }
	var runs []*Run
	var sender *worker
	for index, item := range reports {
		cpucache.RunAhead(reports, index,
			func(item *WorkerReport) { cpucache.Load(&item.Report.CallId) },
			func(item *WorkerReport) { cpucache.Load(getBucket(item)) },
			func(item *WorkerReport) { cpucache.Load(*getBucket(item)) })
		if index == 0 || item.Worker != reports[index-1].Worker {
			sender = dispatcher.workers[item.Worker]
		}
		switch call := held.findCall(sender, CallID(item.Report.GetCallId())); {
		case call == nil:
		case call.run == nil:
			sorted = append(sorted, callReport{call: call, report: item.Report})
		default:
			if len(call.run.roundReports) == 0 {
				runs = append(runs, call.run)
			}
			call.run.roundReports = append(call.run.roundReports, callReport{call: call, report: item.Report})
		}
	}
	for _, run := range runs {
		run.roundReports[0].firstOfRun = run
		sorted = append(sorted, run.roundReports...)
		clear(run.roundReports)
		run.roundReports = run.roundReports[:0]
	}
	return sorted
}
