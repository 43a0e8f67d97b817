package scoreboard

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"

	"pgregory.net/rapid"

	"outstep/internal/world"
)

// resident is one agent of a lockstep history with births.
type resident struct {
	id        string
	firstStep world.Step
	isRemoved bool
	steps     []residentStep // from firstStep on
	// mailbox has the steps at which its undelivered messages were sent.
	mailbox []world.Step
}

type residentStep struct {
	world.State
	attributes world.NamedAttributes
	// period has the moves that remain after this step.
	period     world.IdlePeriod
	isIdle     bool
	children   []*resident
	recipients []string
}

func (agent *resident) getLastStep() world.Step {
	return agent.firstStep + world.Step(len(agent.steps)) - 1
}

// findStep returns nil outside the agent's life.
func (agent *resident) findStep(step world.Step) *residentStep {
	if step < agent.firstStep || step > agent.getLastStep() {
		return nil
	}
	return &agent.steps[step-agent.firstStep]
}

// livingTown generates a lockstep history by comparing all pairs.
type livingTown struct {
	config    Config
	random    *rand.Rand
	residents []*resident
	// One in birthOdds calls has children, and likewise for the others.
	birthOdds, removalOdds, followOdds, idleOdds, roomCount int
}

func drawLivingTown(t *rapid.T, random *rand.Rand) *livingTown {
	rules := world.Rules{
		Width: []int64{60, 200, 8, 1}[random.IntN(4)], Height: []int64{1, 3, 20}[random.IntN(3)],
		Radius: random.Int64N(5), MaxSpeed: random.Int64N(4), Metric: world.Metric(random.IntN(2)),
		MaxSkew: []world.Step{1, 3, 8, 64}[random.IntN(4)], MaxNeighbors: []int{0, 0, 1, 3}[random.IntN(4)],
		Lookahead: []world.Step{0, 0, 1, 4}[random.IntN(4)],
	}
	town := &livingTown{
		config: Config{Rules: rules, LastStep: 30, Execution: drawExecution(t)}, random: random,
		birthOdds: 4 + random.IntN(8), removalOdds: 3 + random.IntN(10), roomCount: 1 + random.IntN(2),
		followOdds: []int{1000, 4, 40}[random.IntN(3)], idleOdds: []int{1000, 2, 1}[random.IntN(3)],
	}
	for index := range []int{2, 12, 45}[random.IntN(3)] {
		id := fmt.Sprintf("%c%02d", "1a"[index%2], index)
		if index == 1 {
			id = world.DeriveChildID("nobody", 9, 0)
		}
		position := world.Position{X: int32(random.Int64N(rules.Width)), Y: int32(random.Int64N(rules.Height))}
		town.addResident(id, 0, position)
	}
	slices.SortFunc(town.residents, func(a, b *resident) int { return cmp.Compare(a.id, b.id) })
	for step := world.Step(1); step <= town.config.LastStep; step++ {
		for _, agent := range town.residents {
			if !agent.isRemoved {
				town.addStep(agent, step)
			}
		}
	}
	return town
}

func (town *livingTown) addResident(id string, step world.Step, position world.Position) *resident {
	first := residentStep{State: world.State{Position: position, Public: &world.Value{Step: step}}}
	first.attributes.Room = []string{"", "a"}[town.random.IntN(town.roomCount)]
	town.residents = append(town.residents, &resident{id: id, firstStep: step, steps: []residentStep{first}})
	return town.residents[len(town.residents)-1]
}

// listInput returns the agent's neighbors among the states at step.
func (town *livingTown) listInput(agent *resident, step world.Step) (input []*resident) {
	rules, own := town.config.Rules, agent.findStep(step)
	getDistance := func(other *resident) int64 {
		return rules.Metric.GetSquaredDistance(own.Position, other.findStep(step).Position)
	}
	for _, other := range town.residents {
		if state := other.findStep(step); other != agent && state != nil &&
			getDistance(other) <= rules.Radius*rules.Radius && state.attributes.Room == own.attributes.Room {
			input = append(input, other)
		}
	}
	slices.SortFunc(input, func(a, b *resident) int {
		return cmp.Or(cmp.Compare(getDistance(a), getDistance(b)), cmp.Compare(a.id, b.id))
	})
	input = input[:min(len(input), cmp.Or(rules.MaxNeighbors, len(input)))]
	for _, other := range town.residents {
		if slices.Contains(own.attributes.Follows, other.id) && other.findStep(step) != nil &&
			!slices.Contains(input, other) {
			input = append(input, other)
		}
	}
	return input
}

