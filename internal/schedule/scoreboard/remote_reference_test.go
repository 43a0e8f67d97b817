package scoreboard

import (
	"math/rand/v2"
	"slices"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"outstep/internal/world"
)

func encodeAttributes(room string, follows ...world.AgentIndex) world.Attributes {
	return world.EncodeAttributes([]byte(room), world.EncodeFollows(follows), nil)
}

// remoteTown generates a lockstep history with rooms, follows, messages and travel.
type remoteTown struct {
	*idleReference
	random *rand.Rand
	rooms  []string
	// followDelays counts the steps without follows, for agent 0 and for the others. Agent 0 tends to
	// lag, so it may need states that were discarded. Only the agents below followableCount are followed.
	followDelays    [2]world.Step
	followableCount int
	// These are indexed by agent. mailboxes has the steps at which its undelivered messages were sent.
	currentPeriods []world.IdlePeriod
	mailboxes      [][]world.Step
}

func drawRemoteTown(t *rapid.T, random *rand.Rand) *idleReference {
	drawTown := drawStreetTown
	if random.IntN(4) == 0 {
		drawTown = drawReference
	}
	base := drawTown(t, random)
	config, agentCount := &base.config, len(base.clocks)
	config.Rules.Lookahead = []world.Step{0, 1, 2, 3, 4, 4, 6, 6}[random.IntN(8)]
	config.Rules.MaxSkew = max(config.Rules.MaxSkew, world.Step(random.IntN(8)))
	base.history, base.attributes = base.history[:1], [][]referenceAttributes{make([]referenceAttributes, agentCount)}
	town := remoteTown{
		idleReference: &idleReference{
			pairwiseReference: base, periods: map[world.AgentStep]world.IdlePeriod{},
			recipients: map[world.AgentStep][]world.AgentIndex{},
		},
		random: random, rooms: []string{"", "a", "b"}[:1+random.IntN(3)],
		followDelays:    [][2]world.Step{{0, 0}, {3, 20}, {1000, 1000}}[random.IntN(3)],
		followableCount: 1 + random.IntN(agentCount),
		currentPeriods:  make([]world.IdlePeriod, agentCount), mailboxes: make([][]world.Step, agentCount),
	}
	for agent := range world.AgentIndex(agentCount) {
		town.drawDeclarations(world.AgentStep{Agent: agent, Step: config.FirstStep})
	}
	for step := config.FirstStep + 1; step <= config.LastStep; step++ {
		town.addStep(step)
	}
	return town.idleReference
}

func (town *remoteTown) addStep(step world.Step) {
	rules, states := town.config.Rules, slices.Clone(town.history[len(town.history)-1])
	town.history = append(town.history, states)
	town.attributes = append(town.attributes, slices.Clone(town.attributes[len(town.attributes)-1]))
	isDue := func(sentStep world.Step) bool { return sentStep+rules.Lookahead <= step }
	for agent := range states {
		state, period := &states[agent], &town.currentPeriods[agent]
		isIdle := period.Covers(step)
		if isIdle && period.Wake != world.WakeNever {
			isIdle = !slices.ContainsFunc(town.mailboxes[agent], isDue)
		}
		if isIdle && period.Wake == world.WakeOnChange && step > town.config.FirstStep+1 {
			isIdle = !town.isWoken(agent, step)
		}
		if isIdle {
			state.Position, period.Path = period.Path.Follow(state.Position, 1)
			continue
		}
		town.mailboxes[agent] = slices.DeleteFunc(town.mailboxes[agent], isDue)
		if town.random.IntN(3) > 0 {
			state.Position = moveRandomly(town.random, rules, state.Position, rules.MaxSpeed)
		}
		if town.random.IntN(4) == 0 {
			state.Public = &world.Value{Step: step}
		}
		call := world.AgentStep{Agent: world.AgentIndex(agent), Step: step}
		town.drawDeclarations(call)
		for rules.Lookahead > 0 && town.random.IntN(4) == 0 {
			recipient := town.random.IntN(len(states))
			town.recipients[call] = append(town.recipients[call], world.AgentIndex(recipient))
			town.mailboxes[recipient] = append(town.mailboxes[recipient], step)
		}
	}
}

