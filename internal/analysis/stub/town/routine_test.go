package town

import (
	"bytes"
	"fmt"
	"math"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"outstep/internal/world"
)

func newDailySettings() Settings {
	settings := NewSettings()
	settings.Routine = Routine{DaySteps: 288, MemoryBytesPerStep: 40}
	settings.Gathering = Gathering{AgentCount: 300, Radius: 4000, FirstStep: 132, StepCount: 72, Period: 864}
	return settings
}

func computeResponse(t require.TestingT, town *Town, request *world.Request) Response {
	input, err := ParseInput(world.AppendRequest(nil, request))
	require.NoError(t, err)
	return town.ComputeResponse(input)
}

// followRoutine returns the positions, from step 0, of an agent that nothing wakes.
func followRoutine(town *Town, seed uint64, agent world.Agent, lastStep world.Step) []world.Position {
	positions, action := []world.Position{agent.Position}, Action{Position: agent.Position}
	for step := world.Step(1); step <= lastStep; step++ {
		if action.Idle.Covers(step) {
			action.Position, action.Idle.Path = action.Idle.Path.Follow(action.Position, 1)
		} else {
			action = town.ChooseAction(
				Situation{Resident: NewResident(seed, agent.ID), Step: step, Position: action.Position})
		}
		positions = append(positions, action.Position)
	}
	return positions
}

func TestRoutineMovesAreLegalInAnyWorld(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rules, settings := drawWorld(t)
		settings.Routine.DaySteps = rapid.Int64Range(hoursPerDay, 2000).Draw(t, "day_steps")
		town, err := ParseHeader(FormatHeader(rules, settings))
		require.NoError(t, err)
		for _, agent := range town.GenerateAgents(1, 8) {
			for _, position := range followRoutine(town, 1, agent, 100) {
				require.True(t, rules.Contains(int64(position.X), int64(position.Y)))
				require.True(t, rules.Metric.IsWithin(agent.Position, position, rules.MaxSpeed))
				agent.Position = position
			}
		}
	})
}

func TestRoutineFillsThePlazaOnlyOnFestivalEvenings(t *testing.T) {
	town := New(exampleRules, newDailySettings())
	var plazaCounts [1200]int
	for _, agent := range town.GenerateAgents(42, 300) {
		for step, position := range followRoutine(town, 42, agent, world.Step(len(plazaCounts)-1)) {
			if exampleRules.Metric.IsWithin(position, world.Position{X: 100_000, Y: 100_000}, 4000) {
				plazaCounts[step]++
			}
		}
	}
	for step, count := range plazaCounts {
		if phase := step % 864; 132 <= phase && phase < 204 {
			require.Equal(t, 300, count, "step %d", step)
		} else if phase > 288 {
			require.Less(t, count, 60, "step %d", step)
		}
	}
}

func TestMemoryGrowsByAppendingUntilItsLimit(t *testing.T) {
	town, request := New(exampleRules, newDailySettings()), &world.Request{Agent: world.Agent{ID: "ada"}}
	for _, testCase := range []struct {
		step          world.Step
		expectedBytes int
	}{{10, 400}, {100, 4000}, {5000, 200_000}, {25_000, maxMemoryBytes}, {40_000, maxMemoryBytes}} {
		request.Step = testCase.step
		private := computeResponse(t, town, request).Private
		require.InDelta(t, testCase.expectedBytes, len(private), 300)
		previousEntries := bytes.TrimSuffix(request.Agent.Private, []byte(memorySuffix))
		require.Equal(t, testCase.expectedBytes < maxMemoryBytes, bytes.HasPrefix(private, previousEntries))
		var decoded map[string][]map[string]any
		require.NoError(t, json.Unmarshal(private, &decoded))
		require.EqualValues(t, testCase.step, decoded["memory"][len(decoded["memory"])-1]["step"])
		request.Agent.Private = private
	}
}

func TestAttentiveAgentsAnswerOrRememberOnlyNewSpeech(t *testing.T) {
	const afternoonStep = 107 // every agent is in hours 6 to 9 of its timetable
	town, speech := New(exampleRules, newDailySettings()), composeSpeech(1)
	for speechStep, expected := range map[world.Step][]int{afternoonStep - 1: {800, 200}, afternoonStep - 2: {50, 0}} {
		var speakerCount, quoteCount int
		for number := range 1000 {
			response := computeResponse(t, town, &world.Request{
				Step: afternoonStep, Agent: world.Agent{ID: fmt.Sprint(number, "a")},
				Neighbors: []world.Agent{{ID: "bo", Public: formatPublic(speech, speechStep)}},
			})
			speakerCount += min(1, len(response.Public))
			quoteCount += bytes.Count(response.Private, speech)
		}
		require.InDeltaSlice(t, expected, []int{speakerCount, quoteCount}, 35)
	}
}

func TestSlowAgentsStaySlowForAWhile(t *testing.T) {
	const sampleCount = 200_000
	town, resident := New(exampleRules, newDailySettings()), NewResident(42, "ada")
	getDeviate := func(step world.Step) float64 {
		return (math.Log(town.GetLatency(resident, step, 0, 0).Seconds()-baseSeconds) - logMean) / logDeviation
	}
	for distance, expected := range map[world.Step]float64{0: 1, 1: persistentShare, 24: persistentShare / 2, 48: 0} {
		var covariance float64
		for step := range world.Step(sampleCount) {
			covariance += getDeviate(step) * getDeviate(step+distance) / sampleCount
		}
		require.InDelta(t, expected, covariance, 0.04, "%d steps apart", distance)
	}
}

func TestSettingsWithoutEffectAreRefused(t *testing.T) {
	for expectedKey, change := range map[string]func(*Settings){
		"routine.day_steps": func(settings *Settings) { settings.Routine.DaySteps = 0 },
		"sleep.steps":       func(settings *Settings) { settings.Sleep.Wake = WakeNever },
		"sleep.wake":        func(settings *Settings) { settings.Sleep = Sleep{1, "always"} },
		"sleep":             func(settings *Settings) { settings.Sleep.StepCount = 1 },
		"idle_share":        func(settings *Settings) { settings.IdleShare = 0.5 },
		"record_bytes":      func(settings *Settings) { settings.RecordBytes = 8192 },
	} {
		settings := newDailySettings()
		change(&settings)
		key, err := settings.Validate()
		require.Error(t, err)
		require.Equal(t, expectedKey, key)
	}
}

// BenchmarkRoutineResponse includes one copy of the request, which a response overwrites.
func BenchmarkRoutineResponse(b *testing.B) {
	town, request := New(exampleRules, newDailySettings()), &world.Request{Step: 4990, Agent: world.Agent{ID: "ada"}}
	request.Agent.Private = computeResponse(b, town, request).Private
	request.Step += 9
	var body, response []byte
	for b.Loop() {
		body = world.AppendRequest(body[:0], request)
		input, _ := ParseInput(body)
		response = town.ComputeResponse(input).AppendJSON(response[:0])
	}
}
