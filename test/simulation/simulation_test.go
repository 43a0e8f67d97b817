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
	logEvents = flag.Bool("log-events", false, "write the faults and the replicas' logs to stderr")
)

func TestMain(m *testing.M) {
	debug.SetGCPercent(400) // The live heap is tiny, so collections would dominate.
	if flag.Parse(); testing.Short() {
		*seedCount = min(*seedCount, 10)
	}
	os.Exit(m.Run())
}

func getLog() io.Writer {
	if *logEvents {
		return os.Stderr
	}
	return nil
}

func TestSeeds(t *testing.T) {
	var mutex sync.Mutex
	counts := map[string]int{}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for seed := *firstSeed; seed < *firstSeed+*seedCount && (*keepGoing || !t.Failed()); seed++ {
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
	t.Logf("%d seeds from %d: %v", *seedCount, *firstSeed, counts)
	if *seedCount >= 50 && !t.Failed() {
		require.Positive(t, counts["installed checkpoint"])
		for _, fault := range faults {
			require.Positive(t, counts[fault.name], "no seed injected the fault %q", fault.name)
		}
	}
}

func TestRun_IsDeterministic(t *testing.T) {
	traces := map[uint64]bool{}
	for seed := range uint64(8) {
		first, err := Run(seed, nil)
		require.NoError(t, err)
		second, err := Run(seed, nil)
		require.NoError(t, err)
		require.Equal(t, first, second, "seed %d", seed)
		traces[first.Trace] = true
	}
	require.Len(t, traces, 8)
}
