package delta

import (
	"math/bits"
)

// The measurements behind these are in journal/private-deltas.md.
const (
	// The index has aligned blocks of the base, so it can find any match of 2*blockBytes-1.
	blockBytes = 32
	// The index grows by one page for each probesPerPage probes, starting where the latest copy ended.
	// A local edit therefore costs time in proportion to its own size.
	pageBytes     = 1024
	probesPerPage = 8
	// A copy must cover minGainBytes that the previous one does not.
	minGainBytes = 16
	// A copy may take over the last maxOverlapBytes of earlier ones, which in repetitive text are often accidental.
	maxOverlapBytes = 256
	// The distance between probes grows by 2 for each accelerationBytes of inserts beyond a quarter of the copies,
	// which bounds the time for an unrelated value. It stays odd, so the probes meet every alignment.
	accelerationBytes = 4096
)

// Copy states that value[Offset:][:Length] equals base[BaseOffset:][:Length].
type Copy struct{ Offset, BaseOffset, Length int }

// GetEnd returns the exclusive end of the copy in the value.
func (copied Copy) GetEnd() int { return copied.Offset + copied.Length }

// FindCopies returns disjoint ranges of value that occur in base, in order.
// base must not exceed world.MaxPrivateBytes.
func FindCopies(base, value []byte) []Copy {
	matcher := matcher{base: base, value: value}
	for offset := 0; offset+blockBytes <= len(value) && len(base) >= blockBytes; {
		// Most edits replace bytes in place, so the previous copy's alignment is tried first.
		if matcher.tryCopy(offset, offset+matcher.last.BaseOffset-matcher.last.Offset) ||
			matcher.tryCopy(offset, matcher.findBlock(offset)) {
			// The blocks that include the first different byte are the most likely to identify the next copy.
			offset = max(offset+1, matcher.last.GetEnd()-blockBytes+1)
		} else {
			excessBytes := max(0, offset-matcher.copiedBytes-matcher.copiedBytes/4)
			offset += min(1+2*(excessBytes/accelerationBytes), 2*blockBytes-1)
		}
	}
	return matcher.copies
}

type matcher struct {
	base, value []byte
	copies      []Copy
	last        Copy // of copies, or zero
	copiedBytes int

	// blocks maps a hash to the number of a block of the base. An unused entry names block 0.
	blocks                 []uint16
	isPageIndexed          []bool
	probeCount, pageCursor int
}

// tryCopy adds the match that includes the given blocks, if they are equal and it is worth a copy.
func (matcher *matcher) tryCopy(offset, baseOffset int) bool {
	base, value, previousEnd := matcher.base, matcher.value, matcher.last.GetEnd()
	if baseOffset < 0 || baseOffset+blockBytes > len(base) ||
		[blockBytes]byte(base[baseOffset:]) != [blockBytes]byte(value[offset:]) {
		return false
	}
	length := countCommonPrefix(base[baseOffset:], value[offset:])
	if offset+length < previousEnd+minGainBytes {
		return false
	}
	extension := countCommonSuffix(base[:baseOffset], value[max(0, previousEnd-maxOverlapBytes):offset])
	added := Copy{offset - extension, baseOffset - extension, length + extension}
	for len(matcher.copies) > 0 {
		previous := &matcher.copies[len(matcher.copies)-1]
		if previous.Length = min(previous.Length, added.Offset-previous.Offset); previous.Length > 0 {
			break
		}
		matcher.copies = matcher.copies[:len(matcher.copies)-1]
	}
	matcher.copiedBytes += added.GetEnd() - max(added.Offset, previousEnd)
	matcher.copies, matcher.last = append(matcher.copies, added), added
	matcher.pageCursor = (added.BaseOffset + added.Length) / pageBytes
	return true
}

// findBlock returns the offset of a block of the base that may equal the value's block at offset.
func (matcher *matcher) findBlock(offset int) int {
	if matcher.blocks == nil {
		matcher.blocks = make([]uint16, 1<<bits.Len(uint(len(matcher.base)/blockBytes)))
		matcher.isPageIndexed = make([]bool, len(matcher.base)/pageBytes+1)
	}
	if matcher.probeCount%probesPerPage == 0 && matcher.probeCount/probesPerPage < len(matcher.isPageIndexed) {
		matcher.indexNextPage()
	}
	matcher.probeCount++
	return int(*matcher.getEntry(matcher.value[offset:])) * blockBytes
}

// indexNextPage requires a page that is not indexed.
func (matcher *matcher) indexNextPage() {
	for matcher.isPageIndexed[matcher.pageCursor] {
		matcher.pageCursor = (matcher.pageCursor + 1) % len(matcher.isPageIndexed)
	}
	matcher.isPageIndexed[matcher.pageCursor] = true
	start := matcher.pageCursor * pageBytes
	for offset := start; offset+blockBytes <= min(start+pageBytes, len(matcher.base)); offset += blockBytes {
		*matcher.getEntry(matcher.base[offset:]) = uint16(offset / blockBytes)
	}
}

func (matcher *matcher) getEntry(block []byte) *uint16 {
	block = block[:blockBytes]
	hash := loadWord(block, 0)*0x9e3779b97f4a7c15 + loadWord(block, 8)*0xbf58476d1ce4e5b9 +
		loadWord(block, 16)*0x94d049bb133111eb + loadWord(block, 24)*0xc2b2ae3d27d4eb4f
	index, _ := bits.Mul64(hash, uint64(len(matcher.blocks)))
	return &matcher.blocks[index]
}
