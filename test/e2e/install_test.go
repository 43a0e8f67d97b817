package e2e

import (
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBinaryFromAGitCloneRunsTheQuickstartElsewhere(t *testing.T) {
	t.Parallel()
	cloneDirectory, userDirectory := t.TempDir(), t.TempDir()
	if output, err := exec.Command("git", "clone", "--quiet", "../..", cloneDirectory).CombinedOutput(); err != nil {
		t.Skipf("the source tree cannot be cloned with git: %v: %s", err, output)
	}
	binary := filepath.Join(t.TempDir(), "outstep")
	output, err := exec.Command("go", "build", "-C", cloneDirectory, "-o", binary, "./cmd/outstep").CombinedOutput()
	require.NoError(t, err, "%s", output)
	startCommand := func(arguments ...string) *process {
		command := exec.Command(binary, arguments...)
		command.Dir = userDirectory
		return startProcess(t, command)
	}

	startCommand("init").requireExit(0, "outstep run quickstart.yaml")
	require.Contains(t, startCommand("run", "quickstart.yaml").requireExit(0), "completed")
	require.Contains(t, startCommand("verify", "quickstart", "--rerun", "--data-dir", "outstep-data").requireExit(0),
		"50,500 records")

	dashboard := startCommand("dashboard")
	address, token := dashboard.waitForDashboard()
	status, body := fetchURL(t, http.DefaultTransport, "http://"+address+"/v1/runs/quickstart/snapshots/100",
		http.Header{"Authorization": {"Bearer " + token}})
	require.Equal(t, http.StatusOK, status)
	require.Equal(t, 500, strings.Count(body, "\n"))
	require.Equal(t, body, startCommand("export", "quickstart", "--steps", "last").requireExit(0))
	dashboard.signalGroup(syscall.SIGINT)
	dashboard.requireExit(0)

	writeFile(t, userDirectory, "quickstart.yaml", "# edited")
	startCommand("init").requireExit(2, "quickstart.yaml", "exists")
}
