package e2e

import (
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"outstep/internal/cli/localcluster"

	"github.com/stretchr/testify/require"
)

// waitForDashboard returns the HOST:PORT and the generated token in the printed URL.
func (process *process) waitForDashboard() (address, token string) {
	process.t.Helper()
	return process.waitForOutput(`http://([^/\s]+)/\S*#token=`), process.waitForOutput(`#token=(\w+)\n`)
}

func fetchRunListStatus(t *testing.T, address, token string) int {
	header := http.Header{"Authorization": {"Bearer " + token}}
	status, _ := fetchURL(t, http.DefaultTransport, "http://"+address+"/v1/runs", header)
	return status
}

func TestRunAndDashboardRequireAGeneratedToken(t *testing.T) {
	local := startLocalRun(t)
	servers, err := os.ReadFile(filepath.Join(local.directory, "servers"))
	require.NoError(t, err)
	for server := range strings.SplitSeq(string(servers), ",") {
		require.Equal(t, http.StatusUnauthorized, fetchRunListStatus(t, server, ""))
	}
	address, token := local.waitForDashboard()
	require.Equal(t, http.StatusOK, fetchRunListStatus(t, address, token))
	startOutstep(t, "delete", "town", "--servers", address).requireExit(1, "token")

	tokenPath := filepath.Join(local.directory, "generated-token")
	info, err := os.Stat(tokenPath)
	require.NoError(t, err)
	require.Equal(t, fs.FileMode(0o600), info.Mode())
	runOutstep(t, "status", "town", "--servers", address, "--token-file", tokenPath)
	command := newOutstepCommand(t, "status", "town", "--data-dir", local.directory)
	command.Env = append(command.Environ(), "OUTSTEP_TOKEN=of-another-cluster")
	startProcess(t, command).requireExit(0)

	for _, processIDs := range local.listChildren() {
		commandLine, err := exec.Command("ps", "-ww", "-o", "args=", "-p", strconv.Itoa(processIDs[0])).Output()
		require.NoError(t, err)
		require.NotContains(t, string(commandLine), token)
	}
	close(local.release)
	require.NotContains(t, local.requireExit(0)+readLogs(t, local.directory), token)

	address, token = startOutstep(t, "dashboard", "--data-dir", local.directory).waitForDashboard()
	require.Equal(t, http.StatusUnauthorized, fetchRunListStatus(t, address, ""))
	require.Equal(t, http.StatusOK, fetchRunListStatus(t, address, token))
}

func TestBenchRequiresAGeneratedToken(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	path := writeFile(t, directory, "town.yaml", `{seed: 1, steps: 1000, world: {width: 5000, height: 5000},
  radius: 500, max_speed: 100, agents: {generate: {count: 2}}, model: {kind: stub}}`)
	bench := startOutstep(t, "bench", path, "--workers", "1", "--temp-dir", directory)
	require.Equal(t, http.StatusUnauthorized, fetchRunListStatus(t, bench.waitForOutput(`127\.0\.0\.1:\d+`), ""))
	bench.signalGroup(syscall.SIGINT)
	bench.requireExit(1)
}

func TestWorkerWithModelCredentialsRefusesAClusterWithoutAToken(t *testing.T) {
	t.Parallel()
	model, servers := startModel(t, respondIdle), startCluster(t, localcluster.Config{})
	servers.submitRun(t, model.writeScenario(t, 1, buildAgentLines(1)...))
	startWorker := func(token string) *process {
		command := newOutstepCommand(t, "worker", "--servers", strings.Join(servers.GetServerAddresses(), ","))
		command.Env = append(command.Environ(), "OUTSTEP_MODEL_URL="+model.url+"?key=secret", "OUTSTEP_TOKEN="+token)
		return startProcess(t, command)
	}
	for _, token := range []string{"", testToken} {
		startWorker(token).requireExit(2, "model credentials", "OUTSTEP_TOKEN")
	}
	require.Empty(t, model.getCalls())
}

func readLogs(t *testing.T, directory string) (text string) {
	paths, err := filepath.Glob(filepath.Join(directory, "logs", "*"))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		log, err := os.ReadFile(path)
		require.NoError(t, err)
		text += string(log)
	}
	return text
}
