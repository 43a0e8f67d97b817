package openai

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"outstep/internal/pb"
	"outstep/internal/world"
)

var testRules = world.Rules{Width: 100, Height: 50, MaxSpeed: 3}

func newTestSpec(prompt string) *pb.RunSpec {
	return &pb.RunSpec{
		Width: testRules.Width, Height: testRules.Height, MaxSpeed: testRules.MaxSpeed,
		Model: &pb.Model{Openai: &pb.OpenAI{
			Model: "mock", Prompt: prompt, MaxTokens: 100, MaxMemories: 2, Revision: LatestRevision,
		}},
	}
}

func newTestAdapter(t testing.TB, prompt string) *Adapter {
	adapter, err := NewAdapter(newTestSpec(prompt))
	require.NoError(t, err)
	return adapter
}

func TestApplyAction_BoundsMemoryAndKeepsUserFields(t *testing.T) {
	agent := &world.Agent{Public: []byte(`null`), Private: []byte(`{"z":1.50,"memories":null,"a":"\u00e9"}`)}
	state, err := parseAgentState(agent, testRules)
	require.NoError(t, err)
	adapter := newTestAdapter(t, "Act.")
	adapter.applyAction(state, action{destination: &point{X: 10}}, 1)
	for step := world.Step(2); step <= 5; step++ {
		adapter.applyAction(state, action{remember: fmt.Sprint("note ", step)}, step)
	}
	response, err := state.encodeResponse(output{})
	require.NoError(t, err)
	require.Equal(t, world.Position{X: 10}, state.position)
	require.Contains(t, string(response), `"private":{"destination":null,`+
		`"memories":[{"step":4,"text":"note 4"},{"step":5,"text":"note 5"}],"z":1.50,"a":"\u00e9"}`)
}

func TestMoveToward_ApproachesWithinMaxSpeed(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		coordinates := rapid.SliceOfN(rapid.Int32Range(0, world.MaxCoordinate-1), 4, 4).Draw(t, "coordinates")
		from := world.Position{X: coordinates[0], Y: coordinates[1]}
		destination := world.Position{X: coordinates[2], Y: coordinates[3]}
		rules := world.Rules{
			MaxSpeed: rapid.Int64Range(1, world.MaxCoordinate).Draw(t, "max_speed"),
			Metric:   rapid.SampledFrom([]world.Metric{world.Euclidean, world.Chebyshev}).Draw(t, "metric"),
		}
		moved := moveToward(from, destination, rules)
		require.True(t, rules.Metric.IsWithin(from, moved, rules.MaxSpeed))
		require.LessOrEqual(t, cmp.Compare(moved.X, from.X)*cmp.Compare(moved.X, destination.X), 0)
		require.LessOrEqual(t, cmp.Compare(moved.Y, from.Y)*cmp.Compare(moved.Y, destination.Y), 0)
		if from != destination {
			require.Less(t, rules.Metric.GetSquaredDistance(moved, destination),
				rules.Metric.GetSquaredDistance(from, destination))
		}
		rules.MaxSpeed = 0
		require.Equal(t, from, moveToward(from, destination, rules))
	})
}

func TestNewAdapter_NamesTheInvalidSetting(t *testing.T) {
	for expected, change := range map[string]func(*pb.OpenAI){
		"model":                  func(options *pb.OpenAI) { options.Model = "" },
		"prompt":                 func(options *pb.OpenAI) { options.Prompt = " " },
		"system_prompt":          func(options *pb.OpenAI) { options.SystemPrompt = "{{if}}" },
		"max_tokens":             func(options *pb.OpenAI) { options.MaxTokens = 0 },
		"revision":               func(options *pb.OpenAI) { options.Revision = LatestRevision + 1 },
		"max_memories":           func(options *pb.OpenAI) { options.MaxMemories = maxMemoryCount + 1 },
		"max_idle_steps":         func(options *pb.OpenAI) { options.MaxIdleSteps = world.MaxIdleSteps + 1 },
		"temperature":            func(options *pb.OpenAI) { options.Temperature = new(math.NaN()) },
		"max_tokens_field":       func(options *pb.OpenAI) { options.MaxTokensField = "messages" },
		"system_role":            func(options *pb.OpenAI) { options.SystemRole = "none" },
		"omit_fields":            func(options *pb.OpenAI) { options.OmitFields = []string{"sead"} },
		"extra_body: must be":    func(options *pb.OpenAI) { options.ExtraBody = "[]" },
		"extra_body: cannot set": func(options *pb.OpenAI) { options.ExtraBody = `{"stream":true}` },
		"extra_body: is saved":   func(options *pb.OpenAI) { options.ExtraBody = `{"api_key":"a"}` },
	} {
		spec := newTestSpec("text")
		change(spec.Model.Openai)
		_, err := NewAdapter(spec)
		require.ErrorContains(t, err, "model.openai."+expected)
	}
	_, err := NewAdapter(&pb.RunSpec{})
	require.ErrorContains(t, err, "model.openai.model")
}

