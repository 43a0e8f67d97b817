package e2e

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	llamaTownPath   = "testdata/llama-town.yaml"
	llamaRadius     = 6
	llamaAgentCount = 16
	// llamaSlotCount is llama.cpp's default for --parallel.
	llamaSlotCount = 4
)

var (
	llamaStepCount = flag.Int("llama-steps", 12, "steps of the town in BenchmarkLlama")
	llamaFlags     = flag.String("llama-flags", "", "further flags of the server in BenchmarkLlama")
)

// writeVillagers returns the override for a grid of agents that stand 4 m apart, which connects them all.
// Each has a biography of its own, which makes a prompt about as long as AI Metropolis's mean of 642 tokens.
func writeVillagers(b *testing.B) string {
	random := rand.New(rand.NewPCG(1, 1))
	pickWord := func(words string) string {
		choices := strings.Fields(words)
		return choices[random.IntN(len(choices))]
	}
	var lines strings.Builder
	for index := range llamaAgentCount {
		var persona strings.Builder
		for age := range 25 {
			fmt.Fprintf(&persona, "At %d you %s a %s %s for the %s near the %s. ", 10+age,
				pickWord("built sold lost painted repaired found"), pickWord("small red heavy fine broken"),
				pickWord("boat cart clock fence loom lamp"), pickWord("baker miller priest doctor teacher"),
				pickWord("well pier mill bridge market"))
		}
		fmt.Fprintf(&lines, `{"id":"%s%d","x":%d,"y":%d,"private":{"persona":%q}}`+"\n",
			pickWord("Ada Ben Eva Ian Joy Max Sam Tom"), index,
			2+4*(index%4), 2+4*(index/4), persona.String())
	}
	return "agents.file=" + writeFile(b, b.TempDir(), "agents.jsonl", lines.String())
}

// llamaUsage holds the token counts of one call.
type llamaUsage struct{ prompt, cached, completion float64 }

type llamaResult struct {
	duration time.Duration
	usage    []llamaUsage
}

func (result llamaResult) reportMetrics(b *testing.B) {
	var total llamaUsage
	for _, usage := range result.usage {
		total.prompt += usage.prompt
		total.cached += usage.cached
		total.completion += usage.completion
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(result.duration.Seconds(), "seconds")
	b.ReportMetric(total.cached/total.prompt, "cached_share")
	b.ReportMetric(total.prompt/float64(len(result.usage)), "prompt_tokens")
	b.ReportMetric(total.completion/float64(len(result.usage)), "completion_tokens")
}

// BenchmarkLlama measures once, whatever b.N is. The cases run one after another, each on a new server behind the
// same kind of proxy. outstep's time includes starting and stopping its cluster. Its speedup
// over the best lockstep is the lowest outstep_speedup.
func BenchmarkLlama(b *testing.B) {
	var recorder *requestRecorder
	var outstepDuration time.Duration
	b.Run("outstep", func(b *testing.B) {
		recorder = startRequestRecorder(b, startLlamaServer(b, strings.Fields(*llamaFlags)...))
		records, duration := runAndVerify(b, llamaTownPath, "model.url="+recorder.url, writeVillagers(b),
			fmt.Sprint("steps=", *llamaStepCount))
		require.Len(b, records, llamaAgentCount**llamaStepCount)
		result := llamaResult{duration: duration}
		for _, record := range records {
			usage := record.Usage
			result.usage = append(result.usage,
				llamaUsage{usage["prompt_tokens"], usage["cached_tokens"], usage["completion_tokens"]})
		}
		result.reportMetrics(b)
		b.ReportMetric(float64(recorder.callCount-len(records)), "repeated_calls")
		b.ReportMetric(computeConnectedShare(records), "connected_share")
		outstepDuration = duration
	})
	if outstepDuration == 0 {
		return
	}
	for _, concurrency := range []int{llamaSlotCount, llamaAgentCount} {
		b.Run(fmt.Sprintf("lockstep_%d_calls", concurrency), func(b *testing.B) {
			proxy := startRequestRecorder(b, startLlamaServer(b, strings.Fields(*llamaFlags)...))
			result := recorder.replayInLockstep(b, proxy.url, concurrency)
			result.reportMetrics(b)
			b.ReportMetric(result.duration.Seconds()/outstepDuration.Seconds(), "outstep_speedup")
		})
	}
}

// computeConnectedShare returns the mean share of the town that an agent reaches through a chain of neighbors.
func computeConnectedShare(records []modelRecord) float64 {
	reachedCount := 0
	for start := range records {
		isReached := map[int]bool{start: true}
		for queue := []int{start}; len(queue) > 0; queue = queue[1:] {
			record := records[queue[0]]
			for index, other := range records {
				isNeighbor := other.Step == record.Step && math.Hypot(other.X-record.X, other.Y-record.Y) <= llamaRadius
				if isNeighbor && !isReached[index] {
					isReached[index], queue = true, append(queue, index)
				}
			}
		}
		reachedCount += len(isReached)
	}
	return float64(reachedCount) / float64(len(records)*llamaAgentCount)
}
