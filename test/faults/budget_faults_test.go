//go:build linux

package faults

import (
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/test/faults/cluster"
	"outstep/test/faults/history"
	"outstep/test/faults/modelservice"
)

const (
	// remainingCallCount is what is left of a budget when its fault begins.
	remainingCallCount = 400
	// remainingTimeoutCount fits in the first calls, since a model that answers nothing then gets very few.
	remainingTimeoutCount = 16
	// An endpoint that answers nothing keeps two calls in flight, so hangingURLCount of them fill all 80 slots.
	hangingURLCount = 40
)

// withSlowCalls makes a budget last through several crashes.
var withSlowCalls = options{serverBinary: faultyServerBinary, latency: 200 * time.Millisecond}

var budgetCases = []targetedFault{
	{fault{"call_budget_failover", spendCalls(failOverWithHeldCalls), options{}},
		append(listPlazas(varyingModel, oneOnThree), getSpeculativePlaza(threeOnThree))},
	{fault{"call_budget_kill_everything", spendCalls(killEverythingWithHeldCalls), options{}},
		append(listPlazas(varyingModel, oneOnThree, fiveOnFive), getSpeculativePlaza(threeOnThree))},
	{fault{"call_budget_kill_leader_with_worker", spendCalls(killLeaderWithWorker), options{}},
		listPlazas(varyingModel, threeOnThree, fiveOnFive)},
	{fault{"call_budget_power_losses", spendCalls(cutPowerRepeatedly), withSlowCalls},
		listPlazas(varyingModel, threeOnThree)},
	{fault{"call_budget_bad_gateway", spendCalls(failCalls(modelservice.BadGateway, 4)), options{}},
		listPlazas(varyingModel, threeOnThree)},
	{fault{"token_budget_power_losses", spendTokens(cutPowerRepeatedly), withSlowCalls},
		listPlazas(varyingModel, oneOnThree)},
	{fault{"token_budget_timeouts", spendTokens(failCalls(modelservice.Hang, 1)),
		options{modelTimeout: shortModelTimeout, urlCount: hangingURLCount}},
		listPlazas(varyingModel, oneOnThree)},
	{fault{"token_budget_first_timeouts",
		buildBudgetFault(limitTokens, remainingTimeoutCount, failCalls(modelservice.Hang, 1)),
		options{modelTimeout: shortModelTimeout}},
		listPlazas(varyingModel, oneOnThree)},
	{fault{"token_budget_server_errors", spendTokens(failCalls(modelservice.InternalError, 2)), options{}},
		listPlazas(varyingModel, threeOnThree)},
	{fault{"token_budget_outage",
		buildBudgetFault(limitTokens, remainingTimeoutCount, failCalls(modelservice.InternalError, 1)), options{}},
		listPlazas(varyingModel, threeOnThree)},
	{fault{"cancel_with_held_calls", cancelWithHeldCalls, options{}}, listPlazas(varyingModel, threeOnThree)},
}

func limitCalls(callCount float64) history.Usage { return history.Usage{Calls: callCount} }

func limitTokens(callCount float64) history.Usage {
	return history.Usage{Tokens: callCount * history.TokensPerCall}
}

func spendCalls(inject func(*harness)) func(*harness) {
	return buildBudgetFault(limitCalls, remainingCallCount, inject)
}

func spendTokens(inject func(*harness)) func(*harness) {
	return buildBudgetFault(limitTokens, remainingCallCount, inject)
}

// buildBudgetFault calls inject while the model holds the first calls under a budget, and then requires that
// the run stays paused until the budget is raised. getLimit returns the budget that pays for callCount calls.
func buildBudgetFault(
	getLimit func(callCount float64) history.Usage, remainingCount float64, inject func(*harness),
) func(*harness) {
	return func(h *harness) {
		h.recorder.RecordOutage(func() {
			h.controlRun("pause")
			h.setBudget(getLimit(h.sampleUsage().Calls + remainingCount))
			h.service.SetFault(modelservice.Hold, 1)
			h.controlRun("resume")
			h.waitForHeldCalls()
			inject(h)
			h.requirePause("budget")
			h.service.ClearFault()
			h.WaitUntilReady()
			h.sampleUsage()
			h.assertRefusedResume("budget")
			h.setBudget(getLimit(1e9))
			h.controlRun("resume")
		})
	}
}

func (h *harness) setBudget(limit history.Usage) {
	require.NoError(h.t, h.observer.SetBudget(h.t.Context(), limit))
}

// sampleUsage adds the usage of a stopped run to the checked history, and returns it.
func (h *harness) sampleUsage() history.Usage {
	require.NoError(h.t, h.observer.SampleUsage(h.t.Context(), h.maxDuplicateCount == 0 && !h.speculative))
	return h.waitForStatus().Usage
}

func failOverWithHeldCalls(h *harness) {
	restartProcess(h, h.findLeader())
	h.service.ClearFault()
}

func killEverythingWithHeldCalls(h *harness) {
	crashEverything(h, cluster.Kill)
	h.service.ClearFault()
}

// killLeaderWithWorker leaves no process that knows of the worker's calls.
func killLeaderWithWorker(h *harness) {
	h.maxDuplicateCount = h.slotCount
	h.recordWorkerLoss(1, 0, true)
	processes := []*cluster.Process{h.findLeader(), h.findBusiestWorker()}
	cluster.Kill(processes...)
	startProcesses(processes...)
	h.service.ClearFault()
}

// cutPowerRepeatedly crashes every process four times, each shortly after calls have started.
func cutPowerRepeatedly(h *harness) {
	random := rand.New(rand.NewPCG(*mixedSeed, 0))
	h.service.ClearFault()
	for range 4 {
		time.Sleep(time.Duration(random.Int64N(int64(h.latency))))
		crashEverything(h, cluster.CutPower)
		h.WaitUntilReady()
		h.WaitUntil("a call runs or the run is paused", func() bool {
			return h.recorder.GetFrontier().RunningCount > 0 || h.getStatus().State == "paused"
		})
	}
}

func failCalls(injected modelservice.Fault, period int) func(*harness) {
	return func(h *harness) {
		if injected == modelservice.Hang {
			h.allowDuplicates()
		}
		h.service.SetFault(injected, period)
	}
}

// cancelWithHeldCalls cancels a second run, whose count must include the aborted calls as soon as the command returns.
func cancelWithHeldCalls(h *harness) {
	town := &modelservice.Town{Workload: modelservice.Plaza, AgentCount: 20, StepCount: 1, Latency: time.Hour}
	path, recorder := writeSecondScenario(h, town)
	ctx := h.t.Context()
	require.NoError(h.t,
		h.observer.RunCommand(ctx, "submit", path, "--run-id", "second", "--set", "model.budget.calls=99"))
	h.WaitUntil("each agent has a call", func() bool { return recorder.GetFrontier().RunningCount == town.AgentCount })
	require.NoError(h.t, h.observer.RunCommand(ctx, "cancel", "second"))
	requireCallCount := func() {
		var status history.Status
		h.WaitUntil("the status is served", func() bool {
			statusCode, body := h.Servers[0].FetchPath("/v1/runs/second")
			return statusCode == http.StatusOK && history.DecodeJSON(body, &status) == nil
		})
		require.EqualValues(h.t, recorder.GetFrontier().CallCount, status.Usage.Calls,
			"usage.calls of the canceled run")
	}
	requireCallCount()
	crashAllServers(h, cluster.Kill)
	requireCallCount()
}
