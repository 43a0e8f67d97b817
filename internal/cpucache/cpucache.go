// Package cpucache loads memory into the CPU caches ahead of its use. It affects only speed.
//
// A cache miss takes as long as processing an event, whose many instructions keep the misses of consecutive events
// from overlapping. Those of consecutive prefetch instructions do overlap. Go exposes none outside its runtime.
package cpucache

import "unsafe"

// BlockLength items are loaded together. A single prefetch would still block the core during its TLB miss.
const BlockLength = 16

// maxLoadedBytes suffices for the hardware's prefetcher to continue a sequential read.
const maxLoadedBytes = 256

// Load begins to load the beginning of *value. value may be nil.
func Load[Value any](value *Value) {
	if value != nil {
		prefetchRange(unsafe.Pointer(value), min(unsafe.Sizeof(*value), maxLoadedBytes))
	}
}

// LoadWhole is Load for all of a large value.
func LoadWhole[Value any](value *Value) {
	if value != nil {
		prefetchRange(unsafe.Pointer(value), unsafe.Sizeof(*value))
	}
}

// LoadSlice begins to load the first elements of values.
func LoadSlice[Value any](values []Value) {
	if len(values) > 0 {
		prefetchRange(unsafe.Pointer(&values[0]), min(uintptr(len(values))*unsafe.Sizeof(values[0]), maxLoadedBytes))
	}
}

// LoadString begins to load the first bytes of text.
func LoadString(text string) { LoadSlice(unsafe.Slice(unsafe.StringData(text), len(text))) }

// RunAhead must precede the processing of each of items, in order of index. It passes each block of items to one stage
// after another, while earlier blocks are processed. A stage follows the pointers that its predecessor loaded.
func RunAhead[Item any](items []Item, index int, stages ...func(*Item)) {
	if index%BlockLength != 0 {
		return
	}
	for rank, runStage := range stages {
		first := index + (len(stages)-1-rank)*BlockLength
		end := min(first+BlockLength, len(items))
		if index == 0 {
			first = 0
		}
		for ahead := first; ahead < end; ahead++ {
			runStage(&items[ahead])
		}
	}
}
