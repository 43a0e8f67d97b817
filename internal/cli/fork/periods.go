package fork

import (
	"slices"

	"outstep/internal/analysis/lockstep"
	"outstep/internal/world"
)

func canWake(agent world.Agent) bool { return agent.Idle != nil && !agent.Idle.NeverWakes }

// BuildAgents returns the initial agents of a fork with these rules, and the number whose period it has ended
// before a move that they forbid.
//
// The fork has no input before that of its first step, so its scheduler cannot make that step's wake test. It is made
// here: the previous input is the one that the origin's rules gave, and the next is the one that the fork's give.
func (snapshot *Snapshot) BuildAgents(rules world.Rules) (agents []world.Agent, shortenedCount int) {
	agents = slices.Clone(snapshot.agents)
	test := lockstep.WakeTest{HasNewPublic: snapshot.hasNewPublic}
	if snapshot.previousPositions != nil {
		positions := make([]world.Position, len(agents))
		for index := range agents {
			positions[index] = agents[index].Position
		}
		test.Previous = lockstep.NewGrid(snapshot.originRules, snapshot.previousPositions)
		test.Current = lockstep.NewGrid(rules, positions)
	}
	var buffers lockstep.NeighborBuffers
	for index := range agents {
		agent, next := &agents[index], world.AgentStep{Agent: world.AgentIndex(index), Step: snapshot.step + 1}
		if agent.Idle == nil {
			continue
		}
		period := *agent.Idle
		if agent.Idle = nil; !test.IsIdle(&buffers, next, &period) {
			continue
		}
		if path, moveCount := rules.TrimPath(agent.Position, period.Path); len(path) < len(period.Path) {
			period.Path, period.LastStep = path, snapshot.step+moveCount
			shortenedCount++
		}
		if period.Covers(next.Step) {
			agent.Idle = &period
		}
	}
	return agents, shortenedCount
}
