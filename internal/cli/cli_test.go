package cli

import (
	"bytes"
	"encoding/json"
	"strconv"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"outstep/internal/analysis/backend"
	"outstep/internal/filelimit"
	"outstep/internal/pb"
	"outstep/internal/rpc/api"
)

func FuzzTerminalOutputHasOnlyGraphicCharacters(f *testing.F) {
	for _, text := range []string{"é 😀", "\x1b]0;title\a", "\u009b2J\x7f", "\u202e\U000e0001", "\xff\t\r\n"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var encoded bytes.Buffer
		require.NoError(t, printJSON(&encoded, text))
		for _, output := range []string{escapeText(text), strings.TrimSuffix(encoded.String(), "\n")} {
			require.True(t, utf8.ValidString(output))
			require.False(t, strings.ContainsFunc(output, func(character rune) bool {
				return !strconv.IsGraphic(character)
			}), "%q", output)
		}
		var decoded string
		require.NoError(t, json.Unmarshal(encoded.Bytes(), &decoded))
		require.Equal(t, string([]rune(text)), decoded)
	})
}

func TestEscapingWriterJoinsSplitCharacters(t *testing.T) {
	var output bytes.Buffer
	writer := &escapingWriter{output: &output}
	for _, value := range []byte("\"é\u009b\"\n1\n") {
		_, err := writer.Write([]byte{value})
		require.NoError(t, err)
	}
	require.Equal(t, `"é\u009b"`+"\n1\n", output.String())
}

func FuzzFlagParsers(f *testing.F) {
	for _, text := range []string{
		"1=a:1, 2=[::1]:2,3=c:3", "1=a:1,2=a:1,3=c:3", "0=a:1", "3:7", "7:3", "last", "4294967296",
	} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if peers, err := parsePeers(text); err == nil {
			require.Len(t, peers, max(minServerCount, strings.Count(text, ",")+1))
			require.NotContains(t, peers, uint64(0))
		}
		if steps, err := parseStepRange(text); err == nil {
			first, last, err := steps.resolveBounds(&api.RunStatus{FirstStep: 2, MinStep: 5})
			require.True(t, err != nil || 2 <= first && first <= last && last <= 5)
		}
	})
}

func TestProgressUsesTheRecentRateOfThisCommand(t *testing.T) {
	buildStatus := func(savedSteps int64) *api.RunStatus {
		return &api.RunStatus{
			State: api.StateRunning, AgentCount: 1000, FirstStep: 100, Steps: 1100, MinStep: 600, MaxStep: 620,
			SavedSteps: savedSteps,
			Activity: &api.Activity{
				Bottleneck: api.BottleneckLimit, Capacity: api.Capacity{SlotCount: 200, BusySlotCount: 150},
			},
		}
	}
	start := time.Unix(0, 0)
	meter := newProgressMeter(start, buildStatus(500_000))
	meter.addSample(start.Add(time.Minute), buildStatus(500_000))
	require.Equal(t, " 50%  ETA ?  0.0 steps/s  clocks 600-620  slots 150/200", meter.formatLine())
	require.Equal(t, "No step was saved for 1m0s.", meter.describeStall())
	meter.addSample(start.Add(2*time.Minute), buildStatus(620_000))
	require.Empty(t, meter.describeStall())
	require.Equal(t, " 62%  ETA 3m10s  2,000 steps/s  clocks 600-620  slots 150/200", meter.formatLine())
	require.Equal(t, [][]string{
		{"Wall time", "2m0s, at 1,000 steps/s"}, {"Slot use", "75%"},
		{"Bottleneck", "limit (a limit or budget of the scenario delays calls), 100% of the time"},
	},
		meter.buildSummaryRows(&pb.Model{}))
}

func TestDefaultSlotCountFollowsTheScenario(t *testing.T) {
	for expected, spec := range map[int]*pb.RunSpec{
		25:     {AgentCount: 25},
		50:     {AgentCount: 25, Model: &pb.Model{HedgeBudget: 0.1}},
		256:    {AgentCount: 20_000, Model: &pb.Model{Kind: pb.ModelKind_MODEL_KIND_HTTP}},
		8192:   {AgentCount: 20_000, Model: &pb.Model{Kind: pb.ModelKind_MODEL_KIND_HTTP, Urls: make([]string, 32)}},
		3000:   {AgentCount: 20_000, Model: &pb.Model{Kind: pb.ModelKind_MODEL_KIND_HTTP, CallsPerEndpoint: 3000}},
		10_000: {AgentCount: 20_000, Model: &pb.Model{Kind: pb.ModelKind_MODEL_KIND_OPENAI}},
		1000:   {AgentCount: 20_000, Model: &pb.Model{MaxConcurrentCalls: 1000}},
		4000:   {AgentCount: 20_000, Model: &pb.Model{Kind: pb.ModelKind_MODEL_KIND_STUB}},
	} {
		require.Equal(t, expected, chooseTotalSlotCount(spec, backend.Settings{}, 1<<20))
	}
	spec := &pb.RunSpec{AgentCount: 20_000, Model: &pb.Model{Kind: pb.ModelKind_MODEL_KIND_STUB}}
	gpus := backend.Settings{GPU: backend.GPU{PoolTokenCount: backend.DefaultPoolTokenCount}}
	for fileLimit, expected := range map[filelimit.Limit]int{256: 256, 1024: 512, 1 << 20: 10_000} {
		require.Equal(t, expected, chooseTotalSlotCount(spec, gpus, fileLimit))
	}
}

