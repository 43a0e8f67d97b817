package scoreboard

import (
	"errors"

	"outstep/internal/world"
)

// changeKind is the first number of a change in pb.RegionUpdate. The agent follows, and then:
//
//	changeCall    state
//	changeMove    x, y: a call that keeps the public value, whose step would cost a cache miss
//	changePeriod  period
//	changeSpan    the last saved step
//	changeAgent   clock, clear step, state count, each state with its first step from the oldest on, period
//
// Only runs with rooms, follows or lookahead have these:
//
//	changeGlobalAgent  the step of the last fast move, then as changeAgent, for an agent that every region has
//	changeScope        1 if every region now has the agent, or else 0
//	changeAttributes   first step, and one of the paths, which holds world.Attributes
//	changeDueMessage   the step of Scoreboard.WakeAt; the region need not have the agent
//	changeRetention    nothing: the region must keep histories, and the agent is 0
//
//	state   x, y, 1 + the step of the public value or 0 if that is discarded
//	period  last idle step and, unless that is 0, its world.Wake and one of the paths
type changeKind int32

const (
	changeCall changeKind = iota
	changeMove
	changePeriod
	changeSpan
	changeAgent
	changeGlobalAgent
	changeScope
	changeAttributes
	changeDueMessage
	changeRetention
	changeKindCount
)

var errMalformed = errors.New("the message is truncated or has a number out of range")

type changeWriter struct {
	numbers       []int32
	paths         [][]byte
	pathByteCount int
}

func (writer *changeWriter) countBytes() int { return 4*len(writer.numbers) + writer.pathByteCount }

func (writer *changeWriter) writeChange(kind changeKind, agent world.AgentIndex, board *Scoreboard) {
	status := &board.agents[agent]
	writer.numbers = append(writer.numbers, int32(kind), int32(agent))
	switch kind {
	case changeCall:
		writer.writeState(status.states[0])
	case changeMove:
		writer.numbers = append(writer.numbers, status.states[0].Position.X, status.states[0].Position.Y)
	case changePeriod:
		writer.writePeriod(status)
	case changeSpan:
		writer.numbers = append(writer.numbers, int32(status.clock))
	case changeGlobalAgent:
		writer.numbers = append(writer.numbers, int32(board.getRemoteStatus(agent).lastFastStep))
		fallthrough
	case changeAgent:
		writer.writeHistory(&status.history, board.getOutOfReachStep(status))
		writer.writePeriod(status)
	case changeScope:
		var scope int32
		if board.getRemoteStatus(agent).isGlobal {
			scope = 1
		}
		writer.numbers = append(writer.numbers, scope)
	case changeAttributes:
		writer.writeAttributes(&board.attributes[agent])
	}
}

// copyAgent writes all that a region needs of an agent that it lacks.
func (writer *changeWriter) copyAgent(agent world.AgentIndex, board *Scoreboard) {
	if board.getRemoteStatus(agent).isGlobal {
		writer.writeChange(changeGlobalAgent, agent, board)
	} else {
		writer.writeChange(changeAgent, agent, board)
	}
	if board.attributes != nil {
		writer.copyAttributes(agent, &board.attributes[agent])
	}
}

// copyAttributes writes the versions up to last, from the oldest on.
func (writer *changeWriter) copyAttributes(agent world.AgentIndex, last *attributeVersion) {
	if last.previous != nil {
		writer.copyAttributes(agent, last.previous)
	} else if last.room == (room{}) && last.follows == nil {
		return
	}
	writer.numbers = append(writer.numbers, int32(changeAttributes), int32(agent))
	writer.writeAttributes(last)
}

func (writer *changeWriter) writeAttributes(version *attributeVersion) {
	writer.numbers = append(writer.numbers, int32(version.firstStep))
	writer.writeBytes(world.EncodeAttributes([]byte(version.room.getName()), version.follows, nil))
}

func (writer *changeWriter) writeBytes(value []byte) {
	writer.paths, writer.pathByteCount = append(writer.paths, value), writer.pathByteCount+len(value)
}

