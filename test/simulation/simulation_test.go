package simulation

import (
	"flag"
	"fmt"
	"io"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/test/fixtures/longtest"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "the first seed of TestSeeds")
	seedCount = flag.Uint64("seed-count", 200, "the number of seeds of TestSeeds")
	keepGoing = flag.Bool("keep-going", false, "run the remaining seeds after a failure")
	logEvents = flag.Bool("log-events", false, "write the faults, the calls and the servers' logs to stderr")

	idleSeedCount       = flag.Uint64("idle-seed-count", 40, "the number of seeds with idle steps")
	membershipSeedCount = flag.Uint64("membership-seed-count", 40, "the number of seeds with membership changes")
	regionSeedCount     = flag.Uint64("region-seed-count", 20, "the number of seeds with regions")
	remoteSeedCount     = flag.Uint64("remote-seed-count", 40, "the number of seeds with remote effects")
	repeatedSeedCount   = flag.Uint64("repeated-seed-count", 8, "the number of seeds of TestRun_IsDeterministic")
)

func TestMain(m *testing.M) {
	debug.SetGCPercent(400) // The live heap is tiny, so collections would dominate.
	flag.Parse()
	if isQuick() {
		lowerDefaultSeedCounts()
	}
	os.Exit(m.Run())
}

// isQuick selects few seeds and scenarios. The race detector runs the long tests, but with -short.
func isQuick() bool { return testing.Short() || !longtest.IsEnabled() }

// lowerDefaultSeedCounts leaves the counts that the command line sets.
func lowerDefaultSeedCounts() {
	quickCounts := map[string]string{
		"seed-count": "5", "idle-seed-count": "5", "membership-seed-count": "2", "region-seed-count": "2",
		"disk-seed-count": "2", "last-step-seed-count": "1", "repeated-seed-count": "1", "scenario-seed-count": "1",
		"volume-seed-count": "4", "birth-seed-count": "2", "guess-seed-count": "3", "input-seed-count": "4",
		"path-seed-count": "2", "remote-seed-count": "2", "report-seed-count": "2", "relay-seed-count": "1",
	}
	flag.Visit(func(given *flag.Flag) { delete(quickCounts, given.Name) })
	for name, count := range quickCounts {
		if err := flag.Set(name, count); err != nil {
			panic(err)
		}
	}
}

func getLog() io.Writer {
	if *logEvents {
		return os.Stderr
	}
	return nil
}

// commonEvents are reached by the seeds of a fixed cluster.
var commonEvents = []string{
	"installed checkpoint", "hedge", "confirmed prediction", "passed recheck", "failed recheck", "raised budget",
	"reload after a rollback", "refused run", "interrupted rewind", "reopening after a rollback", "standby takeover",
}

func TestSeeds(t *testing.T) {
	t.Parallel()
	runSeeds(t, *firstSeed, *seedCount, faults, commonEvents)
}

func TestSeedsWithIdleSteps(t *testing.T) {
	t.Parallel()
	runSeeds(t, firstIdleSeed+*firstSeed, *idleSeedCount, faults, slices.Concat(commonEvents,
		[]string{string(idleStep), string(arrivalWake), string(publicWake), string(selectionWake)}))
}

func TestSeedsWithMembershipChanges(t *testing.T) {
	t.Parallel()
	events := []string{"new epoch", "recovery command", "deleted replica", "exit after decommissioning"}
	for _, stage := range slices.Concat(changeStages, recoveryStages) {
		events = append(events, "fault after "+string(stage))
	}
	runSeeds(t, firstMembershipSeed+*firstSeed, *membershipSeedCount, membershipFaults, events)
}

func TestSeedsWithRegions(t *testing.T) {
	t.Parallel()
	events := []string{
		missingRegionEvent, regionTimeoutEvent, earlyRevocationEvent, rebuildEvent, releaseEvent, idleSaveEvent,
		haloEntryEvent, haloExitEvent, crossingEvent, string(arrivalWake), string(publicWake), string(selectionWake),
		"reached pause step", "raised budget", "passed recheck", "failed recheck", "refused run", "standby takeover",
	}
	for _, stage := range regionStages {
		events = append(events, "fault after "+string(stage))
	}
	for _, cause := range []string{
		failedUpdateCause, silentServerCause, "the run is slow", "the run speculates", "the last step has changed",
	} {
		events = append(events, "revocation: "+cause)
	}
	runSeeds(t, firstRegionSeed+*firstSeed, *regionSeedCount, regionFaults, events)
}

