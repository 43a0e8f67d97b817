package coordinator

import (
	"maps"

	"outstep/internal/pb"
	"outstep/internal/schedule/scoreboard"
	"outstep/internal/world"
)

// inputTable says which agents have an input at the steps near the clocks. It has no body and no past input: a worker
// reads a call's inputs from shard 0. So its size, and the cost of a load, do not depend on the length of the list.
//
// Invariant: recipients has every input from the lowest saved clock to knownStep. While isIncomplete, no step above
// knownStep is released, derived or predicted (stepcap.go).
type inputTable struct {
	// count is the length of the list, with the inputs that are only proposed.
	count int32
	// recipients has the ids of the inputs that become due at each step. "" stands for all agents.
	recipients map[world.Step]map[string]bool
	// knownStep <= requestedStep. Unless they are equal, a read has yet to list the steps between them,
	// from nextAgent on.
	knownStep, requestedStep world.Step
	nextAgent                string
	isReading                bool
	// unlistedStep is at least the step of each input that recipients lacks.
	unlistedStep world.Step
	// cursors has those that do not follow from the agent's clock and idle period.
	cursors map[world.AgentIndex]world.InputCursor
}

// inputMarginSteps keeps a run with a low max_skew from waiting for a read at every step.
const inputMarginSteps = 8

// inputTarget is the scoreboard that the inputs wake. ids is ignored if it has births.
type inputTarget struct {
	board *scoreboard.Scoreboard
	ids   world.AgentIDs
}

func (load *load) getInputTarget() inputTarget { return inputTarget{load.board, load.ids} }

func (load *load) findAgent(id string) (world.AgentIndex, bool) {
	return load.getInputTarget().findAgent(id)
}

func (target inputTarget) findAgent(id string) (world.AgentIndex, bool) {
	if target.board.HasBirths() {
		return target.board.FindAgent([]byte(id))
	}
	return target.ids.FindIndex(id)
}

// getWindowSteps returns the distance from the lowest saved clock at which the next read begins. It reads twice as far.
func (target inputTarget) getWindowSteps() world.Step {
	return target.board.GetRules().MaxSkew + inputMarginSteps
}

func (table *inputTable) isIncomplete() bool { return table.knownStep < table.unlistedStep }

func (table *inputTable) addRecipient(target inputTarget, input *pb.ExternalInput) {
	step, id, board := world.Step(input.GetStep()), input.GetAgent(), target.board
	if table.recipients[step] == nil {
		table.recipients[step] = map[string]bool{}
	} else if table.recipients[step][id] {
		return
	}
	table.recipients[step][id] = true
	first, end := world.AgentIndex(0), world.AgentIndex(board.CountIndexes())
	if id != "" {
		agent, isKnown := target.findAgent(id)
		if !isKnown {
			return // wakeAfterStep covers a later birth.
		}
		first, end = agent, agent+1
	}
	for agent := first; agent < end; agent++ {
		if board.IsLiving(agent) {
			board.WakeAt(agent, step)
		}
	}
}

// addAcceptedInput leaves an input of a distant step to a later read.
func (table *inputTable) addAcceptedInput(target inputTarget, input *pb.ExternalInput) {
	table.count++
	if !table.isIncomplete() && !table.isReading {
		table.knownStep = max(table.knownStep, target.board.GetLowestSavedClock()+2*target.getWindowSteps())
		table.requestedStep, table.nextAgent = table.knownStep, ""
	}
	if step := world.Step(input.GetStep()); step <= table.requestedStep {
		table.addRecipient(target, input)
	} else {
		table.unlistedStep = max(table.unlistedStep, step)
	}
}

// buildRequest returns the read of the next page up to requestedStep. It waits for every input that is proposed so far.
func (table *inputTable) buildRequest(uid world.RunUID, generation uint64) *pb.ReadInputsRequest {
	selection := &pb.RecipientSelection{
		FirstStep: int32(table.knownStep + 1), FirstAgent: table.nextAgent, LastStep: int32(table.requestedStep),
	}
	return &pb.ReadInputsRequest{
		RunUid: uint64(uid), Generation: generation, MinCount: table.count,
		Selection: &pb.ReadInputsRequest_Recipients{Recipients: selection},
	}
}

