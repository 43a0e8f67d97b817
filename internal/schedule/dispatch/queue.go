package dispatch

import (
	"iter"
	"slices"

	"outstep/internal/schedule/locality"
	"outstep/internal/schedule/routing"
	"outstep/internal/world"
)

// readyQueue holds the queued steps in five parts, listed in order of priority. Each queued step has at least
// one entry. Entries are validated lazily: one is stale unless its agent is queued for that step.
type readyQueue struct {
	// repeats have had a call that failed or was lost, so they are already late.
	repeats []world.AgentStep
	parked  parkedSteps
	// samples start out of turn for the gainSampler.
	samples []world.AgentStep
	// blocks has the other steps up to blocks.GetLastStep, and buckets those above it.
	blocks  locality.Queue
	buckets bucketQueue
	// isFillingBlock is set while buckets may still have steps of the latest block.
	isFillingBlock bool
	// byWorker repeats some entries of buckets.
	byWorker workerQueues
	// count is the number of queued steps.
	count int
}

func newReadyQueue(agentCount int) readyQueue {
	byWorker := workerQueues{byHolder: map[*routing.Worker]*workerQueue{}}
	return readyQueue{buckets: newBucketQueue(agentCount), byWorker: byWorker}
}

// enqueueStep restores the invariant of agentState after a change that may have
// made the agent's next step startable.
func (run *Run) enqueueStep(agent world.AgentIndex) {
	state := &run.agents[agent]
	if state.queued || !state.released || state.retry != nil && run.delayedAgents[agent] ||
		run.findLeaseHolder(agent) != nil {
		return
	}
	switch step, queue := (world.AgentStep{Agent: agent, Step: run.getNextStep(agent)}), &run.ready; {
	case state.attempted:
		queue.repeats = append(queue.repeats, step)
	case run.selectSample(step):
		queue.samples = append(queue.samples, step)
	default:
		run.pushInOrder(step)
	}
	state.queued = true
	run.ready.count++
}

func (run *Run) pushInOrder(step world.AgentStep) {
	if position := run.board.GetState(step.Agent).Position; step.Step <= run.ready.blocks.GetLastStep() {
		run.ready.blocks.Push(step, position, run.agents[step.Agent].affinity.lastUseTick)
	} else {
		run.ready.buckets.push(step, position, &run.rules)
		run.pushForHolders(step)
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

// popInOrder removes the first entry of the samples, the blocks and the buckets, which may be stale.
// isWarm says that the agent is probably still cached where it last ran.
func (run *Run) popInOrder() (step world.AgentStep, isWarm, ok bool) {
	queue := &run.ready
	if len(queue.samples) == 0 || !run.isSampleDue() {
		if step, isWarm, ok = run.popUnsampled(); ok || len(queue.samples) == 0 {
			return step, isWarm, ok
		}
	}
	step, queue.samples = queue.samples[0], queue.samples[1:]
	return step, true, true
}

func (run *Run) popUnsampled() (step world.AgentStep, isWarm, ok bool) {
	queue := &run.ready
	if !run.allowsBlocks() && queue.blocks.GetLastStep() > 0 {
		run.removeBlocks()
	}
	if queue.isFillingBlock {
		run.fillBlock(fillCountPerStart)
	}
	if queue.blocks.IsEmpty() {
		step, ok = queue.buckets.pop(run.board.GetLowestClock(), run.lastStep)
		run.preloadAgents(queue.buckets.getFirstCell(step.Step))
		if !ok || !run.isQueued(step) || !run.startBlock(step) {
			return step, false, ok
		}
	}
	if step, isWarm = queue.blocks.Pop(); !queue.blocks.IsEmpty() {
		run.PreloadAgent(queue.blocks.Peek().Agent)
	}
	return step, isWarm, true
}

// listReadySteps yields the queued steps, possibly with repetitions. Those that hold back the lowest clock are first.
func (run *Run) listReadySteps() iter.Seq[world.AgentStep] {
	return func(yield func(world.AgentStep) bool) {
		queue, lowestStep := &run.ready, run.board.GetLowestClock()+1
		highestStep := lowestStep + world.MaxSkew - 1
		for _, steps := range [][2]world.Step{{lowestStep, lowestStep}, {lowestStep + 1, highestStep}} {
			for _, part := range []iter.Seq[world.AgentStep]{
				slices.Values(queue.repeats), queue.parked.listSteps(), slices.Values(queue.samples),
				queue.blocks.ListSteps(), queue.buckets.listSteps(steps[0], steps[1]),
			} {
				for step := range part {
					if steps[0] <= step.Step && step.Step <= steps[1] && run.isQueued(step) && !yield(step) {
						return
					}
				}
			}
		}
	}
}
