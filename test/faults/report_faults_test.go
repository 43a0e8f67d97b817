//go:build linux

package faults

import (
	"regexp"
	"time"

	"outstep/internal/schedule/dispatch"
)

// In reportCases, workers collect their reports, and no call may be repeated, exceed a budget or start after a pause.
var reportCases = []targetedFault{
	collectReports(buildManyWorkerFault("coordinator_killed", (*harness).findLeader, crashDuring)),
	collectReports(buildManyWorkerFault("relay_frozen", findBusiestRelay, freezeDuring)),
	useRounds(collectReports(buildManyWorkerFault("coordinator_killed", (*harness).findLeader, crashDuring))),
}

// withWaitingTasks has relays and more agents than slots, and a lookahead that often throttles agents.
var withWaitingTasks = options{
	hasManyWorkers: true, hasDirectWorkers: true, workerCount: 4, slotCount: 45, agentCount: 400,
	latency: 200 * time.Millisecond, lookahead: 2,
}

var reportIntervalPattern = regexp.MustCompile(`(?m)^outstep_coordinator_report_interval_seconds 0\.`)

// collectReports lowers the thresholds of a large cluster, and injects the fault once reports are being collected.
func collectReports(row targetedFault) targetedFault {
	inject, overrides := row.inject, withWaitingTasks
	overrides.tuning.Coordinator.ReportPolicy = dispatch.ReportPolicy{MinWorkerCount: 1}
	row.fault = fault{"collected_reports_" + row.name, func(h *harness) {
		h.WaitUntil("workers collect their reports", func() bool {
			_, metrics := h.findLeader().FetchPath("/metrics")
			return reportIntervalPattern.Match(metrics)
		})
		inject(h)
	}, overrides}
	return row
}

// useRounds lets the coordinator collect reports and saved steps too, as it does for many runs.
func useRounds(row targetedFault) targetedFault {
	row.name += "_in_rounds"
	row.options.tuning.Coordinator.ReportPolicy.MinRoundRunCount = 1
	return row
}
