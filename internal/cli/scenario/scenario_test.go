package scenario

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
	"google.golang.org/protobuf/testing/protocmp"
	"google.golang.org/protobuf/types/known/durationpb"

	"outstep/internal/pb"
	"outstep/internal/world"
	"outstep/internal/world/settings"
)

const (
	minimalScenario = `seed: 42
steps: 50
world: {width: 200, height: 100}
radius: 10
max_speed: 2
agents:
  file: agents.jsonl
model:
  kind: http
  url: http://127.0.0.1:9000/step
`
	minimalAgents = `{"id":"bo","x":199,"y":99.0,"public":{ "b": 1.50, "a": "\u00e9 <\ud800", "b": [ ] }}
{"private":"é","y":0,"x":1e1,"id":"\u0041da/.."}
`
)

var compareScenarios = cmp.Options{
	protocmp.Transform(), cmpopts.IgnoreFields(Scenario{}, "IsOverriddenByKey", "ReplacedKeys"),
}

var minimalSpec = &pb.RunSpec{Width: 200, Height: 100}

func loadFiles(t *testing.T, scenarioText, agentsText string, overrides ...string) (*Scenario, error) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "scenario.yaml"), []byte(scenarioText), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "agents.jsonl"), []byte(agentsText), 0o600))
	return Load(filepath.Join(directory, "scenario.yaml"), overrides...)
}

func TestLoadGivesSameResultForEveryEncoding(t *testing.T) {
	expected := &Scenario{
		Spec: &pb.RunSpec{
			Seed: 42, Steps: 50, AgentCount: 2, Width: 200, Height: 100, Radius: 10, MaxSpeed: 2, MaxSkew: 64,
			Model: &pb.Model{
				Urls:    []string{"http://127.0.0.1:9000/step"},
				Timeout: durationpb.New(time.Minute), RetryTimeout: durationpb.New(10 * time.Minute),
			},
		},
		Agents: []world.Agent{
			{ID: "Ada/..", Position: world.Position{X: 10}, Public: []byte("null"), Private: []byte(`"é"`)},
			{ID: "bo", Position: world.Position{X: 199, Y: 99}, Public: []byte(
				`{"b":1.50,"a":"\u00e9 <\ud800","b":[]}`), Private: []byte("null")},
		},
		TimeScale: 1,
	}
	for name, encode := range map[string]func(string) string{
		"plain":            strings.Clone,
		"CRLF":             strings.NewReplacer("\n", "\r\n").Replace,
		"blank lines":      strings.NewReplacer("\n", "\n\n  \n").Replace,
		"no final newline": strings.TrimSpace,
		"BOM":              func(text string) string { return "\ufeff" + text },
		"UTF-16": func(text string) string {
			encoded, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
			return encoded
		},
	} {
		actual, err := loadFiles(t, encode(minimalScenario), encode(minimalAgents))
		require.NoError(t, err, name)
		require.Empty(t, cmp.Diff(expected, actual, compareScenarios), name)
		require.NoError(t, settings.ValidateSpec(actual.Spec))
	}
	actual, err := loadFiles(t, `{
	"seed": 42, "steps":50, "world": {"width": 2e2, "height": 100.0}, "radius": 10, "max_speed": 2, "metric": null,
	"agents": {"file": "agents.jsonl"}, "model": {"kind": "http", "urls": ["http:\/\/127.0.0.1:9000/step"]}
}`, minimalAgents)
	require.NoError(t, err)
	require.Empty(t, cmp.Diff(expected, actual, compareScenarios))
}

func TestParseAcceptsJSONSurrogatePairs(t *testing.T) {
	actual, err := Parse("scenario.json",
		[]byte(`{"seed": 1, "steps": 1, "world": {"width": 1, "height": 1}, "radius": 0, "max_speed": 0,
		"agents": {"generate": {"count": 1}}, "model": {"kind": "stub", "version": "\ud83d\uDE00 \\ud83d\\ude00"}}`))
	require.NoError(t, err)
	require.Equal(t, `😀 \ud83d\ude00`, actual.Spec.Model.Version)
}

