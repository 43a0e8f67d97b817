//go:build linux

package faults

import (
	"maps"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/server"
	"outstep/internal/server/coordinatorserver"
	"outstep/test/faults/cluster"
	"outstep/test/faults/history"
	"outstep/test/faults/modelservice"
)

const (
	// sampledCallCount bounds the time for which reads delay held calls.
	sampledCallCount = 20
	// quadrantEdge is an x at which the spatial index divides the world. A search can skip either side as a whole.
	quadrantEdge = 1 << 16
)

var (
	// At each odd step, the walker arrives at the edge of the watcher's radius from the greatest possible distance.
	arrivalScript = &modelservice.Script{Roles: map[string]modelservice.Role{
		"watcher": {XCycle: []int64{0}},
		"walker": {XCycle: []int64{
			modelservice.TownRules.Radius + modelservice.MaxSpeed, modelservice.TownRules.Radius,
		}},
	}}
	// At each odd step, the walker's move makes the bystander, which never changes, the sleeper's only neighbor.
	displacementScript = &modelservice.Script{MaxNeighborCount: 1, Roles: map[string]modelservice.Role{
		"walker":    {XCycle: []int64{quadrantEdge - 2, quadrantEdge - 4}},
		"sleeper":   {XCycle: []int64{quadrantEdge - 1}, IsIdle: true},
		"bystander": {XCycle: []int64{quadrantEdge + 1}},
	}}
	// Each input of the watcher has an idle step of the sleeper.
	sleeperScript = &modelservice.Script{Roles: map[string]modelservice.Role{
		"watcher": {XCycle: []int64{0}}, "sleeper": {XCycle: []int64{1}, IsIdle: true},
	}}
	isolationScript = &modelservice.Script{Roles: map[string]modelservice.Role{"hermit": {XCycle: []int64{0}}}}
)

// scriptedCases force situations that a random town reaches only by chance.
var scriptedCases = []targetedFault{
	buildScriptedCase("held_arrivals", holdArrivals, options{script: arrivalScript, slotCount: 80}),
	buildScriptedCase("displaced_neighbors", waitForCompletion,
		options{script: displacementScript, agentCount: 150, stepCount: 20}),
	buildScriptedCase("held_idle_inputs", holdIdleInputs, options{script: sleeperScript}),
	// These records are too large for the session, whose end would discard them. A Save stream delivers them late.
	// The worker compresses their hexadecimal digits to at least half.
	buildScriptedCase("late_results", deliverLateResults,
		options{script: isolationScript, hasLargeValues: true, outputBytes: 2 * 65 << 10}),
	// These use a Save stream only if the coordinator's server does not lead their shard.
	buildScriptedCase("late_small_results", deliverLateResults, options{script: isolationScript, hasLargeValues: true}),
	{fault{"late_relayed_results", deliverLateRelayedResults, options{
		script: isolationScript, hasLargeValues: true,
		tuning: server.Tuning{Coordinator: coordinatorserver.Tuning{MaxDirectSessionCount: 1}},
	}}, []setting{getScriptedTown(oneOnThree)}},
}

func getScriptedTown(layout topology) setting {
	return setting{layout, modelservice.Scripted, varyingModel, false}
}

func buildScriptedCase(name string, inject func(*harness), overrides options) targetedFault {
	settings := []setting{getScriptedTown(oneOnThree), getScriptedTown(fiveOnFive)}
	return targetedFault{fault{name, inject, overrides}, settings}
}

// readCalledSteps asks every server for the record and the snapshot of each call, and for a state of its input.
func (h *harness) readCalledSteps(calls []history.Call) {
	keys := map[history.AgentStep]bool{}
	for _, call := range calls[max(0, len(calls)-sampledCallCount):] {
		snapshot := history.AgentStep{Step: call.Step}
		keys[call.AgentStep], keys[snapshot], keys[call.SampledInput] = true, true, true
	}
	h.observer.ReadFromAllServers(h.t.Context(), slices.Collect(maps.Keys(keys))...)
}

// holdArrivals stops each walker just before its arrival, at exactly the distance at which it blocks its watcher.
func holdArrivals(h *harness) {
	h.recorder.RecordOutage(func() {
		h.service.SetFaultIf(modelservice.Hold, func(_ int, key history.AgentStep) bool {
			return modelservice.GetRoleName(key.Agent) == "walker" && key.Step%2 == 1
		})
		h.WaitUntil("a quarter of the walkers are held", func() bool {
			return h.service.CountHeldCalls() >= h.agentCount/len(h.script.Roles)/4
		})
		h.waitForHeldCalls()
		h.readCalledSteps(h.getRunningCalls(0, h.Workers...))
		h.service.ClearFault()
	})
}