// addPage takes the response to buildRequest.
func (table *inputTable) addPage(target inputTarget, page *pb.ExternalInputList) {
	for _, input := range page.GetInputs() {
		table.addRecipient(target, input)
		table.knownStep, table.nextAgent = world.Step(input.GetStep())-1, input.GetAgent()
	}
	if !page.GetIsTruncated() {
		table.knownStep, table.nextAgent = table.requestedStep, ""
	}
}

// addCursor takes each saved step.
func (table *inputTable) addCursor(saved *SavedStep) {
	switch {
	case saved.InputBacklog.Step > 0 || saved.IsBirth:
		if table.cursors == nil {
			table.cursors = map[world.AgentIndex]world.InputCursor{}
		}
		cursor := saved.InputBacklog
		if saved.IsBirth {
			cursor.BirthStep = saved.Step
		}
		table.cursors[saved.Agent] = cursor
	case len(table.cursors) > 0 && saved.IdleStepCount == 0:
		delete(table.cursors, saved.Agent)
	}
}

// wakeAfterStep follows the scoreboard's advance by a saved step.
func (table *inputTable) wakeAfterStep(board *scoreboard.Scoreboard, update *boardUpdate) {
	if update.isRemoved {
		return
	}
	if table.cursors[update.Agent].Step > 0 {
		board.WakeAt(update.Agent, update.Step+1)
	}
	if update.id != "" {
		for step, ids := range table.recipients {
			if ids[""] || ids[update.id] {
				board.WakeAt(update.Agent, step)
			}
		}
	}
}

// buildInputCursor returns pb.Task.InputCursor for a step that is released or predicted. It only reads the load.
func (load *load) buildInputCursor(step world.AgentStep) *pb.InputCursor {
	values := load.values
	if values.inputs.count == 0 {
		return nil
	}
	cursor, isStored := values.inputs.cursors[step.Agent]
	if !isStored {
		deliveryStep := step.Step - 1
		if values.cursors != nil && values.cursors[step.Agent].period.Covers(deliveryStep) {
			deliveryStep = values.cursors[step.Agent].period.FindDeliveryStep(deliveryStep)
		}
		cursor = world.ComputeInputCursor(deliveryStep, values.remote.runFirstStep)
		ids := values.inputs.recipients[step.Step]
		if deliveryStep == step.Step-1 && !ids[""] && !ids[load.getID(step.Agent)] {
			return nil
		}
	}
	return pb.NewInputCursor(cursor)
}

func (table *inputTable) discardRecipients(lowestClock world.Step) {
	maps.DeleteFunc(table.recipients, func(step world.Step, _ map[string]bool) bool { return step <= lowestClock })
}

// advanceInputTable follows new progress, and each change of the table.
func (core *Core) advanceInputTable(run *activeRun) {
	load, table := run.load, &run.load.values.inputs
	lowestClock, windowSteps := load.board.GetLowestSavedClock(), load.getInputTarget().getWindowSteps()
	table.discardRecipients(lowestClock)
	if !table.isIncomplete() || table.isReading || table.knownStep > lowestClock+windowSteps {
		return
	}
	table.isReading, table.requestedStep = true, max(table.requestedStep, lowestClock+2*windowSteps)
	request := table.buildRequest(run.uid, load.generation.GetId())
	reading := &operation{Operation: Operation{Kind: ReadInputs, Run: run.uid, InputsRequest: request}, load: load}
	reading.onEnd = func(result OperationEnded) {
		if result.Err != nil { // If shard 0 has lost the generation, its feed reports that.
			core.retryOperation(reading)
			return
		}
		table.isReading = false
		table.addPage(load.getInputTarget(), result.Inputs)
		core.updateStepCap(run)
	}
	core.startOperation(reading)
}
