package scenario

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAgentsWithoutAUniqueColumnAreNumbered(t *testing.T) {
	load := func(name, content, keys string) (*Scenario, error) {
		directory := t.TempDir()
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
		text := strings.Replace(minimalScenario, "agents.jsonl", name+"\n  positions: random\n  "+keys, 1)
		return Parse(filepath.Join(directory, "town.yaml"), []byte(text))
	}
	const keys = "ids: row\n  columns: {public: [id], ignore: [age]}"
	for name, content := range map[string]string{
		"a.csv":   "age,id\n40,smith\n\n9,smith\n",
		"a.jsonl": `{"id":"smith"}` + "\n\n" + `{"id":"smith","age":9}`,
	} {
		_, err := load(name, content, "columns: {ignore: [age]}")
		require.ErrorContains(t, err, "set agents.ids: row", name)
		loaded, err := load(name, content, keys)
		require.NoError(t, err, name)
		require.Len(t, loaded.Agents, 2)
		for index, id := range []string{"1", "2"} {
			require.Equal(t, id, loaded.Agents[index].ID)
			require.Equal(t, `{"id":"smith"}`, string(loaded.Agents[index].Public))
		}
	}
	_, err := load("a.csv", "id,age\nsmith,40\nTotal,40\n", keys)
	require.ErrorContains(t, err, "seems to hold totals")
	_, err = load("a.json", `{"ada":{"id":"smith"}}`, keys)
	require.ErrorContains(t, err, "the file's keys are ids")
	_, err = load("a.csv", "age\n40\n", "ids: row\n  columns: {id: age}")
	require.ErrorContains(t, err, "cannot be combined")
}
