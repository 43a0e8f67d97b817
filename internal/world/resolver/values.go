package resolver

import (
	"fmt"

	"outstep/internal/world"
	"outstep/internal/world/delta"
)

// agentValues holds what an agent's later records may refer to.
type agentValues struct {
	// public is current only while the agent has an idle period, because only a span omits it.
	public  []byte
	private world.Value
	// attributes is current when public is.
	attributes world.Attributes
}

func (latest *agentValues) resolveAttributes(record *world.Record, isFirstStep bool) {
	if record.IsSpan() && !isFirstStep {
		record.Attributes = latest.attributes
	} else if record.Idle.IsDeclared() {
		latest.attributes = world.OverwriteBytes(latest.attributes, record.Attributes)
	}
}

func (latest *agentValues) resolvePublic(record *world.Record) {
	if record.IsSpan() && record.Public.Bytes == nil {
		record.Public.Bytes = latest.public
	} else if record.Idle.IsDeclared() {
		latest.public = world.OverwriteBytes(latest.public, record.Public.Bytes)
	}
}

// resolvePrivate applies a delta in buffer.
func (latest *agentValues) resolvePrivate(record *world.Record, buffer *[]byte) (err error) {
	private := &record.Private
	if record.HasDelta() {
		*buffer, err = delta.ApplyRecord((*buffer)[:0], latest.private, record)
		if err != nil {
			return err
		}
		private.Bytes, record.PrivateDelta = *buffer, world.Delta{}
	}
	switch {
	case private.Bytes != nil || private.Step == record.Step:
		latest.private.Step = private.Step
		latest.private.Bytes = world.OverwriteBytes(latest.private.Bytes, private.Bytes)
	case private.Step == latest.private.Step:
		private.Bytes = latest.private.Bytes
	default:
		return fmt.Errorf("step %d of agent %d refers to the private value of step %d, but the latest is of step %d",
			record.Step, record.Agent, private.Step, latest.private.Step)
	}
	return nil
}
