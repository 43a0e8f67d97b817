package delta

import (
	"bytes"
	"encoding/binary"
	"math/bits"
)

// Most matches are either short or very long. The first bytes are compared by words, and the rest in chunks by
// bytes.Equal, which uses vector instructions.
const (
	shortMatchBytes = 64
	chunkBytes      = 1024
)

// countCommonPrefix returns the length of the longest common prefix of a and b.
func countCommonPrefix(a, b []byte) int {
	limit, count := min(len(a), len(b)), 0
	for count+8 <= limit {
		if difference := loadWord(a, count) ^ loadWord(b, count); difference != 0 {
			return count + bits.TrailingZeros64(difference)/8
		}
		count += 8
		if count == shortMatchBytes {
			for count+chunkBytes <= limit && bytes.Equal(a[count:][:chunkBytes], b[count:][:chunkBytes]) {
				count += chunkBytes
			}
		}
	}
	for count < limit && a[count] == b[count] {
		count++
	}
	return count
}

// countCommonSuffix returns the length of the longest common suffix of a and b.
func countCommonSuffix(a, b []byte) int {
	limit := min(len(a), len(b))
	a, b = a[len(a)-limit:], b[len(b)-limit:]
	start := limit
	for start >= 8 {
		if difference := loadWord(a, start-8) ^ loadWord(b, start-8); difference != 0 {
			return limit - start + bits.LeadingZeros64(difference)/8
		}
		start -= 8
		if limit-start == shortMatchBytes {
			for start >= chunkBytes && bytes.Equal(a[start-chunkBytes:start], b[start-chunkBytes:start]) {
				start -= chunkBytes
			}
		}
	}
	for start > 0 && a[start-1] == b[start-1] {
		start--
	}
	return limit - start
}

func loadWord(data []byte, offset int) uint64 { return binary.LittleEndian.Uint64(data[offset:]) }
