package dispatch

import (
	"iter"
	"math"

	"outstep/internal/schedule/locality"
	"outstep/internal/world"
)

const (
	// In a run of at least minRegionalAgentCount agents, the scoreboard exceeds the CPU
	// caches. Its steps start region by region, so that nearby agents advance together;
	// see journal/scoreboard.md.
	minRegionalAgentCount = 50_000
	agentsPerRegion       = 1000
)

// readyQueue orders steps by step number, then by region, then by arrival.
// Released steps span at most world.MaxSkew numbers, so each has a bucket to
// itself. An entry is stale unless its agent is queued for that bucket's step.
type readyQueue struct {
	buckets [world.MaxSkew]readyBucket
	// The world is divided into gridSize * gridSize regions.
	gridSize int64
	// lowestStep is at most the step of every queued agent.
	lowestStep   world.Step
	count        int
	blocks       locality.Queue
	recentAgents []world.AgentIndex
	probes       []world.AgentStep
	parked       parkedSteps
}

type readyBucket struct {
	agents [][]world.AgentIndex // by region
	// regions lists the regions that have entries, in order of their first arrival.
	regions []int64
}

func newReadyQueue(agentCount int) readyQueue {
	queue := readyQueue{gridSize: 1}
	if agentCount >= minRegionalAgentCount {
		queue.gridSize = int64(math.Sqrt(float64(agentCount / agentsPerRegion)))
	}
	for index := range queue.buckets {
		queue.buckets[index].agents = make([][]world.AgentIndex, queue.gridSize*queue.gridSize)
	}
	return queue
}

// enqueueStep restores the invariant of agentState after a change that may have
// made the agent's next step startable.
func (run *Run) enqueueStep(agent world.AgentIndex) {
	state := &run.agents[agent]
	if state.queued || !state.released || state.retry != nil && run.delayedAgents[agent] ||
		run.findLeaseHolder(agent) != nil {
		return
	}
	state.queued = true
	run.ready.count++
	run.pushStep(world.AgentStep{Agent: agent, Step: run.getNextStep(agent)})
}

// pushStep adds an entry for a queued step.
func (run *Run) pushStep(step world.AgentStep) {
	switch queue := &run.ready; {
	case step.Step <= queue.blocks.GetLastStep():
		queue.blocks.Push(locality.Candidate{
			AgentStep: step, Position: run.board.GetState(step.Agent).Position,
			LastUse: run.affinities[step.Agent].lastUseTick, IsRepeated: run.agents[step.Agent].attempted,
		})
	case run.selectProbe(step):
		queue.probes = append(queue.probes, step)
	default:
		run.pushToBucket(step.Agent, step.Step)
	}
}

func (run *Run) pushToBucket(agent world.AgentIndex, step world.Step) {
	position, queue := run.board.GetState(agent).Position, &run.ready
	bucket := &queue.buckets[step%world.MaxSkew]
	row := int64(position.Y) * queue.gridSize / run.rules.Height
	region := row*queue.gridSize + int64(position.X)*queue.gridSize/run.rules.Width
	if run.agents[agent].attempted && len(bucket.regions) > 0 {
		// A repeated step is already late, so it displaces the first entry.
		region = bucket.regions[0]
		agent, bucket.agents[region][0] = bucket.agents[region][0], agent
	}
	if len(bucket.agents[region]) == 0 {
		bucket.regions = append(bucket.regions, region)
	}
	bucket.agents[region] = append(bucket.agents[region], agent)
	if queue.count == 1 || step < queue.lowestStep {
		queue.lowestStep = step
	}
}

func (run *Run) dequeueStep(agent world.AgentIndex) {
	if state := &run.agents[agent]; state.queued {
		state.queued = false
		run.ready.count--
	}
}

func (run *Run) isQueued(step world.AgentStep) bool {
	return run.agents[step.Agent].queued && run.getNextStep(step.Agent) == step.Step
}

// popLowestStep removes the first valid entry of the buckets, if its step is at most maxStep.
func (run *Run) popLowestStep(maxStep world.Step) (first world.AgentStep, ok bool) {
	// The bucket of a step that all agents have saved now belongs to the step world.MaxSkew later.
	queue, lowestClock := &run.ready, run.board.GetLowestClock()
	queue.lowestStep = max(queue.lowestStep, lowestClock+1)
	for ; queue.lowestStep <= min(maxStep, lowestClock+world.MaxSkew); queue.lowestStep++ {
		for bucket := &queue.buckets[queue.lowestStep%world.MaxSkew]; len(bucket.regions) > 0; {
			agents := &bucket.agents[bucket.regions[0]]
			step := world.AgentStep{Agent: (*agents)[0], Step: queue.lowestStep}
			if *agents = (*agents)[1:]; len(*agents) == 0 {
				*agents, bucket.regions = nil, bucket.regions[1:]
			}
			if run.isQueued(step) {
				return step, true
			}
		}
	}
	return world.AgentStep{}, false
}

// listReadySteps yields the queued steps in order, possibly with repetitions.
func (run *Run) listReadySteps() iter.Seq[world.AgentStep] {
	return func(yield func(world.AgentStep) bool) {
		for number := run.board.GetLowestClock() + 1; number <= run.board.GetLowestClock()+world.MaxSkew; number++ {
			bucket := &run.ready.buckets[number%world.MaxSkew]
			for _, region := range bucket.regions {
				for _, agent := range bucket.agents[region] {
					if step := (world.AgentStep{Agent: agent, Step: number}); run.isQueued(step) && !yield(step) {
						return
					}
				}
			}
		}
	}
}
