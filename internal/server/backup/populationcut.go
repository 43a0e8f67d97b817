package backup

import (
	"bytes"
	"context"
	"slices"

	"outstep/internal/pb"
	"outstep/internal/schedule/scoreboard"
	"outstep/internal/world"
)

// populationCut is cut for a run with births. Only the writer has one, and a restored run's load checks the result.
//
// Two things differ. A resumed scan can return a parent without its children, and a record can depend on a birth that
// is not in its input. So an earlier scan lists the calls above minStep, which are thus saved with their children
// before the records are read, and the children that each names. A call is in the cut only if those births are.
//
// From baseStep on, the cut emits each idle step as a span of its own, and a step's births after its other records.
type populationCut struct {
	checker *populationChecker
	// emit passes a record to checker and to the file.
	emit              func(*world.Record) error
	minStep, lastStep world.Step
	// baseStep is the first step of board. It is minStep if no later step is saved, and then there is no board.
	baseStep, step world.Step
	board          *scoreboard.Scoreboard
	listedCalls    map[callKey][]string
	wakes          *inputWakes

	// attributes has rooms and follows up to baseStep, and dueSteps the wakes that board has yet to get.
	attributes map[string]world.Attributes
	dueSteps   map[callKey]bool
	// releasedSteps has each agent's highest released step. openSpans continue beyond step.
	releasedSteps map[world.AgentIndex]world.Step
	openSpans     []world.Record
	// These hold the records of step: the births, and the others that are in the cut, without their values.
	births, accepted []world.Record
}

type callKey struct {
	id   string
	step world.Step
}

// listCalls returns the saved calls above the lowest clock, each with the children that it names and that step lacks.
func listCalls(ctx context.Context, source Source, run *pb.Run, progress *pb.Progress) (map[callKey][]string, error) {
	calls, minStep := map[callKey][]string{}, world.Step(progress.GetMinStep())
	if progress.GetMaxStep() <= progress.GetMinStep() {
		return calls, nil
	}
	return calls, source.ScanStoredRecords(ctx, run, minStep+1, world.Step(progress.GetMaxStep()),
		func(record *world.Record, _ []byte) error {
			if record.IsSpan() {
				return nil
			}
			key := callKey{string(record.ID), record.Step}
			if record.IsBirth() {
				key.id = string(record.Parent)
			}
			calls[key] = append(calls[key], slices.DeleteFunc(record.ListNames(), func(id string) bool {
				firstStep, _ := world.ParseChildID(id)
				return firstStep <= minStep || firstStep >= record.Step
			})...)
			return nil
		})
}

func newPopulationCut(checker *populationChecker, maxStep world.Step) *populationCut {
	cut := &populationCut{
		checker: checker, minStep: checker.minStep, lastStep: max(checker.minStep, maxStep),
		baseStep: checker.minStep, step: checker.firstStep,
		attributes: map[string]world.Attributes{}, dueSteps: map[callKey]bool{},
		releasedSteps: map[world.AgentIndex]world.Step{},
	}
	if maxStep > cut.minStep { // Wakes depend on the step before.
		cut.baseStep = max(cut.minStep-1, checker.firstStep)
	}
	return cut
}

// offerRecord takes records in the order of a scan, and does not retain them.
func (cut *populationCut) offerRecord(record *world.Record) error {
	if err := cut.advanceStep(record.Step); err != nil {
		return err
	}
	switch {
	case record.IsSpan() && record.GetLastStep() > cut.baseStep:
		return cut.addSpan(record.Clone())
	case record.Step <= cut.baseStep:
	case record.IsBirth():
		cut.births = append(cut.births, record.Clone())
		return nil
	case record.Step > cut.minStep && !cut.isReleased(record):
		return nil
	}
	return cut.acceptRecord(record)
}

func (cut *populationCut) isReleased(call *world.Record) bool {
	names, isListed := cut.listedCalls[callKey{string(call.ID), call.Step}]
	agent, isKnown := cut.board.FindAgent(call.ID)
	return isListed && isKnown && cut.releasedSteps[agent] == call.Step &&
		!slices.ContainsFunc(names, func(id string) bool {
			_, isBorn := cut.board.FindAgent([]byte(id))
			return !isBorn && cut.board.MayBeUnborn([]byte(id))
		})
}

// addSpan emits the part of span up to baseStep, or else its first step if that is in the cut, and keeps the rest.
func (cut *populationCut) addSpan(span world.Record) error {
	if span.Step > cut.minStep {
		agent, isKnown := cut.findNextAgent(&span)
		if !isKnown || cut.board.GetClock(agent) < span.Step {
			return nil
		}
	}
	first := span
	first.ClipSpan(span.Step, max(span.Step, cut.baseStep))
	if first.GetLastStep() < span.GetLastStep() {
		span.ClipSpan(first.GetLastStep()+1, span.GetLastStep())
		cut.openSpans = append(cut.openSpans, span)
	}
	return cut.acceptRecord(&first)
}

func (cut *populationCut) findNextAgent(record *world.Record) (agent world.AgentIndex, isNext bool) {
	if cut.board == nil {
		return 0, false
	}
	agent, isKnown := cut.board.FindAgent(record.ID)
	return agent, isKnown && cut.board.GetSavedClock(agent)+1 == record.Step
}