func TestValidateAgent_RefusesWhatWouldBeLostOrMisprinted(t *testing.T) {
	for _, test := range []struct{ prompt, public, private, expected string }{
		{"a", `"text"`, `null`, "public must be null or an object"},
		{"a", `{"says":["hi"]}`, `null`, `"says" is a string`},
		{"a", `null`, `[]`, "private must be null or an object"},
		{"a", `null`, `{"memories":[{"description":"bakes"}]}`, `"memories" must be`},
		{"a", `null`, `{"memories":[{"text":"bakes","importance":3}]}`, `"memories" must be`},
		{"a", `null`, `{"memories":["bakes"]}`, `"memories" must be`},
		{"a", `null`, `{"memories":[null]}`, `"memories" must be`},
		{"a", `null`, `{"destination":{"lat":52.1,"lon":5.1}}`, `"destination" must be`},
		{"a", `null`, `{"destination":{"x":1,"y":1,"name":"well"}}`, `"destination" must be`},
		{"a", `null`, `{"destination":{"x":1}}`, `"destination" must be`},
		{"a", `null`, `{"destination":{"x":1,"y":50}}`, `"y" from 0 to 49`},
		{"{{.Agent.Private.persona}}", `null`, `{"persona":null}`, "{{.Agent.Private.persona}}"},
		{"{{.Agent.Private.persona}}", `null`, `null`, `no entry for key "persona"`},
		{"{{.Destination}}", `null`, `null`, "the value is null"},
		{"{{range .Neighbors}}{{.Public.job}}{{end}}", `{"job":null}`, `null`, "the value is null"},
		{"{{range .Memories}}{{.Txt}}{{end}}", `null`, `null`, "field Txt"},

		{"a", `null`, `{"memories":[{"text":"bakes"}],"destination":{"x":1.0,"y":49}}`, ""},
		{`{{with index .Agent.Private "persona"}}{{.}}{{end}}`, `null`, `null`, ""},
		{"{{range .Neighbors}}{{.Public.says}}{{end}}", `null`, `null`, ""},
		{"{{(index .Neighbors 2).ID}}", `null`, `null`, ""},
	} {
		agent := &world.Agent{ID: "ada", Public: []byte(test.public), Private: []byte(test.private)}
		if err := newTestAdapter(t, test.prompt).ValidateAgent(agent, 0); test.expected == "" {
			require.NoError(t, err, test)
		} else {
			require.ErrorContains(t, err, test.expected, test)
		}
		require.Equal(t, test.private, string(agent.Private))
	}
}

func FuzzComputeStep(f *testing.F) {
	f.Add(`{"a":1,"destination":{"x":5,"y":9},"memories":[{"step":1,"text":"a"}]}`,
		`{"choices":[{"finish_reason":"stop","message":{"content":"{\"say\":\"hi\"}","reasoning":"a"}}],
		"usage":{"total_tokens":3}}`)
	adapter := newTestAdapter(f, "{{json .}}")
	f.Fuzz(func(t *testing.T, private, completion string) {
		request := &world.Request{Step: 1, Agent: world.Agent{ID: "ada", Private: []byte(private)}}
		body, pending, err := adapter.BuildRequest(request, "")
		if err != nil {
			return
		}
		require.True(t, json.Valid(body))
		if response, _, err := pending.BuildResponse([]byte(completion)); err == nil {
			require.True(t, json.Valid(response))
		}
	})
}
