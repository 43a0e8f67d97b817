package simulation

import (
	"flag"
	"io"
	"os"
	"runtime"
	"runtime/debug"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "the first seed of TestSeeds")
	seedCount = flag.Uint64("seed-count", 200, "the number of seeds of TestSeeds")
	keepGoing = flag.Bool("keep-going", false, "run the remaining seeds after a failure")
	logEvents = flag.Bool("log-events", false, "write the faults, the calls and the servers' logs to stderr")

	repeatedSeedCount = flag.Uint64("repeated-seed-count", 8, "the number of seeds of TestRun_IsDeterministic")
)

func TestMain(m *testing.M) {
	debug.SetGCPercent(400) // The live heap is tiny, so collections would dominate.
	if flag.Parse(); testing.Short() {
		*seedCount, *repeatedSeedCount, *scenarioSeedCount = min(*seedCount, 5), 1, 1
	}
	os.Exit(m.Run())
}

func getLog() io.Writer {
	if *logEvents {
		return os.Stderr
	}
	return nil
}

func TestSeeds(t *testing.T) { runSeeds(t, *firstSeed) }

func TestSeedsWithIdleSteps(t *testing.T) {
	runSeeds(t, firstIdleSeed+*firstSeed,
		string(idleStep), string(arrivalWake), string(publicWake), string(selectionWake))
}

// runSeeds requires that 200 or more seeds reach every fault, every common event and expectedEvents.
func runSeeds(t *testing.T, first uint64, expectedEvents ...string) {
	var mutex sync.Mutex
	counts := map[string]int{}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for seed := first; seed < first+*seedCount && (*keepGoing || !t.Failed()); seed++ {
		group.Go(func() error {
			result, err := Run(seed, getLog())
			if err != nil {
				t.Error(err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			for name, count := range result.Counts {
				counts[name] += count
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
	t.Logf("%d seeds from %d: %v", *seedCount, first, counts)
	if *seedCount >= 200 && !t.Failed() {
		for _, name := range append(expectedEvents,
			"installed checkpoint", "hedge", "confirmed prediction", "passed recheck", "failed recheck",
			"raised budget", "coordinator restart", "refused run", "interrupted rewind", "reopening after a rollback",
			"standby takeover",
		) {
			require.Positive(t, counts[name], "no seed reached the event %q", name)
		}
		for _, fault := range faults {
			require.Positive(t, counts[fault.name], "no seed injected the fault %q", fault.name)
		}
	}
}

func TestSeedsWithAPrefixCache(t *testing.T) {
	t.Parallel()
	for offset := range (*seedCount + 5) / 10 {
		_, err := Run(firstCachingSeed+*firstSeed+offset, getLog())
		require.NoError(t, err)
	}
}

func TestRun_IsDeterministic(t *testing.T) {
	t.Parallel()
	traces := map[uint64]bool{}
	for offset := range *repeatedSeedCount {
		for _, seed := range []uint64{*firstSeed + offset, firstIdleSeed + *firstSeed + offset} {
			first, err := Run(seed, nil)
			require.NoError(t, err)
			second, err := Run(seed, nil)
			require.NoError(t, err)
			require.Equal(t, first, second, "seed %d", seed)
			traces[first.Trace] = true
		}
	}
	require.Len(t, traces, 2*int(*repeatedSeedCount))
}

func TestRecoveryTimeoutGrowsOnlyWithTheSavedCalls(t *testing.T) {
	t.Parallel()
	const seed = firstIdleSeed + 1210 // 34 agents need about 80 calls each, on 6 slots.
	_, err := Run(seed, nil)
	require.NoError(t, err)

	_, err = runScript(seed, nil, func(s *Simulation) {
		s.injectFaults(faultDuration)
		s.maxLatency *= 3
	})
	require.ErrorContains(t, err, "no progress: a run is not complete, 2m0s after the last fault")
}
