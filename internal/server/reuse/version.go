package reuse

import (
	"bytes"
	"sync/atomic"

	"outstep/internal/world"
)

// version is a public or private value of the origin, with what is known about the same agent's values in the fork.
// Within one load of the fork, a step identifies such a value.
type version struct {
	// Value has Bytes exactly if they are at most world.MaxInlineBytes.
	world.Value
	// These are Value.Step + 1 of a value in the fork with equal bytes, and of one with different bytes, or else 0.
	equalStep, differentStep atomic.Int32
}

func newVersion(value world.Value) *version {
	if len(value.Bytes) <= world.MaxInlineBytes {
		value.Bytes = bytes.Clone(value.Bytes)
	} else {
		value.Bytes, value.Digest = nil, world.ComputeDigest(value.Bytes)
	}
	return &version{Value: value}
}

// compare reports whether the fork's value, whose Bytes may be omitted, equals version.
// If isKnown is false, the caller must read both values.
func (version *version) compare(value *world.Value) (isEqual, isKnown bool) {
	switch key := int32(value.Step) + 1; {
	case version.equalStep.Load() == key:
		return true, true
	case value.Bytes != nil:
		return bytes.Equal(value.Bytes, version.Bytes), true
	case value.Digest != 0 && (version.Bytes != nil || version.Digest != 0 && version.Digest != value.Digest):
		return false, true
	default:
		return false, version.differentStep.Load() == key
	}
}

// recordComparison caches the result for the fork's value that is stored at step.
func (version *version) recordComparison(step world.Step, isEqual bool) {
	if isEqual {
		version.equalStep.Store(int32(step) + 1)
	} else {
		version.differentStep.Store(int32(step) + 1)
	}
}
