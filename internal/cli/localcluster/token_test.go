package localcluster

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGeneratedTokenIsReusedOnlyWhileItsFileIsPrivateAndComplete(t *testing.T) {
	config := Config{Directory: t.TempDir(), GenerateToken: true}
	path := filepath.Join(config.Directory, tokenName)
	startAndGetToken := func() string {
		cluster := startTestCluster(t, config)
		defer cluster.Kill()
		attachment, err := Attach(t.Context(), config)
		require.NoError(t, err)
		defer attachment.Close(t.Context())
		require.Equal(t, cluster.GeneratedToken, attachment.GeneratedToken)
		return cluster.GeneratedToken
	}
	first := startAndGetToken()
	require.Len(t, first, 26)
	require.Equal(t, first, startAndGetToken())

	require.NoError(t, os.Chmod(path, 0o644))
	require.NotEqual(t, first, startAndGetToken())
	require.NoError(t, os.Truncate(path, 5))
	require.Len(t, startAndGetToken(), 26)

	config.GenerateToken = false
	require.Empty(t, startAndGetToken())
}
