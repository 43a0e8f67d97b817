package reuse

import (
	"bytes"
	"cmp"
	"context"

	"outstep/internal/pb"
	"outstep/internal/schedule/coordinator"
	"outstep/internal/server/query"
	"outstep/internal/world"
)

// valuePair is one agent's value in the fork and in the origin.
type valuePair struct {
	agent, originAgent world.AgentIndex
	id                 string
	isPrivate          bool
	fork               *world.Value
	origin             *version
}

// findCall returns a nil call unless the window has one for the lookup's agent and step.
func (matcher *matcher) findCall(lookup *coordinator.Lookup) (*frame, *call) {
	window := matcher.window
	if window == nil || window.frames[lookup.Step] == nil {
		return nil, nil
	}
	frame := window.frames[lookup.Step]
	return frame, frame.calls[window.findOriginAgent(frame, lookup, len(lookup.Neighbors))]
}

// findRecord returns the fork's encoded record if the origin answered an equal request.
func (matcher *matcher) findRecord(
	ctx context.Context, lookup *coordinator.Lookup, match remoteMatch,
) (miss coordinator.Answer, _ error) {
	window := matcher.window
	frame, found := matcher.findCall(lookup)
	if !match.isEqual || !window.hasEqualAttributes(frame.getAttributes(found.agent), lookup) {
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
	return matcher.copyRecord(ctx, frame, found, lookup, match.inboxBacklog)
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
	acceptState := func(agent, originAgent world.AgentIndex, state world.State) bool {
		if originAgent == noAgent {
			return false
		}
		saved, id := frame.states[originAgent], window.getID(frame, originAgent)
		return saved.public != nil && saved.position == state.Position &&
			acceptPair(valuePair{agent, originAgent, id, false, state.Public, saved.public})
	}
	id := window.getID(frame, found.agent)
	if !acceptState(lookup.Agent, found.agent, lookup.State) ||
		!acceptPair(valuePair{lookup.Agent, found.agent, id, true, &lookup.Private, found.inputPrivate}) {
		return nil, false
	}
	ranks := make([]rank, 0, len(lookup.Neighbors))
	for index, neighbor := range lookup.Neighbors {
		originAgent := window.findOriginAgent(frame, lookup, index)
		if !acceptState(neighbor.Agent, originAgent, neighbor.State) {
			return nil, false
		}
		ranks = append(ranks, frame.getRank(found.agent, originAgent))
	}
	return unknownPairs, frame.hasNeighbors(found.agent, ranks)
}

func (matcher *matcher) compareStoredValues(ctx context.Context, pair valuePair) (bool, error) {
	if isEqual, isKnown := pair.origin.compare(pair.fork); isKnown { // A concurrent lookup has read it.
		return isEqual, nil
	}
	readValue := func(run *pb.Run, agent world.AgentIndex, step world.Step) ([]byte, error) {
		switch record, err := matcher.readRecord(ctx, run, agent, pair.id, step); {
		case err != nil:
			return nil, err
		case pair.isPrivate:
			return record.Private.Bytes, nil
		default:
			return record.Public.Bytes, nil
		}
	}
	forkValue, forkErr := readValue(matcher.batch.Fork, pair.agent, pair.fork.Step)
	originValue, originErr := readValue(matcher.batch.Origin, pair.originAgent, pair.origin.Step)
	if err := cmp.Or(forkErr, originErr); err != nil {
		return false, err
	}
	isEqual := bytes.Equal(forkValue, originValue)
	pair.origin.recordComparison(pair.fork.Step, isEqual)
	return isEqual, nil
}

func (matcher *matcher) readRecord(
	ctx context.Context, run *pb.Run, agent world.AgentIndex, id string, step world.Step,
) (*world.Record, error) {
	life, initialIDs := query.Life{ID: id, Agent: agent, FirstStep: -1}, matcher.window.originIDs
	if run == matcher.batch.Fork {
		initialIDs = matcher.window.forkIDs
	}
	if run.GetSpec().HasBirths() {
		life.FirstStep, _ = world.ParseChildID(id)
		if _, isInitial := initialIDs.FindIndex(id); isInitial {
			life.FirstStep = world.Step(run.GetSpec().GetFirstStep())
		}
	}
	matcher.hasRead.Store(true)
	return matcher.reader.GetRecordOfLife(ctx, run, life, step, 0)
}

// copyRecord returns no record if the step was skipped, or its response is invalid in the fork.
//
// The previous values are equal in both runs. So a value changes in the fork exactly if it did in the origin, a delta
// applies to either, and a new value is equal without a comparison.
func (matcher *matcher) copyRecord(
	ctx context.Context, frame *frame, found *call, lookup *coordinator.Lookup, inboxBacklog world.MessageKey,
) (answer coordinator.Answer, err error) {
	origin := matcher.batch.Origin
	record, err := matcher.loadRecord(ctx, found.storedRecord, matcher.window.getID(frame, found.agent), lookup.Step)
	if err != nil || record.IsSkipped() ||
		!hasLegalMoves(matcher.batch.Fork.GetSpec().GetRules(), lookup.State.Position, record) ||
		!matcher.window.convertSections(record, lookup, origin.GetSpec(), matcher.batch.Fork.GetSpec()) {
		return answer, err
	}
	children, isValid, err := matcher.copyChildren(ctx, frame, record, lookup)
	if !isValid {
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
	answer.Record = append(answer.Record, children...)
	return answer, nil
}

func (matcher *matcher) loadRecord(
	ctx context.Context, stored storedRecord, id string, step world.Step,
) (*world.Record, error) {
	if stored.encoded == nil {
		return matcher.readRecord(ctx, matcher.batch.Origin, stored.agent, id, step)
	}
	record := new(world.Record)
	_, err := world.DecodeRecord(stored.encoded, record)
	return record, err
}

func hasLegalMoves(rules world.Rules, start world.Position, record *world.Record) bool {
	end := record.Position
	return rules.Contains(int64(end.X), int64(end.Y)) && rules.Metric.IsWithin(start, end, rules.MaxSpeed) &&
		rules.CheckPath(end, &record.Idle) == nil
}
