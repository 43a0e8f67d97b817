package inputcodec

import (
	"encoding/binary"
	"errors"
	"slices"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// ErrMalformed reports an input that the session's Encoder did not produce.
var ErrMalformed = errors.New("malformed input encoding")

// AgentState is the visible state of one agent. It is immutable, because inputs may share it.
type AgentState struct {
	Agent    world.AgentIndex
	ID       string
	Position world.Position
	Public   world.Value
}

// Decoded is an input as the worker receives it. A value with nil Bytes must be fetched.
type Decoded struct {
	State     *AgentState
	Private   world.Value
	Neighbors []*AgentState // in any order
	Remote
	// AllocatedBytes estimates the memory that the input does not share with earlier ones.
	AllocatedBytes int
}

// Decoder decodes the inputs of one session. It is not safe for concurrent use.
type Decoder struct {
	table  *[entryCount]*AgentState          // nil until the first large input
	totals *[totalsEntryCount]world.Counters // nil until the first input with lookahead
}

// NewDecoder returns the decoder of a new session.
func NewDecoder() *Decoder { return &Decoder{} }

// Decode decodes the session's next input. After an error the session must end.
func (decoder *Decoder) Decode(input *pb.Input) (Decoded, error) {
	source := reader{remaining: input.GetStates()}
	decoded := Decoded{State: source.readState(), Private: source.readPrivate()}
	decoded.Neighbors = make([]*AgentState, source.readNumber(len(source.remaining)))
	for index := range decoded.Neighbors {
		if len(decoded.Neighbors) < minCachedNeighborCount {
			decoded.Neighbors[index] = source.readState()
		} else {
			decoded.Neighbors[index] = decoder.readUpdate(&source)
		}
	}
	if len(source.remaining) > 0 {
		decoded.Remote = decoder.readRemote(&source)
	}
	if source.failed || len(source.remaining) > 0 {
		return Decoded{}, ErrMalformed
	}
	const pointerBytes, stateBytes = 8, 80
	decoded.AllocatedBytes = len(input.GetStates()) + pointerBytes*len(decoded.Neighbors) + stateBytes*source.stateCount
	return decoded, nil
}

// readUpdate applies an update to the table and returns the entry's new state.
func (decoder *Decoder) readUpdate(source *reader) *AgentState {
	if decoder.table == nil {
		decoder.table = new([entryCount]*AgentState)
	}
	header := source.readUint16()
	state := decoder.table[header>>flagBitCount]
	switch {
	case header&flagReplaced != 0:
		state = source.readState()
	case state == nil:
		*source = reader{failed: true}
		return nil
	case header&(flagMoved|flagPublicChanged) == 0:
		return state
	default:
		state = new(*state)
		source.stateCount++
	}
	if header&flagMoved != 0 {
		state.Position.X = source.readMovedCoordinate(state.Position.X)
		state.Position.Y = source.readMovedCoordinate(state.Position.Y)
	}
	if header&flagPublicChanged != 0 {
		state.Public = source.readValue()
	}
	if header&(flagReplaced|flagPublicChanged) != 0 {
		state.Public.Bytes = slices.Clone(state.Public.Bytes) // an entry must not retain the whole input
	}
	decoder.table[header>>flagBitCount] = state
	return state
}

// reader returns zero values after its first failure.
type reader struct {
	remaining  []byte
	failed     bool
	stateCount int // of the states allocated
}

func (source *reader) readState() *AgentState {
	source.stateCount++
	return &AgentState{
		Agent: world.AgentIndex(source.readNumber(world.MaxAgentCount - 1)),
		ID:    string(source.readField()),
		Position: world.Position{
			X: int32(source.readNumber(world.MaxCoordinate - 1)),
			Y: int32(source.readNumber(world.MaxCoordinate - 1)),
		},
		Public: source.readValue(),
	}
}

func (source *reader) readValue() world.Value {
	return world.Value{Step: world.Step(source.readNumber(world.MaxStep)), Bytes: source.readField()}
}

func (source *reader) readPrivate() world.Value {
	value := source.readValue()
	if value.Bytes != nil {
		return value
	}
	if field := source.readBytes(8); field != nil {
		value.Digest = binary.LittleEndian.Uint64(field)
	}
	return value
}

func (source *reader) readNumber(limit int) int {
	number, size := binary.Uvarint(source.remaining)
	if size <= 0 || number > uint64(limit) {
		*source = reader{failed: true}
		return 0
	}
	source.remaining = source.remaining[size:]
	return int(number)
}

func (source *reader) readMovedCoordinate(previous int32) int32 {
	zigzag := source.readNumber(2 * (world.MaxCoordinate - 1))
	coordinate := previous + int32(zigzag>>1^-(zigzag&1))
	if coordinate < 0 || coordinate >= world.MaxCoordinate {
		*source = reader{failed: true}
		return 0
	}
	return coordinate
}

func (source *reader) readUint16() uint16 {
	if field := source.readBytes(2); field != nil {
		return binary.LittleEndian.Uint16(field)
	}
	return 0
}

func (source *reader) readField() []byte {
	return source.readBytes(source.readNumber(world.MaxInlineBytes))
}

func (source *reader) readBytes(size int) []byte {
	if size > len(source.remaining) {
		*source = reader{failed: true}
	}
	if size == 0 || source.failed {
		return nil
	}
	field := source.remaining[:size:size]
	source.remaining = source.remaining[size:]
	return field
}
