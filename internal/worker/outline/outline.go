// Package outline validates a large JSON value in time proportional to its difference from an earlier one.
//
// An outline has checkpoints: offsets at which the state of a JSON parser is known. The bytes between two
// checkpoints with equal states take a parser from that state back to it. So if another text reaches that state
// and continues with those bytes, it is valid exactly if it is valid without them. This package only removes
// such ranges, and leaves the validation of the remainder to the JSON library.
//
// The lexer does not detect errors, so its state is the parser's only after a valid prefix.
// That suffices, because the first error is then in the remainder.
package outline

import (
	"bytes"
	"slices"
	"sort"
	"unicode/utf8"
	"unsafe"

	"github.com/go-json-experiment/json/jsontext"

	"outstep/internal/world"
	"outstep/internal/world/delta"
)

// checkpointBytes is the usual distance between checkpoints. An edit costs the validation of about twice that.
const checkpointBytes = 512

// Outline describes a valid, compact JSON value. It is immutable. The zero Outline describes none.
type Outline struct {
	value       []byte
	checkpoints []lexer // by offset
}

// GetValue returns the value, which must not be modified.
func (outline Outline) GetValue() []byte { return outline.value }

// CountBytes returns the memory that the outline needs in addition to its value.
func (outline Outline) CountBytes() int {
	return cap(outline.checkpoints) * int(unsafe.Sizeof(lexer{}))
}

// ScanNext returns the outline of a copy of the value at the start of text. It returns false unless that is a valid,
// compact string, array or object of at most world.MaxPrivateBytes and maxDepth.
func (outline Outline) ScanNext(text []byte) (Outline, bool) {
	text = text[:min(len(text), world.MaxPrivateBytes)]
	if len(text) == 0 || text[0] != '"' && text[0] != '[' && text[0] != '{' {
		return Outline{}, false
	}
	scan := scan{text: text, lexer: lexer{stack: emptyStack}}
	// A service that writes whitespace is usually recognized here, before any other work.
	scan.advance(min(checkpointBytes/8, len(text)))
	if scan.status == statusUnsupported {
		return Outline{}, false
	}
	scan.checkpoints = make([]lexer, 0, len(outline.checkpoints)+8)
	for _, copied := range delta.FindCopies(outline.value, text) {
		scan.skipCopy(outline.checkpoints, copied)
	}
	scan.advance(len(text))
	if scan.status != statusComplete {
		return Outline{}, false
	}
	scan.keepScannedBytes()
	// Opaque values may hold duplicate keys and escapes of lone surrogates.
	if scan.hasInvalidUTF8 ||
		!scan.remainder.IsValid(jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true)) {
		return Outline{}, false
	}
	value := outline.value
	if next := text[:scan.lexer.offset]; !bytes.Equal(next, value) {
		value = slices.Clone(next)
	}
	return Outline{value, scan.checkpoints}, true
}

type scan struct {
	text        []byte
	lexer       lexer
	status      status
	checkpoints []lexer
	// remainder is text[:keptOffset] without the skipped ranges.
	remainder      jsontext.Value
	keptOffset     int32
	hasInvalidUTF8 bool
}

// advance lexes up to end, and adds checkpoints on the way.
func (scan *scan) advance(end int) {
	for scan.status == statusIncomplete && int(scan.lexer.offset) < end {
		dueOffset := max(scan.getLastCheckpointOffset()+checkpointBytes, int(scan.lexer.offset)+1)
		scan.status = scan.lexer.advance(scan.text[:min(dueOffset, end)])
		if int(scan.lexer.offset) == dueOffset && dueOffset < len(scan.text) && scan.lexer.determinesParser() &&
			utf8.RuneStart(scan.text[dueOffset]) {
			scan.checkpoints = append(scan.checkpoints, scan.lexer)
		}
	}
}

func (scan *scan) getLastCheckpointOffset() int {
	if len(scan.checkpoints) == 0 {
		return 0
	}
	return int(scan.checkpoints[len(scan.checkpoints)-1].offset)
}

// skipCopy skips what it can of a range that the text shares with the earlier value, which has checkpoints.
func (scan *scan) skipCopy(checkpoints []lexer, copied delta.Copy) {
	findCheckpoint := func(minOffset int) int {
		isReached := func(index int) bool { return int(checkpoints[index].offset) >= minOffset }
		return sort.Search(len(checkpoints), isReached)
	}
	shift := int32(copied.Offset - copied.BaseOffset)
	inside := checkpoints[findCheckpoint(copied.BaseOffset):findCheckpoint(copied.BaseOffset+copied.Length+1)]
	for ; len(inside) > 1; inside = inside[1:] {
		start := inside[0].offset + shift
		scan.advance(int(start))
		if scan.status != statusIncomplete || scan.lexer.offset != start || !scan.lexer.hasStateOf(inside[0]) {
			continue
		}
		lastIndex := len(inside) - 1
		for !scan.lexer.hasStateOf(inside[lastIndex]) {
			lastIndex--
		}
		scan.keepScannedBytes()
		for _, checkpoint := range inside[:lastIndex+1] {
			// Without the minimum distance, repeated edits at one offset would accumulate checkpoints.
			checkpoint.offset += shift
			if int(checkpoint.offset) >= scan.getLastCheckpointOffset()+checkpointBytes/2 {
				scan.checkpoints = append(scan.checkpoints, checkpoint)
			}
			scan.lexer, scan.keptOffset = checkpoint, checkpoint.offset
		}
		inside = inside[lastIndex:]
	}
}

// keepScannedBytes checks the encoding of each range by itself, since two invalid ones can join into a valid one.
func (scan *scan) keepScannedBytes() {
	kept := scan.text[scan.keptOffset:scan.lexer.offset]
	scan.hasInvalidUTF8 = scan.hasInvalidUTF8 || !utf8.Valid(kept)
	if scan.keptOffset == 0 {
		scan.remainder = slices.Clip(kept)
	} else {
		scan.remainder = append(scan.remainder, kept...)
	}
}
