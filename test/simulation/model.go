package simulation

import (
	"slices"
	"strconv"
	"time"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// From firstCachingSeed, the model has a prefix cache and the town suits temporal blocks.
// From firstIdleSeed, that holds for every tenth seed.
const firstCachingSeed = 1_000_000_000

// modelSettings describes the model service.
type modelSettings struct {
	// changeRate is the probability that a response changes each of position, public and private.
	changeRate      float64
	failureRate     float64
	minLatency      time.Duration
	maxLatency      time.Duration
	maxConnectDelay time.Duration
	// cachedAgents is nil if the model has no prefix cache. Otherwise it has the agents of the latest calls.
	cachedAgents []world.AgentIndex

	// idleRate is the probability that a response declares a period, and neverWakeRate that this never wakes.
	idleRate, neverWakeRate float64
	// longestPeriodRate is the probability that a period has world.MaxIdleSteps steps.
	longestPeriodRate float64
	hasLargePrivate   bool
	// responses is nil before firstIdleSeed. Its key is the output, which is unique.
	responses map[string]response
	// scriptedPaths makes the response at each of its steps declare a period with that path, which never wakes.
	scriptedPaths map[world.AgentStep][]world.Position
	skipSettings
	deployments *deployments
}

var failureOutcomes = []pb.Outcome{pb.Outcome_OUTCOME_REJECTED, pb.Outcome_OUTCOME_FAILED, pb.Outcome_OUTCOME_INVALID}

// callModel answers the task's request. Every attempt has
// another output, so a recomputed step cannot pass for a lost one.
func (s *Simulation) callModel(t *task) (latency time.Duration, outcome pb.Outcome, record []byte) {
	if failure, isFaulty := s.faultySteps[t.AgentStep]; isFaulty {
		outcome = failure
	} else if s.drawBool(s.failureRate) {
		outcome = drawElement(s, failureOutcomes)
	} else {
		drawn := s.drawRecord(t)
		record, t.responder = world.AppendRecord(nil, drawn), s.drawResponder(drawn)
		if s.hasBirths {
			record = s.drawFamily(t, drawn)
		}
	}
	s.observeCall(t, outcome)
	latency = s.drawLogDuration(s.minLatency, s.maxLatency)
	if s.cachedAgents != nil {
		// A coordinator makes few calls before the next fault, so only an extreme gain starts a temporal block.
		if slices.Contains(s.cachedAgents, t.Agent) {
			latency /= 100
		} else {
			latency = max(latency, s.maxLatency/4)
		}
		s.cachedAgents = append(s.cachedAgents[1:], t.Agent)
	}
	return latency, outcome, record
}

func (s *Simulation) drawRecord(t *task) *world.Record {
	previous, rules := &t.request.Agent, t.Description.Spec.GetRules()
	value := world.Value{Step: t.Step, Bytes: strconv.AppendUint(nil, s.random.Uint64(), 10)}
	record := &world.Record{
		AgentStep: t.AgentStep, Position: previous.Position, Output: value.Bytes, InputDigest: t.requestDigest,
		Public:  world.Value{Step: t.State.Public.Step, Bytes: previous.Public},
		Private: world.Value{Step: t.Private.Step}, Inputs: t.receipt,
	}
	record.Position = s.drawMove(previous.Position, rules)
	if s.drawBool(s.changeRate) {
		record.Public = value
	}
	if s.drawBool(s.changeRate) {
		record.Private = value
	}
	if s.hasRemoteEffects && !s.hasBirths {
		record.Attributes, record.Send = s.drawAttributes(t.AgentStep, t.attributes), s.drawMessages(t.Step)
		record.InboxBacklog = t.inboxBacklog
	}
	if s.responses != nil {
		s.extendResponse(t, record)
	}
	return record
}

func (s *Simulation) drawMove(from world.Position, rules world.Rules) world.Position {
	drawOffset := func() int32 { return int32(s.random.Int64N(2*rules.MaxSpeed+1) - rules.MaxSpeed) }
	moved := world.Position{X: from.X + drawOffset(), Y: from.Y + drawOffset()}
	if s.hasRegions && s.drawBool(0.85) {
		moved = moveAlongStreet(from, rules)
	}
	if s.drawBool(s.changeRate) && rules.Contains(int64(moved.X), int64(moved.Y)) &&
		rules.Metric.IsWithin(from, moved, rules.MaxSpeed) {
		return moved
	}
	return from
}