// holdIdleInputs reads idle steps that running calls have in their inputs.
// One held watcher keeps the lowest clock, so only those calls require the steps to be saved.
func holdIdleInputs(h *harness) {
	const leadStepCount = 8
	h.recorder.RecordOutage(func() {
		laggard := modelservice.FormatScriptedID("watcher", 0)
		heldStep := history.AgentStep{Agent: laggard, Step: h.holdCalls() + 1}
		h.service.SetFaultIf(modelservice.Hold, func(_ int, key history.AgentStep) bool { return key == heldStep })
		require.NoError(h.t, h.observer.WaitForStep(heldStep.Step-1))
		callCount := h.recorder.GetFrontier().CallCount + leadStepCount*h.agentCount/len(h.script.Roles)
		h.WaitUntil("the other watchers are ahead",
			func() bool { return h.recorder.GetFrontier().CallCount >= callCount })
		h.holdCalls()
		h.readCalledSteps(h.getRunningCalls(0, h.Workers...))
		h.service.ClearFault()
	})
}

func deliverLateResults(h *harness) { isolateResults(h) }

// deliverLateRelayedResults delays small records after they have left their session, on the way to their shard.
func deliverLateRelayedResults(h *harness) {
	leader, followers := h.FindReplicas(0)
	// The sessions move while no call runs, since fillSlots requires that none has been repeated.
	h.recorder.RecordOutage(func() {
		h.controlRun("pause")
		h.waitForStartedCalls()
		h.WaitUntil("every call is saved", func() bool {
			return h.getStatus().CountSavedCalls() == h.recorder.GetFrontier().CallCount
		})
		h.Partition(h.Workers[0], leader, followers[1])
		for _, worker := range h.Workers[1:] {
			h.Partition(worker, followers[0])
		}
		sleepThroughTimeouts()
		h.WaitUntil("the relay has only the first worker", func() bool { return countSessions(followers[0]) == 1 })
		h.controlRun("resume")
	})
	h.requireProgress()
	isolateResults(h, followers[0])
}

// isolateResults has the model answer the first worker while that reaches only relays. Other workers then save its
// steps with other results. The late records reach the shards, and the worker gets the next steps while its cache
// has the values that lost.
func isolateResults(h *harness, relays ...*cluster.Process) {
	late, others := h.Workers[0], h.Workers[1:]
	isolated := append(relays, late)
	h.fillSlots(h.Workers[:1])
	h.allowOneDuplicatePerAgent()
	calls := h.getRunningCalls(0, late)
	for _, process := range isolated {
		h.Partition(process, h.GetOthers(isolated...)...)
	}
	// One record leads, since a request with several large ones waits for a grant, which the partition holds back.
	leadingKey := calls[len(calls)-1].AgentStep
	h.service.SetFaultIf(modelservice.Hold, func(_ int, key history.AgentStep) bool { return key != leadingKey })
	h.WaitUntil("the isolated worker has a response", func() bool {
		return len(h.getRunningCalls(0, late)) < len(calls)
	})
	time.Sleep(200 * time.Millisecond)
	h.service.SetFaultIf(modelservice.Hold, func(_ int, key history.AgentStep) bool {
		return slices.ContainsFunc(calls,
			func(call history.Call) bool { return call.Agent == key.Agent && call.Step < key.Step })
	})
	h.WaitUntil("the isolated worker has its responses", func() bool { return len(h.getRunningCalls(0, late)) == 0 })
	time.Sleep(500 * time.Millisecond) // The worker sends its records, which the proxies hold back.
	// A paused process cannot cancel the streams that carry them.
	pauseDuring(func() {
		h.WaitUntil("the steps are saved, and the next ones are held", func() bool {
			return h.service.CountHeldCalls() >= len(calls)
		})
		h.readCalledSteps(calls)
		cluster.Kill(others...)
		h.HealNetwork()
		time.Sleep(time.Second)
	}, isolated...)
	h.service.ClearFault()
	h.readCalledSteps(calls)
	lastCall := slices.MaxFunc(calls, func(a, b history.Call) int { return a.Step - b.Step })
	require.NoError(h.t, h.observer.WaitForStep(lastCall.Step+1))
	startProcesses(others...)
}
