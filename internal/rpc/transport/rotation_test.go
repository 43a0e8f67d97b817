package transport

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"outstep/test/fixtures/certificates"
)

func waitForCode(t *testing.T, connection *Connection, expected codes.Code) {
	t.Helper()
	require.Eventually(t, func() bool { return status.Code(callNode(t, connection)[0]) == expected },
		time.Minute, 200*time.Millisecond)
}

func TestATokenChangesWithoutARestart(t *testing.T) {
	t.Parallel()
	writeTokens := func(path, content string) { require.NoError(t, os.WriteFile(path, []byte(content), 0o600)) }
	var server, worker Security
	serverPath, workerPath := filepath.Join(t.TempDir(), "server"), filepath.Join(t.TempDir(), "worker")
	writeTokens(serverPath, "old\n")
	writeTokens(workerPath, "\ufeffold\r\n")
	require.NoError(t, errors.Join(server.WatchTokenFile(serverPath), worker.WatchTokenFile(workerPath)))
	address := startNode(t, server, ampleLimits)
	connection := dialNode(t, address, worker, WorkerProtocol)
	require.NoError(t, errors.Join(callNode(t, connection)...))

	writeTokens(serverPath, "old\r\nnew\r\n")
	require.Eventually(t, func() bool { return server.IsAuthorized("Bearer new") }, time.Minute, 10*time.Millisecond)
	require.NoError(t, errors.Join(callNode(t, connection)...))
	derived := Security{Token: "new"}.restrictToRemoval(3).GetAuthorization()
	require.True(t, server.restrictToRemoval(3).IsAuthorized(derived))
	require.False(t, server.restrictToRemoval(3).IsAuthorized("Bearer new"))

	writeTokens(serverPath, "new\n")
	waitForCode(t, connection, codes.Unauthenticated)
	writeTokens(workerPath, "new\n")
	waitForCode(t, connection, codes.OK)

	for content, expected := range map[string]string{" \n": "is empty", "a b": "without spaces", "a\nb\nc": "3 lines"} {
		writeTokens(workerPath, content)
		require.ErrorContains(t, new(Security).WatchTokenFile(workerPath), expected)
	}
}

func TestCertificatesChangeWithoutARestart(t *testing.T) {
	t.Parallel()
	certFile, keyFile := certificates.WriteCertificate(t)
	newCertFile, newKeyFile := certificates.WriteCertificate(t)
	caFile, _ := certificates.WriteCertificate(t)
	address := startNode(t, Security{CertFile: certFile, KeyFile: keyFile}, ampleLimits)
	connection := dialNode(t, address, Security{CAFile: caFile}, WorkerProtocol)
	require.Equal(t, codes.Unavailable, status.Code(callNode(t, connection)[0]))

	// The call succeeds only once both ends have read their new files.
	newCertificate, err := os.ReadFile(newCertFile)
	require.NoError(t, err)
	require.NoError(t, errors.Join(
		os.WriteFile(caFile, newCertificate, 0o600), os.Rename(newCertFile, certFile), os.Rename(newKeyFile, keyFile)))
	waitForCode(t, connection, codes.OK)
}
