package resolver

import (
	"bytes"
	"fmt"

	"outstep/internal/world"
	"outstep/internal/world/delta"
)

// ResolvePrivate advances latest, the agent's private value before record, and sets record.Private.Bytes to it.
// A changed value is newly allocated, so earlier ones stay valid.
func ResolvePrivate(latest *world.Value, record *world.Record) (err error) {
	switch private := &record.Private; {
	case record.HasDelta():
		private.Bytes, err = delta.ApplyRecord(nil, *latest, record)
		record.PrivateDelta = world.Delta{}
	case private.Bytes != nil || private.Step == record.Step:
		private.Bytes = bytes.Clone(private.Bytes)
	case private.Step == latest.Step:
		private.Bytes = latest.Bytes
	default:
		return fmt.Errorf("step %d of agent %d refers to the private value of step %d, but the latest is of step %d",
			record.Step, record.Agent, private.Step, latest.Step)
	}
	*latest = record.Private
	return err
}
