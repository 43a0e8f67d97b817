package dashboard

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"
)

var dashboardURLPattern = regexp.MustCompile(`http://\S+#token=\S+`)

// writeScenario returns a directory that holds demo.yaml.
func writeScenario(t *testing.T, model *model) string {
	var lines []byte
	for _, agent := range agents {
		lines = fmt.Appendf(lines, `{"id":%q,"x":%d,"y":%d}`+"\n", agent.ID, agent.Position.X, agent.Position.Y)
	}
	directory, text := t.TempDir(), fmt.Appendf(nil, scenarioFormat, "{file: agents.jsonl}", model.url)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "agents.jsonl"), lines, 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "demo.yaml"), text, 0o600))
	return directory
}

// startCommand returns once the command has printed the dashboard's URL.
func startCommand(t *testing.T, directory string, arguments ...string) (command *exec.Cmd, url string) {
	command = exec.CommandContext(t.Context(), getBinary(t), arguments...)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	command.Dir, command.Stderr, command.Env = directory, command.Stdout, append(os.Environ(), "OUTSTEP_TOKEN=")
	require.NoError(t, command.Start())
	var lines string
	for scanner := bufio.NewScanner(output); url == ""; url = dashboardURLPattern.FindString(lines) {
		require.True(t, scanner.Scan(), lines)
		lines += scanner.Text() + "\n"
	}
	go func() { _, _ = io.Copy(io.Discard, output) }()
	return command, url
}

func TestThePageShowsThePauseAndCompletionThatEndALocalRun(t *testing.T) {
	t.Parallel()
	page, model := startBrowser(t), startModel(t)
	directory := writeScenario(t, model)
	command, url := startCommand(t, directory, "run", "demo.yaml", "--workers=1")
	page.runActions(chromedp.Navigate(url))
	page.waitForText("#progress-text", heldProgress)
	exit := make(chan error, 1)
	go func() { exit <- command.Wait() }()
	for hasExited := false; !hasExited; {
		select {
		case model.heldStatuses <- http.StatusOK:
		case err := <-exit:
			require.EqualError(t, err, "exit status 1")
			hasExited = true
		}
	}
	page.waitForText("#connection-error", "does not answer")
	require.Equal(t, "paused", page.getText("#state"))
	require.Contains(t, page.getText("#run-error"), " invalid responses")
	require.Contains(t, page.getText("#run-error"), "Rejected response: "+markupID)

	command, resumedURL := startCommand(t, directory, "run", "demo.yaml", "--workers=1")
	require.Equal(t, url, resumedURL)
	page.waitUntilEmpty("#connection-error")
	page.evaluateScript(t, `Object.defineProperty(document, "hidden", {value: true})`)
	close(model.heldStatuses)
	require.NoError(t, command.Wait())
	page.waitForText("#connection-error", "outstep dashboard")
	require.Equal(t, "completed", page.getText("#state"))
	require.Contains(t, page.getText("#progress-text"), "30 of 30")
	require.NotContains(t, page.getText("#map-label"), "Live")
}

func TestAnInterruptedLocalRunIsNotShownAsRunning(t *testing.T) {
	t.Parallel()
	page, model := startBrowser(t), startModel(t)
	directory := writeScenario(t, model)
	command, url := startCommand(t, directory, "run", "demo.yaml", "--workers=1")
	page.runActions(chromedp.Navigate(url))
	page.waitForText("#progress-text", heldProgress)
	require.NoError(t, command.Process.Signal(os.Interrupt))
	page.waitForText("#figures", "100%1 of 1")
	page.waitForText("#state", "draining")
	close(model.heldStatuses)
	require.EqualError(t, command.Wait(), "exit status 1")
	page.waitForText("#connection-error", "If outstep run has exited")
	require.Equal(t, "no workers", page.getText("#state"))

	command, _ = startCommand(t, directory, "dashboard")
	page.waitUntilEmpty("#connection-error")
	page.waitForText("#run-error", "No worker is connected")
	require.NotContains(t, page.getText("#map-label"), "Live")
	require.NoError(t, command.Process.Signal(os.Interrupt))
	require.NoError(t, command.Wait())
}
