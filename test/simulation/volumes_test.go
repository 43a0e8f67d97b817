package simulation

import (
	"flag"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

var volumeSeedCount = flag.Uint64("volume-seed-count", 20, "the number of seeds with missing volumes")

// runVolumeSeed alternates between fixed clusters and those whose members change. Half of each have an old copy.
func runVolumeSeed(index uint64) (Result, error) {
	seed, others := index, faults
	if index%2 == 0 {
		seed, others = firstMembershipSeed+index, membershipFaults
	}
	unmount := (*Simulation).unmountVolumes
	if index%4 >= 2 {
		unmount = (*Simulation).unmountVolumesBesideAnOldCopy
	}
	unmounts := slices.Repeat([]fault{{missingVolumesName, unmount}}, len(others)/2)
	return runScript(seed, getLog(), func(s *Simulation) {
		s.injectFaults(membershipFaultDuration, slices.Concat(others, unmounts), s.interruptElection)
	})
}

func TestSeedsWithMissingVolumes(t *testing.T) {
	t.Parallel()
	var injectedCount atomic.Int64
	t.Run("seeds", func(t *testing.T) {
		for index := *firstSeed; index < *firstSeed+*volumeSeedCount; index++ {
			t.Run(fmt.Sprint(index), func(t *testing.T) {
				t.Parallel()
				result, err := runVolumeSeed(index)
				require.NoError(t, err)
				injectedCount.Add(int64(result.Counts[missingVolumesName]))
			})
		}
	})
	t.Logf("%d seeds had %d outages of volumes", *volumeSeedCount, injectedCount.Load())
	require.True(t, t.Failed() || *volumeSeedCount < 4 || injectedCount.Load() > 0, "no volume was missing")
}
