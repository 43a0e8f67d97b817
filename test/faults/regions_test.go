//go:build linux

package faults

import (
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/schedule/coordinator"
	"outstep/internal/server"
	"outstep/internal/server/coordinatorserver"
	"outstep/test/faults/cluster"
	"outstep/test/faults/modelservice"
	"outstep/test/fixtures/longtest"
)

const (
	// A town of wideTownAgentCount agents is wider than a halo, so that agents enter and leave regions.
	wideTownAgentCount = 400
	// regionCallBudget lasts for at least 5 s at a latency of 200 ms.
	regionCallBudget = 2000
)

// With regionTuning, every run that saves a step has regions. A busy machine also
// fails updates, so the backoff is limited to keep the next regions within WaitTimeout.
var regionTuning = server.Tuning{Coordinator: coordinatorserver.Tuning{RegionPolicy: coordinator.RegionPolicy{
	MinAgentCount: 10, MinStepRate: 1, Interval: 500 * time.Millisecond, MaxCopyCount: 16, MaxBackoffExponent: 1,
}}}

var (
	regionEventPattern = regexp.MustCompile(`(run loaded|regions created|regions revoked)"? run=` + runID)
	regionTimePattern  = regexp.MustCompile(`\noutstep_region_busy_seconds_total .*`)
	// A revocation hides these errors from the history checker.
	regionErrorPattern = regexp.MustCompile(`regions revoked.*(disagrees|out of range|the update|panicked).*`)
)

var (
	withWideTown = options{agentCount: wideTownAgentCount}

	killedRegionServer = fault{"kill_region_server", disruptRegionServer(killDuring), options{}}
	// Each fault begins once a server is answering the updates of a region.
	regionCases = []struct {
		fault
		setting
	}{
		{killedRegionServer, getPlaza(sixOnSix)},
		{addIdlePeriods(killedRegionServer), setting{threeOnThree, modelservice.Straggler, varyingModel, false}},
		{fault{"restart_region_server", restartRegionServer, withWideTown}, getPlaza(oneOnThree)},
		{addIdlePeriods(fault{"pause_region_server", disruptRegionServer(suspendDuring), options{}}),
			getPlaza(threeOnThree)},
		{fault{"isolate_region_server", disruptRegionServer(isolateDuring), options{}}, getPlaza(fiveOnFive)},
		{addIdlePeriods(fault{"block_region_reports", disruptRegionServer(blockReportsDuring), withWideTown}),
			getPlaza(oneOnThree)},
		{addIdlePeriods(fault{"kill_leader", findFault("kill_leader").inject, withWideTown}), getPlaza(threeOnThree)},
		{findFault("isolate_leader"), getPlaza(threeOnThree)},
		{addIdlePeriods(findFault("kill_everything")), getPlaza(threeOnThree)},
		{addIdlePeriods(findFault("rolling_restart")), getPlaza(oneOnThree)},
		{findFault("reset_connections"), getPlaza(threeOnThree)},
		{fault{"kill_worker", disruptRegionWorker(killWorkers), options{workerCount: 2}}, getPlaza(oneOnThree)},
		{addIdlePeriods(fault{"pause_worker", disruptRegionWorker(pauseWorkers), options{workerCount: 2}}),
			getPlaza(threeOnThree)},
		{addIdlePeriods(fault{"rolled_back_shards", rollBackShardsUnderRegions, options{}}), getPlaza(sixOnSix)},
		{addIdlePeriods(buildRegionBudgetFault("call_budget", func(*harness) {})), getPlaza(oneOnThree)},
		{buildRegionBudgetFault("call_budget_failover", func(h *harness) { restartProcess(h, h.findLeader()) }),
			getPlaza(threeOnThree)},
		{findFault("pause_run_across_failover"), getPlaza(oneOnThree)},
		{addIdlePeriods(fault{"pause_step", pauseRegionsAtStep, options{}}), getPlaza(threeOnThree)},
		{addIdlePeriods(fault{"reuse", reuseWithRegions, options{}}), getPlaza(threeOnThree)},
		{addRemoteEffects(fault{"kill_region_server", disruptRegionServer(killDuring), withWideTown}, 4),
			getPlaza(threeOnThree)},
	}
)

