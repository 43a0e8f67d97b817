// Package delta encodes a value as its difference from a base value. The format is part of the on-disk format:
//
//	uvarint   length of the value, at most world.MaxPrivateBytes
//	8 bytes   world.ComputeDigest of the value, little endian
//
// followed by instructions, each of which appends to the value:
//
//	insert    uvarint 2*length, then that many bytes
//	copy      uvarint 2*length + 1, then a varint: the offset in the base minus the end of the previous copy
package delta

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sort"

	"outstep/internal/world"
)

var (
	// ErrMalformed reports bytes that Append did not produce.
	ErrMalformed = errors.New("malformed delta")
	// ErrMismatch reports a delta that is corrupt or was computed from another base.
	ErrMismatch = errors.New("the delta does not match its base value")
)

// Apply appends the value that deltas, oldest first, make of base, and checks it against the digest in the last
// one. It builds no intermediate value. buffer must not overlap the other arguments.
func Apply(buffer, base []byte, deltas ...[]byte) ([]byte, error) {
	if len(deltas) == 0 {
		return append(buffer, base...), nil
	}
	script, err := composeChain(deltas)
	if err != nil {
		return nil, err
	}
	if script.minBaseLength > len(base) {
		return nil, ErrMismatch
	}
	start := len(buffer)
	buffer = slices.Grow(buffer, script.length)
	for _, fragment := range script.fragments {
		if fragment.literal != nil {
			buffer = append(buffer, fragment.literal...)
		} else {
			buffer = append(buffer, base[fragment.baseOffset:][:fragment.length]...)
		}
	}
	if world.ComputeDigest(buffer[start:]) != script.digest {
		return nil, ErrMismatch
	}
	return buffer, nil
}

// ApplyRecord appends the private value of a record that has a delta. previous is the agent's preceding value.
func ApplyRecord(buffer []byte, previous world.Value, record *world.Record) ([]byte, error) {
	if previous.Step != record.PrivateDelta.BaseStep {
		return nil, fmt.Errorf("%w: agent %d at step %d has base step %d, but its previous value is from step %d",
			ErrMismatch, record.Agent, record.Step, record.PrivateDelta.BaseStep, previous.Step)
	}
	buffer, err := Apply(buffer, previous.Bytes, record.PrivateDelta.Bytes)
	if err != nil {
		return nil, fmt.Errorf("private value of agent %d at step %d: %w", record.Agent, record.Step, err)
	}
	return buffer, nil
}

// GetDigest returns the digest of the value that delta makes, or 0 if it is malformed.
func GetDigest(delta []byte) uint64 {
	script, _ := decodeScript(delta)
	return script.digest
}

// editScript is a decoded delta, or the composition of several.
type editScript struct {
	fragments     []fragment // contiguous, and none is empty
	length        int
	digest        uint64
	minBaseLength int
}

// fragment is the range [offset, offset+length) of a value: literal, or if that is nil a range of the base.
type fragment struct {
	offset, length int
	baseOffset     int
	literal        []byte
}

func (script *editScript) addFragment(added fragment) {
	added.offset = script.length
	script.fragments = append(script.fragments, added)
	script.length += added.length
	if added.literal == nil {
		script.minBaseLength = max(script.minBaseLength, added.baseOffset+added.length)
	}
}

func decodeScript(delta []byte) (editScript, error) {
	length, size := binary.Uvarint(delta)
	if size <= 0 || length > world.MaxPrivateBytes || len(delta) < size+8 {
		return editScript{}, ErrMalformed
	}
	script := editScript{digest: binary.LittleEndian.Uint64(delta[size:]), fragments: make([]fragment, 0, 4)}
	delta = delta[size+8:]
	for copyEnd := 0; script.length < int(length); {
		instruction, size := binary.Uvarint(delta)
		if size <= 0 || instruction < 2 || instruction/2 > length-uint64(script.length) {
			return editScript{}, ErrMalformed
		}
		delta = delta[size:]
		next := fragment{length: int(instruction / 2)}
		if instruction%2 == 0 {
			if next.length > len(delta) {
				return editScript{}, ErrMalformed
			}
			next.literal, delta = delta[:next.length], delta[next.length:]
		} else {
			distance, size := binary.Varint(delta)
			if size <= 0 || distance < -int64(copyEnd) || distance > int64(world.MaxPrivateBytes-copyEnd) {
				return editScript{}, ErrMalformed
			}
			next.baseOffset, delta = copyEnd+int(distance), delta[size:]
			copyEnd = next.baseOffset + next.length
		}
		script.addFragment(next)
	}
	if len(delta) > 0 {
		return editScript{}, ErrMalformed
	}
	return script, nil
}

// composeChain composes the halves of the chain, so that a fragment is visited log2(len(deltas)) times.
func composeChain(deltas [][]byte) (editScript, error) {
	if len(deltas) == 1 {
		return decodeScript(deltas[0])
	}
	older, err := composeChain(deltas[:len(deltas)/2])
	if err != nil {
		return editScript{}, err
	}
	newer, err := composeChain(deltas[len(deltas)/2:])
	if err != nil {
		return editScript{}, err
	}
	if newer.minBaseLength > older.length {
		return editScript{}, ErrMismatch
	}
	composed := editScript{
		digest: newer.digest, fragments: make([]fragment, 0, len(older.fragments)+len(newer.fragments)),
	}
	for _, next := range newer.fragments {
		if next.literal != nil {
			composed.addFragment(next)
		} else {
			composed.addRange(older.fragments, next.baseOffset, next.baseOffset+next.length)
		}
	}
	return composed, nil
}

// addRange adds the range [start, end) of the value that source describes.
func (script *editScript) addRange(source []fragment, start, end int) {
	index := sort.Search(len(source), func(index int) bool { return source[index].offset > start }) - 1
	for ; start < end; index++ {
		part := source[index]
		skipped := start - part.offset
		part.length = min(part.length-skipped, end-start)
		if part.literal != nil {
			part.literal = part.literal[skipped:][:part.length]
		} else {
			part.baseOffset += skipped
		}
		script.addFragment(part)
		start += part.length
	}
}
