package worker

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

// Garbage may double the heap only up to minMemoryLimit. A larger heap mostly consists of values and records, which
// have no pointers, so collecting it more often costs little. Any other gets garbagePerScannedByte.
const (
	minMemoryLimit                                 = 768 << 20
	liveBytesPerGarbageByte, garbagePerScannedByte = 5, 4
)

// configuredMemoryLimit is GOMEMLIMIT. A negative argument only reads the limit.
var configuredMemoryLimit = debug.SetMemoryLimit(-1)

// limitGarbage sets the runtime's soft memory limit, now and after each garbage collection.
func limitGarbage() {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/total:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"},
	}
	metrics.Read(samples)
	liveBytes, scannedBytes := samples[0].Value.Uint64(), samples[1].Value.Uint64()
	garbageBytes := max(liveBytes/liveBytesPerGarbageByte, garbagePerScannedByte*scannedBytes)
	limit := max(minMemoryLimit, liveBytes+garbageBytes+samples[2].Value.Uint64())
	debug.SetMemoryLimit(min(int64(limit), configuredMemoryLimit))
	runtime.AddCleanup(new(*int), func(struct{}) { limitGarbage() }, struct{}{})
}
