package simulation

import (
	"strings"

	"outstep/internal/pb"
	"outstep/internal/world"
)

const skipEvent, replayEvent, raisedSkipLimitEvent = "skipped step", "replay", "raised limit on skipped steps"

// skipSettings describes the steps that always fail. The zero value has none.
type skipSettings struct {
	faultySteps map[world.AgentStep]pb.Outcome
	// highestSkipLimits has each run's highest Model.MaxSkippedSteps. A rollback may lower the catalog's.
	highestSkipLimits map[world.RunUID]int64
}

// drawFaultySteps makes three steps fail in every run. Runs begin with a limit of 0, which their operator raises.
func (s *Simulation) drawFaultySteps() {
	s.faultySteps, s.highestSkipLimits = map[world.AgentStep]pb.Outcome{}, map[world.RunUID]int64{}
	for range 3 {
		agent := world.AgentIndex(s.random.Int32N(s.agentCount))
		step := world.AgentStep{Agent: agent, Step: s.firstStep + 2 + world.Step(s.random.IntN(3))}
		s.faultySteps[step] = drawElement(s, []pb.Outcome{pb.Outcome_OUTCOME_FAILED, pb.Outcome_OUTCOME_INVALID})
		if s.cachedAgents != nil { // Its replays are as fast as a gateway's cache, and so prove nothing after an error.
			s.faultySteps[step] = pb.Outcome_OUTCOME_INVALID
		}
	}
}

func needsHigherSkipLimit(entry *pb.Run) bool {
	return strings.Contains(entry.GetReason(), "model.max_skipped_steps")
}

func (s *Simulation) raiseSkipLimit(entry *pb.Run) {
	if uid, model := world.RunUID(entry.Uid), entry.Spec.Model; needsHigherSkipLimit(entry) {
		s.counts[raisedSkipLimitEvent]++
		// The second skip is available until the next faulty step, so a healthy step could take it.
		model.MaxSkippedSteps = max(2, model.MaxSkippedSteps+1)
		s.highestSkipLimits[uid] = max(s.highestSkipLimits[uid], model.MaxSkippedSteps)
	}
}

// skipStep saves the response {} without a call, as a worker does.
func (t *task) skipStep() {
	record := &world.Record{
		AgentStep: t.AgentStep, Position: t.request.Agent.Position, InputDigest: t.requestDigest,
		Public:  world.Value{Step: t.State.Public.Step, Bytes: t.request.Agent.Public},
		Private: world.Value{Step: t.Private.Step}, Attributes: t.attributes, InboxBacklog: t.inboxBacklog,
		Error: []byte(t.SkipError), Inputs: t.receipt,
	}
	t.finishCall(pb.Outcome_OUTCOME_SUCCEEDED, world.AppendRecord(nil, record))
}

// checkSkippedStep applies to each record that is saved with an error.
func (s *Simulation) checkSkippedStep(t *town, saved *agentState) {
	s.counts[skipEvent]++
	if _, isFaulty := s.faultySteps[saved.AgentStep]; !isFaulty {
		fail("skipped healthy step: step %d of agent %d has the error %q", saved.Step, saved.Agent, saved.Error)
	}
	var skippedCount int64
	for step := range s.faultySteps {
		if records := s.history.getRecords(t.uid, step.Agent); int(step.Step) < len(records) &&
			records[step.Step].IsSkipped() {
			skippedCount++
		}
	}
	if limit := s.highestSkipLimits[t.uid]; skippedCount > limit {
		fail("too many skipped steps: run %d has %d, but max_skipped_steps is %d", t.uid, skippedCount, limit)
	}
}
