package rundiff

import (
	"context"
	"slices"

	"outstep/internal/world"
)

// fingerprint stands for one step of one agent. Each value is represented by its world.ComputeDigest.
type fingerprint struct {
	position                world.Position
	public, private, output uint64
	// optional is indexed like world.OptionalKeys. An empty value has 0.
	optional [len(world.OptionalKeys)]uint64
}

var sendIndex, parentIndex, errorIndex = findKeyIndex("send"), findKeyIndex("parent"), findKeyIndex("error")

func findKeyIndex(name string) int {
	return slices.IndexFunc(world.OptionalKeys[:], func(key world.OptionalKey) bool { return key.Name == name })
}

var nullDigest = world.ComputeDigest([]byte("null"))

// applyRecord takes the agent's next step in stored form. It resolves no delta, since the record has its digest.
func (current *fingerprint) applyRecord(record *world.Record, ids world.AgentIDs, isFirstStep bool) {
	current.position, current.output = record.Position, nullDigest
	if record.Public.Bytes != nil {
		current.public = world.ComputeDigest(record.Public.Bytes)
	}
	if record.HasDelta() {
		current.private = record.Private.Digest
	} else if record.Private.Bytes != nil {
		current.private = world.ComputeDigest(record.Private.Bytes)
	}
	if record.Output != nil {
		current.output = world.ComputeDigest(record.Output)
	}
	if record.IsSpan() && !isFirstStep { // It keeps the attributes.
		current.optional[sendIndex], current.optional[errorIndex] = 0, 0
		return
	}
	if len(record.Attributes)+len(record.Send)+len(record.Error)+len(record.ID) == 0 {
		clear(current.optional[:])
		return
	}
	// The JSON values name agents by id, since their indexes differ between runs.
	for index, key := range world.OptionalKeys {
		current.optional[index] = 0
		if value := key.EncodeValue(record, ids); value != nil {
			current.optional[index] = world.ComputeDigest(value)
		}
	}
	if record.IsSkipped() { // The text depends on the attempt that failed last.
		current.optional[errorIndex] = 1
	}
}

// copyResponseParts copies the parts that an initial record lacks.
func (current *fingerprint) copyResponseParts(other *fingerprint) {
	current.output = other.output
	for _, index := range [...]int{sendIndex, parentIndex, errorIndex} {
		current.optional[index] = other.optional[index]
	}
}

// listDifferingFields returns keys of the exported record, in its order.
func listDifferingFields(a, b fingerprint) (names []string) {
	for _, field := range []struct {
		name    string
		differs bool
	}{
		{"x", a.position.X != b.position.X}, {"y", a.position.Y != b.position.Y}, {"public", a.public != b.public},
		{"private", a.private != b.private}, {"output", a.output != b.output},
	} {
		if field.differs {
			names = append(names, field.name)
		}
	}
	for index, key := range world.OptionalKeys {
		if a.optional[index] != b.optional[index] {
			names = append(names, key.Name)
		}
	}
	return names
}

// sendSnapshots sends the fingerprints of each step, indexed by agent.
func (run *Run) sendSnapshots(ctx context.Context, first, last world.Step, snapshots chan<- []fingerprint) error {
	latest := make([]fingerprint, len(run.IDs))
	return run.ScanSteps(ctx, first, last, func(record *world.Record) error {
		latest[record.Agent].applyRecord(record, run.IDs, record.Step == first)
		if int(record.Agent) < len(latest)-1 {
			return nil
		}
		select {
		case snapshots <- slices.Clone(latest):
			return nil
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	})
}
