package simulation

import (
	"flag"
	"testing"
)

var diskSeedCount = flag.Uint64("disk-seed-count", 10, "the number of seeds with frequent disk faults")

// diskEvents are reached by the seeds with disk faults.
var diskEvents = []string{"installed checkpoint", "deleted replica"}

func TestSeedsWithDiskFaults(t *testing.T) {
	t.Parallel()
	runSeeds(t, firstDiskFaultSeed+*firstSeed, *diskSeedCount, diskFaults, diskEvents)
}

func TestSeedsWithCorruption(t *testing.T) {
	t.Parallel()
	events := append([]string{"log entry from a peer", "log continued from its store"}, diskEvents...)
	runSeeds(t, firstCorruptionSeed+*firstSeed, *diskSeedCount, corruptionFaults, events)
}

func TestSeedsWithMissingKeys(t *testing.T) {
	t.Parallel()
	events := append([]string{repairedKeyEvent, copiedLossEvent, haltForKeyEvent}, diskEvents...)
	runSeeds(t, firstMissingKeySeed+*firstSeed, *diskSeedCount, missingKeyFaults, events)
}