func TestSelectedFaultsWithRegions(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	runRegionFault(t, addIdlePeriods(killedRegionServer), getPlaza(oneOnThree))
}

func TestFaultsWithRegions(t *testing.T) {
	skipUnlessFullCheck(t)
	t.Parallel()
	var group caseGroup
	defer group.Wait()
	for _, row := range regionCases {
		group.startCase(t, row.name, func(t *testing.T) {
			runRegionFault(t, row.fault, row.setting)
		})
	}
}

func runRegionFault(t *testing.T, injected fault, selected setting) {
	injected.options.tuning = regionTuning
	h := startHarness(t, selected, injected.options)
	h.WaitUntilReady()
	h.findRegionServer()
	injected.inject(h)
	h.WaitUntilReady()
	h.findRegionServer()
	h.requirePromises()
	for _, server := range h.Servers {
		require.Empty(t, regionErrorPattern.FindString(server.ReadLog()), "log of %s", server.Name)
	}
}

// findRegionServer waits until a server has answered several updates. A single one may belong to a revoked region.
func (h *harness) findRegionServer(unreachable ...*cluster.Process) (found *cluster.Process) {
	h.t.Helper()
	const minSampleCount = 6
	samples := map[*cluster.Process][]string{}
	h.WaitUntil("a server answers the updates of a region", func() bool {
		time.Sleep(30 * time.Millisecond) // Serving the metrics is costly.
		return slices.ContainsFunc(h.GetActiveServers(unreachable...), func(server *cluster.Process) bool {
			_, metrics := server.FetchPath("/metrics")
			if sample := regionTimePattern.Find(metrics); sample != nil {
				found, samples[server] = server, slices.Compact(append(samples[server], string(sample)))
			}
			return len(samples[server]) >= minSampleCount
		})
	})
	return found
}

// hasRegions needs no updates, so it also suits a run that saves nothing.
func (h *harness) hasRegions() bool {
	events := regionEventPattern.FindAllStringSubmatch(h.findLeader().ReadLog(), -1)
	return len(events) > 0 && events[len(events)-1][1] == "regions created"
}

// disruptRegionServer requires progress, and new regions on the other servers, while one server is disrupted.
func disruptRegionServer(disruptDuring func(h *harness, server *cluster.Process, action func())) func(*harness) {
	return func(h *harness) {
		creationCount := h.countRegionCreations(runID)
		server := h.findRegionServer()
		disruptDuring(h, server, func() {
			h.WaitUntil("new regions are created", func() bool { return h.countRegionCreations(runID) > creationCount })
			h.findRegionServer(server)
			h.requireProgress()
		})
	}
}

func (h *harness) countRegionCreations(id string) (count int) {
	pattern := regexp.MustCompile(`regions created"? run=` + id)
	for _, server := range h.Servers {
		count += len(pattern.FindAllString(server.ReadLog(), -1))
	}
	return count
}

func killDuring(_ *harness, server *cluster.Process, action func()) {
	cluster.Kill(server)
	action()
	server.Start()
}

func suspendDuring(h *harness, server *cluster.Process, action func()) {
	h.allowOneDuplicatePerAgent()
	pauseDuring(action, server)
}

func isolateDuring(h *harness, server *cluster.Process, action func()) {
	h.allowOneDuplicatePerAgent()
	h.Isolate(server)
	action()
	h.HealNetwork()
}

// blockReportsDuring lets the server apply updates whose reports never arrive.
func blockReportsDuring(h *harness, server *cluster.Process, action func()) {
	h.allowOneDuplicatePerAgent()
	for _, other := range h.GetOthers(server) {
		cluster.BlockBytes(server, other)
	}
	action()
	h.HealNetwork()
}

func restartRegionServer(h *harness) { restartProcess(h, h.findRegionServer()) }

