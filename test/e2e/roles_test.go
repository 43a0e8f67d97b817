package e2e

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/cli/localcluster"
)

func TestAccessTokensKeepTheirRolesAcrossRestartsUntilTheyAreRevoked(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{GenerateToken: true, WorkerCount: 1, SlotCount: 8})
	startAs := func(token string, arguments ...string) *process {
		return cluster.startCommand(t, append(arguments, "--token-file", writeFile(t, t.TempDir(), "token", token))...)
	}
	createToken := func(role string) string {
		output := startAs(cluster.GeneratedToken, "token", "create", "--role", role).requireExit(0)
		return strings.TrimSuffix(output, "\n")
	}
	reader, writer := createToken("read"), createToken("write")
	startAs(cluster.GeneratedToken, "token", "create", "--role", "cluster").requireExit(2, "read, input or write")
	model, _ := startGatedModel(t, 1)
	scenario := model.writeScenario(t, 20, buildAgentLines(3)...)
	startAs(reader, "submit", scenario).requireExit(1, "the role write, not read")
	startAs(writer, "submit", scenario).requireExit(0)
	startAs(writer, "token", "create", "--role", "read").requireExit(1, "the cluster's own token")
	worker := startAs(writer, "worker")
	worker.waitForOutput("(?i)(token)")
	require.NoError(t, worker.command.Process.Signal(syscall.SIGKILL))

	for _, server := range cluster.Servers {
		server.Kill()
	}
	for _, server := range cluster.Servers {
		require.NoError(t, server.Restart())
	}
	follower := startAs(reader, "export", "town", "--follow")
	waitUntil(t, "the follower has a step", func() bool { return follower.stdout.String() != "" })
	startAs(reader, "export", "town").requireExit(0)
	for range 2 {
		startAs(cluster.GeneratedToken, "token", "revoke", reader).requireExit(0)
	}
	follower.requireExit(1, "revoked")
	list := parseJSON[map[string][]map[string]string](t,
		startAs(cluster.GeneratedToken, "token", "list", "--json").requireExit(0))["tokens"]
	require.Len(t, list, 1)
	require.Contains(t, writer, list[0]["id"])
	startAs(writer, "cancel", "town").requireExit(0)

	secret := writer[strings.LastIndexByte(writer, '_'):]
	require.NoError(t, filepath.WalkDir(filepath.Dir(cluster.GetLogDirectory()),
		func(path string, _ fs.DirEntry, _ error) error {
			content, _ := os.ReadFile(path) // empty for a directory
			require.False(t, strings.Contains(string(content), secret), path)
			return nil
		}))
	getSharedCluster(t, 1).startCommand(t, "token", "create", "--role", "read").requireExit(2, "has no token")
}
