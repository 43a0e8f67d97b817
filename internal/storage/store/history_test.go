package store

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"outstep/internal/world"
	"outstep/internal/world/delta"
)

// modelStep is one step of one agent, with everything that a read may return of it.
type modelStep struct {
	resolved world.Record
	// stored is set for a call.
	stored world.Record
	// beginsSpan is set for the first idle step of a stored span.
	beginsSpan bool
	// remainingPath lists the positions that the idle period has after this step.
	remainingPath []world.Position
}

// modelHistory is the naive reference for one agent. It has an element for each step, and knows no references.
type modelHistory []modelStep

func (history modelHistory) getClock() world.Step { return history[len(history)-1].resolved.Step }

func (history modelHistory) getStep(step world.Step) *modelStep {
	return &history[step-history[0].resolved.Step]
}

func encodePath(position world.Position, positions []world.Position) (path world.Path) {
	for _, next := range positions {
		path, position = path.AppendMove(position, next), next
	}
	return path
}

func drawPosition(random *rand.Rand) world.Position {
	return world.Position{X: random.Int32N(300), Y: random.Int32N(300)}
}

func drawBytes(random *rand.Rand) []byte {
	sizes := []int{0, 0, 200, world.MaxInlineBytes - 8, world.MaxInlineBytes - 7, 3 * world.MaxInlineBytes}
	return fmt.Appendf(bytes.Repeat([]byte{'a'}, sizes[random.IntN(len(sizes))]), "%08x", random.Uint32())
}

// addCall appends a call, or the initial record, and returns it as stored.
func (history *modelHistory) addCall(random *rand.Rand, key world.AgentStep) world.Record {
	added := modelStep{resolved: world.Record{
		AgentStep: key, Position: drawPosition(random), Output: drawBytes(random), InputDigest: random.Uint64(),
		Public:  world.Value{Step: key.Step, Bytes: drawBytes(random)},
		Private: world.Value{Step: key.Step, Bytes: drawBytes(random), Digest: random.Uint64N(2)},
		Usage:   []world.Usage{{Name: "tokens", Amount: float64(random.IntN(9))}},
	}}
	record := &added.resolved
	if stepCount := []int{0, 1, 3, 20, 80}[random.IntN(5)]; stepCount > 0 {
		for range random.IntN(stepCount + 1) {
			added.remainingPath = append(added.remainingPath, drawPosition(random))
		}
		record.Idle = world.IdlePeriod{
			SourceStep: key.Step, LastStep: key.Step + world.Step(stepCount),
			Wake: []world.Wake{world.WakeNever, world.WakeOnChange}[random.IntN(2)],
			Path: encodePath(record.Position, added.remainingPath),
		}
	}
	added.stored = *record
	if len(*history) > 0 {
		added.reuseValues(random, &history.getStep(key.Step-1).resolved)
	}
	*history = append(*history, added)
	return added.stored
}

func (step *modelStep) reuseValues(random *rand.Rand, previous *world.Record) {
	if random.IntN(2) == 0 {
		step.resolved.Public, step.stored.Public = previous.Public, previous.Public
	}
	switch private := &step.resolved.Private; random.IntN(5) {
	case 0:
		*private = world.Value{Step: previous.Private.Step, Bytes: previous.Private.Bytes}
		step.stored.Private = world.Value{Step: private.Step}
	case 1, 2, 3:
		if len(previous.Private.Bytes) >= world.MaxInlineBytes {
			private.Bytes = fmt.Append(slices.Clone(previous.Private.Bytes), random.Uint32())
			difference, _ := delta.Append(nil, previous.Private.Bytes, private.Bytes,
				world.ComputeDigest(private.Bytes), math.MaxInt)
			step.stored.Private.Bytes = nil
			step.stored.PrivateDelta = world.Delta{Bytes: difference, BaseStep: previous.Private.Step, Depth: 1}
		}
	}
}

// addSpan appends the idle steps up to last, and returns their span.
func (history *modelHistory) addSpan(last world.Step) world.Record {
	first := history.getClock() + 1
	for step := first; step <= last; step++ {
		previous := history.getStep(step - 1)
		added := modelStep{beginsSpan: step == first, resolved: world.Record{
			AgentStep: world.AgentStep{Agent: previous.resolved.Agent, Step: step},
			Position:  previous.resolved.Position, Public: previous.resolved.Public, Private: previous.resolved.Private,
			IdleStepCount: 1, Idle: previous.resolved.Idle,
		}}
		added.resolved.Idle.Path = nil
		if len(previous.remainingPath) > 0 {
			added.resolved.Position, added.remainingPath = previous.remainingPath[0], previous.remainingPath[1:]
		}
		*history = append(*history, added)
	}
	return history.buildSpan(first, last)
}

// buildSpan returns the part of a stored span from first up to at most last.
func (history modelHistory) buildSpan(first, last world.Step) world.Record {
	span := history.getStep(first).resolved
	span.Public.Bytes, span.Private.Bytes = nil, nil
	for step := first + 1; step <= min(last, history.getClock()); step++ {
		if next := history.getStep(step); next.beginsSpan || !next.resolved.IsSpan() {
			break
		}
		span.IdleStepCount++
	}
	path := history.getStep(first).remainingPath
	span.Idle.Path = encodePath(span.Position, path[:min(len(path), int(span.IdleStepCount-1))])
	return span
}

// buildScanned returns the record that a scan has at step, if any.
func (history modelHistory) buildScanned(request ScanRequest, step world.Step) (record world.Record, exists bool) {
	if step > history.getClock() {
		return record, false
	}
	found := history.getStep(step)
	record = found.resolved
	switch {
	case !request.AsStored:
	case step == request.FirstStep:
		record.Idle.Path = encodePath(record.Position, found.remainingPath)
	case !record.IsSpan():
		record = found.stored
	case found.beginsSpan || step == request.FirstStep+1:
		record = history.buildSpan(step, request.LastStep)
	default:
		return record, false
	}
	if request.OmitPublic {
		record.Public.Bytes = nil
	}
	if request.OmitPrivate {
		record.Private, record.PrivateDelta = world.Value{Step: record.Private.Step}, world.Delta{}
	}
	if request.OmitOutput {
		record.Output = nil
	}
	if request.OmitCosts {
		record.InputDigest, record.Usage = 0, nil
	}
	return record, true
}
