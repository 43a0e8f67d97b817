package scoreboard

import "outstep/internal/world"

const segmentSteps = 8

// archive locates the states of one step that an input may still need, but that the frontier no longer has.
// Most runs leave it empty (history.go). It is append-only, and is dropped with its layer.
type archive struct {
	// segments is shared by an aligned block of segmentSteps steps. An entry has the agent's position at its
	// firstStep and covers the rest of the block, so a search looks farther and then reads each agent's history.
	segments *quadtree
	// points has exact positions, for the areas in which such a search would find too many agents.
	points quadtree
}

func newArchive(rules world.Rules) archive {
	return archive{new(newQuadtree(rules)), newQuadtree(rules)}
}

// createNext returns the archive of step, which follows that of previous.
func (previous *archive) createNext(step world.Step) archive {
	empty := quadtree{root: node{bounds: emptyBounds}, level: previous.points.level}
	if step%segmentSteps == 0 {
		return archive{new(empty), empty}
	}
	return archive{previous.segments, empty}
}

// getFirstUnarchivedStep returns the first step at which searches may need the agent and no archive has it.
func (board *Scoreboard) getFirstUnarchivedStep(status *agentStatus) world.Step {
	step := board.getOutOfReachStep(status)
	if board.rules.MaxNeighbors > 0 {
		step-- // A wake test searches for the previous input's cutoff.
	}
	return max(step, status.archivedStep+1)
}

func (tile *tile) listIfUnarchived(agent world.AgentIndex) {
	board := tile.board
	if status := &board.agents[agent]; board.getFirstUnarchivedStep(status) < board.getFirstIndexedStep(agent) {
		tile.unarchived = append(tile.unarchived, agent)
	}
}

func (board *Scoreboard) archiveStates(agent world.AgentIndex) (entryCount int) {
	status := &board.agents[agent]
	for step := board.getFirstUnarchivedStep(status); step < board.getFirstIndexedStep(agent); entryCount++ {
		position, target := status.findState(step).Position, &board.getLayer(step).archive
		added := entry{
			location: location{position, agent, step}, previous: position, firstStep: step,
			changeStep: noStep, appearanceStep: noStep,
		}
		// With Lookahead, the rest of the block may have a fast move that is not declared yet. With births, the
		// index may have another agent by then.
		if board.rules.Lookahead == 0 && !board.HasBirths() &&
			target.segments.getLeafSide(added.location) >= 2*segmentSteps*board.rules.MaxSpeed {
			added.step += segmentSteps - 1 - step%segmentSteps
			target.segments.insert(&added)
		} else {
			target.points.insert(&added)
		}
		status.archivedStep, step = added.step, added.step+1
	}
	return entryCount
}
