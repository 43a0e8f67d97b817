package baseline

import (
	"slices"
	"time"

	"outstep/internal/analysis/lockstep"
	"outstep/internal/analysis/workload"
	"outstep/internal/world"
)

// dependencyTimes follows the times at which the parts of each input exist, if no step ever waits for a slot.
type dependencyTimes struct {
	rules       world.Rules
	attributes  []world.Attributes
	hasCounters bool
	// delayed holds the last steps, at most rules.Lookahead - 1, whose counters are in no input yet.
	delayed []finishedStep
	// inboxTimes holds, by agent, the latest finish time of a call that sent it a message that has become due.
	inboxTimes map[world.AgentIndex]time.Duration
	// totalsTime is when the last of the states that the totals sum was finished.
	totalsTime time.Duration
}

type finishedStep struct {
	effects     []workload.CallEffects
	finishTimes []time.Duration
}

// computeStartTimes returns each agent's earliest start time of frame. It takes consecutive frames, and retains
// finishTimes, which are those of previous.
func (times *dependencyTimes) computeStartTimes(
	previous *workload.Frame, finishTimes []time.Duration, frame *workload.Frame,
) []time.Duration {
	times.attributes = previous.UpdateAttributes(times.attributes)
	if times.rules.Lookahead > 0 {
		times.delayEffects(finishedStep{previous.Effects, finishTimes})
	}
	grid := previous.BuildGrid(times.rules, times.attributes)
	startTimes := slices.Clone(finishTimes)
	_ = lockstep.ForEachAgent(len(startTimes), 0, func(neighbors *[]world.AgentIndex, agent world.AgentIndex) error {
		switch frame.Kinds[agent] {
		case workload.IdleNeverWaking, workload.IdleUntilMessage, workload.Birth, workload.Absent:
			return nil
		case workload.Call, workload.WakingCall:
			startTimes[agent] = max(startTimes[agent], times.inboxTimes[agent], times.totalsTime)
		case workload.IdleUntilChange:
		}
		*neighbors = grid.FindNeighbors(*neighbors, agent)
		for _, neighbor := range *neighbors {
			startTimes[agent] = max(startTimes[agent], finishTimes[neighbor])
		}
		return nil
	})
	return startTimes
}

// delayEffects adds the latest step, and applies those whose effects reach the next step's inputs.
func (times *dependencyTimes) delayEffects(latest finishedStep) {
	times.delayed = append(times.delayed, latest)
	if index := len(times.delayed) - int(times.rules.GetMessageDelay()); index >= 0 {
		due := times.delayed[index]
		for _, effects := range due.effects {
			for recipient := range effects.Send.All() {
				times.inboxTimes[recipient] = max(times.inboxTimes[recipient], due.finishTimes[effects.Agent])
			}
		}
	}
	if len(times.delayed) < int(times.rules.Lookahead) {
		return
	}
	due := times.delayed[0]
	times.delayed = times.delayed[1:]
	for _, effects := range due.effects {
		_, _, counters := effects.Attributes.Split()
		times.hasCounters = times.hasCounters || len(counters) > 0
	}
	if times.hasCounters {
		times.totalsTime = slices.Max(due.finishTimes)
	}
}
