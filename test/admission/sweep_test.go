package admission_test

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"outstep/internal/analysis/backend"
	"outstep/internal/schedule/dispatch"
	"outstep/test/fixtures/knownbug"
	"outstep/test/fixtures/longtest"
)

var (
	firstSeed       = flag.Uint64("first-seed", 0, "the first seed of TestSweep; tuning used those below 1000000")
	seedCount       = flag.Int("seed-count", 0, "the number of backends in TestSweep")
	oracleDirectory = flag.String("oracle-directory", "", "an existing directory that caches findBestRates")
)

// loadBestRates is findBestRates with the cache of -oracle-directory.
func loadBestRates(test *scenario) (rates []float64, err error) {
	if *oracleDirectory == "" {
		return test.findBestRates(), nil
	}
	path := filepath.Join(*oracleDirectory, fmt.Sprintf("%d.json", test.seed))
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		content, _ = json.Marshal(test.findBestRates()) // the rates are finite
		err = os.WriteFile(path, content, 0o600)
	}
	if err != nil {
		return nil, err
	}
	err = json.Unmarshal(content, &rates)
	return rates, err
}

func scoreSeeds(t *testing.T, first uint64, count int) []score {
	scores := make([]score, count)
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := range scores {
		group.Go(func() error {
			test := generateScenario(first + uint64(index))
			rates, err := loadBestRates(test)
			if err == nil {
				scores[index] = scoreScenario(test, rates, dispatch.New)
				t.Log(scores[index])
			}
			return err
		})
	}
	require.NoError(t, group.Wait())
	return scores
}

// figure is one column of the scores. sign is 1 if lower values are better, and otherwise -1.
type figure struct {
	name         string
	getValue     func(score) float64
	sign, target float64
}

var figures = []figure{
	{"share", func(result score) float64 { return result.share }, -1, 0.85},
	{"recovery", func(result score) float64 { return result.recovery }, 1, 1},
	{"load failures", func(result score) float64 { return result.loadFailures }, 1, maxLoadFailureShare},
	{"repeats", func(result score) float64 { return result.repeats }, 1, 0},
	{"isolation", func(result score) float64 { return result.isolation }, -1, 0.95},
}

func (column figure) summarizeScores(scores []score) string {
	var costs []float64
	missCount := 0
	for _, result := range scores {
		cost := column.sign * column.getValue(result)
		if !math.IsNaN(cost) {
			costs = append(costs, cost)
		}
		if cost > column.sign*column.target {
			missCount++
		}
	}
	if len(costs) == 0 {
		return "no backend"
	}
	slices.Sort(costs)
	getPercentile := func(percent int) float64 { return column.sign * costs[min(len(costs)*percent/100, len(costs)-1)] }
	return fmt.Sprintf("median %.4f, worst 10%% %.4f, worst 1%% %.4f, worst %.4f; %d of %d miss %g",
		getPercentile(50), getPercentile(90), getPercentile(99), getPercentile(100),
		missCount, len(costs), column.target)
}

// TestSweep reports figures and asserts none:
//
//	go test ./test/admission -run TestSweep -v -timeout 0 -first-seed 1000000 -seed-count 1000
func TestSweep(t *testing.T) {
	if *seedCount == 0 {
		t.Skip("needs -seed-count")
	}
	scores := scoreSeeds(t, *firstSeed, *seedCount)
	for _, column := range figures {
		t.Logf("%-13s %-17s %s", column.name, "all", column.summarizeScores(scores))
		for _, kind := range backendKinds {
			selected := slices.DeleteFunc(slices.Clone(scores), func(result score) bool { return result.kind != kind })
			t.Logf("%-13s %-17s %s", column.name, kind, column.summarizeScores(selected))
		}
	}
}

// The seeds 0 to 21 have each kind twice. The bounds guard against regressions, and are weaker than the targets.
func TestTheFirstSeedsStayNearTheBestFixedLimits(t *testing.T) {
	longtest.SkipIfShort(t)
	var shares []float64
	for _, result := range scoreSeeds(t, 0, 2*len(backendKinds)) {
		shares = append(shares, result.share)
		minShare := 0.8
		if result.kind == kindGPU {
			minShare = 0.6 // A known miss: the first window exceeds a small pool, and a block lasts for a phase.
		} else if result.seed == 15 {
			minShare = 0.66 // A known miss: this is 798 calls/s, and a limit of 3 from the first call on gives 1,209.
		}
		assert.Greater(t, result.share, minShare, result)
		assert.Zero(t, result.repeats, result)
		assert.Less(t, result.loadFailures, 1.2, result)
		assert.False(t, result.isolation < 0.95, result)
	}
	slices.Sort(shares)
	assert.Greater(t, shares[len(shares)/2], 0.98)
}

func TestEqualSeedsGiveEqualHistories(t *testing.T) {
	test := generateScenario(8)
	require.Equal(t, simulateScenario(test, dispatch.New(1)), simulateScenario(generateScenario(8), dispatch.New(1)))
}

func TestAfterATenfoldSlowdownNearlyAllPaidCallsAreSaved(t *testing.T) {
	const capacity, latency, startTime, duration = 32, 0.2, 20 * time.Second, 100 * time.Second
	for _, overload := range []string{backend.OverloadQueue, backend.OverloadShare} {
		for _, timeout := range []time.Duration{10 * time.Second, time.Minute} {
			for _, slowdown := range []condition{{Slowdown: 10}, {CapacityFactor: 0.1}} {
				result := simulateScenario(&scenario{
					capacity: capacity, timeScale: latency, distribution: distributionNarrow, timeout: timeout,
					slotCount: 1000, workerCount: 8, runCount: 1, agentCount: 2000,
					settings: backend.Settings{Concurrency: capacity, Overload: overload, FinishAbandoned: true},
					phases:   []phase{{duration: startTime}, {slowdown, duration}},
				}, dispatch.New(1))
				savedCount := result.countSuccesses(startTime, startTime+duration)
				savedShare := savedCount / (savedCount + float64(result.abandonedCount))
				rateShare := savedCount / (capacity / (10 * latency) * duration.Seconds())
				name := fmt.Sprintf("%s, timeout %v, slowdown %v", overload, timeout, slowdown.Slowdown)
				t.Logf("%s: %.3f of the paid calls saved, at %.3f of the possible rate", name, savedShare, rateShare)
				assert.Greater(t, savedShare, 0.9, name)
				assert.Greater(t, rateShare, 0.8, name)
			}
		}
	}
}

func TestSmallCachesThatThreeRunsShareReachTheRateOfTheBestFixedLimit(t *testing.T) {
	longtest.SkipIfShort(t)
	test := generateScenario(15)
	test.phases = test.phases[:1]
	bestRate, _ := test.measureFixedLimit(condition{}, 1.25, 1)
	rate := float64(len(simulateScenario(test, dispatch.New(1)).successTimes)) / test.phases[0].duration.Seconds()
	require.Greater(knownbug.ExpectFailure(t), rate/bestRate, 0.8)
}

func TestALowTokenLimitAfterInstantResponsesRejectsFewCalls(t *testing.T) {
	longtest.SkipIfShort(t)
	test := generateScenario(3000444)
	test.phases = test.phases[:1]
	require.Less(t, simulateScenario(test, dispatch.New(1)).getLoadFailureShare(), 1.0)
}
