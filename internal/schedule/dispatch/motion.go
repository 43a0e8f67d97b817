package dispatch

import (
	"math"

	"outstep/internal/schedule/numeric"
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

// motionModel predicts that a laggard keeps its public value, and either its
// position or its velocity. Like a two-level branch predictor, it learns the
// accuracy of both predictions for each history of an agent's last two events.
type motionModel struct {
	rules      world.Rules
	motions    []motion
	accuracies [eventCount * eventCount]accuracy
}

type motion struct {
	velocity world.Position
	history  uint8
}

type accuracy struct{ position, velocity, public numeric.RunningMean }

func (model *motionModel) recordStep(agent world.AgentIndex, previous, next world.State) {
	motion := &model.motions[agent]
	velocity := world.Position{X: next.Position.X - previous.Position.X, Y: next.Position.Y - previous.Position.Y}
	accuracy, history := &model.accuracies[motion.history], motion.history%eventCount*eventCount
	recordOutcome := func(mean *numeric.RunningMean, isKept bool, event uint8) {
		if isKept {
			mean.AddSample(1, outcomeWindow)
		} else {
			mean.AddSample(0, outcomeWindow)
			history |= event
		}
	}
	recordOutcome(&accuracy.position, velocity == world.Position{}, eventMoved)
	recordOutcome(&accuracy.velocity, velocity == motion.velocity, eventAccelerated)
	recordOutcome(&accuracy.public, next.Public.Step == previous.Public.Step, eventPublicChanged)
	motion.velocity, motion.history = velocity, history
}

// forecast is an agent's likely position, its probability, and the probability that public is unchanged.
type forecast struct {
	position                               world.Position
	positionProbability, publicProbability float64
}

// predictState returns the forecast for lag steps after the agent was at position.
func (model *motionModel) predictState(agent world.AgentIndex, position world.Position, lag world.Step) forecast {
	motion := model.motions[agent]
	accuracy := &model.accuracies[motion.history]
	probability := accuracy.position.Value
	x := int64(position.X) + int64(lag)*int64(motion.velocity.X)
	y := int64(position.Y) + int64(lag)*int64(motion.velocity.Y)
	if accuracy.velocity.Value > probability && model.rules.Contains(x, y) {
		position, probability = world.Position{X: int32(x), Y: int32(y)}, accuracy.velocity.Value
	}
	return forecast{position, math.Pow(probability, float64(lag)), math.Pow(accuracy.public.Value, float64(lag))}
}
