package scenario

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// formatJSONScenario puts the last key on the line after agents.
func formatJSONScenario(agents, lastKey string) []byte {
	return fmt.Appendf(nil, `{"seed":1,"steps":2,"world":{"width":9,"height":9},"radius":1,"max_speed":1,
		"model":{"kind":"http","url":"http://127.0.0.1:9/step"},
		"agents":%s,
		%s}`, agents, lastKey)
}

func TestAgentListsInJSONAndYAMLGiveTheSameAgents(t *testing.T) {
	const list = "[\n" + `{"name":"bo","x":1,` + "\r\n" + `"y":2,"age":1.50},{"name":"ada","x":0,"y":0,"age":"\u00e9"}]`
	content := formatJSONScenario(`{"list":`+list+`,"columns":{"id":"name","public":["age"]}}`, `"labels":{"v":7}`)
	fromJSON, err := Parse("scenario.json", content)
	require.NoError(t, err)
	require.Equal(t, map[string]string{"v": "7"}, fromJSON.Spec.GetLabels())
	fromYAML, err := Parse("scenario.yaml", append([]byte("# YAML\n"), content...))
	require.NoError(t, err)
	for _, loaded := range []*Scenario{fromJSON, fromYAML} {
		require.Len(t, loaded.Agents, 2)
		require.Equal(t, `bo {"age":1.50}`, loaded.Agents[1].ID+" "+string(loaded.Agents[1].Public))
	}
	overridden, err := Parse("scenario.json", content, "agents.list=[{name: cy, x: 1, y: 1, age: 3}]")
	require.NoError(t, err)
	require.Equal(t, "cy", overridden.Agents[0].ID)
}

func TestErrorsAroundALargeAgentListNameTheirPosition(t *testing.T) {
	const agentCount = 40_000
	var list strings.Builder
	for index := range agentCount {
		fmt.Fprintf(&list, "{\"id\":\"agent-%d\",\"x\":1,\"y\":1},\n", index)
	}
	for _, test := range []struct{ lastAgent, lastKey, expected string }{
		{`{"id":"z","x":1,"y":1}`, `"metric":"euclidean"`, ""},
		{`{"id":"z","x":1,"y":1}`, `"metric":"taxi"`, "scenario.json:40004: metric"},
		{`{"id":"z","x":9,"y":1}`, `"metric":null`, "agents.list:40001: "},
		{`{"id":"z","x":NaN,"y":1}`, `"metric":null`, "scenario.json:40003: agents.list: invalid JSON"},
	} {
		agents := `{"list":[` + list.String() + test.lastAgent + "]}"
		loaded, err := Parse("scenario.json", formatJSONScenario(agents, test.lastKey))
		if test.expected == "" {
			require.NoError(t, err)
			require.Len(t, loaded.Agents, agentCount+1)
		} else {
			require.ErrorContains(t, err, test.expected)
		}
	}
}

func TestARequestNamesNoFileAndCannotExpand(t *testing.T) {
	for _, test := range []struct{ agents, lastKey, expected string }{
		{`{"file":"/dev/null"}`, `"metric":null`, "agents.file: a server reads no file"},
		{`null`, `"from":{"run":"a","step":0,"edits":"/dev/null"}`, "from: a server creates no fork"},
		{`{"generate":{"count":100001}}`, `"metric":null`, "generates at most 100000"},
		{`{"list":[]}`, `"metric":null`, "agents.list: expected a list of agents"},
		{`{"list":{"id":"a"}}`, `"metric":null`, "agents.list: expected a list of agents"},
		{`{"list":[{"id":"a","x":0,"y":0}],"file":"a"}`, `"metric":null`, "cannot be combined"},
		{`{"generate":{"count":1}}`, `"labels":{"a=b":"c"}`, `labels: key "a=b"`},
	} {
		_, err := Input{Name: "request", Content: formatJSONScenario(test.agents, test.lastKey)}.Parse()
		require.ErrorContains(t, err, test.expected)
	}
}
