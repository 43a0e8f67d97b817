package delta

import (
	"encoding/binary"
)

// minCopyBytes is the length of the shortest match that is encoded as a copy.
const minCopyBytes = 16

// Append appends a delta that makes value of base. digest is world.ComputeDigest(value). It returns false, and
// buffer unchanged, if the delta would exceed maxBytes.
func Append(buffer, base, value []byte, digest uint64, maxBytes int) ([]byte, bool) {
	output := binary.LittleEndian.AppendUint64(binary.AppendUvarint(buffer, uint64(len(value))), digest)
	encoder := encoder{value: value, output: output}
	prefixLength := CountCommonPrefix(base, value)
	if prefixLength >= minCopyBytes {
		encoder.appendCopy(0, 0, prefixLength)
	}
	if length := CountCommonSuffix(base, value[prefixLength:]); length >= minCopyBytes {
		encoder.appendCopy(len(value)-length, len(base)-length, length)
	}
	encoder.appendInsert(len(value))
	if len(encoder.output)-len(buffer) > maxBytes {
		return buffer, false
	}
	return encoder.output, true
}

type encoder struct {
	value, output []byte
	encodedLength int // the prefix of value that output covers
	copyEnd       int // in the base
}

func (encoder *encoder) appendInsert(end int) {
	if literal := encoder.value[encoder.encodedLength:end]; len(literal) > 0 {
		encoder.output = append(binary.AppendUvarint(encoder.output, uint64(2*len(literal))), literal...)
	}
}

func (encoder *encoder) appendCopy(offset, baseOffset, length int) {
	encoder.appendInsert(offset)
	encoder.output = binary.AppendUvarint(encoder.output, uint64(2*length+1))
	encoder.output = binary.AppendVarint(encoder.output, int64(baseOffset-encoder.copyEnd))
	encoder.encodedLength, encoder.copyEnd = offset+length, baseOffset+length
}
