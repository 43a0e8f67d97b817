package reuse

import (
	"bytes"
	"cmp"
	"context"

	"outstep/internal/pb"
	"outstep/internal/schedule/coordinator"
	"outstep/internal/world"
)

// valuePair is one agent's value in the fork and in the origin.
type valuePair struct {
	agent     world.AgentIndex
	isPrivate bool
	fork      *world.Value
	origin    *version
}

// findCall returns a nil call unless the window has one for the lookup's agent and step.
func (matcher *matcher) findCall(lookup *coordinator.Lookup) (*frame, *call) {
	window := matcher.window
	if window == nil || window.frames[lookup.Step] == nil {
		return nil, nil
	}
	frame := window.frames[lookup.Step]
	return frame, frame.calls[window.originAgents[lookup.Agent]]
}

// findRecord returns the fork's encoded record if the origin answered an equal request.
func (matcher *matcher) findRecord(
	ctx context.Context, lookup *coordinator.Lookup, match remoteMatch,
) (miss coordinator.Answer, _ error) {
	window := matcher.window
	frame, found := matcher.findCall(lookup)
	if !match.isEqual || !window.hasEqualAttributes(frame, lookup) {
		return miss, nil
	}
	unknownPairs, mayBeEqual := window.compareInputs(frame, found, lookup)
	if !mayBeEqual || frame.mayLackNeighbor(lookup.State.Position, lookup.Neighbors) {
		return miss, nil
	}
	for _, pair := range unknownPairs {
		if isEqual, err := matcher.compareStoredValues(ctx, pair); !isEqual {
			return miss, err
		}
	}
	return matcher.copyRecord(ctx, found, lookup, match.inboxBacklog)
}

// compareInputs compares all that is in memory. The inputs are equal if mayBeEqual, and each of unknownPairs is.
func (window *window) compareInputs(
	frame *frame, found *call, lookup *coordinator.Lookup,
) (unknownPairs []valuePair, mayBeEqual bool) {
	acceptPair := func(pair valuePair) bool {
		isEqual, isKnown := pair.origin.compare(pair.fork)
		if !isKnown {
			unknownPairs = append(unknownPairs, pair)
		}
		return isEqual || !isKnown
	}
	acceptState := func(agent world.AgentIndex, state world.State) bool {
		originAgent := window.originAgents[agent]
		if originAgent == noAgent {
			return false
		}
		saved := frame.states[originAgent]
		return saved.public != nil && saved.position == state.Position &&
			acceptPair(valuePair{agent, false, state.Public, saved.public})
	}
	if !acceptState(lookup.Agent, lookup.State) ||
		!acceptPair(valuePair{lookup.Agent, true, &lookup.Private, found.inputPrivate}) {
		return nil, false
	}
	center, ranks := window.originAgents[lookup.Agent], make([]rank, 0, len(lookup.Neighbors))
	for _, neighbor := range lookup.Neighbors {
		if !acceptState(neighbor.Agent, neighbor.State) {
			return nil, false
		}
		ranks = append(ranks, frame.getRank(center, window.originAgents[neighbor.Agent]))
	}
	return unknownPairs, frame.hasNeighbors(center, ranks)
}

func (matcher *matcher) compareStoredValues(ctx context.Context, pair valuePair) (bool, error) {
	if isEqual, isKnown := pair.origin.compare(pair.fork); isKnown { // A concurrent lookup has read it.
		return isEqual, nil
	}
	readValue := func(run *pb.Run, agent world.AgentIndex, step world.Step) ([]byte, error) {
		switch record, err := matcher.readRecord(ctx, run, agent, step); {
		case err != nil:
			return nil, err
		case pair.isPrivate:
			return record.Private.Bytes, nil
		default:
			return record.Public.Bytes, nil
		}
	}
	forkValue, forkErr := readValue(matcher.batch.Fork, pair.agent, pair.fork.Step)
	originValue, originErr := readValue(matcher.batch.Origin, matcher.window.originAgents[pair.agent], pair.origin.Step)
	if err := cmp.Or(forkErr, originErr); err != nil {
		return false, err
	}
	isEqual := bytes.Equal(forkValue, originValue)
	pair.origin.recordComparison(pair.fork.Step, isEqual)
	return isEqual, nil
}

func (matcher *matcher) readRecord(
	ctx context.Context, run *pb.Run, agent world.AgentIndex, step world.Step,
) (*world.Record, error) {
	matcher.hasRead.Store(true)
	return matcher.reader.GetRecord(ctx, run, world.AgentStep{Agent: agent, Step: step}, 0)
}

// copyRecord returns no record if the step was skipped, or its response is invalid in the fork.
//
// The previous values are equal in both runs. So a value changes in the fork exactly if it did in the origin, a delta
// applies to either, and a new value is equal without a comparison.
func (matcher *matcher) copyRecord(
	ctx context.Context, found *call, lookup *coordinator.Lookup, inboxBacklog world.MessageKey,
) (answer coordinator.Answer, err error) {
	record, origin := new(world.Record), matcher.batch.Origin
	if found.encoded != nil {
		_, err = world.DecodeRecord(found.encoded, record)
	} else {
		record, err = matcher.readRecord(ctx, origin, matcher.window.originAgents[lookup.Agent], lookup.Step)
	}
	if err != nil || record.IsSkipped() ||
		!hasLegalMoves(matcher.batch.Fork.GetSpec().GetRules(), lookup.State.Position, record) ||
		!matcher.window.convertSections(record, lookup.Agent, origin.GetSpec(), matcher.batch.Fork.GetSpec()) {
		return answer, err
	}
	answer.Latency = record.Latency
	record.Latency, record.Usage, record.InboxBacklog = 0, nil, inboxBacklog
	if record.ReusedFrom == nil {
		record.ReusedFrom = []byte(origin.GetName())
	}
	if record.Public.Step < record.Step {
		record.Public.Step = lookup.State.Public.Step
	}
	if record.Private.Step < record.Step {
		record.Private = world.Value{Step: lookup.Private.Step}
	}
	record.PrivateDelta.BaseStep = lookup.Private.Step
	found.public.recordComparison(record.Public.Step, true)
	found.private.recordComparison(record.Private.Step, true)
	answer.Record = world.AppendRecord(make([]byte, 0, len(found.encoded)+len(record.ReusedFrom)+8), record)
	return answer, nil
}

func hasLegalMoves(rules world.Rules, start world.Position, record *world.Record) bool {
	end := record.Position
	return rules.Contains(int64(end.X), int64(end.Y)) && rules.Metric.IsWithin(start, end, rules.MaxSpeed) &&
		rules.CheckPath(end, &record.Idle) == nil
}
