package dispatch

import (
	"maps"
	"slices"

	"outstep/internal/world"
)

// reuseQueue withholds a fork's ready steps until the caller has looked them up in the origin. A withheld step is not
// released, so it has no task, recheck or prediction, and only the caller can save it. It takes no slot or budget.
type reuseQueue struct {
	// Steps from firstStep to lastStep, inclusive, are withheld. The zero value covers none.
	firstStep, lastStep world.Step
	// withheldSteps has each agent's latest withheld step. It is nil until there is one.
	withheldSteps []world.Step
	// agentsByStep has the steps that wait for a lookup, and no empty list.
	agentsByStep map[world.Step][]world.AgentIndex
	// highestTakenStep is the highest that TakeLookups has passed on.
	highestTakenStep world.Step
}

func (queue *reuseQueue) covers(step world.Step) bool {
	return queue.firstStep <= step && step <= queue.lastStep
}

// forgetStepsAbove requires a step of at least highestTakenStep.
func (queue *reuseQueue) forgetStepsAbove(lastStep world.Step) {
	for step, agents := range queue.agentsByStep {
		if step > lastStep {
			for _, agent := range agents {
				queue.withheldSteps[agent] = 0
			}
			delete(queue.agentsByStep, step)
		}
	}
}

// isWithheld reports whether the agent's next step waits for a lookup, or for the save of the origin's response.
func (run *Run) isWithheld(agent world.AgentIndex) bool {
	steps := run.reuse.withheldSteps
	return steps != nil && steps[agent] == run.getNextStep(agent) && !run.agents[agent].IsReleased
}

// SetReusableSteps sets the inclusive range of steps that need a lookup before a call.
func (run *Run) SetReusableSteps(firstStep, lastStep world.Step) {
	queue := &run.reuse
	queue.firstStep, queue.lastStep = firstStep, lastStep
	for _, step := range slices.Sorted(maps.Keys(queue.agentsByStep)) {
		if !queue.covers(step) {
			for _, agent := range queue.agentsByStep[step] {
				run.ReleaseWithheldStep(agent)
			}
			delete(queue.agentsByStep, step)
		}
	}
}

// withholdStep reports whether the agent's next step needs a lookup, and if so queues it.
func (run *Run) withholdStep(agent world.AgentIndex) bool {
	queue, step := &run.reuse, run.getNextStep(agent)
	if !queue.covers(step) {
		return false
	}
	if queue.withheldSteps == nil {
		queue.withheldSteps = make([]world.Step, len(run.agents))
		queue.agentsByStep = map[world.Step][]world.AgentIndex{}
	}
	queue.withheldSteps[agent], queue.agentsByStep[step] = step, append(queue.agentsByStep[step], agent)
	return true
}

// TakeLookups passes withheld steps up to lastStep to take, lowest first, until that returns false. It follows Decide.
// The caller saves each step, or passes it to ReleaseWithheldStep or RequeueLookup.
// A paused run yields only the steps of announced calls, which need their recheck.
func (run *Run) TakeLookups(lastStep world.Step, take func(world.AgentStep) (acceptsMore bool)) {
	queue, acceptsMore := &run.reuse, true
	if len(queue.agentsByStep) == 0 || run.paused && run.callCounts.attached == 0 {
		return
	}
	for _, step := range slices.Sorted(maps.Keys(queue.agentsByStep)) {
		if step > lastStep || !acceptsMore {
			return
		}
		queue.agentsByStep[step] = slices.DeleteFunc(queue.agentsByStep[step], func(agent world.AgentIndex) bool {
			isTaken := acceptsMore && (!run.paused || run.agents[agent].calls != nil)
			if isTaken {
				acceptsMore = take(world.AgentStep{Agent: agent, Step: step})
				queue.highestTakenStep = max(queue.highestTakenStep, step)
			}
			return isTaken
		})
		if len(queue.agentsByStep[step]) == 0 {
			delete(queue.agentsByStep, step)
		}
	}
}

// ReleaseWithheldStep allows a call for the agent's next step.
func (run *Run) ReleaseWithheldStep(agent world.AgentIndex) {
	run.activate()
	run.releaseStep(agent)
}

// RequeueLookup takes back a step whose lookup had no result.
func (run *Run) RequeueLookup(agent world.AgentIndex) {
	if !run.withholdStep(agent) {
		run.ReleaseWithheldStep(agent)
	}
}
