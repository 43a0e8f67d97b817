package scenario

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/stretchr/testify/require"

	"outstep/internal/world"
)

// loadWithKeys puts keys on line 1 of a scenario.
func loadWithKeys(t *testing.T, keys, fileName, content, columns string) (*Scenario, error) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, fileName), []byte(content), 0o600))
	return Parse(filepath.Join(directory, "town.yaml"), []byte(keys+`
seed: 1
steps: 9
world: {width: 9, height: 9}
radius: 1
max_speed: 1
model: {kind: http, url: "http://127.0.0.1:1"}
agents: {file: `+fileName+", positions: random, columns: {"+columns+"}}"))
}

const counterKeys = "counter_names: [sick, coins]\nlookahead: 2"

func TestEveryAgentsFormatSetsAttributes(t *testing.T) {
	const members = `"room":"01","follows":[7,"7"],"counters":{"coins":3,"sick":0}`
	expected := &world.NamedAttributes{
		Room: "01", Follows: []string{"7"}, Counters: world.EncodeCounters(map[string]int64{"coins": 3}),
	}
	for name, content := range map[string]string{
		"a.jsonl": `{"id":"ada",` + members + "}\n\n" + `{"id":7,"room":null}`,
		"a.json":  `{"ada":{` + members + `},"7":{}}`,
		"a.csv":   "id,room,follows,counters\nada,01,[7],\"{\"\"coins\"\": 3}\"\n7,,,\n",
	} {
		for _, variant := range []string{content, "\ufeff" + strings.ReplaceAll(content, "\n", "\r\n")} {
			loaded, err := loadWithKeys(t, counterKeys, name, variant, "")
			require.NoError(t, err, name)
			require.Nil(t, loaded.Agents[0].Attributes, name)
			require.Equal(t, expected, loaded.Agents[1].Attributes, name)
		}
	}
}

func TestSpaceAroundAnAttributeCellIsIgnoredOrRefused(t *testing.T) {
	loadRow := func(row, columns string) (*Scenario, error) {
		return loadWithKeys(t, counterKeys, "a.csv", "id, room, follows, counters\n7,inn, , \n"+row, columns)
	}
	expected, err := loadRow(`ada,old inn,[7],"{""coins"":3}"`, "")
	require.NoError(t, err)
	loaded, err := loadRow(`ada,old inn, [7] ," {""coins"":3} "`, "")
	require.NoError(t, err)
	require.Equal(t, expected.Agents, loaded.Agents)
	for row, cause := range map[string]string{
		"ada, inn,,":               `column "room": the header and this cell have a space`,
		"ada,inn\u00a0,,":          `room "inn\u00a0" begins or ends with whitespace`,
		"ada, ,,":                  `column "room": the header and this cell have a space`,
		`ada,inn, "[""7""]",`:      "no space outside them",
		`ada,inn,,"{""sick"":1}" `: "no space outside them",
	} {
		_, err := loadRow(row, "")
		require.ErrorContains(t, err, "a.csv:3: ", row)
		require.ErrorContains(t, err, cause, row)
	}
	loaded, err = loadWithKeys(t, "", "a.csv", "id,room\nada,"+`"""\u0020inn"""`, "json: [room]")
	require.NoError(t, err)
	require.Equal(t, " inn", loaded.Agents[0].Attributes.Room)
}

func TestARoomWithSurroundingWhitespaceIsRefusedInEveryFormat(t *testing.T) {
	const cause = "begins or ends with whitespace"
	for _, room := range []string{`"inn "`, `" inn"`, `" "`, `"inn\n"`, `"inn\u00a0"`, `"\u200binn"`, `"\\u0020 "`} {
		var text string
		require.NoError(t, json.Unmarshal([]byte(room), &text))
		for name, content := range map[string]string{
			"a.jsonl": `{"id":"ada","room":` + room + "}", "a.json": `{"ada":{"room":` + room + "}}",
			"a.csv": "id,room\nada,\"" + text + `"`,
		} {
			_, err := loadWithKeys(t, "", name, content, "")
			require.ErrorContains(t, err, cause, content)
		}
		err := new(edit).setAttributes(map[string]jsontext.Value{"room": jsontext.Value(room)}, nil)
		require.ErrorContains(t, err, cause, room)
	}
}

func TestMappedColumnsSetNoAttributes(t *testing.T) {
	for _, columns := range []string{
		"public: [room, follows], private: [counters]", "id: room, ignore: [id, follows, counters]",
	} {
		loaded, err := loadWithKeys(t, "", "a.csv", "id,room,follows,counters\nada,inn,the news,3\n", columns)
		require.NoError(t, err, columns)
		require.Nil(t, loaded.Agents[0].Attributes, columns)
	}
}

func TestInvalidAttributesAreRefusedWithFileAndLine(t *testing.T) {
	for _, member := range []string{`"follows":["cy"]`, `"follows":["ada"]`, `"counters":{"fee":1}`, `"room":[]`} {
		_, err := loadWithKeys(t, counterKeys, "a.jsonl", `{"id":"bo"}`+"\n"+`{"id":"ada",`+member+"}", "")
		require.ErrorContains(t, err, `a.jsonl:2: agent "ada": `+strings.Split(member, `"`)[1])
	}
}

func TestInvalidKeysOfRemoteEffectsAreRefusedWithFileAndLine(t *testing.T) {
	for keys, expected := range map[string]string{
		"lookahead: 0":                          "from 1 to 64",
		"lookahead: 65":                         "from 1 to 64",
		"counter_names: [a]":                    "needs lookahead",
		"counter_names: [a, a]\nlookahead: 1":   "twice",
		"param_changes: [{step: 0, params: 1}]": "ascend",
		"param_changes: [{step: 2}]":            "lacks the required key params",

		"counter_names: [" + strings.Repeat("a", 65) + "]\nlookahead: 1":         "64 bytes",
		"param_changes: [{step: 2, params: null}, {step: 2, params: 1}]":         "entry 2",
		"param_changes: [{step: 2, params: " + strings.Repeat("a", 65535) + "}]": "limit",
	} {
		_, err := loadWithKeys(t, keys, "a.jsonl", `{"id":"bo"}`, "")
		require.ErrorContains(t, err, "town.yaml:1: ")
		require.ErrorContains(t, err, expected)
	}
}
