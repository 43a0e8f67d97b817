package town

import (
	"bytes"
	"compress/flate"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"outstep/internal/world"
)

var exampleRules = world.Rules{Width: 200_000, Height: 200_000, Radius: 1000, MaxSpeed: 200}

const exampleBody = `{"run":"demo","seed":42,"step":8,` +
	`"agent":{"id":"ada","x":120,"y":4400,"public":null,"private":{"x":1}},` +
	`"neighbors":[{"id":"bo","x":300,"y":4100,"public":{"says":"hello"}}]}`

func computeResponseBody(town *Town, body []byte) (string, error) {
	input, err := ParseInput(body)
	return string(town.ComputeResponse(input).AppendJSON(nil)), err
}

func TestResponseDependsOnEveryByteExceptRunName(t *testing.T) {
	settings := NewSettings()
	settings.IdleShare, settings.Private = 1, PrivateUnchanged
	memoryBody := strings.Replace(exampleBody, `{"x":1}`, `{"memory":[{"step":1,"kind":"saw","text":"rain"}]}`, 1)
	for original, settings := range map[string]Settings{exampleBody: settings, memoryBody: newDailySettings()} {
		town := New(exampleRules, settings)
		expected, err := computeResponseBody(town, []byte(original))
		require.NoError(t, err)
		nameStart := len(`{"run":"`)
		for index := range original {
			body := []byte(original)
			body[index] ^= 1
			actual, err := computeResponseBody(town, body)
			isInName := nameStart <= index && index < nameStart+len("demo")
			require.Equal(t, isInName, err == nil && actual == expected, "byte %d of %s", index, original)
		}
	}
}

func TestParseInputAcceptsAnyKeyOrder(t *testing.T) {
	input, err := ParseInput([]byte(`{"neighbors": [{"id": "bo", "x": 1}], "x": 9,
		"agent": {"private": {"x": 1}, "step": 3, "y": 2, "x": 7, "id": "a\u00e9"},
		"step": 8, "seed": 42, "run": "demo"}`))
	require.NoError(t, err)
	require.Equal(t, "aé", input.AgentID)
	require.Equal(t, Situation{Resident: NewResident(42, "aé"), Step: 8, Position: world.Position{X: 7, Y: 2}},
		input.Situation)
}

func drawWorld(t *rapid.T) (world.Rules, Settings) {
	drawLength := func(label string, minimum int64) int64 {
		return rapid.Int64Range(minimum, world.MaxCoordinate).Draw(t, label)
	}
	settings := NewSettings()
	settings.Gathering = Gathering{4, drawLength("plaza", 0), drawLength("first_step", 0) % world.MaxStep, 10, 40}
	return world.Rules{
		Width: drawLength("width", 1), Height: drawLength("height", 1), Radius: drawLength("radius", 0),
		MaxSpeed: drawLength("max_speed", 0), Metric: world.Metric(rapid.IntRange(0, 1).Draw(t, "metric")),
	}, settings
}

func TestMovesAreLegalInAnyWorld(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rules, settings := drawWorld(t)
		town, err := ParseHeader(FormatHeader(rules, settings))
		require.NoError(t, err)
		seed := rapid.Uint64Max(world.MaxSeed).Draw(t, "seed")
		for _, agent := range town.GenerateAgents(seed, 8) {
			for step := world.Step(1); step <= 100; step++ {
				next := town.getNextPosition(NewResident(seed, agent.ID), step, agent.Position)
				require.True(t, rules.Contains(int64(agent.Position.X), int64(agent.Position.Y)))
				require.True(t, rules.Metric.IsWithin(agent.Position, next, rules.MaxSpeed))
				agent.Position = next
			}
		}
	})
}

func TestGatheringFormsDissolvesAndRepeats(t *testing.T) {
	settings := NewSettings()
	settings.Gathering = Gathering{AgentCount: 300, Radius: 4000, FirstStep: 240, StepCount: 120, Period: 1000}
	town := New(exampleRules, settings)
	var plazaCounts [1501]int
	for _, agent := range town.GenerateAgents(42, 300) {
		for step := 1; step < len(plazaCounts); step++ {
			agent.Position = town.getNextPosition(NewResident(42, agent.ID), world.Step(step), agent.Position)
			if exampleRules.Metric.IsWithin(agent.Position, world.Position{X: 100_000, Y: 100_000}, 4000) {
				plazaCounts[step]++
			}
		}
	}
	for step, count := range plazaCounts {
		if phase := step % 1000; 240 <= phase && phase < 360 {
			require.Equal(t, 300, count, "step %d", step)
		} else if phase < 180 || phase > 420 {
			require.Less(t, count, 15, "step %d", step)
		}
	}
}

