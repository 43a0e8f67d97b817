package planner

import (
	"cmp"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"golang.org/x/sync/errgroup"
)

var sweepSeed = flag.Uint64("sweep-seed", 1, "the seed of the random backends in BenchmarkAdmission")

// backendFamilies draw the settings of a backend that serves about size calls at once.
var backendFamilies = []struct {
	name string
	draw func(random *rand.Rand, size int, callsPerSecond float64) string
}{
	{"queue", func(random *rand.Rand, size int, _ float64) string {
		return fmt.Sprintf("concurrency: %d, finish_abandoned: %t", size, random.IntN(2) == 0)
	}},
	{"share", func(random *rand.Rand, size int, _ float64) string {
		return fmt.Sprintf("concurrency: %d, overload: share, finish_abandoned: %t", size, random.IntN(2) == 0)
	}},
	{"batch", func(random *rand.Rand, size int, _ float64) string {
		return fmt.Sprintf("concurrency: %d, batch_slowdown: %.1f", 4*size, 2+2*random.Float64())
	}},
	{"call_limit", func(random *rand.Rand, _ int, rate float64) string {
		return fmt.Sprintf("limits: {calls_per_second: %.1f, %s}", rate, drawBucket(random, rate))
	}},
	{"token_limit", func(random *rand.Rand, _ int, rate float64) string {
		return fmt.Sprintf("limits: {tokens_per_second: %.0f, %s}", 1000*rate, drawBucket(random, rate))
	}},
	{"concurrency_limit", func(random *rand.Rand, size int, _ float64) string {
		return fmt.Sprintf("limits: {concurrent_calls: %d, retry_after_seconds: %d}", size, drawRetryAfter(random))
	}},
}

func drawLogUniform(random *rand.Rand, low, high float64) float64 {
	return low * math.Pow(high/low, random.Float64())
}

func drawRetryAfter(random *rand.Rand) int { return []int{0, 0, 1, 2}[random.IntN(4)] }

func drawBucket(random *rand.Rand, rate float64) string {
	return fmt.Sprintf("burst: %.0f, retry_after_seconds: %d",
		max(3, rate*drawLogUniform(random, 0.03, 10)), drawRetryAfter(random))
}

// BenchmarkAdmission simulates random backends of each family with 100 times too many slots, and logs the worst.
func BenchmarkAdmission(b *testing.B) {
	for index, family := range backendFamilies {
		b.Run(family.name, func(b *testing.B) {
			random, results := rand.New(rand.NewPCG(*sweepSeed, uint64(index))), make([]backendResult, 40)
			var group errgroup.Group
			group.SetLimit(runtime.GOMAXPROCS(0))
			for index := range results {
				size, timeScale := int(drawLogUniform(random, 2, 400)), drawLogUniform(random, 0.25, 1.75)
				rate := float64(size) / timeScale
				test := backendCase{
					backend: family.draw(random, size, rate), slotCount: min(100*size, 10_000), timeScale: timeScale,
					callCount: max(10_000, int(300*rate)), seed: random.IntN(1 << 30),
				}
				group.Go(func() error {
					results[index] = test.simulate(b)
					return nil
				})
			}
			_ = group.Wait()
			reportWorst(b, results, "lost-%", func(result backendResult) float64 { return 100 - 100*result.share })
			reportWorst(b, results, "repeated-%", func(result backendResult) float64 { return 100 * result.repeats })
			reportWorst(b, results, "rejections/call", func(result backendResult) float64 { return result.rejections })
		})
	}
}

func reportWorst(b *testing.B, results []backendResult, unit string, getCost func(backendResult) float64) {
	slices.SortFunc(results, func(a, b backendResult) int { return cmp.Compare(getCost(b), getCost(a)) })
	b.ReportMetric(getCost(results[0]), "max-"+unit)
	b.ReportMetric(getCost(results[len(results)/2]), "median-"+unit)
	for _, result := range results[:3] {
		if getCost(result) > 0 {
			b.Log(unit, result)
		}
	}
}
