package scenario

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"outstep/internal/world"
)

// forkScenario reads its edits from the file that loadFiles writes.
var forkScenario = strings.Replace(minimalScenario, "agents:\n  file: agents.jsonl",
	"from: {run: base, step: 1, edits: agents.jsonl}", 1)

func TestLoad_RefusesAnEditsFileWithoutEdits(t *testing.T) {
	for _, content := range []string{"", "\n\n", " \r\n\t\r\n", "\ufeff", "\xff\xfe", "\ufeff\r\n", "[]", "[\n]\n"} {
		_, err := loadFiles(t, forkScenario, content)
		assert.ErrorContains(t, err, "agents.jsonl:1: file has no edits", "%q", content)
	}
	for _, content := range []string{"{}", "null", "id,x,y\n", `["id","x","y"]`} {
		_, err := loadFiles(t, forkScenario, content)
		assert.ErrorContains(t, err, "agents.jsonl:1: ", "%q", content)
	}
}

func TestLoad_RefusesAnEmptyOrCSVEditsPath(t *testing.T) {
	const edit = `{"id":"ada","x":1}`
	_, err := loadFiles(t, forkScenario, edit, "from.edits=edits.CSV")
	assert.ErrorContains(t, err, "from.edits: must be a JSON file")
	_, err = loadFiles(t, strings.Replace(forkScenario, "agents.jsonl", `""`, 1), edit)
	assert.ErrorContains(t, err, "from.edits: is empty")
	_, err = loadFiles(t, forkScenario, edit, "from.edits=") // as with a shell variable that is not set
	assert.ErrorContains(t, err, "from.edits: is empty")
	_, err = loadFiles(t, forkScenario, "", "from.edits=null")
	assert.NoError(t, err)
}

func TestLoad_KeyedEditMayRepeatItsID(t *testing.T) {
	for _, content := range []string{`{"7":{"id":"7","x":1}}`, `{"7":{"remove":true,"id":7}}`} {
		loaded, err := loadFiles(t, forkScenario, content)
		if assert.NoError(t, err, content) {
			assert.Equal(t, map[string]int{"7": 1}, loaded.Edits.linesByID)
		}
	}
	for content, expected := range map[string]string{
		`{"ada":{"id":"bob","x":1}}`:      `the edit under key "ada" has the id "bob"`,
		`{"ada":{"id":"ada","id":"ada"}}`: `duplicate key "id"`,
	} {
		_, err := loadFiles(t, forkScenario, content)
		assert.ErrorContains(t, err, expected)
	}
}

func TestLoad_RefusesAnEditOfCountersWithoutAnID(t *testing.T) {
	_, err := loadFiles(t, forkScenario, `{"counters":{"x":1,"y":2}}`)
	assert.ErrorContains(t, err, `required key "id" is missing`)
}

func TestEdits_RefusesOnlyTheExcessMemoriesThatAnEditWrites(t *testing.T) {
	const private = `{"memories":[{"text":"a"},{"text":"b"}]}`
	for edit, isRefused := range map[string]bool{`"private":` + private: true, `"x":1`: false} {
		loaded, err := loadFiles(t, forkScenario, `{"id":"ada",`+edit+`}`, "model.kind=openai",
			"model.openai={model: small, prompt: Hello, max_memories: 1}")
		require.NoError(t, err)
		agents, err := loaded.Edits.Apply([]world.Agent{{ID: "ada", Private: []byte(private)}}, false)
		require.NoError(t, err)
		if err := loaded.Edits.ValidatePrivateStates(loaded.Spec, agents); isRefused {
			assert.ErrorContains(t, err, `agents.jsonl:1: agent "ada": the first step would drop`)
		} else {
			assert.NoError(t, err)
		}
	}
}