func TestSettingsControlResponses(t *testing.T) {
	settings := NewSettings()
	settings.IdleShare, settings.UnpredictableShare = 0.4, 0.5
	town := New(exampleRules, settings)
	agents := town.GenerateAgents(7, 10_000)
	var idleCount, speechCount, privateCount, totalBytes float64
	for index, agent := range agents {
		input := Input{
			Situation: Situation{Resident: NewResident(7, agent.ID), Step: 100, Position: agent.Position},
			Digest:    uint64(index),
		}
		response := town.ComputeResponse(input)
		if town.GetLatency(input.Resident, 100, 0, 0) == IdleLatency {
			idleCount++
		}
		if response.Public != nil {
			speechCount++
		}
		if response.Private != nil {
			privateCount++
		}
		totalBytes += float64(len(world.AppendRecordJSON(nil, agent.ID, &world.Record{
			AgentStep: world.AgentStep{Step: 100}, Position: agent.Position, Output: response.Output,
			Public: world.Value{Bytes: agent.Public}, Private: world.Value{Bytes: agent.Private},
		}, nil)))
	}
	require.InDelta(t, 4000, idleCount, 200)
	require.InDelta(t, 3000, speechCount, 200)
	require.Equal(t, 10_000-idleCount, privateCount)
	require.InDelta(t, 300, totalBytes/10_000, 10)

	settings.IdleShare, settings.Private = 0, PrivateUnchanged
	require.Nil(t, New(exampleRules, settings).ComputeResponse(Input{Situation: Situation{Step: 1}}).Private)
}

func TestContentCompressibility(t *testing.T) {
	getRatio := func(content []byte) float64 {
		var compressed bytes.Buffer
		writer, _ := flate.NewWriter(&compressed, flate.DefaultCompression)
		_, _ = writer.Write(content)
		require.NoError(t, writer.Close())
		return float64(len(content)) / float64(compressed.Len())
	}
	require.InDelta(t, 2.5, getRatio(appendText(nil, 1, 8192)), 0.3)
	require.InDelta(t, 8.0/6, getRatio(appendRandomCharacters(nil, 1, 8192)), 0.03)
}

func TestRedrawKeepsMarginalDistribution(t *testing.T) {
	const sampleCount = 100_000
	town, resident := New(exampleRules, NewSettings()), NewResident(42, "ada")
	getDeviate := func(latency time.Duration) float64 {
		return (math.Log(latency.Seconds()-baseSeconds) - logMean) / logDeviation
	}
	for _, share := range []float64{0, 0.2, 0.5, 1} {
		var seconds, variance, firstCovariance, retryCovariance float64
		for step := range world.Step(sampleCount) {
			first, second, third := town.GetLatency(resident, step, 0, share),
				town.GetLatency(resident, step, 1, share), town.GetLatency(resident, step, 2, share)
			isInRange := 300*time.Millisecond <= second && second <= 8*time.Second
			if first != town.GetLatency(resident, step, 0, 0) || !isInRange {
				t.Fatalf("share %g, step %d: latencies %v and %v", share, step, first, second)
			}
			seconds += second.Seconds() / sampleCount
			variance += getDeviate(second) * getDeviate(second) / sampleCount
			firstCovariance += getDeviate(first) * getDeviate(second) / sampleCount
			retryCovariance += getDeviate(second) * getDeviate(third) / sampleCount
		}
		require.InDeltaSlice(t, []float64{1, 1, 1 - share, 1 - share},
			[]float64{seconds, variance, firstCovariance, retryCovariance}, 0.02)
	}
}

func FuzzRequest(f *testing.F) {
	f.Add(FormatHeader(exampleRules, NewSettings()), []byte(exampleBody))
	f.Add(FormatHeader(exampleRules, newDailySettings()), []byte(exampleBody))
	f.Add("", []byte(`{"agent":{"agent":{}},"run":1,"run":2}`))
	f.Fuzz(func(t *testing.T, header string, body []byte) {
		town, err := ParseHeader(header)
		if err != nil {
			return
		}
		if response, err := computeResponseBody(town, bytes.Clone(body)); err == nil &&
			// A memory list is copied without being parsed.
			(!bytes.Contains(body, []byte(memoryPrefix)) || jsontext.Value(body).IsValid()) {
			require.True(t, jsontext.Value(response).IsValid())
		}
	})
}

func BenchmarkResponse(b *testing.B) {
	town, body := New(exampleRules, NewSettings()), []byte(exampleBody)
	for b.Loop() {
		_, _ = computeResponseBody(town, body)
	}
}