func TestLoadReadsOptionalKeys(t *testing.T) {
	text := strings.NewReplacer("agents:\n  file: agents.jsonl", "from: {run: first, step: 20}", "kind: http",
		"kind: openai").
		Replace(minimalScenario)
	actual, err := loadFiles(t, text+`  timeout: 1.5s
  retry_timeout: 0
  version: 1.10
  max_calls_per_second: 0.5
  max_concurrent_calls: 7
  calls_per_endpoint: 3
  dispatch_order: lowest_step
  budget: {calls: 1_000, prompt_tokens: 2.5, images: 3}
  hedging: {budget: 0.1}
  prediction: {budget: 0.2, no_side_effects: true}
  openai: {model: small, prompt: Act., temperature: 0}
metric: chebyshev
max_neighbors: 8
`, "", "max_skew=3", "model.budget.tokens=9", "model.budget.images=null", "steps=60")
	require.NoError(t, err)
	require.Empty(t, cmp.Diff(&Scenario{From: &Origin{Run: "first", Step: 20}, TimeScale: 1, Spec: &pb.RunSpec{
		Seed: 42, FirstStep: 20, Steps: 60, Width: 200, Height: 100, Radius: 10, MaxSpeed: 2,
		MaxSkew: 3, MaxNeighbors: 8, Metric: pb.Metric_METRIC_CHEBYSHEV,
		Model: &pb.Model{
			Kind: pb.ModelKind_MODEL_KIND_OPENAI, Urls: []string{"http://127.0.0.1:9000/step"}, Version: "1.10",
			Timeout: durationpb.New(1500 * time.Millisecond), RetryTimeout: durationpb.New(0),
			MaxCallsPerSecond: 0.5, MaxConcurrentCalls: 7,
			CallsPerEndpoint: 3, HedgeBudget: 0.1, PredictionBudget: 0.2,
			HasNoSideEffects: true,
			DispatchOrder:    pb.DispatchOrder_DISPATCH_ORDER_LOWEST_STEP,
			Budget:           map[string]float64{"calls": 1000, "prompt_tokens": 2.5, "tokens": 9},
			Openai: &pb.OpenAI{
				Model: "small", Prompt: "Act.", Temperature: new(0.0), MaxTokens: 1024, StructuredOutput: true,
				MaxMemories: 20, Revision: 3,
			},
		},
	}}, actual, compareScenarios))
}

func TestLoadLocatesScenarioErrors(t *testing.T) {
	for _, testCase := range []struct{ original, replacement, expected string }{
		{minimalScenario, "# to do\n", ":1: the scenario is empty"},
		{"seed", "```yaml\nseed", ":1: the scenario begins with a Markdown fence"},
		{"radius", "raduis", `:4: unknown key "raduis"`},
		{"  kind", "  knid", `:9: model: unknown key "knid"`},
		{"radius: 10", "radius: 10\nseed: 1", `:5: duplicate key "seed", first defined on line 1`},
		{"radius: 10", "radius:", ":1: radius: required key is missing"},
		{"radius: 10", "radius: 1.5", ":4: radius: expected a 64-bit integer"},
		{"radius: 10", `radius: "10"`, `:4: radius: expected a 64-bit integer, got the string "10"`},
		{"radius: 10", "radius: 010", `:4: radius: expected a 64-bit integer, got "010", whose leading zero`},
		{"radius: 10", "radius: 1073741825", ":4: radius: must be from 0 to 1073741824"},
		{"radius: 10", "radius: 10: 1", ":4: invalid YAML"},
		{"steps: 50", "steps: 4294967346", ":2: steps: expected a 32-bit integer"},
		{"seed: 42", "seed: 9007199254740992", ":1: seed: must be from 0 to 9007199254740991"},
		{"seed: 42", "seed: -1", ":1: seed: expected a non-negative integer"},
		{", height: 100", "", ":3: world.height: required"},
		{"width: 200", "width: 0", ":3: world.width: must be from 1"},
		{"model:", "max_skew: 0\nmodel:", ":8: max_skew: must be from 1 to 64, got 0"},
		{"model:", "model:\n  dispatch_order: random", ":9: model.dispatch_order: must be auto or lowest_step"},
		{"model:", "metric: manhattan\nmodel:", ":8: metric: must be euclidean or chebyshev"},
		{"model:", "from: {run: a, step: 1}\nmodel:", ":8: from: cannot be combined with agents"},
		{"agents:\n  file: agents.jsonl", "from: {run: a, step: 51}", ":2: steps: must be from 51"},
		{"agents:\n  file: agents.jsonl", "from: {run: ../a, step: 1}", ":6: from.run: run id"},
		{"agents.jsonl", "absent.jsonl", ":7: agents.file: open"},
		{"file: agents.jsonl", "generate: {count: 0}", ":7: agents.generate.count: must be from 1"},
		{"  url: http://127.0.0.1:9000/step", "", ":8: model.url: required"},
		{"http://", "ftp://", ":10: model.url"},
		{"  url", "  timeout: 60\n  url", ":10: model.timeout: expected a duration with a unit"},
		{"  url", "  max_calls_per_second: .nan\n  url", ":10: model.max_calls_per_second: must be"},
		{"  url", "  budget: {calls: -1}\n  url", `:10: model.budget: limit "calls"`},
		{"  url", "  budget: {calls: 0}\n  url", `:10: model.budget: limit "calls" must be positive`},
		{"  url", "  prediction: {budget: 0.1}\n  url", ":10: model.prediction: needs no_side_effects"},
		{"  url", "  openai: {model: a}\n  url", ":10: model.openai: needs kind openai"},
		{"  url", "  stub:\n    idle_share: 2\n  url", ":11: model.stub.idle_share: must be from 0 to 1, got 2"},
		{"seed", strings.Repeat("#", maxScenarioBytes), ": scenario file exceeds"},
	} {
		_, err := loadFiles(t, strings.Replace(minimalScenario, testCase.original, testCase.replacement, 1),
			minimalAgents)
		require.ErrorContains(t, err, "scenario.yaml"+testCase.expected)
	}
	_, err := loadFiles(t, minimalScenario, minimalAgents, "max_skew=65")
	require.ErrorContains(t, err, `--set max_skew: max_skew: must be from 1 to 64`)
}