// drawDeclarations draws the attributes and the idle period of a call or an initial state.
func (town *remoteTown) drawDeclarations(call world.AgentStep) {
	random, attributes := town.random, &town.attributes[len(town.attributes)-1][call.Agent]
	if random.IntN(3) == 0 {
		attributes.room = town.rooms[random.IntN(len(town.rooms))]
	}
	if random.IntN(3) == 0 && call.Step-town.config.FirstStep >= town.followDelays[min(call.Agent, 1)] {
		attributes.follows = nil
		for followed := range world.AgentIndex(town.followableCount) {
			if followed != call.Agent && random.IntN(town.followableCount+1) == 0 {
				attributes.follows = append(attributes.follows, followed)
			}
		}
	}
	position := town.getState(int(call.Agent), call.Step).Position
	period := drawPeriod(random, town.config.Rules, call.Step, position)
	switch kind := random.IntN(6); {
	case kind == 0:
		period = world.IdlePeriod{}
	case kind == 1 && town.config.Rules.Lookahead > 0:
		period.Wake = world.WakeOnMessage
	case kind == 2 && town.config.Rules.Lookahead > 0:
		period = town.drawTravel(call.Step, position)
	}
	town.periods[call], town.currentPeriods[call.Agent] = period, period
}

// drawTravel returns a period that often has a fast move at the first legal step.
func (town *remoteTown) drawTravel(step world.Step, position world.Position) world.IdlePeriod {
	random, rules := town.random, town.config.Rules
	length := max(1, rules.Lookahead-1) + world.Step(random.IntN(3))
	period := world.IdlePeriod{SourceStep: step, LastStep: step + length, Wake: world.WakeNever}
	for offset := world.Step(1); offset <= length; offset++ {
		next := moveRandomly(random, rules, position, rules.MaxSpeed)
		// A fork's initial states continue periods that began earlier.
		if (offset >= rules.Lookahead-1 || step == town.config.FirstStep) && random.IntN(3) > 0 {
			next = world.Position{X: int32(random.Int64N(rules.Width)), Y: int32(random.Int64N(rules.Height))}
		}
		period.Path, position = period.Path.AppendMove(position, next), next
	}
	return period
}

// checkPrediction requires that the laggards' true states complete the known neighbors to the lockstep input.
func (reference *pairwiseReference) checkPrediction(t *rapid.T, board *Scoreboard, agent world.AgentIndex) {
	step, predicted, keepsRooms := reference.clocks[agent], board.AppendNeighbors(nil, agent), true
	for _, known := range predicted {
		require.True(t, board.HasState(step, known))
	}
	var laggards []world.AgentIndex
	board.VisitLaggards(agent, func(laggard world.AgentIndex) bool {
		laggards = append(laggards, laggard)
		keepsRooms = keepsRooms && reference.getAttributes(int(laggard), step).room ==
			reference.getAttributes(int(laggard), reference.clocks[laggard]).room
		if state := reference.getState(int(laggard), step); board.IsVisible(agent, laggard, state.Position) {
			predicted = append(predicted, world.Neighbor{Agent: laggard, State: state})
		}
		return true
	})
	if reference.config.Rules.MaxNeighbors > 0 {
		predicted = board.ApplyMaxNeighbors(agent, predicted)
	} else {
		requireSameElements(t, reference.listBlockers(int(agent)), laggards)
	}
	if keepsRooms {
		requireSameElements(t, reference.listNeighbors(int(agent), 0), predicted)
	}
}

// requireSameElements is a faster require.ElementsMatch for an expected list without duplicates.
func requireSameElements[Element comparable](t *rapid.T, expected, actual []Element) {
	isMissing := func(element Element) bool { return !slices.Contains(actual, element) }
	if len(actual) != len(expected) || slices.ContainsFunc(expected, isMissing) {
		t.Fatalf("the elements are %v, expected %v", actual, expected)
	}
}
