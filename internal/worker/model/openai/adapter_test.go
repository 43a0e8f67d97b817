package openai

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"outstep/internal/pb"
	"outstep/internal/world"
)

var testRules = world.Rules{Width: 100, Height: 50, MaxSpeed: 3}

func newTestSettings() *pb.OpenAI {
	return &pb.OpenAI{Model: "mock", Prompt: "{{json .}}", MaxTokens: 1, MaxMemories: 2}
}

var greetings = []string{
	`{"say":"hi"}`,
	`{"say":"hi","destination":null,"remember":null,"mood":"calm"}`,
	"```json\n{\"say\": \"hi\"}\n```",
	`Sure {name}! With {"x":1} in mind: {"say":"hi"} Or else {"say":"bye"}.`,
	`<think>Maybe {"say":"draft"}?</think>{"say":"hi"}`,
	`Maybe {"say":"draft"}?</think>{"say":"hi"}`,
	`<think>Maybe {"say":"dra</think>{"say":"hi"}`,
	`{"note":"</think> } <think>","say":"hi"}`,
}

func TestParseReply_FindsTheAction(t *testing.T) {
	for _, content := range greetings {
		actual, err := parseReply(content, testRules)
		require.NoError(t, err, content)
		require.Equal(t, action{say: "hi"}, actual, content)
	}
	actual, err := parseReply(`{"destination":{"x":99.0,"y":0},"remember":"é"}`, testRules)
	require.NoError(t, err)
	require.Equal(t, action{destination: &point{X: 99}, remember: "é"}, actual)
}

func TestParseReply_NamesTheCause(t *testing.T) {
	for _, test := range [][2]string{
		{`<think>{"say":"draft"}`, "no valid JSON object"},
		{`{"say":"hi"`, "no valid JSON object"},
		{`{"speech":"hi"}`, "no valid JSON object"},
		{strings.Repeat(`{"a":`, 100_000), "no valid JSON object"},
		{`{"say":3}`, `"say" must be a string`},
		{`{"remember":"` + strings.Repeat("a", maxRememberBytes) + `"}`, "the limit is 1024"},
		{`{"destination":"market"}`, `"destination" must be`},
		{`{"destination":{"x":1}}`, `"destination" must be`},
		{`{"destination":{"x":1.5,"y":1}}`, `"destination" must be`},
		{`{"destination":{"x":1,"y":50}}`, `"y" from 0 to 49`},
	} {
		_, err := parseReply(test[0], testRules)
		require.ErrorContains(t, err, test[1])
	}
}

func TestApplyAction_BoundsMemoryAndKeepsUserFields(t *testing.T) {
	state, err := parseAgentState(&world.Agent{Public: []byte(`null`), Private: []byte(`{"z":1.50,"memories":null,"a":"\u00e9"}`)})
	require.NoError(t, err)
	state.applyAction(action{destination: &point{X: 10}}, 1, testRules, 2)
	for step := world.Step(2); step <= 5; step++ {
		state.applyAction(action{remember: fmt.Sprint("note ", step)}, step, testRules, 2)
	}
	response, err := state.encodeResponse(output{})
	require.NoError(t, err)
	require.Equal(t, world.Position{X: 10}, state.position)
	require.Contains(t, string(response), `"private":{"destination":null,"memories":[{"step":4,"text":"note 4"},{"step":5,"text":"note 5"}],"z":1.50,"a":"\u00e9"}`)

	_, err = parseAgentState(&world.Agent{ID: "ada", Private: []byte(`"text"`)})
	require.ErrorContains(t, err, `private of agent "ada" must be null or an object`)
}

func TestMoveToward_ApproachesWithinMaxSpeed(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		coordinates := rapid.SliceOfN(rapid.Int32Range(0, world.MaxCoordinate-1), 4, 4).Draw(t, "coordinates")
		from, destination := world.Position{X: coordinates[0], Y: coordinates[1]}, world.Position{X: coordinates[2], Y: coordinates[3]}
		rules := world.Rules{
			MaxSpeed: rapid.Int64Range(1, world.MaxCoordinate).Draw(t, "max_speed"),
			Metric:   rapid.SampledFrom([]world.Metric{world.Euclidean, world.Chebyshev}).Draw(t, "metric"),
		}
		moved := moveToward(from, destination, rules)
		require.True(t, rules.Metric.IsWithin(from, moved, rules.MaxSpeed))
		require.LessOrEqual(t, cmp.Compare(moved.X, from.X)*cmp.Compare(moved.X, destination.X), 0)
		require.LessOrEqual(t, cmp.Compare(moved.Y, from.Y)*cmp.Compare(moved.Y, destination.Y), 0)
		if from != destination {
			require.Less(t, rules.Metric.GetSquaredDistance(moved, destination), rules.Metric.GetSquaredDistance(from, destination))
		}
		rules.MaxSpeed = 0
		require.Equal(t, from, moveToward(from, destination, rules))
	})
}

func TestNewAdapter_NamesTheInvalidSetting(t *testing.T) {
	for expected, change := range map[string]func(*pb.OpenAI){
		"model.openai.model":         func(settings *pb.OpenAI) { settings.Model = "" },
		"model.openai.prompt":        func(settings *pb.OpenAI) { settings.Prompt = " " },
		"model.openai.system_prompt": func(settings *pb.OpenAI) { settings.SystemPrompt = "{{if}}" },
		"model.openai.max_tokens":    func(settings *pb.OpenAI) { settings.MaxTokens = 0 },
		"model.openai.max_memories":  func(settings *pb.OpenAI) { settings.MaxMemories = maxMemoryCount + 1 },
		"model.openai.temperature":   func(settings *pb.OpenAI) { settings.Temperature = new(math.NaN()) },
	} {
		settings := newTestSettings()
		change(settings)
		_, err := NewAdapter(settings, testRules)
		require.ErrorContains(t, err, expected)
	}
}

func FuzzParseReply(f *testing.F) {
	for _, content := range greetings {
		f.Add(content)
	}
	f.Add(`{"destination":{"x":9,"y":1e1}}`)
	f.Fuzz(func(t *testing.T, content string) {
		if parsed, err := parseReply(content, testRules); err == nil {
			destination := cmp.Or(parsed.destination, &point{})
			require.True(t, testRules.Contains(int64(destination.X), int64(destination.Y)))
			require.Less(t, len(parsed.say), maxSayBytes)
		}
	})
}

// fixedClient answers every request with its own text.
type fixedClient string

func (body fixedClient) Do(*http.Request) (*http.Response, error) {
	header := http.Header{"Content-Type": {"application/json"}}
	return &http.Response{StatusCode: http.StatusOK, Header: header, Body: io.NopCloser(strings.NewReader(string(body)))}, nil
}

func FuzzComputeStep(f *testing.F) {
	f.Add(`{"a":1,"destination":{"x":5,"y":9},"memories":[{"step":1,"text":"a"}]}`,
		`{"choices":[{"finish_reason":"stop","message":{"content":"{\"say\":\"hi\"}","reasoning":"a"}}],"usage":{"total_tokens":3}}`)
	adapter, err := NewAdapter(newTestSettings(), testRules)
	require.NoError(f, err)
	f.Fuzz(func(t *testing.T, private, completion string) {
		request := &world.Request{Step: 1, Agent: world.Agent{ID: "ada", Private: []byte(private)}}
		if response, _, err := adapter.ComputeStep(t.Context(), fixedClient(completion), request, ""); err == nil {
			_, err = world.CompactValue([]byte(strings.ToValidUTF8(string(response), "?")))
			require.NoError(t, err)
		}
	})
}
