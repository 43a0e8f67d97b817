package dispatch

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// cachingCluster plays the workers of one run, and endpoints that answer 3 times faster from an LRU cache.
type cachingCluster struct {
	*Dispatcher
	t      require.TestingT
	run    *Run
	random *rand.Rand
	now    time.Duration
	events timerHeap
	// caches has each URL's agents, least recently used first.
	caches    map[int32][]world.AgentIndex
	cacheSize int
	// meanLatency is that of a miss. Reports add fetchTime if the agent's previous call was on another worker.
	meanLatency, fetchTime time.Duration
	holders                map[world.AgentIndex]WorkerID
	moveCount              int
	// Latency falls by the share latencyDecay at each step.
	latencyDecay float64
	// Agents below isolatedCount have no neighbor, and so a prompt that takes half the time.
	isolatedCount world.AgentIndex
	// addedLatencies slow down the model on some workers.
	addedLatencies map[WorkerID]time.Duration
	// failureShare of the calls fail.
	failureShare float64
	starts       []Start
	hitCount     int
}

func buildURLs(count int) (urls []string) {
	for index := range count {
		urls = append(urls, fmt.Sprintf("http://model-%d.invalid", index))
	}
	return urls
}

// newCachingCluster runs agents that stand in groups of groupSize for stepCount steps.
func newCachingCluster(
	t require.TestingT, agentCount, groupSize, stepCount int32, model *pb.Model, slotCounts ...int32,
) *cachingCluster {
	cluster := &cachingCluster{
		Dispatcher: New(1), t: t, random: rand.New(rand.NewPCG(1, 1)), caches: map[int32][]world.AgentIndex{},
		cacheSize:   int(agentCount) / 4 / max(1, len(model.GetUrls())),
		meanLatency: time.Second, holders: map[world.AgentIndex]WorkerID{},
	}
	spec, _ := buildRow(agentCount, 0, model)
	spec.Steps = stepCount
	states := make([]world.State, agentCount)
	for agent := range agentCount {
		// The members of a group are far apart in the order of indexes.
		position := world.Position{X: agent % max(1, agentCount/groupSize) * 1000}
		states[agent] = world.State{Position: position, Public: &world.Value{}}
	}
	cluster.run = startRun(cluster.Dispatcher, spec, buildBoard(spec, states))
	for index, slotCount := range slotCounts {
		cluster.AddWorker(0, &pb.Announcement{WorkerId: uint64(index), SlotCount: slotCount})
	}
	return cluster
}

// isolateAgents takes the first count agents out of their groups, before the first call.
func (cluster *cachingCluster) isolateAgents(count world.AgentIndex) {
	run := cluster.run
	spec, _ := buildRow(int32(len(run.agents)), 0, run.model)
	spec.Steps = int32(run.lastStep)
	states := make([]world.State, len(run.agents))
	for agent := range world.AgentIndex(len(states)) {
		states[agent] = run.GetState(agent)
		if agent < count {
			states[agent].Position.X = (spec.AgentCount - 1 - int32(agent)) * 1000
		}
	}
	cluster.RemoveRun(run)
	cluster.run, cluster.isolatedCount = startRun(cluster.Dispatcher, spec, buildBoard(spec, states)), count
}

// executeDecisions reports whether the dispatcher had nothing more to decide at this time.
func (cluster *cachingCluster) executeDecisions() bool {
	decisions := cluster.Decide(cluster.now)
	for _, start := range decisions.Starts {
		cluster.startCall(start)
	}
	for range decisions.LedgerSaves {
		cluster.run.HandleLedgerSaved(cluster.run.PrepareLedger())
	}
	requeueLostCalls(cluster.Dispatcher, decisions)
	return len(decisions.Starts)+len(decisions.LedgerSaves)+len(decisions.LostCalls) == 0
}

func (cluster *cachingCluster) startCall(start Start) {
	cluster.starts = append(cluster.starts, start)
	latency := time.Duration((0.5 + cluster.random.Float64()) * float64(cluster.meanLatency))
	latency = time.Duration(float64(latency) * math.Pow(1-cluster.latencyDecay, float64(start.Step)))
	if start.Agent < cluster.isolatedCount {
		latency /= 2
	}
	cache := cluster.caches[start.URLIndex]
	if index := slices.Index(cache, start.Agent); index >= 0 {
		cache, latency = slices.Delete(cache, index, index+1), latency/3
		cluster.hitCount++
	}
	cache = append(cache, start.Agent)
	cluster.caches[start.URLIndex] = cache[max(0, len(cache)-cluster.cacheSize):]

	latency += cluster.addedLatencies[start.Worker]
	reportTime := cluster.now + latency
	if holder, exists := cluster.holders[start.Agent]; exists && holder != start.Worker {
		cluster.moveCount++
		reportTime += cluster.fetchTime
	}
	cluster.holders[start.Agent] = start.Worker
	cluster.events.schedule(reportTime, func() {
		run := cluster.run
		report := &pb.CallReport{CallId: uint64(start.Call), LatencyMicroseconds: latency.Microseconds()}
		if cluster.random.Float64() < cluster.failureShare {
			report.Outcome = []pb.Outcome{pb.Outcome_OUTCOME_FAILED, pb.Outcome_OUTCOME_REJECTED}[start.Call%2]
		}
		cluster.FinishCall(cluster.now, start.Worker, report)
		if report.Outcome == pb.Outcome_OUTCOME_SUCCEEDED && start.Step == run.getNextStep(start.Agent) {
			run.Advance(start.Agent, run.GetState(start.Agent))
			run.SetProgress(addRecord(run.ledger.GetProgress(), nil))
		}
	})
}

// runUntil ends when isDone returns true, or the run completes or pauses. isDone sees the state between events.
func (cluster *cachingCluster) runUntil(isDone func() bool) {
	for run := cluster.run; run.GetLowestClock() < run.lastStep && (!run.paused || len(cluster.events) > 0); {
		if !cluster.executeDecisions() {
			continue
		}
		if isDone() {
			return
		}
		next, hasNext := cluster.events.getEarliest()
		if deadline, ok := cluster.GetDeadline(); ok && (!hasNext || deadline < next) {
			next, hasNext = max(cluster.now, deadline), true
		}
		require.True(cluster.t, hasNext || run.paused, "stalled at clock %d", run.GetLowestClock())
		cluster.now = max(cluster.now, next)
		cluster.events.fireExpired(cluster.now)
	}
}

func (cluster *cachingCluster) runToEnd() { cluster.runUntil(func() bool { return false }) }

func (cluster *cachingCluster) getSkew() world.Step {
	return cluster.run.GetHighestClock() - cluster.run.GetLowestClock()
}

func (cluster *cachingCluster) getHitShare() float64 {
	return float64(cluster.hitCount) / float64(len(cluster.starts))
}
