package simulation

import (
	"fmt"
	"slices"
	"strings"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// This file has the workload of the seeds with rooms, follows, messages, totals and travel.

// From firstRemoteSeed, runs have remote effects and param_changes. Everything else is that of one of baseKinds.
const firstRemoteSeed = 7_000_000_000

var baseKinds = []uint64{
	0, firstIdleSeed, firstRegionSeed, firstIdleSeed, firstMembershipSeed, firstIdleSeed, firstRegionSeed,
	firstCachingSeed, firstIdleSeed, firstCorruptionSeed,
}

// getBaseSeed returns the seed that selects the cluster and the faults of a seed with remote effects.
func getBaseSeed(seed uint64) uint64 {
	index, kindCount := seed-firstRemoteSeed, uint64(len(baseKinds))
	return baseKinds[index%kindCount] + index/kindCount
}

const (
	// floodRecipient gets world.MaxSendCount messages from each response in floodStepCount consecutive steps.
	floodRecipient = 0
	floodStepCount = 12
)

var (
	roomNames    = []string{"", "", "hall", "kitchen"}
	counterNames = []string{"coins", "sick"}
)

// remoteSettings has the probability that a response uses each effect. The last five rates need a lookahead.
type remoteSettings struct {
	hasRemoteEffects, hasFlood bool
	// firstStep is that of the initial states. It is positive if runs begin as forks do.
	lookahead, firstStep world.Step
	// messageDelay is 0, or below lookahead.
	messageDelay world.Step
	// No state before firstFollowStep follows an agent.
	firstFollowStep, firstFloodStep world.Step

	roomRate, followRate                                              float64
	sendRate, largeBodyRate, counterRate, messageWakeRate, travelRate float64
}

// drawRemoteSettings leaves out some effects in each seed, since one that is frequent hides the others' waits.
func (s *Simulation) drawRemoteSettings() {
	drawRate := func() float64 { return drawElement(s, []float64{0, 0.03, 0.2, 0.6}) }
	s.lookahead = drawElement(s, []world.Step{0, 1, 2, 2, 3, 3, 4, 4, 8, world.MaxSkew})
	if s.hasMessageDelay {
		s.drawMessageDelay()
	}
	if s.drawBool(0.3) {
		s.firstStep = drawElement(s, forkSteps)
	}
	s.roomRate, s.followRate = drawRate(), drawRate()
	s.firstFollowStep = s.firstStep + drawElement(s, []world.Step{0, 1 + world.Step(s.random.IntN(stepCount))})
	if s.lookahead == 0 {
		return
	}
	s.sendRate, s.largeBodyRate, s.counterRate, s.travelRate = drawRate(), drawRate()/4, drawRate(), drawRate()
	s.messageWakeRate = drawElement(s, []float64{0, 0.3, 0.9})
	s.hasFlood, s.firstFloodStep = s.drawBool(0.25), s.firstStep+world.Step(s.random.IntN(stepCount-floodStepCount))
}

func (s *Simulation) drawRemoteSpec(t *town) {
	if s.lookahead > 0 {
		t.spec.Lookahead, t.spec.CounterNames = int32(s.lookahead), counterNames
	}
	if s.messageDelay > 0 {
		t.spec.MessageDelay, t.spec.Model.HasNoSideEffects = int32(s.messageDelay), s.drawBool(0.85)
	}
	if s.drawBool(0.5) { // Otherwise max_skew is mostly the tighter limit.
		t.spec.MaxSkew = max(t.spec.MaxSkew, min(t.spec.Lookahead+1, world.MaxSkew))
	}
	t.spec.Params = s.drawParams()
	t.spec.ParamChanges = []*pb.ParamChange{{Step: t.spec.FirstStep + 3, Params: s.drawParams()}}
	for agent := range t.initialRecords {
		t.initialRecords[agent].Attributes = s.drawAttributes(t.initialRecords[agent].AgentStep, nil)
	}
	if s.firstStep > 0 {
		s.drawInheritance(t)
	}
}

func (s *Simulation) drawAttributes(step world.AgentStep, previous world.Attributes) world.Attributes {
	room, follows, counters := previous.Split()
	if s.drawBool(s.roomRate) {
		room = []byte(drawElement(s, roomNames))
	}
	if s.drawFollowsChange(step) {
		var agents []world.AgentIndex
		for s.drawBool(0.5) {
			agents = append(agents, s.drawPopularAgent())
		}
		slices.Sort(agents)
		isSelf := func(agent world.AgentIndex) bool { return agent == step.Agent }
		follows = world.EncodeFollows(slices.DeleteFunc(slices.Compact(agents), isSelf))
	}
	if s.drawBool(s.counterRate) {
		counters = s.drawCounters()
	}
	return world.EncodeAttributes(room, follows, counters)
}

// drawFollowsChange lets one agent begin alone. Otherwise the first follower would be the one that is furthest ahead,
// and never need a discarded state.
func (s *Simulation) drawFollowsChange(step world.AgentStep) bool {
	const headStartSteps = 8
	if s.firstFollowStep > s.firstStep && step.Step < s.firstFollowStep+headStartSteps {
		return s.followRate > 0 && step.Step >= s.firstFollowStep && step.Agent == 1
	}
	return s.drawBool(s.followRate)
}

func (s *Simulation) drawCounters() world.Counters {
	amounts := map[string]int64{}
	for _, name := range counterNames {
		amounts[name] = drawElement(s, []int64{0, 0, 1, -1, s.random.Int64N(world.MaxCounterMagnitude + 1)})
	}
	return world.EncodeCounters(amounts)
}

// drawPopularAgent prefers low indexes.
func (s *Simulation) drawPopularAgent() world.AgentIndex {
	return world.AgentIndex(s.random.Int32N(1 + s.random.Int32N(s.agentCount)))
}

func (s *Simulation) isFloodStep(step world.Step) bool {
	return s.hasFlood && s.firstFloodStep <= step && step < s.firstFloodStep+floodStepCount
}

// drawMessages includes bodies that a feed omits, so that workers read inboxes from the shards.
func (s *Simulation) drawMessages(step world.Step) (send world.SentMessages) {
	drawBody := func() []byte { return fmt.Append(nil, s.random.IntN(1_000_000)) }
	if s.isFloodStep(step) {
		for range world.MaxSendCount {
			send = send.AppendMessage(floodRecipient, drawBody())
		}
		return send
	}
	for count := 0; count < world.MaxSendCount && s.drawBool(s.sendRate); count++ {
		body := drawBody()
		if s.drawBool(s.largeBodyRate) {
			body = fmt.Appendf(nil, `"%s%s"`, body, strings.Repeat("-", world.MaxInlineBytes))
		}
		send = send.AppendMessage(s.drawPopularAgent(), body)
	}
	return send
}

// drawWake lets the flood's recipient sleep through it, so that its inbox overflows.
func (s *Simulation) drawWake(step world.AgentStep) world.Wake {
	switch {
	case s.drawBool(s.neverWakeRate):
		return world.WakeNever
	case s.hasInputs && s.drawBool(0.3):
		return world.WakeOnMessage
	case s.lookahead == 0:
		return world.WakeOnChange
	case step.Agent == floodRecipient && s.isFloodStep(step.Step) || s.drawBool(s.travelRate/2):
		return world.WakeNever
	case s.drawBool(s.messageWakeRate):
		return world.WakeOnMessage
	}
	return world.WakeOnChange
}

// drawIdleMove returns the position after the period's path so far. A fast move is likeliest at its first legal step.
func (s *Simulation) drawIdleMove(period *idlePeriod, from world.Position, rules world.Rules) world.Position {
	offset := period.elapsedStepCount + world.Step(len(period.path)+1)
	mayTravel := s.travelRate > 0 && period.wake == world.WakeNever && offset >= s.lookahead-1
	if mayTravel && (offset == s.lookahead-1 && s.drawBool(0.5) || s.drawBool(s.travelRate/4)) {
		return s.drawDestination(rules)
	}
	return s.drawMove(from, rules)
}

// drawDestination prefers the latest position of an agent, whose input the arrival is then likely to change.
func (s *Simulation) drawDestination(rules world.Rules) world.Position {
	uid := world.RunUID(s.history.findRun(firstRunName).GetUid())
	agent := world.AgentIndex(s.random.Int32N(s.agentCount))
	if records := s.history.getRecords(uid, agent); len(records) > 0 && s.drawBool(0.8) {
		if position := records[len(records)-1].Position; rules.Contains(int64(position.X), int64(position.Y)) {
			return position
		}
	}
	return world.Position{X: s.random.Int32N(int32(rules.Width)), Y: s.random.Int32N(int32(rules.Height))}
}
