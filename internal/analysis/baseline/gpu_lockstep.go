package baseline

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"outstep/internal/analysis/backend"
	"outstep/internal/analysis/workload"
	"outstep/internal/world"
)

// deferredHitCount is the number of cached agents that start out of LRU order; see journal/gpu-model.md.
const deferredHitCount = 2

// GPULockstep describes a lockstep on a GPU backend. It sends each cached agent to the endpoint that has its prefix.
type GPULockstep struct {
	// Concurrency limits the open calls of each endpoint.
	Concurrency int `json:"calls_per_endpoint"`
	// IsPinned sends agent i to endpoint i % count. Otherwise all endpoints take the uncached agents from one queue.
	IsPinned bool `json:"pinned"`
	// RunsHitsLast starts the cached agents after the others, instead of before them.
	RunsHitsLast bool `json:"hits_last"`
	// RunsSlowFirst orders the cached agents, and the others, by their earlier outputs. Otherwise the cached agents
	// start in LRU order, in which none evicts another, and the others end with the longest prompts, which stay cached.
	RunsSlowFirst bool `json:"slow_first"`
}

func (policy GPULockstep) String() string {
	affinity, order := "a shared queue for misses", "cached agents first"
	if policy.IsPinned {
		affinity = "pinned agents"
	}
	if policy.RunsHitsLast {
		order = "cached agents last"
	}
	if policy.RunsSlowFirst {
		order += ", slow agents first"
	}
	return fmt.Sprintf("%d calls for each endpoint, %s, %s", policy.Concurrency, affinity, order)
}

// lockstepSimulation runs a GPULockstep without overhead.
type lockstepSimulation struct {
	GPULockstep
	trace     *workload.Trace
	endpoints backend.Backend
	now       time.Duration
	history   durationHistory
	agents    []lockstepAgent
	// responseCount counts the responses of all endpoints.
	responseCount int
}

// lockstepAgent describes an agent's latest call.
type lockstepAgent struct{ endpointIndex, responseIndex int }

// queuedCall starts before those with a higher sortKey.
type queuedCall struct {
	*backend.Call
	sortKey float64
}

// simulateSteps returns the time for the given steps, which ascend.
func (policy GPULockstep) simulateSteps(
	trace *workload.Trace, settings backend.Settings, steps []world.Step,
) time.Duration {
	simulation := lockstepSimulation{
		GPULockstep: policy, trace: trace, agents: make([]lockstepAgent, trace.AgentCount),
		endpoints: backend.New(backend.Settings{EndpointCount: settings.EndpointCount, GPU: settings.GPU}, 1),
	}
	for _, step := range steps {
		simulation.executeCalls(simulation.buildQueues(step))
	}
	return simulation.now
}

// buildQueues returns a queue of hits for each endpoint. Endpoint i takes its misses from misses[i % len(misses)].
func (simulation *lockstepSimulation) buildQueues(step world.Step) (hits, misses [][]queuedCall) {
	hits, misses = make([][]queuedCall, len(simulation.endpoints)), make([][]queuedCall, 1)
	if simulation.IsPinned {
		misses = make([][]queuedCall, len(hits))
	}
	simulation.history.startStep(len(simulation.agents))
	for index, kind := range simulation.trace.GetFrame(step).Kinds {
		if kind.IsIdle() {
			continue
		}
		agent, latest := world.AgentIndex(index), &simulation.agents[index]
		call := simulation.trace.BuildGPUCall(world.AgentStep{Agent: agent, Step: step}, 0, 0)
		call.Owner = latest
		queue, sortKey := &misses[index%len(misses)], float64(call.CountPrefixTokens())
		if simulation.endpoints[latest.endpointIndex].HasGPUPrefix(call.PrefixKey) {
			queue, sortKey = &hits[latest.endpointIndex], float64(latest.responseIndex)
		}
		if simulation.RunsSlowFirst {
			sortKey = -simulation.history.estimateLogDuration(agent)
			simulation.history.addSample(agent, float64(call.OutputTokenCount))
		}
		*queue = append(*queue, queuedCall{&call, sortKey})
	}
	for _, queue := range slices.Concat(hits, misses) {
		slices.SortFunc(queue, func(a, b queuedCall) int { return cmp.Compare(a.sortKey, b.sortKey) })
	}
	if !simulation.RunsSlowFirst {
		// The oldest prefixes go last and absorb the evictions. Otherwise a call whose prefix is partly
		// evicted would evict as much of the next one, and so on through the whole queue.
		for index, queue := range hits {
			count := min(len(queue), deferredHitCount)
			hits[index] = slices.Concat(queue[count:], queue[:count])
		}
	}
	return hits, misses
}

// executeCalls returns when every call has been answered.
func (simulation *lockstepSimulation) executeCalls(hits, misses [][]queuedCall) {
	openCounts := make([]int, len(simulation.endpoints))
	serveEndpoint := func(index, maxOpenCount int) {
		endpoint := simulation.endpoints[index]
		endpoint.AdvanceTime(simulation.now, func(call *backend.Call) {
			*call.Owner.(*lockstepAgent) = lockstepAgent{index, simulation.responseCount}
			simulation.responseCount++
			openCounts[index]--
		})
		queues := [...]*[]queuedCall{&hits[index], &misses[index%len(misses)]}
		if simulation.RunsHitsLast {
			slices.Reverse(queues[:])
		}
		for _, queue := range queues {
			for len(*queue) > 0 && openCounts[index] < maxOpenCount {
				endpoint.SubmitCall((*queue)[0].Call)
				*queue = (*queue)[1:]
				openCounts[index]++
			}
		}
	}
	// The endpoints fill in turns, so that they share a short queue of misses evenly.
	for openCount := range min(simulation.Concurrency, len(simulation.agents)) {
		for index := range simulation.endpoints {
			serveEndpoint(index, openCount+1)
		}
	}
	for deadline := simulation.endpoints.GetDeadline(); deadline < backend.Never; {
		simulation.now = deadline
		for index, endpoint := range simulation.endpoints {
			if endpoint.GetDeadline() == simulation.now {
				serveEndpoint(index, simulation.Concurrency)
			}
		}
		deadline = simulation.endpoints.GetDeadline()
	}
}