// disruptRegionWorker repeats the filling of the slots if that stopped the run for long enough to revoke its regions.
func disruptRegionWorker(disrupt func(*harness, []*cluster.Process)) func(*harness) {
	return func(h *harness) {
		h.WaitUntil("the worker's slots are full while the run has regions", func() bool {
			h.service.ClearFault()
			h.findRegionServer()
			h.fillSlots(h.Workers[:1])
			return h.hasRegions()
		})
		disrupt(h, h.Workers[:1])
	}
}

// rollBackShardsUnderRegions leaves the coordinator and the regions of two servers with steps that no shard has.
func rollBackShardsUnderRegions(h *harness) {
	replicas := h.Servers[3:]
	keptStep := takeSnapshots(h, replicas)
	h.requireProgress()
	h.findRegionServer(replicas...)
	rollBackDisks(h, keptStep, replicas, replicas, (*cluster.Process).RollBackDisk)
	repairCut(h, keptStep, rewindRun)
}

func buildRegionBudgetFault(name string, inject func(*harness)) fault {
	return fault{name, buildBudgetFault(limitCalls, regionCallBudget, func(h *harness) {
		h.service.ClearFault()
		h.findRegionServer()
		inject(h)
		h.waitUntilCallsStop()
	}), options{latency: 200 * time.Millisecond}}
}

// waitUntilCallsStop has no timeout while calls arrive, since their number is bounded but their rate is not.
func (h *harness) waitUntilCallsStop() {
	for h.waitForStatus().State != "paused" {
		callCount := h.recorder.GetFrontier().CallCount
		h.WaitUntil("a call starts or the run is paused", func() bool {
			return h.recorder.GetFrontier().CallCount > callCount || h.getStatus().State == "paused"
		})
	}
}

// pauseRegionsAtStep requires regions when the pause step is set, and on the way to it.
func pauseRegionsAtStep(h *harness) {
	h.recorder.RecordOutage(func() {
		var step int
		h.WaitUntil("the model holds every call while the run has regions", func() bool {
			h.service.ClearFault()
			h.findRegionServer()
			step = h.holdCalls() + modelservice.TownRules.MaxSkew
			return h.hasRegions()
		})
		h.controlRun("pause", "--at-step", strconv.Itoa(step))
		h.service.ClearFault()
		h.findRegionServer()
		require.NoError(h.t, h.observer.WaitForStep(step))
		h.requirePause("paused at step")
		require.Equal(h.t, step, h.waitForStatus().MaxStep)
		require.LessOrEqual(h.t, h.recorder.GetFrontier().HighestCalledStep, step)
		h.controlRun("resume")
	})
}

// reuseWithRegions needs a nondeterministic model, with which a fork equals its origin only if it makes no call.
// A fork may complete before it gets regions, so longer ones follow until one has had them.
func reuseWithRegions(h *harness) {
	town := h.buildTown()
	for town.StepCount = 60; ; town.StepCount *= 2 {
		require.Less(h.t, town.StepCount, 1000, "no fork had regions")
		require.NoError(h.t, h.observer.WaitForStep(town.StepCount))
		forkID := "fork-" + strconv.Itoa(town.StepCount)
		path, recorder := writeSecondScenario(h, town)
		for _, arguments := range [][]string{
			{"submit", path, "--run-id", forkID, "--set", "agents=null", "--set", "max_skew=2",
				"--set", "from={run: " + runID + ", step: 0, reuse: true}"},
			{"wait", forkID}, {"verify", forkID},
		} {
			require.NoError(h.t, h.observer.RunCommand(h.t.Context(), arguments...))
		}
		require.Empty(h.t, recorder.GetCalls(0))
		isEqual := slices.Equal(h.waitForSnapshot(runID, town.StepCount), h.waitForSnapshot(forkID, town.StepCount))
		require.True(h.t, isEqual, "the last step of %s differs from its origin", forkID)
		if h.countRegionCreations(forkID) > 0 {
			return
		}
	}
}