func (town *livingTown) isWoken(agent *resident, step world.Step) bool {
	previous := town.listInput(agent, step-2)
	return slices.ContainsFunc(town.listInput(agent, step-1), func(other *resident) bool {
		return !slices.Contains(previous, other) || other.findStep(step-1).Public.Step == step-1
	})
}

func (town *livingTown) addStep(agent *resident, step world.Step) {
	rules, random, previous := town.config.Rules, town.random, agent.findStep(step-1)
	next := residentStep{State: previous.State, attributes: previous.attributes, period: previous.period}
	isDue := func(sentStep world.Step) bool { return sentStep+rules.Lookahead <= step }
	next.isIdle = next.period.Covers(step) && (next.period.NeverWakes() || !slices.ContainsFunc(agent.mailbox, isDue))
	if next.isIdle && (next.period.Wake != world.WakeOnChange || !town.isWoken(agent, step)) {
		next.Position, next.period.Path = next.period.Path.Follow(next.Position, 1)
		agent.steps = append(agent.steps, next)
		return
	}
	agent.mailbox = slices.DeleteFunc(agent.mailbox, isDue)
	next.isIdle, next.period = false, world.IdlePeriod{}
	if random.IntN(3) > 0 {
		next.Position = moveRandomly(random, rules, previous.Position, rules.MaxSpeed)
	}
	if random.IntN(5) == 0 {
		next.Public = &world.Value{Step: step}
	}
	for isSpawning := random.IntN(town.birthOdds) == 0; isSpawning && len(town.residents) < 150; {
		position := moveRandomly(random, rules, previous.Position, rules.MaxSpeed)
		child := town.addResident(world.DeriveChildID(agent.id, step, len(next.children)), step, position)
		next.children, isSpawning = append(next.children, child), random.IntN(3) == 0
	}
	town.drawNames(agent, step, &next)
	agent.isRemoved = random.IntN(town.removalOdds) == 0
	if !agent.isRemoved && random.IntN(town.idleOdds) == 0 {
		next.period = town.drawIdlePeriod(step, next.Position)
	}
	agent.steps = append(agent.steps, next)
}

func (town *livingTown) drawIdlePeriod(step world.Step, position world.Position) world.IdlePeriod {
	period := drawPeriod(town.random, town.config.Rules, step, position)
	switch kind := town.random.IntN(6); {
	case town.config.Rules.Lookahead == 0:
	case kind == 0:
		period.Wake = world.WakeOnMessage
	case kind == 1:
		generator := remoteTown{idleReference: &idleReference{pairwiseReference: &pairwiseReference{}},
			random: town.random}
		generator.config = town.config
		period = generator.drawTravel(step, position)
	}
	return period
}

// drawNames sets the follows and the recipients of a call and of its children. It favors recent births.
func (town *livingTown) drawNames(agent *resident, step world.Step, call *residentStep) {
	random := town.random
	named := slices.DeleteFunc(slices.Clone(town.residents), func(other *resident) bool {
		return other.firstStep == step && !slices.Contains(call.children, other)
	})
	drawResident := func() *resident { return named[len(named)-1-random.IntN(1+random.IntN(len(named)))] }
	drawFollows := func(follower *resident, attributes *world.NamedAttributes) {
		if random.IntN(town.followOdds) == 0 {
			ids := slices.Sorted(slices.Values([]string{drawResident().id, drawResident().id}[:random.IntN(3)]))
			attributes.Follows = slices.DeleteFunc(slices.Compact(ids), func(id string) bool {
				return id == follower.id
			})
		}
	}
	drawFollows(agent, &call.attributes)
	for _, child := range call.children {
		drawFollows(child, &child.steps[0].attributes)
	}
	if town.config.Rules.Lookahead > 0 && random.IntN(3) == 0 {
		recipient := drawResident()
		call.recipients, recipient.mailbox = append(call.recipients, recipient.id), append(recipient.mailbox, step)
	}
}