func (cut *populationCut) acceptRecord(record *world.Record) error {
	if cut.lastStep == cut.minStep {
		return cut.emit(record)
	}
	if dueStep := record.Step + cut.checker.rules.GetMessageDelay(); dueStep > cut.minStep {
		for _, message := range record.Send.ResolveIDs(nil) {
			cut.dueSteps[callKey{message.To, dueStep}] = true
		}
	}
	id := string(record.ID)
	if (record.InboxBacklog.Step > 0 || record.Inputs.Backlog.Step > 0) && record.Step >= cut.minStep {
		cut.dueSteps[callKey{id, record.Step + 1}] = true
	}
	switch {
	case record.Step > cut.baseStep:
		cut.accepted = append(cut.accepted, world.Record{
			AgentStep: record.AgentStep, ID: bytes.Clone(record.ID), Attributes: bytes.Clone(record.Attributes),
			IdleStepCount: record.IdleStepCount, IsRemoved: record.IsRemoved, Parent: record.Parent,
		})
	case record.IsSpan():
	case record.Attributes == nil || record.IsRemoved && record.Step < cut.baseStep:
		delete(cut.attributes, id)
	default:
		cut.attributes[id] = bytes.Clone(record.Attributes)
	}
	return cut.emit(record)
}

// advanceStep completes the steps below step.
func (cut *populationCut) advanceStep(step world.Step) error {
	if step <= cut.baseStep {
		cut.step = step
		return nil
	}
	for cut.step = max(cut.step, cut.baseStep); cut.step < step && cut.lastStep > cut.minStep; {
		if err := cut.completeStep(); err != nil {
			return err
		}
		cut.step++
		// Deriving further ahead could discard a state that the run's first follows will need.
		cut.board.SetLastStep(min(cut.step, cut.lastStep))
		if cut.step > cut.minStep {
			for _, agent := range cut.board.DrainReady(nil) {
				cut.releasedSteps[agent] = cut.board.GetClock(agent) + 1
			}
		}
		spans := cut.openSpans
		cut.openSpans = nil
		for _, span := range spans {
			if err := cut.addSpan(span); err != nil {
				return err
			}
		}
	}
	return nil
}

// finish decides the steps that only open spans reach.
func (cut *populationCut) finish() error {
	if err := cut.advanceStep(cut.lastStep); err != nil || cut.lastStep == cut.minStep {
		return err
	}
	return cut.completeStep()
}

// completeStep emits the births of step, and gives board that step.
func (cut *populationCut) completeStep() error {
	if cut.board == nil {
		if err := cut.checker.checkComplete(cut.baseStep); err != nil {
			return err
		}
		cut.createBoard()
	}
	othersCount := len(cut.accepted)
	for index := range cut.births {
		birth := &cut.births[index]
		if parent := cut.checker.agents[string(birth.Parent)]; cut.step <= cut.minStep ||
			parent != nil && parent.spawnStep == cut.step {
			if err := cut.acceptRecord(birth); err != nil {
				return err
			}
		}
	}
	for _, record := range slices.Concat(cut.accepted[othersCount:], cut.accepted[:othersCount]) {
		cut.advanceBoard(&record)
	}
	cut.births, cut.accepted = nil, nil
	if cut.step >= cut.minStep {
		for due := range cut.dueSteps {
			cut.wakeAgent(due.id, due.step)
		}
		clear(cut.dueSteps)
		for id := range cut.wakes.recipients[cut.step+1] {
			cut.wakeAgent(id, cut.step+1)
		}
	}
	return nil
}

func (cut *populationCut) createBoard() {
	var ids []string
	for id, agent := range cut.checker.agents {
		if agent.clock == cut.baseStep {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	states, periods := make([]world.State, len(ids)), make([]world.IdlePeriod, len(ids))
	for index, id := range ids {
		states[index], periods[index] = cut.checker.agents[id].getStateAt(cut.baseStep)
	}
	cut.board = scoreboard.New(scoreboard.Config{
		Rules: cut.checker.rules, FirstStep: cut.baseStep, LastStep: cut.lastStep, IDs: ids, KeepsHistories: true,
	}, states)
	cut.board.SetInitialIDs(cut.checker.initialIDs)
	for index, id := range ids {
		agent := world.AgentIndex(index)
		cut.board.SetAttributes(agent, cut.attributes[id])
		cut.board.SetIdlePeriod(agent, periods[index])
		if cut.checker.agents[id].isRemoved {
			cut.board.RemoveAgent(agent)
		}
	}
	cut.attributes = nil
}

func (cut *populationCut) advanceBoard(record *world.Record) {
	board, id := cut.board, string(record.ID)
	agent, _ := board.FindAgent(record.ID)
	if record.IsSpan() {
		board.AdvanceIdle(world.AgentStep{Agent: agent, Step: record.Step})
		return
	}
	state, period := cut.checker.agents[id].getStateAt(record.Step)
	if record.IsBirth() {
		agent = world.AgentIndex(board.CountIndexes())
		board.AddChild(world.AgentStep{Agent: agent, Step: record.Step}, id, state)
	} else {
		board.Advance(agent, state)
	}
	board.SetAttributes(agent, record.Attributes)
	board.SetIdlePeriod(agent, period)
	if record.IsRemoved {
		board.RemoveAgent(agent)
	}
}

// wakeAgent takes "" for all agents.
func (cut *populationCut) wakeAgent(id string, step world.Step) {
	first, end := world.AgentIndex(0), world.AgentIndex(cut.board.CountIndexes())
	if agent, isKnown := cut.board.FindAgent([]byte(id)); isKnown {
		first, end = agent, agent+1
	} else if id != "" {
		return
	}
	for agent := first; agent < end; agent++ {
		if cut.board.IsLiving(agent) {
			cut.board.WakeAt(agent, step)
		}
	}
}
