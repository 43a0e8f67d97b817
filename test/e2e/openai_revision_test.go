package e2e

import (
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/test/fixtures/longtest"
	"outstep/test/fixtures/loopback"
	"outstep/test/openaitest"
)

func TestARunAndItsForksKeepTheRevisionOfTheAdapter(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	var mutex sync.Mutex
	cacheKeysByPrompt := map[string]string{}
	mock := loopback.NewServer(openaitest.NewHandler(func(writer http.ResponseWriter, request *openaitest.Request) {
		mutex.Lock()
		defer mutex.Unlock()
		cacheKeysByPrompt[request.Messages[1].Content] = request.PromptCacheKey
		openaitest.WriteCompletion(writer, `{"remember":"note"}`, "stop")
	}))
	defer mock.Close()
	directory, dataDirectory := t.TempDir(), t.TempDir()
	writeFile(t, directory, "agents.csv", "id,x,y,sick\na,1,1,FALSE\nb,1,1,FALSE\n")
	scenario := `{seed: 1, steps: 2, world: {width: 9, height: 9}, radius: 1, max_speed: 1, AGENTS,
  model: {kind: openai, url: "` + mock.URL + `/v1", openai: {model: small, max_memories: 4,
  prompt: "{{.Agent.ID}}{{.Step}} {{len .Memories}}{{if .Agent.Private.sick}} sick{{end}}"}}}`
	startRun := func(runID, agents string, overrides ...string) *process {
		path := writeFile(t, directory, runID+".yaml", strings.Replace(scenario, "AGENTS", agents, 1))
		arguments := []string{"run", path, "--data-dir", dataDirectory, "--workers", "1"}
		for _, override := range overrides {
			arguments = append(arguments, "--set", override)
		}
		return startOutstep(t, arguments...)
	}
	const agents = "agents: {file: agents.csv, columns: {private: [sick]}}"
	startRun("town", agents).requireExit(2, "would count as true")
	startRun("town", agents, "model.openai.revision=0").requireExit(0)
	startRun("town", agents, "steps=6", "model.openai.prompt_cache_key=true").requireExit(0)
	runOutstep(t, "plan", filepath.Join(directory, "town.yaml"), "--run-id", "town", "--data-dir", dataDirectory)
	startRun("fork", "from: {run: town, step: 1, reuse: true}", "steps=7").requireExit(0)

	mutex.Lock()
	defer mutex.Unlock()
	require.Len(t, cacheKeysByPrompt, 2*7)
	key := cacheKeysByPrompt["a3 2 sick"]
	require.NotContains(t, []string{"", cacheKeysByPrompt["b3 2 sick"]}, key)
	require.Subset(t, cacheKeysByPrompt, map[string]string{"a2 1 sick": "", "a6 4 sick": key, "a7 4 sick": ""})
}
