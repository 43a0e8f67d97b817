package scoreboard

import (
	"encoding/binary"
	"slices"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// NeighborList is an input that a Region has found. It is immutable. Each
// neighbor is four little-endian 32-bit numbers: agent, x, y and the step of its public value.
type NeighborList []byte

const bytesPerNeighbor = 16

// neighborLists holds the lists of the unsaved steps.
type neighborLists struct {
	// lists is nil, or indexed by agent. An element is nil unless a region has released the agent's next step.
	lists       []NeighborList
	listedBytes int
}

func encodeNeighbors(neighbors []world.Neighbor) NeighborList {
	list := make(NeighborList, 0, bytesPerNeighbor*len(neighbors))
	for _, other := range neighbors {
		numbers := [...]int32{int32(other.Agent), other.Position.X, other.Position.Y, int32(other.Public.Step)}
		for _, number := range numbers {
			list = binary.LittleEndian.AppendUint32(list, uint32(number))
		}
	}
	return list
}

func (list NeighborList) getNumber(index int) int32 {
	return int32(binary.LittleEndian.Uint32(list[4*index:]))
}

// CountNeighbors returns the length of the list.
func (list NeighborList) CountNeighbors() int { return len(list) / bytesPerNeighbor }

// GetAgent returns the neighbor at index.
func (list NeighborList) GetAgent(index int) world.AgentIndex {
	return world.AgentIndex(list[index*bytesPerNeighbor:].getNumber(0))
}

// AppendNeighbors needs no scoreboard. findPublic returns the value that an agent set at a step.
func (list NeighborList) AppendNeighbors(
	buffer []world.Neighbor, findPublic func(world.AgentStep) *world.Value,
) []world.Neighbor {
	for buffer = slices.Grow(buffer, list.CountNeighbors()); len(list) > 0; list = list[bytesPerNeighbor:] {
		version := world.AgentStep{Agent: list.GetAgent(0), Step: world.Step(list.getNumber(3))}
		state := world.State{Position: world.Position{X: list.getNumber(1), Y: list.getNumber(2)}}
		state.Public = findPublic(version)
		buffer = append(buffer, world.Neighbor{Agent: version.Agent, State: state})
	}
	return buffer
}

// ValidateNeighborLists must precede ApplyReport, which does not read the lists.
func ValidateNeighborLists(report *pb.RegionReport, agentCount int) error {
	for _, encoded := range report.GetNeighborLists() {
		for list := NeighborList(encoded); len(list) > 0; list = list[bytesPerNeighbor:] {
			if len(list) < bytesPerNeighbor || uint(list.GetAgent(0)) >= uint(agentCount) {
				return errMalformed
			}
		}
	}
	return nil
}

// GetNeighborList returns nil unless a region has released the agent's next step. It is as concurrent as GetState.
func (board *Scoreboard) GetNeighborList(agent world.AgentIndex) NeighborList {
	if board.lists == nil {
		return nil
	}
	return board.lists[agent]
}

func (board *Scoreboard) setNeighborList(agent world.AgentIndex, list NeighborList) {
	if board.lists != nil {
		board.listedBytes += list.countHeldBytes() - board.lists[agent].countHeldBytes()
		board.lists[agent] = list
	}
}

// countHeldBytes is positive for an empty list, so listedBytes is 0 only without any list.
func (list NeighborList) countHeldBytes() int {
	if list == nil {
		return 0
	}
	return max(1, len(list))
}

func (board *Scoreboard) appendListedNeighbors(buffer []world.Neighbor, agent world.AgentIndex) []world.Neighbor {
	list, step := board.GetNeighborList(agent), board.GetClock(agent)
	if list == nil {
		panic("the step has no neighbor list, and the index is incomplete")
	}
	return list.AppendNeighbors(buffer, func(version world.AgentStep) *world.Value {
		return board.agents[version.Agent].findState(step).Public
	})
}
