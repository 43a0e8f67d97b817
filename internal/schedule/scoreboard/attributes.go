package scoreboard

import (
	"bytes"
	"unique"

	"outstep/internal/world"
)

// room is an interned name. The zero value is that of an agent without a room.
type room unique.Handle[string]

func internRoom(name []byte) room {
	if len(name) == 0 {
		return room{}
	}
	return room(unique.Make(string(name)))
}

func (interned room) getName() string {
	if interned == (room{}) {
		return ""
	}
	return unique.Handle[string](interned).Value()
}

// attributeVersion holds an agent's room and follows from firstStep until the next version.
type attributeVersion struct {
	firstStep world.Step
	room      room
	// follows is discarded from all but the agent's last two versions, which an input and a wake test read.
	follows world.Follows
	// previous is nil once no step from lowestClock-1 on needs it.
	previous *attributeVersion
}

// noAttributes is never written.
var noAttributes attributeVersion

// SetAttributes declares the room and follows of the agent's state at its clock. It must directly follow New and
// every Advance, before SetIdlePeriod, unless they are unchanged. It does not retain attributes.
func (board *Scoreboard) SetAttributes(agent world.AgentIndex, attributes world.Attributes) {
	if attributes == nil && board.attributes == nil {
		return
	}
	current := board.getLocation(agent)
	if board.addAttributes(agent, current.step, attributes) {
		board.markFollowedAgents(current)
		board.notifyObserver(changeAttributes, agent, current.Position)
	}
}

// addAttributes reports whether attributes differs from the agent's latest version.
func (board *Scoreboard) addAttributes(agent world.AgentIndex, firstStep world.Step, attributes world.Attributes) bool {
	roomName, follows, _ := attributes.Split()
	if oldest := board.findAttributes(agent, board.lowestClock-1); oldest.previous != nil {
		oldest.previous = nil
	}
	latest := board.findAttributes(agent, firstStep)
	if latest.room.getName() == string(roomName) && bytes.Equal(latest.follows, follows) {
		return false
	}
	if board.attributes == nil {
		board.attributes = make([]attributeVersion, len(board.agents))
	}
	if latest.previous != nil {
		board.discardFollows(latest.previous, world.AgentStep{Agent: agent, Step: latest.firstStep})
	}
	board.attributes[agent] = attributeVersion{firstStep, internRoom(roomName), bytes.Clone(follows), new(*latest)}
	// A wake test skips the agents whose state is unchanged, so a new version begins a new state.
	if status := &board.agents[agent]; firstStep == status.clock && status.firstSteps[0] < firstStep {
		status.pushState(status.states[0], board.getRetainedStep(status))
		status.trim(board.getRetainedStep(status))
	}
	return true
}

// findAttributes requires a step of at least lowestClock-1. Above the agent's clock, it returns the latest version.
func (board *Scoreboard) findAttributes(agent world.AgentIndex, step world.Step) *attributeVersion {
	if board.attributes == nil {
		return &noAttributes
	}
	version := &board.attributes[agent]
	for version.firstStep > step && version.previous != nil {
		version = version.previous
	}
	return version
}

// viewpoint has all that decides whether another state is in one input.
type viewpoint struct {
	location
	*attributeVersion
	cutoff rank
}

func (board *Scoreboard) getViewpoint(center location, cutoff rank) viewpoint {
	return viewpoint{center, board.findAttributes(center.agent, center.step), cutoff}
}

// isNearby reports whether other, at position, is a neighbor regardless of follows.
func (board *Scoreboard) isNearby(view *viewpoint, other world.AgentIndex, position world.Position) bool {
	return !board.isNearer(view.cutoff, rank{board.rules.Metric.GetSquaredDistance(view.Position, position), other}) &&
		board.findAttributes(other, view.step).room == view.room
}
