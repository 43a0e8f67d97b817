package server

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
)

// heapBallastBytes raises the heap size at which the garbage collector starts.
// Pebble allocates outside the Go heap, so the live heap is small and would be
// collected many times a second. Unlike a higher GOGC, the added memory is
// constant, however many agents there are. The ballast's own pages are never touched.
const heapBallastBytes = 256 << 20

// Thousands of workers or runs fill the heap with pointers. A collection then takes a quarter of the cores for a
// second, and most cache misses also miss the TLB. journal/rounds.md has the measurements.
const (
	// The garbage between two collections is garbagePerScannedByte times what one scans, within these bounds.
	garbagePerScannedByte      = 8
	minGCPercent, maxGCPercent = 100, 300
	memoryBytesPerGarbageByte  = 8
	// From minHugePageScannedBytes on, the heap gets huge pages.
	minHugePageScannedBytes = 128 << 20
)

var startHeapTuner = sync.OnceValue(func() *heapTuner {
	tuner := &heapTuner{ballast: make([]byte, heapBallastBytes), memoryBytes: readMemoryLimit()}
	tuner.awaitCollection()
	return tuner
})

// heapTuner adapts the runtime to the heap after each garbage collection.
type heapTuner struct {
	ballast []byte
	// memoryBytes is 0 if unknown.
	memoryBytes uint64
	// hugePageBytes of the heap above the ballast have huge pages. hugePageMutex is held while that changes.
	hugePageMutex sync.Mutex
	hugePageBytes uint64
}

func (tuner *heapTuner) awaitCollection() {
	runtime.AddCleanup(new(*int), func(tuner *heapTuner) { go tuner.tuneHeap() }, tuner)
}

func (tuner *heapTuner) tuneHeap() {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/total:bytes"}, {Name: "/gc/gogc:percent"},
	}
	for _, class := range []string{"objects", "unused", "free", "released", "stacks"} {
		samples = append(samples, metrics.Sample{Name: "/memory/classes/heap/" + class + ":bytes"})
	}
	metrics.Read(samples)
	liveBytes, scannedBytes, mappedBytes := samples[0].Value.Uint64(), samples[1].Value.Uint64(), uint64(0)
	for _, sample := range samples[3:] {
		mappedBytes += sample.Value.Uint64()
	}
	percent := selectGCPercent(liveBytes, scannedBytes, tuner.memoryBytes)
	if percent != samples[2].Value.Uint64() && os.Getenv("GOGC") == "" {
		debug.SetGCPercent(int(percent))
	}
	tuner.awaitCollection()
	if scannedBytes < minHugePageScannedBytes || !tuner.hugePageMutex.TryLock() {
		return
	}
	defer tuner.hugePageMutex.Unlock()
	if mappedBytes > heapBallastBytes+tuner.hugePageBytes {
		// The ballast is the first large object, and the runtime extends the heap upward.
		requestHugePages(tuner.ballast, heapBallastBytes+tuner.hugePageBytes, mappedBytes)
		tuner.hugePageBytes = mappedBytes - heapBallastBytes
	}
}

// selectGCPercent returns a multiple of 25, since each change stops the world.
func selectGCPercent(liveBytes, scannedBytes, memoryBytes uint64) uint64 {
	garbageBytes := min(garbagePerScannedByte*scannedBytes, memoryBytes/memoryBytesPerGarbageByte)
	return min(max(4*garbageBytes/max(1, liveBytes)*25, minGCPercent), maxGCPercent)
}
