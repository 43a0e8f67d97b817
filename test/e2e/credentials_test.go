package e2e

import (
	"archive/zip"
	"bytes"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/cli/localcluster"
	"outstep/test/fixtures/longtest"
)

// secretPrefix begins each credential, also those in testdata/format-2-credentials.zip.
const secretPrefix = "hunter2"

// startProtectedModel returns a model whose url has the password and key that it demands.
func startProtectedModel(t *testing.T, respond func(*call)) *mockModel {
	const password, key = secretPrefix + "-new-password", secretPrefix + "-new-key"
	model := startModel(t, func(call *call) {
		if _, actual, _ := call.request.BasicAuth(); actual != password || call.request.URL.RawQuery != "key="+key {
			call.sendResponse(http.StatusUnauthorized, "")
			return
		}
		respond(call)
	})
	model.url = strings.Replace(model.url, "//", "//ada:"+password+"@", 1) + "?key=" + key
	return model
}

func requireNoFileContains(t *testing.T, directory, text string) {
	require.NoError(t, filepath.WalkDir(directory, func(path string, _ fs.DirEntry, _ error) error {
		content, _ := os.ReadFile(path) // empty for a directory, or a file that a server has just removed
		require.False(t, bytes.Contains(content, []byte(text)), path)
		return nil
	}))
}

func TestRunGivesURLCredentialsOnlyToItsWorkers(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	model := startProtectedModel(t, func(call *call) {
		if call.Step == 1 {
			respondIdle(call)
			return
		}
		call.sendResponse(http.StatusBadRequest, "cannot serve "+call.request.RequestURI)
	})
	directory := t.TempDir()
	command := startOutstep(t, "run", model.writeScenario(t, 2, buildAgentLines(1)...), "--data-dir", directory)
	stdout := command.requireExit(1, "step 2", "cannot serve /step?key=[redacted]")
	require.NotContains(t, stdout+command.stderr.String(), secretPrefix)
	requireNoFileContains(t, directory, secretPrefix)
}

func TestANamedURLIsSavedNowhere(t *testing.T) {
	t.Parallel()
	model := startModel(t, func(call *call) {
		call.sendResponse(http.StatusNotFound, "cannot serve "+call.request.RequestURI)
	})
	directory := t.TempDir()
	command := newOutstepCommand(t, "run", model.writeScenario(t, 1, buildAgentLines(1)...), "--data-dir", directory,
		"--workers", "1", "--set", "model.url=worker://agents")
	command.Env = append(command.Environ(), "OUTSTEP_MODEL_URL=agents="+model.url+"/"+secretPrefix)
	started := startProcess(t, command)
	stdout := started.requireExit(1, "HTTP 404 from worker://agents: cannot serve")
	require.Equal(t, "/step/"+secretPrefix, model.getCalls()[0].request.RequestURI)
	require.NotContains(t, stdout+started.stderr.String(), secretPrefix)
	requireNoFileContains(t, directory, secretPrefix)
}

func TestSubmitRefusesURLCredentials(t *testing.T) {
	t.Parallel()
	scenarioPath := startProtectedModel(t, respondIdle).writeScenario(t, 1, buildAgentLines(1)...)
	command := getSharedCluster(t, 1).startCommand(t, "submit", scenarioPath, "--run-id", "credentials")
	command.requireExit(2, "OUTSTEP_MODEL_URL")
	require.NotContains(t, command.stderr.String(), secretPrefix)
}

// The archive is a released data directory with the paused run "town". It must never be regenerated.
func TestReleasedRunHidesItsURLCredentialsAndResumes(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	archive, err := zip.OpenReader("testdata/format-2-credentials.zip")
	require.NoError(t, err)
	defer archive.Close()
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, archive))

	started, err := localcluster.Start(t.Context(), localcluster.Config{Directory: directory})
	require.NoError(t, err)
	t.Run("workers without credentials", func(t *testing.T) {
		defer started.Kill()
		released := &run{t, &cluster{Cluster: started}, "town"}
		require.Regexp(t, `"http://REDACTED@[0-9.:]+/step\?key=REDACTED"`, released.fetchBody("/spec"))
		require.NoError(t, started.StartWorkers(t.Context(), 1, 1))
		model := startProtectedModel(t, respondIdle)
		scenarioPath := model.writeScenario(t, 3, buildAgentLines(1)...)
		_, address, _ := strings.Cut(model.url, "@")
		address, _, _ = strings.Cut(address, "?")
		released.startSubmit(scenarioPath,
			"--set", "model.url=http://REDACTED@"+address, "--set", "model.budget.calls=9").requireExit(0)
		released.runCommand("resume")
		released.startCommand("wait").requireExit(1, "needs credentials", "OUTSTEP_MODEL_URL")
		require.Empty(t, model.getCalls())
	})

	model := startProtectedModel(t, respondIdle)
	runOutstep(t, "run", model.writeScenario(t, 3, buildAgentLines(1)...), "--data-dir", directory,
		"--set", "model.budget.calls=9")
	require.Len(t, model.getCalls(), 2)
	requireNoFileContains(t, directory, secretPrefix+"-new")
}
