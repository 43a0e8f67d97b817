package world

import (
	"encoding/binary"
	"iter"
	"maps"
	"slices"
	"strconv"
)

// Inclusive limits of counters. The sum of MaxAgentCount amounts fits in an int64.
const (
	MaxCounterCount     = 64
	MaxCounterNameBytes = 64
	MaxCounterMagnitude = 1 << 39
)

// Counters maps names to nonzero integers: one agent's counters, or their totals. It is part of the on-disk format.
// In bytewise order of the names, each entry is a name (uvarint length, then UTF-8) and a signed varint.
type Counters []byte

// EncodeCounters omits the amounts that are 0.
func EncodeCounters(amounts map[string]int64) Counters {
	var counters Counters
	for _, name := range slices.Sorted(maps.Keys(amounts)) {
		if amount := amounts[name]; amount != 0 {
			counters = binary.AppendVarint(appendField(counters, name), amount)
		}
	}
	return counters
}

// All yields each name, which aliases counters, with its amount.
func (counters Counters) All() iter.Seq2[[]byte, int64] {
	return func(yield func([]byte, int64) bool) {
		for decoder := (recordDecoder{remaining: counters}); len(decoder.remaining) > 0; {
			name := decoder.readField()
			amount, size := binary.Varint(decoder.remaining)
			if size <= 0 || !yield(name, amount) {
				return
			}
			decoder.remaining = decoder.remaining[size:]
		}
	}
}

// AppendJSON appends the counters as an object.
func (counters Counters) AppendJSON(buffer []byte) []byte {
	buffer = append(buffer, '{')
	for name, amount := range counters.All() {
		buffer = strconv.AppendInt(append(appendString(appendSeparator(buffer), name), ':'), amount, 10)
	}
	return append(buffer, '}')
}

// CounterSet is a subset of a run's counter_names: bit i stands for the name at index i.
type CounterSet uint64

// Convert returns the set for a run with other names. It returns false if that run lacks one of the set.
func (set CounterSet) Convert(names, otherNames []string) (converted CounterSet, ok bool) {
	for index, name := range names {
		if set&(1<<index) == 0 {
			continue
		}
		otherIndex := slices.Index(otherNames, name)
		if otherIndex < 0 {
			return 0, false
		}
		converted |= 1 << otherIndex
	}
	return converted, true
}
