package e2e

import (
	"net/http"
	"strings"
	"syscall"
	"testing"

	"github.com/creack/pty"
	"github.com/stretchr/testify/require"
)

// startOnTerminal starts a command for the run whose standard input is a terminal, on which input is typed.
func (run *run) startOnTerminal(input string, arguments ...string) *process {
	controller, terminal, err := pty.Open()
	require.NoError(run.t, err)
	run.t.Cleanup(func() { controller.Close() })
	defer terminal.Close()
	_, err = controller.WriteString(input)
	require.NoError(run.t, err)
	servers := strings.Join(run.cluster.GetServerAddresses(), ",")
	command := newOutstepCommand(run.t, append(arguments, run.id, "--servers", servers)...)
	command.Stdin = terminal
	return startProcess(run.t, command)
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
