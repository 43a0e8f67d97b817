// Package inputcodec carries the input of a step from the coordinator to a worker.
//
// The agents of a crowd appear in many inputs of one session, so the worker keeps
// a table of agent states, and an input names a table entry and what has changed
// in it. The encoder alone chooses the entries, so the two sides
// cannot disagree about what is cached.
//
// Numbers are uvarints, and a field is a length followed by that many bytes:
//
//	input     state of the agent, its private value, neighbor count, neighbors
//	private   a value, and if that has no bytes its little-endian 8-byte digest
//	neighbor  a state if the count is below minCachedNeighborCount, otherwise an update
//	state     agent index, id field, x, y, public value
//	value     step, bytes field (empty if the worker must fetch the bytes)
//	update    little-endian uint16 of entry index << flagBitCount | flags, and then
//	            with flagReplaced:      a state
//	            with flagMoved:         dx and dy as signed varints
//	            with flagPublicChanged: a value
package inputcodec

import (
	"encoding/binary"

	"outstep/internal/world"
)

const (
	flagReplaced = 1 << iota
	flagMoved
	flagPublicChanged
	flagBitCount = iota
)

const (
	// entryCount is the size of a session's table.
	entryCount = 1 << (16 - flagBitCount)
	// Smaller inputs bypass the table: their neighbors rarely recur in one session,
	// and a town without crowds then allocates no table. See journal/crowd-inputs.md.
	minCachedNeighborCount = 64
	// maxInlineBytesPerInput limits the value bytes in one input. Further values go by reference.
	maxInlineBytesPerInput = 4 << 20
)

// Input holds the states at the step before the one to compute.
type Input struct {
	State     world.State
	Private   world.Value
	Neighbors []world.Neighbor
	Remote    *world.RemoteInput // may be nil
	// IDs replaces the run's ids if it has births. It has those of Neighbors, and then that of the agent.
	IDs []string
}

// getID returns the id of the neighbor at index, or that of the input's agent for an index of len(Neighbors).
func (input *Input) getID(ids []string, index int, agent world.AgentIndex) string {
	if input.IDs != nil {
		return input.IDs[index]
	}
	return ids[agent]
}

// Encoder encodes the inputs of one session. The session's Decoder must receive
// every encoded input, in order, and all inputs of a run must be of one generation.
// An Encoder is not safe for concurrent use.
type Encoder struct {
	table      *tableIndex                  // nil until the first large input
	totalsKeys *[totalsEntryCount]totalsKey // nil until the first input with lookahead
	// SkipsTable makes inputs state every neighbor in full, which saves the 128 KiB of the table.
	SkipsTable bool
}

// NewEncoder returns the encoder of a new session.
func NewEncoder() *Encoder { return &Encoder{} }

// AppendInput appends the pb.Input.States of agent's input to buffer; ids is indexed by agent. It retains no slice.
func (encoder *Encoder) AppendInput(
	buffer []byte, uid world.RunUID, ids []string, agent world.AgentIndex, input Input,
) []byte {
	output := &writer{buffer: buffer}
	output.appendState(agent, input.getID(ids, len(input.Neighbors), agent), input.State)
	if isInline := output.appendValue(&input.Private); !isInline {
		output.buffer = binary.LittleEndian.AppendUint64(output.buffer, input.Private.Digest)
	}
	output.appendNumber(len(input.Neighbors))
	if len(input.Neighbors) < minCachedNeighborCount {
		for index, neighbor := range input.Neighbors {
			output.appendState(neighbor.Agent, input.getID(ids, index, neighbor.Agent), neighbor.State)
		}
	} else {
		encoder.appendUpdates(output, uid, ids, &input)
	}
	if input.Remote != nil {
		encoder.appendRemote(output, uid, ids, input.Remote)
	}
	return output.buffer
}

func (encoder *Encoder) appendUpdates(output *writer, uid world.RunUID, ids []string, input *Input) {
	neighbors := input.Neighbors
	if encoder.SkipsTable {
		encoder.table = nil // These updates overwrite entry 0.
		for index := range neighbors {
			preloadNeighbors(ids, neighbors, index)
			neighbor := &neighbors[index]
			output.buffer = binary.LittleEndian.AppendUint16(output.buffer, flagReplaced)
			output.appendState(neighbor.Agent, input.getID(ids, index, neighbor.Agent), neighbor.State)
		}
		return
	}
	if encoder.table == nil {
		encoder.table = newTableIndex()
	}
	runTag := encoder.table.getRunTag(uid)
	for index := range neighbors {
		neighbor := &neighbors[index]
		key := runTag | uint32(neighbor.Agent)
		current := entry{key: key, publicStep: neighbor.Public.Step, position: neighbor.Position}
		entryIndex, previous := encoder.table.swapEntry(current)
		header := uint16(entryIndex << flagBitCount)
		flagsOffset := len(output.buffer)
		output.buffer = binary.LittleEndian.AppendUint16(output.buffer, header)
		// With births, the index may have passed to another agent, whose public value is then of a later step.
		if previous.key != current.key || input.IDs != nil && previous.publicStep != current.publicStep {
			output.buffer[flagsOffset] |= flagReplaced
			output.appendState(neighbor.Agent, input.getID(ids, index, neighbor.Agent), neighbor.State)
			continue
		}
		if previous.position != current.position {
			output.buffer[flagsOffset] |= flagMoved
			output.buffer = binary.AppendVarint(output.buffer, int64(current.position.X-previous.position.X))
			output.buffer = binary.AppendVarint(output.buffer, int64(current.position.Y-previous.position.Y))
		}
		if previous.publicStep != current.publicStep {
			output.buffer[flagsOffset] |= flagPublicChanged
			output.appendValue(neighbor.Public)
		}
	}
}

type writer struct {
	buffer      []byte
	inlineBytes int
}

func (output *writer) appendState(agent world.AgentIndex, id string, state world.State) {
	output.appendNumber(int(agent))
	output.appendNumber(len(id))
	output.buffer = append(output.buffer, id...)
	output.appendNumber(int(state.Position.X))
	output.appendNumber(int(state.Position.Y))
	output.appendValue(state.Public)
}

// appendValue inlines at most world.MaxInlineBytes, which bounds the size of the decoder's table.
func (output *writer) appendValue(value *world.Value) (isInline bool) {
	inline := value.Bytes
	if len(inline) > min(world.MaxInlineBytes, maxInlineBytesPerInput-output.inlineBytes) {
		inline = nil
	}
	output.inlineBytes += len(inline)
	output.appendNumber(int(value.Step))
	output.appendNumber(len(inline))
	output.buffer = append(output.buffer, inline...)
	return len(inline) > 0
}

func (output *writer) appendNumber(number int) {
	output.buffer = binary.AppendUvarint(output.buffer, uint64(number))
}
