//go:build linux

package faults

import (
	"context"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/test/faults/cluster"
	"outstep/test/fixtures/knownbug"
)

// withManyWorkers has more workers than a coordinator with one core serves directly, so relays need no tuning. With
// more slots than agents, a call that is given up is repeated at once.
var withManyWorkers = options{
	hasManyWorkers: true, hasDirectWorkers: true, workerCount: 4, slotCount: 60, latency: 100 * time.Millisecond,
}

// In manyWorkerCases, no call may be repeated, exceed a budget or start after a pause.
var manyWorkerCases = []targetedFault{
	buildManyWorkerFault("many_workers_relay_killed", findBusiestRelay, crashDuring),
	buildManyWorkerFault("many_workers_relay_frozen", findBusiestRelay, freezeDuring),
	buildManyWorkerFault("many_workers_coordinator_killed", (*harness).findLeader, crashDuring),
	buildManyWorkerFault("many_workers_coordinator_frozen", (*harness).findLeader, freezeDuring),
	buildManyWorkerFault("many_workers_relay_throttled", findBusiestRelay,
		func(h *harness, relay *cluster.Process, action func()) { throttleDuring(h, action, relay) }),
	buildManyWorkerFault("many_workers_cpu_overload", (*harness).findLeader,
		func(h *harness, _ *cluster.Process, action func()) { throttleDuring(h, action, h.Servers...) }),
}

// buildManyWorkerFault injects a fault three times. injectDuring repairs it as soon as its action returns.
func buildManyWorkerFault(
	name string, findServer func(*harness) *cluster.Process, injectDuring func(*harness, *cluster.Process, func()),
) targetedFault {
	return targetedFault{fault{name, func(h *harness) {
		inject := func(action func()) {
			h.WaitUntilReady()
			h.WaitUntil("a relay has 10 sessions", func() bool { return countSessions(findBusiestRelay(h)) >= 10 })
			injectDuring(h, findServer(h), action)
		}
		inject(func() {
			sleepThroughTimeouts()
			h.requireProgress()
		})
		requirePauseBarrier(h, inject)
		spendCalls(func(h *harness) {
			inject(sleepThroughTimeouts) // The model holds the calls that were running.
			h.service.ClearFault()
		})(h)
	}, withManyWorkers}, listPlazas(varyingModel, oneOnThree)}
}

// requirePauseBarrier pauses the run while tasks are in the buffers of the faulty server. If the command did not wait
// for their workers, the repair would deliver those tasks while their leases last.
func requirePauseBarrier(h *harness, inject func(action func())) {
	h.recorder.RecordOutage(func() {
		var callCount int
		inject(func() {
			h.controlRun("pause")
			h.waitForStartedCalls()
			callCount = h.recorder.GetFrontier().CallCount
		})
		sleepThroughTimeouts()
		require.Equal(h.t, callCount, h.recorder.GetFrontier().CallCount, "calls started while the run was paused")
		h.controlRun("resume")
	})
}

func crashDuring(_ *harness, server *cluster.Process, action func()) {
	cluster.Kill(server)
	action()
	server.Start()
}

func freezeDuring(_ *harness, server *cluster.Process, action func()) { pauseDuring(action, server) }

// throttleDuring leaves each of servers 5% of its core, as a CPU quota does. The leader must keep its role.
func throttleDuring(h *harness, action func(), servers ...*cluster.Process) {
	quota, period := 5*time.Millisecond, 100*time.Millisecond
	if len(servers) > 1 && os.Getenv(fullCheckVariable) != "exhaustive" {
		quota = 8 * time.Millisecond // On a busy host, 5% reaches the bug of TestStarvedServersEndNoSession.
	}
	electionCount := countElections(h)
	ctx, cancel := context.WithCancel(h.t.Context())
	var throttles sync.WaitGroup
	defer throttles.Wait()
	defer cancel()
	for _, server := range servers {
		throttles.Go(func() { server.LimitCPU(ctx, quota, period) })
	}
	action()
	cancel()
	throttles.Wait()
	require.Equal(h.t, electionCount, countElections(h), "elections won")
}

// Heartbeats alone need more CPU time than the quota, and the workers do not slow them.
func TestStarvedServersEndNoSession(t *testing.T) {
	skipUnlessFullCheck(t)
	t.Parallel()
	getCaseSemaphore() <- struct{}{}
	t.Cleanup(func() { <-getCaseSemaphore() })
	h := startHarness(t, getPlaza(oneOnThree), withManyWorkers)
	countEndedSessions := func() int { return strings.Count(h.Workers[0].ReadLog(), "WARN session ended") }
	initialCount := countEndedSessions()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	var throttles sync.WaitGroup
	defer throttles.Wait()
	defer cancel()
	for _, server := range h.Servers {
		throttles.Go(func() { server.LimitCPU(ctx, time.Millisecond, 100*time.Millisecond) })
	}
	for ctx.Err() == nil && countEndedSessions() == initialCount {
		time.Sleep(100 * time.Millisecond)
	}
	require.Equal(knownbug.ExpectFailure(t), initialCount, countEndedSessions(), "ended sessions")
}

func countElections(h *harness) (electionCount int) {
	for _, server := range h.Servers {
		electionCount += sumMetric(server, "outstep_raft_elections_won_total")
	}
	require.Positive(h.t, electionCount)
	return electionCount
}
