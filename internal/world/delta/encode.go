package delta

import (
	"encoding/binary"
	"slices"
)

// Append appends a delta that makes value of base. digest is world.ComputeDigest(value). It returns false, and
// buffer unchanged, if the delta would exceed maxBytes.
func Append(buffer, base, value []byte, digest uint64, maxBytes int) ([]byte, bool) {
	copies, literalBytes := FindCopies(base, value), len(value)
	for _, copied := range copies {
		literalBytes -= copied.Length
	}
	if literalBytes > maxBytes {
		return buffer, false
	}
	const maxHeaderBytes, maxBytesPerCopy = 15, 12
	output := slices.Grow(buffer, maxHeaderBytes+maxBytesPerCopy*len(copies)+literalBytes)
	output = binary.LittleEndian.AppendUint64(binary.AppendUvarint(output, uint64(len(value))), digest)
	var previous Copy
	for _, copied := range copies {
		output = appendInsert(output, value[previous.GetEnd():copied.Offset])
		output = binary.AppendUvarint(output, uint64(2*copied.Length+1))
		output = binary.AppendVarint(output, int64(copied.BaseOffset-previous.BaseOffset-previous.Length))
		previous = copied
	}
	output = appendInsert(output, value[previous.GetEnd():])
	if len(output)-len(buffer) > maxBytes {
		return buffer, false
	}
	return output, true
}

func appendInsert(output, literal []byte) []byte {
	if len(literal) == 0 {
		return output
	}
	return append(binary.AppendUvarint(output, uint64(2*len(literal))), literal...)
}
