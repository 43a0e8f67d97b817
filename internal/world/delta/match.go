package delta

import (
	"encoding/binary"
	"math"
	"math/bits"
)

// The measurements behind these are in journal/private-deltas.md.
const (
	// The index has aligned blocks of the base, so it can find any match of 2*blockBytes-1.
	blockBytes = 32
	// The index grows by one page for each searchedBytesPerPage of the value, starting where the
	// latest copy ended. A local edit therefore costs time in proportion to its own size.
	pageBytes            = 1024
	searchedBytesPerPage = 16
	// A copy must cover minGainBytes that the previous one does not.
	minGainBytes = 16
	// A copy may replace the last maxOverlapBytes of earlier ones, which in repetitive text are often chance matches.
	maxOverlapBytes = 256
	// The distance between probes grows by 2 for each bytesPerStride of the current insert, and for
	// each totalBytesPerStride of all inserts. It stays odd, so the probes meet every alignment.
	bytesPerStride, totalBytesPerStride = 64, 8192
	maxStride                           = 63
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
		word, aligned := loadWord(value, offset), offset+matcher.last.BaseOffset-matcher.last.Offset
		isCopied := aligned+blockBytes <= len(base) && loadWord(base, aligned) == word &&
			matcher.tryCopy(offset, aligned)
		if !isCopied {
			if matcher.searchedBytes >= matcher.nextIndexBytes {
				matcher.growIndex()
			}
			candidate := int(*matcher.getEntry(value[offset:])) * blockBytes
			isCopied = loadWord(base, candidate) == word && matcher.tryCopy(offset, candidate)
		}
		if isCopied {
			// The blocks that include the first different byte are the most likely to identify the next copy.
			offset = max(offset+1, matcher.last.GetEnd()-blockBytes+1)
			matcher.searchedBytes += searchedBytesPerPage // Further pages may have longer copies.
			continue
		}
		stride := min(maxStride, 1+2*(max(0, offset-matcher.last.GetEnd())/bytesPerStride+
			max(0, offset-matcher.copiedBytes)/totalBytesPerStride))
		offset, matcher.searchedBytes = offset+stride, matcher.searchedBytes+stride
	}
	return matcher.copies
}

type matcher struct {
	base, value []byte
	copies      []Copy
	last        Copy // of copies, or zero
	// copiedBytes counts each copy 5/4 times, so that a value that mostly matches is searched at every byte.
	copiedBytes, searchedBytes int

	// blocks maps a hash to the number of a block of the base. An unused entry names block 0.
	blocks        []uint16
	isPageIndexed []bool
	pageCursor    int
	// nextIndexBytes is the value of searchedBytes at which the next page is due.
	nextIndexBytes int
}

// tryCopy adds the match that includes the given blocks, if they are equal and it gains at least minGainBytes.
func (matcher *matcher) tryCopy(offset, baseOffset int) bool {
	base, value, previousEnd := matcher.base, matcher.value, matcher.last.GetEnd()
	length := countCommonPrefix(base[baseOffset:], value[offset:])
	if length < blockBytes || offset+length < previousEnd+minGainBytes {
		return false
	}
	extension := countCommonSuffix(base[:baseOffset], value[max(0, previousEnd-maxOverlapBytes):offset])
	added := Copy{offset - extension, baseOffset - extension, length + extension}
	for len(matcher.copies) > 0 {
		previous := &matcher.copies[len(matcher.copies)-1]
		previous.Length = min(previous.Length, added.Offset-previous.Offset)
		if previous.Length > 0 {
			break
		}
		matcher.copies = matcher.copies[:len(matcher.copies)-1]
	}
	matcher.copiedBytes += (added.GetEnd() - max(added.Offset, previousEnd)) * 5 / 4
	matcher.copies, matcher.last = append(matcher.copies, added), added
	matcher.pageCursor = (added.BaseOffset + added.Length) / pageBytes
	return true
}

func (matcher *matcher) growIndex() {
	if matcher.blocks == nil {
		matcher.blocks = make([]uint16, 1<<bits.Len(uint(len(matcher.base)/blockBytes)))
		matcher.isPageIndexed = make([]bool, len(matcher.base)/pageBytes+1)
	}
	for matcher.searchedBytes >= matcher.nextIndexBytes {
		matcher.indexNextPage()
		matcher.nextIndexBytes += searchedBytesPerPage
		if matcher.nextIndexBytes == searchedBytesPerPage*len(matcher.isPageIndexed) {
			matcher.nextIndexBytes = math.MaxInt
		}
	}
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
	words, order := (*[blockBytes]byte)(block), binary.LittleEndian
	hash := order.Uint64(words[0:])*0x9e3779b97f4a7c15 + order.Uint64(words[8:])*0xbf58476d1ce4e5b9 +
		order.Uint64(words[16:])*0x94d049bb133111eb + order.Uint64(words[24:])*0xc2b2ae3d27d4eb4f
	index, _ := bits.Mul64(hash, uint64(len(matcher.blocks)))
	return &matcher.blocks[index]
}