func TestTheEstimateAllowsForTheSlowestAgent(t *testing.T) {
	// A status of the quickstart after 5.1 s. The run took 4.5 s more.
	start := time.Unix(0, 0)
	meter := newProgressMeter(start, &api.RunStatus{AgentCount: 500, Steps: 100})
	meter.addSample(start.Add(5100*time.Millisecond),
		&api.RunStatus{AgentCount: 500, Steps: 100, SavedSteps: 32721, MinStep: 48, MaxStep: 93, MaxSkew: 64})
	require.InEpsilon(t, 4.5, meter.estimateRemainingSeconds(), 0.2)
}

func TestTheEstimateDoesNotExtrapolateAnEarlyLag(t *testing.T) {
	// The mean clock advances by one step in 20 s, and the slowest agent is 30 steps behind it.
	start := time.Unix(0, 0)
	meter := newProgressMeter(start, &api.RunStatus{AgentCount: 20_000, Steps: 5000})
	meter.addSample(start.Add(60*20*time.Second),
		&api.RunStatus{AgentCount: 20_000, Steps: 5000, SavedSteps: 60 * 20_000, MinStep: 30, MaxSkew: 64})
	require.InEpsilon(t, (5000-60)*20, meter.estimateRemainingSeconds(), 0.001)
}

func TestTheEstimateDoesNotCountReusedStepsAsCalls(t *testing.T) {
	// Half of the run took 60,000 calls, and the last minute 6,000 of them.
	start := time.Unix(0, 0)
	meter := newProgressMeter(start, &api.RunStatus{SavedSteps: 200_000, ReusedSteps: 146_000})
	meter.addSample(start.Add(time.Minute),
		&api.RunStatus{AgentCount: 1000, Steps: 1000, MinStep: 500, SavedSteps: 500_000, ReusedSteps: 440_000})
	require.InEpsilon(t, 600, meter.estimateRemainingSeconds(), 0.001)
}

func TestTheStateOfARunWithoutWorkersSaysSo(t *testing.T) {
	for workerCount, expected := range []string{"running, but no worker is connected\n", "running\n"} {
		var output bytes.Buffer
		activity := &api.Activity{Capacity: api.Capacity{WorkerCount: workerCount}}
		status := &api.RunStatus{State: api.StateRunning, Activity: activity}
		require.NoError(t, printStatus(&output, openRun{RunStatus: status}))
		require.Regexp(t, "State +"+expected, output.String())
	}
}

func TestTheCachedShareAndItsCollapseAreShown(t *testing.T) {
	status := &api.RunStatus{
		Usage:    map[string]float64{"prompt_tokens": 200, "cached_tokens": 150},
		Activity: &api.Activity{CacheWarning: "The share fell."},
	}
	require.Subset(t, buildStatusRows(status),
		[][]string{{"Cached", "75% of the prompt tokens"}, {"Warning", "The share fell."}})
	var output bytes.Buffer
	display := newProgressDisplay(&output, status)
	display.noticeLimiter.Every = 1
	display.showStatus(status)
	display.showStatus(status)
	require.Regexp(t, `^The share fell\.\n.*  cached 75%\n$`, output.String())

	delete(status.Usage, "cached_tokens")
	require.NotContains(t, display.formatLine(), "cached")
}

func TestSmallAmountsAreNotRoundedToZero(t *testing.T) {
	require.Equal(t, "0.036 steps/s", formatStepRate(0.036))
	require.Equal(t, "a 0, b 0.00042, c 4.2e-08, d 1,234.5",
		formatUsage(map[string]float64{"a": 0, "b": 0.00042, "c": 4.2e-8, "d": 1234.5}))
}

func TestTheEstimateFollowsCallsWhileMostStepsAreIdle(t *testing.T) {
	buildStatus := func(callCount, idleSteps int64) *api.RunStatus {
		return &api.RunStatus{
			AgentCount: 1000, Steps: 1000, MinStep: 500, SavedSteps: callCount + idleSteps, IdleSteps: idleSteps,
		}
	}
	// Half of the run took 60,000 calls, and the last minute 6,000 of them.
	start, latest := time.Unix(0, 0), buildStatus(60_000, 440_000)
	meter := newProgressMeter(start, buildStatus(54_000, 146_000))
	meter.addSample(start.Add(time.Minute), latest)
	require.Contains(t, meter.formatLine(), "50%  ETA 10m0s  5,000 steps/s")
	require.Contains(t, buildStatusRows(latest),
		[]string{"Idle steps", "440,000 (88% of the saved steps)"})
}

func TestTheStallNoticeNamesTheAgentAndItsRetryDelay(t *testing.T) {
	status := &api.RunStatus{State: api.StateRunning, Activity: &api.Activity{BlockingSteps: []api.StepStatus{
		{AgentID: "ada", Step: 3, Phase: "backoff", FailureCount: 1, RetryDelaySeconds: 86340},
	}}}
	meter := newProgressMeter(time.Unix(0, 0), status)
	meter.addSample(time.Unix(60, 0), status)
	require.Equal(t, `No step was saved for 1m0s; waiting for step 3 of agent "ada" (backoff, 1 failures), `+
		"whose retry is due in 23h59m.", meter.describeStall())
}
