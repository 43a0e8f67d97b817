package inputcodec

import (
	"slices"

	"outstep/internal/world"
)

const (
	// A set of 16-byte entries fills one CPU cache line.
	entriesPerSet = 4
	setCount      = entryCount / entriesPerSet

	agentBitCount = 24 // world.MaxAgentCount <= 1 << agentBitCount
	maxRunCount   = 1<<(32-agentBitCount) - 1
)

// entry identifies a state in the decoder's table. It holds no bytes, because the
// run and agent determine the id, and with publicStep the public value.
type entry struct {
	key        uint32 // run tag | agent index, or 0 if the entry is free
	publicStep world.Step
	position   world.Position
}

// tableIndex is the encoder's set-associative index of the decoder's table.
type tableIndex struct {
	sets          *[setCount][entriesPerSet]entry
	runs          []world.RunUID
	evictionCount uint
}

func newTableIndex() *tableIndex { return &tableIndex{sets: new([setCount][entriesPerSet]entry)} }

// getRunTag returns the nonzero high bits of the run's keys. When tags run out, all entries are freed.
func (table *tableIndex) getRunTag(uid world.RunUID) uint32 {
	index := slices.Index(table.runs, uid)
	if index < 0 {
		if len(table.runs) == maxRunCount {
			*table = *newTableIndex()
		}
		index, table.runs = len(table.runs), append(table.runs, uid)
	}
	return uint32(index+1) << agentBitCount
}

// swapEntry stores current, and returns its index and the entry that it overwrote.
func (table *tableIndex) swapEntry(current entry) (entryIndex uint, previous entry) {
	setIndex := uint(current.key % setCount)
	set := &table.sets[setIndex]
	// The free entries of a set follow its used ones.
	way := uint(0)
	for way < entriesPerSet && set[way].key != current.key && set[way].key != 0 {
		way++
	}
	if way == entriesPerSet {
		// Unlike LRU, rotation keeps some hits when a crowd is larger than the table.
		table.evictionCount++
		way = table.evictionCount % entriesPerSet
	}
	previous, set[way] = set[way], current
	return setIndex*entriesPerSet + way, previous
}