func TestSeedsWithRemoteEffects(t *testing.T) {
	t.Parallel()
	events := []string{
		string(messageWake), string(arrivalWake), string(publicWake), string(selectionWake), deliveryEvent,
		lateDeliveryEvent, backlogEvent, inboxReadEvent, fastMoveEvent, followedEvent, pendingTravelEvent,
		paramChangeEvent, refusedParamChangeEvent, releaseEvent, idleSaveEvent,
		carriedMessageEvent, partialStagingEvent, "reached pause step", "fault after " + string(configurationApplied),
	}
	runSeeds(t, firstRemoteSeed+*firstSeed, *remoteSeedCount, slices.Concat(faults, loadFaults),
		slices.Concat(commonEvents, events))
}

// seedSemaphore limits the running seeds of all kinds. Kinds overlap, so that no core waits for the last seed of one.
var seedSemaphore = make(chan struct{}, runtime.GOMAXPROCS(0))

// runSeeds requires coverage of faults and expectedEvents from 200 seeds on.
func runSeeds(t *testing.T, first, seedCount uint64, faults []fault, expectedEvents []string) {
	if counts := countEvents(t, first, seedCount); seedCount >= 200 {
		requireCoverage(t, first, seedCount, counts, faults, expectedEvents)
	}
}

// runCoveringSeeds is runSeeds, but long tests require coverage unless a few seeds are being reproduced.
func runCoveringSeeds(t *testing.T, first, seedCount uint64, faults []fault, expectedEvents []string) {
	t.Parallel()
	if counts := countEvents(t, first, seedCount); seedCount >= 200 || seedCount >= 10 && !isQuick() {
		requireCoverage(t, first, seedCount, counts, faults, expectedEvents)
	}
}

// requireCoverage runs further seeds until each of faults and expectedEvents has occurred. Some occur in 1% of the
// seeds, and any change of the product draws those anew.
func requireCoverage(
	t *testing.T, first, seedCount uint64, counts map[string]int, faults []fault, expectedEvents []string,
) {
	const batchSize, maxSeedCount = 10, 400
	missing := slices.Clone(expectedEvents)
	for _, fault := range faults {
		missing = append(missing, fault.name)
	}
	for ; !t.Failed(); seedCount += batchSize {
		if missing = slices.DeleteFunc(missing, func(name string) bool { return counts[name] > 0 }); len(missing) == 0 {
			return
		}
		require.Less(t, seedCount, uint64(maxSeedCount), "no seed reached %q", missing)
		fmt.Printf("NOTICE: %s: none of %d seeds reached %q\n", t.Name(), seedCount, missing)
		counts = countEvents(t, first+seedCount, batchSize)
	}
}

// countEvents runs and checks the seeds.
func countEvents(t *testing.T, first, seedCount uint64) map[string]int {
	var mutex sync.Mutex
	counts := map[string]int{}
	var group sync.WaitGroup
	for seed := first; seed < first+seedCount && (*keepGoing || !t.Failed()); seed++ {
		seedSemaphore <- struct{}{}
		group.Go(func() {
			defer func() { <-seedSemaphore }()
			result, err := Run(seed, getLog())
			if err != nil {
				t.Error(err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			for name, count := range result.Counts {
				counts[name] += count
			}
		})
	}
	group.Wait()
	t.Logf("%d seeds from %d: %v", seedCount, first, counts)
	return counts
}

func TestSeedsWithAPrefixCache(t *testing.T) {
	t.Parallel()
	for offset := range (*seedCount + 5) / 10 {
		t.Run(fmt.Sprint(offset), func(t *testing.T) {
			t.Parallel()
			_, err := Run(firstCachingSeed+*firstSeed+offset, getLog())
			require.NoError(t, err)
		})
	}
}

func TestRun_IsDeterministic(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	var seedsByTrace sync.Map
	for offset := range *repeatedSeedCount {
		for _, base := range []uint64{
			0, firstIdleSeed, firstMembershipSeed, firstRegionSeed, firstDiskFaultSeed, firstCorruptionSeed,
			firstRemoteSeed, firstMissingKeySeed, firstBirthSeed, firstInputSeed,
		} {
			seed := base + *firstSeed + offset
			t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
				t.Parallel()
				first, err := Run(seed, nil)
				require.NoError(t, err)
				second, err := Run(seed, nil)
				require.NoError(t, err)
				require.Equal(t, first, second)
				otherSeed, isRepeated := seedsByTrace.LoadOrStore(first.Trace, seed)
				require.False(t, isRepeated, "seed %d has the same trace", otherSeed)
			})
		}
	}
}
