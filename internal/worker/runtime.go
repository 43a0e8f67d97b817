package worker

import (
	"os"
	"runtime"
)

// The gain of each setting is in journal/worker-overhead.md.
const (
	// At 1 s per call, this many slots use half a core in a crowd of 3,000. Spare threads only add wakeups.
	slotsPerThread      = 256
	ballastBytesPerSlot = 256 << 10
	maxBallastBytes     = 64 << 20
)

// ballast is never written, so it is not resident. It delays each garbage collection
// by its size, whereas a higher GOGC would multiply the memory of a large live heap.
var ballast []byte //nolint:unused

// ConfigureRuntime sizes the Go runtime for a process that runs only a worker, so
// that a machine can hold a thousand of them. The variables GOMAXPROCS and GOGC take precedence.
func ConfigureRuntime(slotCount int) {
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(min(1+slotCount/slotsPerThread, runtime.GOMAXPROCS(0)))
	}
	if os.Getenv("GOGC") == "" {
		limitGarbage()
	}
	ballast = make([]byte, max(min(slotCount, maxBallastBytes/ballastBytesPerSlot), 0)*ballastBytesPerSlot)
}
