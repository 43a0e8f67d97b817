package scenario

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var openAIScenario = strings.Replace(minimalScenario, "kind: http", "kind: openai", 1) + `  openai:
    model: small
    prompt: You are {{.Agent.Private.persona}}.
`

const openAIAgent = `{"id":"ada","x":0,"y":0,"private":{"persona":"a baker"}}` + "\n"

func TestLoad_RefusesABudgetThatCompletionsNeverReport(t *testing.T) {
	_, err := loadFiles(t, openAIScenario+"  budget: {calls: 5, tokens: 500, completion_tokens: 50}", openAIAgent)
	require.NoError(t, err)
	for _, name := range []string{"total_tokens", "usd", "Tokens"} {
		_, err = loadFiles(t, openAIScenario+"  budget: {"+name+": 500}", openAIAgent)
		assert.ErrorContains(t, err, `scenario.yaml:14: model.budget: kind openai never reports "`+name)
	}
}

func TestLoad_ConvertsExtraBodyToJSON(t *testing.T) {
	const line = "    extra_body: {z: {enable_thinking: False}, logit_bias: {'50256': -1.50}, stop: ['1', no, ~]}"
	loaded, err := loadFiles(t, openAIScenario+line, openAIAgent, "model.openai.extra_body.top_k=20")
	require.NoError(t, err)
	require.Equal(t, `{"z":{"enable_thinking":false},"logit_bias":{"50256":-1.50},"stop":["1","no",null],"top_k":20}`,
		loaded.Spec.GetModel().GetOpenai().GetExtraBody())
	for value, expected := range map[string]string{
		"{a: .inf}": `".inf" is not valid in JSON`, "[1]": "must be a mapping",
		"{a: " + strings.Repeat("a", maxJSONValueBytes) + "}": "has 65544 bytes",
	} {
		_, err := loadFiles(t, openAIScenario+"    extra_body: "+value, openAIAgent)
		assert.ErrorContains(t, err, "scenario.yaml:14: model.openai.extra_body: "+expected)
	}
}

func TestLoad_LocatesAnAgentThatTheAdapterWouldMisread(t *testing.T) {
	for private, expected := range map[string]string{
		`{"persona":null}`: "the value is null",
		`{"persona":"","memories":[{"description":"bakes"}]}`: `"memories" must be`,
		`{"persona":"","destination":{"lat":52.1,"lon":5.1}}`: `"destination" must be`,
	} {
		agents := openAIAgent + `{"id":"bo","x":0,"y":0,"private":` + private + "}\n" + `{"id":"ab","x":0,"y":0}`
		_, err := loadFiles(t, openAIScenario, agents)
		assert.ErrorContains(t, err, `agents.jsonl:2: agent "bo"`)
		assert.ErrorContains(t, err, expected)
		_, err = loadFiles(t, minimalScenario, agents)
		assert.NoError(t, err, "other kinds treat the state as opaque")
	}
}

func TestLoad_RefusesAConditionOnACSVCellUntilItsColumnIsJSON(t *testing.T) {
	path := writeAgentsFile(t, "a.csv", "id,x,y,sick\na,1,1,TRUE\nb,1,1,FALSE\nc,1,1, False\nd,1,1,0",
		"columns: {private: [sick]}")
	overrides := []string{"model.kind=openai", `model.openai={model: m, prompt: "{{if .Agent.Private.sick}}a{{end}}"}`}
	_, err := Load(path, overrides...)
	require.ErrorContains(t, err, `a.csv:3: agent "b"`)
	require.ErrorContains(t, err, "agents.columns.json")

	loaded, err := Load(path, append(overrides, "agents.columns.json=[sick]")...)
	require.NoError(t, err)
	for index, expected := range []string{"true", "false", "false", "0"} {
		require.Equal(t, `{"sick":`+expected+"}", string(loaded.Agents[index].Private))
	}
}

func TestEarlierRevisionLoadsWhatTheLatestRefuses(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "scenario.yaml")
	require.NoError(t, os.WriteFile(path, []byte(promptScenario), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "agents.jsonl"), []byte(openAIAgent), 0o600))
	for prompt, expected := range map[string]int32{`{{printf "%d%%" 1.5}}`: 1, `{{if "no"}}a{{end}}`: 0} {
		override := "model.openai.prompt=" + prompt
		_, err := Load(path, override)
		input, readErr := ReadInput(path)
		require.NoError(t, readErr)
		loaded := input.ParseWithEarlierRevision(err, override)
		require.NotNil(t, loaded, err)
		require.Equal(t, expected, loaded.Spec.Model.Openai.Revision)
	}
}
