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
//	state   x, y, 1 + the step of the public value or 0 if that is discarded
//	period  last idle step and, unless that is 0, 1 if it never wakes or else 0, and one of the paths
type changeKind int32

const (
	changeCall changeKind = iota
	changeMove
	changePeriod
	changeSpan
	changeAgent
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
	case changeAgent:
		writer.writeHistory(&status.history, board.getOutOfReachStep(status))
		writer.writePeriod(status)
	}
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
	neverWakes, path := int32(0), world.Path(nil)
	if status.neverWakes {
		neverWakes = 1
	}
	if status.idlePath != nil {
		path = *status.idlePath
	}
	writer.numbers = append(writer.numbers, int32(status.lastIdleStep), neverWakes)
	writer.paths, writer.pathByteCount = append(writer.paths, path), writer.pathByteCount+len(path)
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
	period.Wake = world.Wake(reader.readNumber(2))
	if len(reader.paths) == 0 {
		reader.fail()
		return world.IdlePeriod{}
	}
	period.Path, reader.paths = reader.paths[0], reader.paths[1:]
	return period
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
