package simulation

import (
	"flag"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

var versionSeedCount = flag.Uint64("version-seed-count", 24, "the number of seeds whose responses have a version")

func TestServiceVersionsUnderFaults(t *testing.T) {
	t.Parallel()
	var heldCount, changedCount atomic.Int64
	t.Cleanup(func() {
		t.Logf("%d held results, %d records of a later version", heldCount.Load(), changedCount.Load())
		require.True(t, heldCount.Load() > 0 && changedCount.Load() > 0 || *versionSeedCount < 12 || t.Failed())
	})
	kinds := []uint64{0, firstIdleSeed, 0, firstRemoteSeed, 0}
	for index := *firstSeed; index < *firstSeed+*versionSeedCount; index++ {
		seed := kinds[index%uint64(len(kinds))] + index
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			result, err := runScript(seed, getLog(), func(s *Simulation) {
				s.deployVersions(1 + 2*int(index%3))
				s.injectSeedFaults()
			})
			require.NoError(t, err)
			heldCount.Add(int64(result.Counts[heldResultEvent]))
			changedCount.Add(int64(result.Counts[versionChangeEvent]))
		})
	}
}

var plantedVersionBugs = []plantedBug{
	{
		"version: no hold", "worker/calltable/record.go", "table.holdUnlistedResult(call)", "", "unlisted version",
	},
	{
		"version: no consent", "world/provenance/version.go", "		return Pause", "		return Add",
		"change without consent",
	},
}
