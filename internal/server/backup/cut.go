package backup

import (
	"bytes"
	"fmt"

	"outstep/internal/pb"
	"outstep/internal/schedule/scoreboard"
	"outstep/internal/world"
)

// cut selects a consistent cut from records that arrive ordered by step, then agent. It is pure.
//
// Shards are read at different times, so a scan of an advancing run can return a step without one that it depends on.
// The cut has every step up to minStep, and above it each offered step that the scoreboard releases or derives given
// the steps already in the cut. Whether it does so for step t+1 depends only on steps up to t, so one pass decides it.
// A span arrives with its first step, and each further one is decided in its turn, so the cut may end inside a span.
//
// The cut is consistent, because a scheduler could have produced it. It also has every step that was saved before the
// scan began, by induction on the step: such a step was released on the basis of lower steps that were saved earlier
// still and so are in the cut, or were derived from those, and further records never withdraw a release.
type cut struct {
	rules                        world.Rules
	firstStep, minStep, lastStep world.Step
	agents                       []cutAgent
	// next is the least key that the next record may have. Every step below next.Step is decided.
	next world.AgentStep
	// board exists from minStep on, unless that is lastStep. Wakes depend on minStep - 1, so it starts there.
	board *scoreboard.Scoreboard
	// Until then, these collect the rooms and follows, and the steps above minStep at which messages are due.
	attributes  map[world.AgentIndex]world.Attributes
	dueMessages map[world.AgentStep]struct{}
	// openSpans are in the cut up to next.Step, and continue beyond it.
	openSpans []world.Record
	// closeSpan receives the part of each open span that is in the cut, before its agent's next record is accepted.
	closeSpan func(*world.Record) error
}

type cutAgent struct {
	agentHistory
	// clock is the agent's last step in the cut, and releasedStep its highest released step above minStep, or 0.
	clock, releasedStep world.Step
}

type verdict int

const (
	verdictExcluded verdict = iota
	verdictIncluded
	// verdictOpen means that the first step of a span is in the cut, and that closeSpan will tell where it ends.
	verdictOpen
)

func newCut(header *pb.BackupHeader, closeSpan func(*world.Record) error) *cut {
	spec := header.GetRun().GetSpec()
	firstStep := world.Step(spec.GetFirstStep())
	agents := make([]cutAgent, spec.GetAgentCount())
	for index := range agents {
		agents[index].clock = firstStep - 1
	}
	return &cut{
		rules: spec.GetRules(), agents: agents, next: world.AgentStep{Step: firstStep}, closeSpan: closeSpan,
		firstStep: firstStep, minStep: world.Step(header.GetMinStep()), lastStep: world.Step(spec.GetSteps()),
		attributes: map[world.AgentIndex]world.Attributes{}, dueMessages: map[world.AgentStep]struct{}{},
	}
}

// offerRecord does not retain record. An error means that no history of the run can contain it here.
func (cut *cut) offerRecord(record *world.Record) (verdict, error) {
	if record.Compare(cut.next) < 0 || int(record.Agent) >= len(cut.agents) || record.GetLastStep() > cut.lastStep {
		return 0, fmt.Errorf("step %d of agent %d is out of order or outside the run", record.Step, record.Agent)
	}
	if err := cut.advanceStep(record.Step); err != nil {
		return 0, err
	}
	cut.next.Agent = record.Agent + 1
	agent := &cut.agents[record.Agent]
	if record.Step <= agent.clock {
		return 0, fmt.Errorf("step %d of agent %d is repeated", record.Step, record.Agent)
	}
	if record.Step <= cut.minStep && record.Step > agent.clock+1 {
		return 0, cut.checkComplete(record.Step - 1)
	}
	if record.Step > cut.minStep && !cut.isNext(record.AgentStep, record.IsSpan()) {
		return verdictExcluded, nil
	}
	if err := record.ValidateStored(cut.firstStep); err != nil {
		return 0, err
	}
	if err := agent.addRecord(&cut.rules, record, record.Step == cut.firstStep); err != nil {
		return 0, fmt.Errorf("step %d of agent %d: %w", record.Step, record.Agent, err)
	}
	cut.addMessages(record)
	return cut.addRecord(record), nil
}

func (cut *cut) addMessages(record *world.Record) {
	for recipient := range record.Send.All() {
		cut.addDueMessage(world.AgentStep{Agent: recipient, Step: record.Step + cut.rules.GetMessageDelay()})
	}
	if record.InboxBacklog.Step > 0 || record.Inputs.Backlog.Step > 0 {
		cut.addDueMessage(world.AgentStep{Agent: record.Agent, Step: record.Step + 1})
	}
}

func (cut *cut) addDueMessage(due world.AgentStep) {
	if cut.board != nil {
		cut.board.WakeAt(due.Agent, due.Step)
	} else if due.Step > cut.minStep {
		cut.dueMessages[due] = struct{}{}
	}
}

