package fork

import "outstep/internal/world"

// TrimIdlePeriods ends the periods that do not continue in a fork with these rules and initial agents.
// It returns the number that it has ended before a move that the rules forbid.
func (snapshot *Snapshot) TrimIdlePeriods(rules world.Rules, agents []world.Agent) (shortenedCount int) {
	for index := range agents {
		agent := &agents[index]
		if agent.Idle == nil {
			continue
		}
		period := *agent.Idle
		if rules.Lookahead == 0 {
			period.ElapsedStepCount = 0
		}
		if path, moveCount := rules.TrimPath(agent.Position, &period); len(path) < len(period.Path) {
			period.Path, period.LastStep = path, snapshot.step+moveCount
			shortenedCount++
		}
		agent.Idle = nil
		if period.Covers(snapshot.step + 1) {
			agent.Idle = &period
		}
	}
	return shortenedCount
}
