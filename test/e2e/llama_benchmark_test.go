package e2e

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	llamaTownPath = "testdata/llama-town.yaml"
	llamaRadius   = 6
	// A prompt's key-value cache takes about 27 MiB, so the server's 2 slots and its RAM hold llamaCachedAgentCount.
	// A build without AVX generates twice as fast with plain attention in float32; see journal/real-model.md.
	llamaCacheArguments   = "--parallel 2 --ctx-size 2048 --cache-ram 175 --flash-attn off -ctk f32 -ctv f32"
	llamaCachedAgentCount = 8
	llamaAgentCount       = 4 * llamaCachedAgentCount
)

var llamaStepCount = flag.Int("llama-steps", 16, "steps of each town in BenchmarkLlama")

// writeVillagers returns the override for agentCount agents in households of 4, which stand 20 m apart.
// Each has a biography of its own, which makes a prompt about as long as AI Metropolis's mean of 642 tokens.
func writeVillagers(b *testing.B, agentCount int) string {
	random := rand.New(rand.NewPCG(1, 1))
	pickWord := func(words string) string {
		choices := strings.Fields(words)
		return choices[random.IntN(len(choices))]
	}
	var lines strings.Builder
	for index := range agentCount {
		var persona strings.Builder
		for age := range 25 {
			fmt.Fprintf(&persona, "At %d you %s a %s %s for the %s near the %s. ", 10+age,
				pickWord("built sold lost painted repaired found"), pickWord("small red heavy fine broken"),
				pickWord("boat cart clock fence loom lamp"), pickWord("baker miller priest doctor teacher"),
				pickWord("well pier mill bridge market"))
		}
		household := index / 4
		fmt.Fprintf(&lines, `{"id":"%s%d","x":%d,"y":%d,"private":{"persona":%q}}`+"\n",
			pickWord("Ada Ben Eva Ian Joy Max Sam Tom"), index,
			10+20*(household%4)+2*(index%2), 10+20*(household/4)+2*(index/2%2), persona.String())
	}
	return "agents.file=" + writeFile(b, b.TempDir(), "agents.jsonl", lines.String())
}

func (record modelRecord) isHit() bool {
	return record.Usage["cached_tokens"] > record.Usage["prompt_tokens"]/2
}

func (record modelRecord) getSeconds() float64 { return record.LatencyMicroseconds / 1e6 }

func selectRecords(records []modelRecord, isHit bool) []modelRecord {
	return slices.DeleteFunc(slices.Clone(records), func(record modelRecord) bool { return record.isHit() != isHit })
}

func computeMean[Item any](items []Item, getValue func(Item) float64) (mean float64) {
	for _, item := range items {
		mean += getValue(item) / float64(len(items))
	}
	return mean
}

func reportTokens(b *testing.B, records []modelRecord) {
	for _, name := range []string{"prompt_tokens", "cached_tokens", "completion_tokens"} {
		b.ReportMetric(computeMean(records, func(record modelRecord) float64 { return record.Usage[name] }), name)
	}
	b.ReportMetric(0, "ns/op")
}

// BenchmarkLlama measures once, whatever b.N is. Each case has its own server; tools/llama/benchmark runs them all.
func BenchmarkLlama(b *testing.B) {
	b.Run("latency", measureLlamaLatency)
	for _, order := range []string{"auto", "lowest_step"} {
		b.Run(order, func(b *testing.B) {
			url := startLlamaServer(b, strings.Fields(llamaCacheArguments)...)
			if order == "lowest_step" {
				sweep := startReversingSweep(b, url)
				defer sweep.reportMetrics(b)
				url = sweep.proxyURL
			}
			records, duration := runAndVerify(b, llamaTownPath, "model.url="+url, writeVillagers(b, llamaAgentCount),
				"model.dispatch_order="+order, fmt.Sprint("steps=", *llamaStepCount))
			b.ReportMetric(duration.Seconds(), "wall_seconds")
			b.ReportMetric(float64(len(selectRecords(records, true)))/float64(len(records)), "hit_share")
			b.ReportMetric(countMeanNeighbors(records), "neighbors")
			reportTokens(b, records)
		})
	}
}

// countMeanNeighbors returns the mean number of agents within llamaRadius of an agent.
func countMeanNeighbors(records []modelRecord) float64 {
	return computeMean(records, func(record modelRecord) (count float64) {
		for _, other := range records {
			if other.Step == record.Step && math.Hypot(other.X-record.X, other.Y-record.Y) <= llamaRadius {
				count++
			}
		}
		return count - 1
	})
}

// measureLlamaLatency makes one call at a time, so that no latency includes a wait.
func measureLlamaLatency(b *testing.B) {
	url := "model.url=" + startLlamaServer(b, strings.Fields(llamaCacheArguments)...)
	runSweeps := func(agentCount int, overrides ...string) []modelRecord {
		records, _ := runAndVerify(b, llamaTownPath, append(overrides, url, writeVillagers(b, agentCount),
			"model.max_concurrent_calls=1", "model.dispatch_order=lowest_step")...)
		return records
	}
	// Steps after the first are compared, whose prompts have the neighbors' speech.
	hits := selectRecords(runSweeps(llamaCachedAgentCount, "steps=5")[llamaCachedAgentCount:], true)
	first, second := runSweeps(llamaAgentCount, "steps=2"), runSweeps(llamaAgentCount, "steps=2")
	misses := selectRecords(slices.Concat(first[llamaAgentCount:], second[llamaAgentCount:]), false)
	require.NotEmpty(b, hits)
	require.NotEmpty(b, misses)
	b.ReportMetric(computeMean(hits, modelRecord.getSeconds), "hit_seconds")
	b.ReportMetric(computeMean(misses, modelRecord.getSeconds), "miss_seconds")
	b.ReportMetric(float64(len(hits))/(4*llamaCachedAgentCount), "hit_share_within_cache")

	// The second run repeats the requests of the first, with their seeds, as a hedge does.
	var pairs [][2]float64
	for index := range first {
		if !first[index].isHit() && !second[index].isHit() {
			pairs = append(pairs, [2]float64{math.Log(first[index].getSeconds()), math.Log(second[index].getSeconds())})
		}
	}
	b.ReportMetric(computeRedrawShare(pairs), "redraw_share")
	b.ReportMetric(float64(len(pairs)), "pairs")
	reportTokens(b, hits)
}

// computeRedrawShare returns 1 minus the correlation within pairs, whose two values have one distribution.
func computeRedrawShare(pairs [][2]float64) float64 {
	mean := computeMean(pairs, func(pair [2]float64) float64 { return (pair[0] + pair[1]) / 2 })
	var covariance, variance float64
	for _, pair := range pairs {
		first, second := pair[0]-mean, pair[1]-mean
		covariance += first * second
		variance += (first*first + second*second) / 2
	}
	return 1 - covariance/variance
}