func (writer *changeWriter) writeState(state world.State) {
	var publicStep int32
	if state.Public != nil {
		publicStep = 1 + int32(state.Public.Step)
	}
	writer.numbers = append(writer.numbers, state.Position.X, state.Position.Y, publicStep)
}

func (writer *changeWriter) writePeriod(status *agentStatus) {
	if !status.isIdle() {
		writer.numbers = append(writer.numbers, 0)
		return
	}
	var path world.Path
	if status.idlePath != nil {
		path = *status.idlePath
	}
	writer.numbers = append(writer.numbers, int32(status.lastIdleStep), int32(status.wake))
	writer.writeBytes(path)
}

func (writer *changeWriter) writeHistory(history *history, outOfReachStep world.Step) {
	var older []pastState
	if history.older != nil {
		older = *history.older
	}
	stateCount := len(older) + len(history.states)
	writer.numbers = append(writer.numbers, int32(history.clock), int32(outOfReachStep), int32(stateCount))
	writePastState := func(past pastState) {
		writer.writeState(past.State)
		writer.numbers = append(writer.numbers, int32(past.firstStep))
	}
	for _, past := range older {
		writePastState(past)
	}
	for index := len(history.states) - 1; index >= 0; index-- {
		writePastState(pastState{history.states[index], history.firstSteps[index]})
	}
}

// numberReader returns zero values once err is set.
type numberReader struct {
	numbers []int32
	paths   [][]byte
	err     error
}

func (reader *numberReader) fail() { *reader = numberReader{err: errMalformed} }

// readNumber returns a number from 0 to limit-1.
func (reader *numberReader) readNumber(limit int) int32 {
	if len(reader.numbers) == 0 || uint(reader.numbers[0]) >= uint(limit) {
		reader.fail()
		return 0
	}
	number := reader.numbers[0]
	reader.numbers = reader.numbers[1:]
	return number
}

func (reader *numberReader) readAgent(board *Scoreboard) world.AgentIndex {
	return world.AgentIndex(reader.readNumber(len(board.agents)))
}

func (reader *numberReader) readStep(maxStep world.Step) world.Step {
	return world.Step(reader.readNumber(int(maxStep) + 1))
}

func (reader *numberReader) readPosition(board *Scoreboard) world.Position {
	return world.Position{X: reader.readNumber(int(board.rules.Width)), Y: reader.readNumber(int(board.rules.Height))}
}

// readState returns a public value without bytes, which a region does not need.
func (reader *numberReader) readState(board *Scoreboard) world.State {
	state := world.State{Position: reader.readPosition(board)}
	if publicStep := reader.readStep(board.lastStep+1) - 1; publicStep >= 0 {
		state.Public = &world.Value{Step: publicStep}
	}
	return state
}

func (reader *numberReader) readPeriod() (period world.IdlePeriod) {
	period.LastStep = reader.readStep(world.MaxStep + world.MaxIdleSteps)
	if !period.IsDeclared() {
		return period
	}
	period.Wake = world.Wake(reader.readNumber(int(world.WakeOnMessage) + 1))
	period.Path = reader.readBytes()
	if reader.err != nil {
		return world.IdlePeriod{}
	}
	return period
}

func (reader *numberReader) readBytes() (value []byte) {
	if len(reader.paths) == 0 {
		reader.fail()
		return nil
	}
	value, reader.paths = reader.paths[0], reader.paths[1:]
	return value
}

func (reader *numberReader) readHistory(
	board *Scoreboard, maxClock world.Step,
) (result history, outOfReachStep world.Step) {
	result.clock = reader.readStep(maxClock)
	outOfReachStep = reader.readStep(result.clock)
	var older []pastState
	for index := int(reader.readNumber(len(reader.numbers))) - 1; index >= 0; index-- {
		past := pastState{reader.readState(board), reader.readStep(result.clock)}
		if index < len(result.states) {
			result.states[index], result.firstSteps[index] = past.State, past.firstStep
		} else {
			older = append(older, past)
		}
	}
	if older != nil {
		result.older = new(older)
	}
	return result, outOfReachStep
}
