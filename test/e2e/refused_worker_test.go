package e2e

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/cli/localcluster"
	"outstep/test/fixtures/longtest"
)

func TestAWorkerThatEveryServerRefusesExitsUnlessItHoldsAResult(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	directory := t.TempDir()
	tokenPath := writeFile(t, directory, "token", testToken)
	tokenFlag := "--token-file=" + writeFile(t, directory, "client-token", testToken)
	cluster := startCluster(t, localcluster.Config{SecurityFlags: []string{"--token-file=" + tokenPath}})
	release := make(chan struct{})
	model := startModel(t, func(call *call) {
		call.waitForRelease(release)
		respondWithChecksum(call)
	})
	run := cluster.submitRun(t, model.writeScenario(t, 1, buildAgentLines(1)...), tokenFlag)
	holder := cluster.startCommand(t, "worker", tokenFlag)
	model.waitForCalls(t, 1)
	for _, server := range cluster.Servers {
		server.Kill()
	}
	close(release)
	require.NoError(t, os.WriteFile(tokenPath, []byte("another-"+testToken), 0o600))
	for _, server := range cluster.Servers {
		require.NoError(t, server.Restart())
	}
	holder.waitForOutput("the token is missing or wrong")

	addresses := fmt.Sprint(strings.Join(cluster.GetServerAddresses(), ","), ",", reserveAddress(t))
	partlyRefused := startOutstep(t, "worker", "--servers", addresses, tokenFlag)
	partlyRefused.waitForOutput("the token is missing or wrong")
	for range 2 { // The second exit comes well after the other workers' timeouts.
		cluster.startCommand(t, "worker", tokenFlag).requireExit(1, "every server refuses this worker", "token")
	}
	require.False(t, partlyRefused.hasExited(), "a server that is down may accept it")
	require.False(t, holder.hasExited(), "it holds a result")

	require.NoError(t, os.WriteFile(tokenPath, []byte(testToken), 0o600))
	for _, server := range cluster.Servers {
		require.NoError(t, server.Restart())
	}
	run.runCommand("wait", tokenFlag)
}