func TestReadAgentsLocatesErrors(t *testing.T) {
	for line, expected := range map[string]string{
		`{"id":"b\u006f","x":0,"y":0}`:                         `duplicate id "bo", first defined on line 1`,
		`{"id":"c","x":200,"y":0}`:                             "outside the world",
		`{"id":"c","x":0,"y":-1}`:                              "outside the world",
		`{"id":"c","x":4294967297,"y":0}`:                      "4294967297",
		`{"id":"c","x":1.00000000000000000001,"y":0}`:          "x must be an integer",
		`{"id":"c","x":"1","y":0}`:                             "x must be an integer",
		`{"id":"c","x":1,"y":null}`:                            "y must be an integer",
		`{"id":"c","x":1}`:                                     `required key "y"`,
		`{"id":"c","X":1,"y":0}`:                               `unknown key "X"`,
		`{"id":"c","x":1,"x":1,"y":0}`:                         `duplicate key "x"`,
		`{"id":7.5,"x":1,"y":0}`:                               "an integer of only digits, got 7.5",
		`{"id":"\ud800","x":1,"y":0}`:                          "valid Unicode",
		`{"id":"","x":1,"y":0}`:                                "1 to 128 bytes",
		`{"id":"` + strings.Repeat("é", 65) + `","x":1,"y":0}`: "got 130 bytes",
		"{\"id\":\"\xe9\",\"x\":1,\"y\":0}":                    "not valid UTF-8",
		`{"id":"c","x":1,"y":0},`:                              "remove the comma",
		`{"id":"c","x":1,"y":0`:                                "ends before a closing quote or bracket",
		`[{"id":"c","x":1,"y":0}]`:                             "an agent must be a JSON object",
		"{" + strings.Repeat(" ", maxAgentBytes):               "one agent exceeds",
	} {
		_, err := readAgents("agents.jsonl", strings.NewReader(minimalAgents+"\n"+line+"\n"), fileLayout{}, minimalSpec)
		require.ErrorContains(t, err, "agents.jsonl:4: ", expected)
		require.ErrorContains(t, err, expected)
	}
}

func TestValueLimitsAreInclusiveAndIgnoreWhitespace(t *testing.T) {
	for name, limit := range map[string]int{"public": world.MaxPublicBytes, "private": world.MaxPrivateBytes} {
		readValue := func(size int) error {
			line := fmt.Sprintf(`{"id":"a","x":0,"y":0,%q:[ %q ]}`, name, strings.Repeat("a", size-len(`[""]`)))
			_, err := readAgents("agents.jsonl", strings.NewReader(line), fileLayout{}, minimalSpec)
			return err
		}
		require.NoError(t, readValue(limit))
		require.ErrorContains(t, readValue(limit+1), fmt.Sprintf("%s has %d bytes", name, limit+1))
	}
}

func TestExamplesLoad(t *testing.T) {
	paths, _ := filepath.Glob("../../../examples/*.yaml")
	require.NotEmpty(t, paths)
	for _, path := range paths {
		loaded, err := Load(path)
		require.NoError(t, err)
		requireValidAgents(t, loaded.Spec.GetRules(), loaded.Agents[:min(500, len(loaded.Agents))])
	}
}

func requireValidAgents(t *testing.T, rules world.Rules, agents []world.Agent) {
	for index, agent := range agents {
		require.NoError(t, settings.ValidateAgent(rules, &agent))
		require.Equal(t, agents[index], agent)
		require.True(t, index == 0 || agents[index-1].ID < agent.ID)
	}
}

func FuzzReadAgents(f *testing.F) {
	f.Add(minimalAgents)
	f.Add(`[{"id":1,"x":2,"y":3}]`)
	f.Add(`{"a":{"x":2,"y":3}}`)
	f.Fuzz(func(t *testing.T, text string) {
		agents, err := readAgents("agents.jsonl", strings.NewReader(text), fileLayout{}, minimalSpec)
		if err != nil {
			require.Regexp(t, `^agents\.jsonl:[1-9]`, err.Error())
		}
		requireValidAgents(t, minimalSpec.GetRules(), agents)
	})
}

// FuzzDecodeScenario stops before the agents are loaded, so it opens no file.
func FuzzDecodeScenario(f *testing.F) {
	f.Add(minimalScenario)
	f.Add(minimalScenario + "  stub: {gathering: &g {agents: 1, steps: 2}}\n  budget: *g\nfrom: ~")
	f.Fuzz(func(t *testing.T, text string) {
		if document, keys, err := decodeDocument("scenario.yaml", []byte(text), nil); err != nil {
			require.Regexp(t, `^scenario\.yaml:`, err.Error())
		} else if loaded, err := document.buildScenario(keys); err == nil {
			loaded.Spec.AgentCount, loaded.Spec.Model.Urls = 1, []string{"http://127.0.0.1:9000"}
			require.NoError(t, settings.ValidateSpec(loaded.Spec))
		}
	})
}
