package dispatch

import (
	"outstep/internal/pb"
	"outstep/internal/schedule/locality"
	"outstep/internal/world"
)

// maxCrowdSampleCount bounds the agents that are examined to find the largest crowd.
const maxCrowdSampleCount = 1 << 30

// popReadyStep removes the next entry of the ready queue, and leaves its agent queued. isWarm says that the
// agent is probably cached where it last ran. ok is false if all queued steps are parked.
func (run *Run) popReadyStep() (step world.AgentStep, isWarm, ok bool) {
	for queue := &run.ready; ; {
		if variantDemand > 0 && queue.blocks.IsNextCold() {
			if step, ok := run.findDemandedStep(); ok {
				return step, false, true
			}
		}
		if entry, ok := queue.blocks.Pop(); ok {
			if run.isQueued(entry.AgentStep) {
				return entry.AgentStep, entry.GetClass() == locality.Warm, true
			}
			continue
		}
		step, ok := run.popLowestStep(run.lastStep)
		if !ok || !run.startBlock(step) {
			return step, false, ok
		}
	}
}

// startBlock begins a block at a step that popLowestStep returned, unless blocking would gain nothing.
func (run *Run) startBlock(first world.AgentStep) bool {
	gain := run.cacheProbe.estimator.GetGain()
	if gain == 0 && variantForce == 0 || run.model.GetDispatchOrder() != pb.DispatchOrder_DISPATCH_ORDER_AUTO {
		return false
	}
	depth := locality.ChooseDepth(locality.Conditions{
		Gain: gain, MaxSkew: run.rules.MaxSkew, RemainingStepCount: run.lastStep - first.Step + 1,
		AgentCount: len(run.agents), ConcurrentCallCount: run.callCounts.running,
	})
	if depth == 1 {
		return false
	}
	curve := locality.NewSweep(run.rules, depth, func(yield func(world.Position) bool) {
		stride := 1 + len(run.agents)/maxCrowdSampleCount
		for agent := 0; agent < len(run.agents) && yield(run.board.GetState(world.AgentIndex(agent)).Position); {
			agent += stride
		}
	})
	lastStep := first.Step + depth - 1
	run.ready.blocks.AddBlock(first.Step, lastStep, run.board.GetLowestClock(), curve)
	for step, ok := first, true; ok; step, ok = run.popLowestStep(lastStep) {
		run.pushStep(step)
	}
	return true
}

// findDemandedStep returns a queued step that a recently used agent waits for.
func (run *Run) findDemandedStep() (world.AgentStep, bool) {
	for recent := &run.ready.recentAgents; len(*recent) > 0; *recent = (*recent)[:len(*recent)-1] {
		agent := (*recent)[len(*recent)-1]
		if run.getNextStep(agent) > run.ready.blocks.GetLastStep() ||
			run.getTick()-run.affinities[agent].lastUseTick > int64(variantDemand*float64(run.callCounts.running)) {
			continue
		}
		for blocker, isThrottled, ok := run.board.GetBlocker(agent); ok && !isThrottled; {
			agent = blocker
			blocker, isThrottled, ok = run.board.GetBlocker(agent)
		}
		if run.agents[agent].queued {
			return world.AgentStep{Agent: agent, Step: run.getNextStep(agent)}, true
		}
	}
	return world.AgentStep{}, false
}

var (
	variantDemand   = locality.Variant("demand", 0)
	variantPrefetch = locality.Variant("prefetch", 1)
	variantForce    = locality.Variant("force", 0)
	variantPark     = int(locality.Variant("park", 99))
	variantWait     = int64(locality.Variant("wait", 4))
)
