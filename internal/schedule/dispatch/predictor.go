package dispatch

import (
	"math"

	"outstep/internal/world"
)

// Bits that describe one saved step of an agent.
const (
	eventMoved = 1 << iota
	eventAccelerated
	eventPublicChanged
	eventCount = 1 << iota
)

// outcomeWindow is the number of steps that each accuracy covers.
const outcomeWindow = 4096

// predictor guesses that a laggard keeps its public value, and either its
// position or its velocity. Like a two-level branch predictor, it learns the
// accuracy of both guesses for each history of an agent's last two events.
type predictor struct {
	motions    []motion
	accuracies [eventCount * eventCount]accuracy
}

type motion struct {
	velocity world.Position
	history  uint8
}

type accuracy struct{ position, velocity, public runningMean }

func (predictor *predictor) recordStep(agent world.AgentIndex, previous, next world.State) {
	motion := &predictor.motions[agent]
	velocity := world.Position{X: next.Position.X - previous.Position.X, Y: next.Position.Y - previous.Position.Y}
	accuracy, history := &predictor.accuracies[motion.history], motion.history%eventCount*eventCount
	recordOutcome := func(mean *runningMean, isKept bool, event uint8) {
		if isKept {
			mean.addSample(1, outcomeWindow)
		} else {
			mean.addSample(0, outcomeWindow)
			history |= event
		}
	}
	recordOutcome(&accuracy.position, velocity == world.Position{}, eventMoved)
	recordOutcome(&accuracy.velocity, velocity == motion.velocity, eventAccelerated)
	recordOutcome(&accuracy.public, next.Public.Step == previous.Public.Step, eventPublicChanged)
	motion.velocity, motion.history = velocity, history
}

// predictPosition returns the agent's likely position lag steps later, the
// probability of that position, and the probability that public is unchanged.
func (predictor *predictor) predictPosition(rules *world.Rules, agent world.AgentIndex, position world.Position, lag world.Step) (predicted world.Position, positionProbability, publicProbability float64) {
	motion := predictor.motions[agent]
	accuracy := &predictor.accuracies[motion.history]
	positionProbability = accuracy.position.value
	x, y := int64(position.X)+int64(lag)*int64(motion.velocity.X), int64(position.Y)+int64(lag)*int64(motion.velocity.Y)
	if accuracy.velocity.value > positionProbability && rules.Contains(x, y) {
		position, positionProbability = world.Position{X: int32(x), Y: int32(y)}, accuracy.velocity.value
	}
	return position, math.Pow(positionProbability, float64(lag)), math.Pow(accuracy.public.value, float64(lag))
}
