package workload

import "outstep/internal/world"

// Board is the part of a scoreboard, or of a run that owns one, that takes the results of calls.
type Board interface {
	GetState(agent world.AgentIndex) world.State
	Advance(agent world.AgentIndex, state world.State)
	SetIdlePeriod(agent world.AgentIndex, period world.IdlePeriod)
	SetAttributes(agent world.AgentIndex, attributes world.Attributes)
	WakeAt(agent world.AgentIndex, step world.Step)
	AddChild(first world.AgentStep, id string, state world.State) bool
	RemoveAgent(agent world.AgentIndex)
}

// ReplayInitialPeriods declares the attributes and idle periods that are in progress at FirstStep to a new board.
func (trace *Trace) ReplayInitialPeriods(board Board) {
	for agent := range world.AgentIndex(trace.CountInitialAgents()) {
		board.SetAttributes(agent, trace.Frames[0].findEffects(agent).Attributes)
		// A board wakes nobody at its first step, so a period that ends there is left out.
		if trace.LastStep > trace.FirstStep && trace.Frames[1].Kinds[agent].IsIdle() {
			board.SetIdlePeriod(agent, trace.BuildIdlePeriod(world.AgentStep{Agent: agent, Step: trace.FirstStep}))
		}
		trace.Frames[0].replayRemoval(board, agent)
	}
}

// ReplayCall reports the result of a call to board, which then derives the idle steps of the trace by itself.
func (trace *Trace) ReplayCall(board Board, call world.AgentStep) {
	frame, state := trace.GetFrame(call.Step), board.GetState(call.Agent)
	state.Position = frame.Positions[call.Agent]
	if frame.PublicSteps[call.Agent] == call.Step {
		state.Public = &world.Value{Step: call.Step}
	}
	frame.replayBirths(board, call.Agent)
	board.Advance(call.Agent, state)
	effects := frame.findEffects(call.Agent)
	board.SetAttributes(call.Agent, effects.Attributes)
	board.SetIdlePeriod(call.Agent, trace.BuildIdlePeriod(call))
	for recipient := range effects.Send.All() {
		board.WakeAt(recipient, call.Step+trace.Rules.GetMessageDelay())
	}
	frame.replayRemoval(board, call.Agent)
}

// BuildIdlePeriod returns the period that follows source, up to and including the step that wakes the agent.
func (trace *Trace) BuildIdlePeriod(source world.AgentStep) (period world.IdlePeriod) {
	position, pathBytes := trace.GetFrame(source.Step).Positions[source.Agent], 0
	for _, frame := range trace.Frames[source.Step-trace.FirstStep+1:] {
		kind, next := frame.Kinds[source.Agent], frame.Positions[source.Agent]
		// A board that missed a wake would miss that call's births too.
		if frame.population != nil && (kind == WakingCall || kind >= Birth) {
			break
		}
		if kind != Call {
			period.SourceStep, period.LastStep = source.Step, frame.Step
		}
		switch kind {
		case IdleNeverWaking:
			period.Wake = world.WakeNever
		case IdleUntilMessage:
			period.Wake = world.WakeOnMessage
		case Call, WakingCall, IdleUntilChange, Birth, Absent:
		}
		if !kind.IsIdle() {
			break
		}
		period.Path = period.Path.AppendMove(position, next)
		if next != position {
			position, pathBytes = next, len(period.Path)
		}
	}
	period.Path = period.Path[:pathBytes]
	return period
}
