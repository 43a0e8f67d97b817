package e2e

import (
	"net/http"
	"strings"
	"syscall"
	"testing"

	"github.com/creack/pty"
	"github.com/stretchr/testify/require"
)

// startOnTerminal starts a command whose standard input is a terminal, on which input is typed.
func startOnTerminal(t *testing.T, input string, arguments ...string) *process {
	controller, terminal, err := pty.Open()
	require.NoError(t, err)
	t.Cleanup(func() { controller.Close() })
	defer terminal.Close()
	_, err = controller.WriteString(input)
	require.NoError(t, err)
	command := newOutstepCommand(t, arguments...)
	command.Stdin = terminal
	return startProcess(t, command)
}

func (run *run) startOnTerminal(input string, arguments ...string) *process {
	servers := strings.Join(run.cluster.GetServerAddresses(), ",")
	return startOnTerminal(run.t, input, append(arguments, run.id, "--servers", servers)...)
}

func TestCancelAndDeleteAskForConfirmationOnATerminal(t *testing.T) {
	t.Parallel()
	path := startModel(t, respondIdle).writeScenario(t, 1_000_000, buildAgentLines(1)...)
	run := getSharedCluster(t, 1).submitRun(t, path, "--set", "model.max_calls_per_second=1")
	const endOfFile = "\x04"
	for _, action := range []string{"cancel", "delete"} {
		for _, input := range []string{"n\n", "\n", endOfFile} {
			run.startOnTerminal(input, action).requireExit(1, "[y/N]", "nothing was changed")
		}
	}
	interrupted := run.startOnTerminal("", "delete")
	interrupted.waitForOutput(`y/N`)
	interrupted.signalGroup(syscall.SIGINT)
	interrupted.requireExit(1, "from: {run:", "interrupted")
	require.Equal(t, "running", run.getStatus().State)

	run.startOnTerminal("", "cancel", "--yes").requireExit(0)
	require.Equal(t, "canceled", run.getStatus().State)
	run.startOnTerminal("Y\n", "delete").requireExit(0)
	run.requireHTTPError("", http.StatusNotFound, "not_found")
}
