package delta

import (
	"bytes"
	"errors"

	"outstep/internal/world"
)

const (
	// A shard reads an uncached block of storeBlockBytes in about 0.1 ms. So a point read stays within
	// 10 ms if a chain lies in maxDepth blocks, and has at most maxDeltasPerBlock deltas in each.
	maxDepth          = 96
	storeBlockBytes   = 32 << 10
	maxDeltasPerBlock = 8
	// Composing fragmentsPerRead instructions takes as long as one such read.
	fragmentsPerRead = 512
	// Agents end their chains at depthSpread different depths, so that a town does not rewrite all values in one step.
	depthSpread = 16
	// A chain is at most maxChainRatio times as large as its last value.
	maxChainRatio = 2
)

// Version is an agent's private value with its bytes, and the chain that stores it.
type Version struct {
	world.Value
	// Depth and ChainBytes are as in world.Delta. A full value has depth 0.
	Depth, ChainBytes int32
}

// NewFullVersion returns the version of a value that is stored whole.
func NewFullVersion(value world.Value) Version {
	return Version{Value: value, ChainBytes: int32(len(value.Bytes))}
}

func (version *Version) addDelta(delta []byte) {
	version.Depth++
	version.ChainBytes += int32(len(delta))
	if len(delta) > 2*fragmentsPerRead {
		script, _ := decodeScript(delta) // Apply reports a malformed delta.
		version.Depth += int32(len(script.fragments) / fragmentsPerRead)
	}
}

// EncodeNext sets Private and PrivateDelta of the record that follows version and has the private value next.
// The other fields must be set, and agentCount is that of the run. It returns the version that
// holds if the record is saved.
func (version Version) EncodeNext(record *world.Record, next []byte, agentCount int) Version {
	record.PrivateDelta = world.Delta{}
	if bytes.Equal(next, version.Bytes) {
		record.Private = world.Value{Step: version.Step}
		return version
	}
	record.Private = world.Value{Step: record.Step, Bytes: next}
	if len(next) <= world.MaxInlineBytes {
		return NewFullVersion(record.Private)
	}
	record.Private.Digest = world.ComputeDigest(next)
	result := NewFullVersion(record.Private)
	// A delta that saves less than a quarter is not worth a further read.
	maxBytes := min(maxChainRatio*len(next)-int(version.ChainBytes), len(next)*3/4)
	delta, fits := Append(nil, version.Bytes, next, result.Digest, maxBytes)
	version.addDelta(delta)
	if !fits || version.Depth > version.computeDepthLimit(record, len(delta), agentCount) {
		return result
	}
	result.Depth, result.ChainBytes = version.Depth, version.ChainBytes
	record.Private.Bytes = nil
	record.PrivateDelta = world.Delta{
		Bytes: delta, BaseStep: version.Step, Depth: result.Depth, ChainBytes: result.ChainBytes,
	}
	return result
}

// computeDepthLimit assumes that all agents' records resemble record. A store orders
// them by step, so only in a small town does one block hold several deltas of a chain.
func (version Version) computeDepthLimit(record *world.Record, deltaBytes, agentCount int) int32 {
	const headerBytes = 64
	recordBytes := headerBytes + len(record.Public.Bytes) + deltaBytes + len(record.Output)
	deltasPerBlock := storeBlockBytes / recordBytes / max(1, agentCount) / max(1, int(record.Step-version.Step))
	return (maxDepth - int32(record.Agent)%depthSpread) * int32(min(max(1, deltasPerBlock), maxDeltasPerBlock))
}

// ApplyChain returns the version that reference names, from the pieces that a shard has sent: a full value,
// or if that is empty then version, and the deltas that follow it.
func (version Version) ApplyChain(reference world.Value, full []byte, deltas [][]byte) (result Version, err error) {
	result = version
	if len(full) > 0 {
		result = NewFullVersion(world.Value{Bytes: full})
	} else if len(deltas) == 0 {
		return Version{}, ErrMalformed
	}
	result.Step, result.Digest = reference.Step, reference.Digest
	for _, delta := range deltas {
		result.addDelta(delta)
	}
	if len(deltas) > 0 {
		result.Bytes, err = Apply(nil, result.Bytes, deltas...)
	} else if reference.Digest != 0 && reference.Digest != world.ComputeDigest(full) {
		err = errors.New("the value does not match the digest in its record")
	}
	return result, err
}