func (cut *cut) keepAttributes(call *world.Record) {
	room, follows, _ := call.Attributes.Split()
	if attributes := world.EncodeAttributes(room, follows, nil); attributes != nil {
		cut.attributes[call.Agent] = attributes
	} else {
		delete(cut.attributes, call.Agent)
	}
}

// isNext reports whether a step above minStep continues the cut, as an idle step or else as a call.
func (cut *cut) isNext(key world.AgentStep, isIdle bool) bool {
	if isIdle {
		return cut.agents[key.Agent].clock+1 == key.Step && cut.board.GetClock(key.Agent) >= key.Step
	}
	return cut.agents[key.Agent].releasedStep == key.Step
}

func (cut *cut) addRecord(record *world.Record) verdict {
	agent := &cut.agents[record.Agent]
	agent.clock = max(record.Step, min(record.GetLastStep(), cut.minStep))
	switch {
	case cut.board == nil && !record.IsSpan():
		cut.keepAttributes(record)
	case cut.board == nil:
	case record.IsSpan():
		cut.board.AdvanceIdle(world.AgentStep{Agent: record.Agent, Step: agent.clock})
	default:
		state, period := agent.getStateAt(record.Step)
		cut.board.Advance(record.Agent, state)
		cut.board.SetAttributes(record.Agent, record.Attributes)
		cut.board.SetIdlePeriod(record.Agent, period)
	}
	if agent.clock == record.GetLastStep() {
		return verdictIncluded
	}
	span := *record
	span.Idle.Path, span.Usage = bytes.Clone(span.Idle.Path), nil
	cut.openSpans = append(cut.openSpans, span)
	return verdictOpen
}

// finish closes the open spans, and returns an error unless every step up to minStep was offered.
func (cut *cut) finish() error { return cut.advanceStep(cut.lastStep + 1) }

func (cut *cut) checkComplete(step world.Step) error {
	for index := range cut.agents {
		if clock := cut.agents[index].clock; clock < step {
			return fmt.Errorf("step %d of agent %d is missing", clock+1, index)
		}
	}
	return nil
}

// advanceStep prepares for the records of step. Every lower one has been offered.
func (cut *cut) advanceStep(step world.Step) error {
	previous := cut.next.Step
	cut.next.Step = step
	for _, completed := range [...]world.Step{max(cut.minStep-1, cut.firstStep), cut.minStep} {
		if previous > completed || completed >= step {
			continue
		}
		if err := cut.checkComplete(completed); err != nil {
			return err
		}
		if cut.board == nil && cut.minStep < cut.lastStep {
			cut.createBoard(completed)
		}
	}
	for next := max(previous, cut.minStep) + 1; next <= step; next++ {
		hasOpenSpans := len(cut.openSpans) > 0
		// No record begins at a skipped step, so without an open span no agent can pass it.
		if err := cut.releaseStep(next); err != nil || !hasOpenSpans {
			return err
		}
	}
	return nil
}

func (cut *cut) createBoard(step world.Step) {
	states, periods := make([]world.State, len(cut.agents)), make([]world.IdlePeriod, len(cut.agents))
	for index := range cut.agents {
		states[index], periods[index] = cut.agents[index].getStateAt(step)
	}
	cut.board = scoreboard.New(scoreboard.Config{Rules: cut.rules, FirstStep: step, LastStep: cut.lastStep}, states)
	for index, period := range periods {
		cut.board.SetAttributes(world.AgentIndex(index), cut.attributes[world.AgentIndex(index)])
		cut.board.SetIdlePeriod(world.AgentIndex(index), period)
	}
	for due := range cut.dueMessages {
		cut.addDueMessage(due)
	}
	cut.attributes, cut.dueMessages = nil, nil
	for index := range cut.agents {
		if clock := cut.agents[index].clock; clock > step {
			cut.board.AdvanceIdle(world.AgentStep{Agent: world.AgentIndex(index), Step: clock})
		}
	}
}

// releaseStep marks the agents that are ready for a call at step, and decides that step of each open span.
func (cut *cut) releaseStep(step world.Step) error {
	if cut.board == nil {
		return nil
	}
	// Deriving further ahead could discard a state that the run's first follows will need.
	cut.board.SetLastStep(min(step, cut.lastStep))
	for _, agent := range cut.board.DrainReady(nil) {
		cut.agents[agent].releasedStep = cut.board.GetClock(agent) + 1
	}
	openSpans := cut.openSpans[:0]
	for index := range cut.openSpans {
		span := &cut.openSpans[index]
		agent, key := &cut.agents[span.Agent], world.AgentStep{Agent: span.Agent, Step: step}
		if cut.isNext(key, true) {
			agent.clock = step
			cut.board.AdvanceIdle(key)
		}
		if agent.clock == step && step < span.GetLastStep() {
			openSpans = append(openSpans, *span)
			continue
		}
		span.ClipSpan(span.Step, agent.clock)
		if err := cut.closeSpan(span); err != nil {
			return err
		}
	}
	cut.openSpans = openSpans
	return nil
}
