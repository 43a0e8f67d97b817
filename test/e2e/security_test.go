package e2e

import (
	"crypto/x509"
	"encoding/pem"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const testToken = "0123456789abcdef0123456789abcdef"

func TestRunWithTLSAndAToken(t *testing.T) {
	t.Parallel()
	// Only httptest's self-signed certificate for 127.0.0.1 is needed, and a client that trusts it.
	certificateSource := httptest.NewTLSServer(nil)
	defer certificateSource.Close()
	key, err := x509.MarshalPKCS8PrivateKey(certificateSource.TLS.Certificates[0].PrivateKey)
	require.NoError(t, err)
	directory := t.TempDir()
	certificatePath := writeFile(t, directory, "cert.pem",
		string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateSource.Certificate().Raw})))
	keyPath := writeFile(t, directory, "key.pem",
		string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})))
	tokenPath := writeFile(t, directory, "token", testToken+"\r\n")

	release := make(chan struct{})
	model := startBlockingModel(t, 2, release)
	local := startOutstep(t, "run", model.writeScenario(t, 2, buildAgentLines(3)...), "--data-dir", directory,
		"--shards", "3",
		"--token-file", tokenPath, "--tls-cert", certificatePath, "--tls-key", keyPath, "--tls-ca", certificatePath)
	address := local.waitForOutput(`https://([^/\s]+)`)
	model.waitForCalls(t, 6)

	for token, expectedStatus := range map[string]int{"": 401, strings.ToUpper(testToken): 401, testToken: 200} {
		status, body := fetchURL(t, certificateSource.Client().Transport, "https://"+address+"/v1/runs/town",
			http.Header{"Authorization": {"Bearer " + token}})
		require.Equal(t, expectedStatus, status)
		require.Equal(t, expectedStatus == 401, strings.Contains(body, `"code":"unauthenticated"`))
	}
	startOutstep(t, "cancel", "town", "--servers", address, "--tls-ca", certificatePath).requireExit(1, "token")
	command := newOutstepCommand(t, "export", "town", "--tls-ca", certificatePath)
	command.Env = append(command.Environ(), "OUTSTEP_TOKEN="+testToken, "OUTSTEP_SERVERS="+address)
	require.Equal(t, 6, strings.Count(startProcess(t, command).requireExit(0), "\n"))

	close(release)
	output := local.requireExit(0) + local.stderr.String()
	require.NotContains(t, output+readLogs(t, directory), testToken)
	require.Empty(t, model.getCalls()[0].request.Header.Get("Authorization"))
}

func TestListenersOffLoopbackNeedATokenAndEncryption(t *testing.T) {
	t.Parallel()
	addresses := getSharedCluster(t, 1).GetServerAddresses()
	tokenPath := writeFile(t, t.TempDir(), "token", testToken)
	for _, arguments := range [][]string{
		{"run", startModel(t, respondIdle).writeScenario(t, 1, buildAgentLines(1)...)},
		{"server", "--id", "1", "--data-dir", "data", "--peers", "1=" + addresses[0] + ",2=" + addresses[1] + ",3=" +
			addresses[2]},
	} {
		arguments = append(arguments, "--listen", "0.0.0.0:0")
		startOutstep(t, append(arguments, "--allow-plaintext")...).requireExit(2, "OUTSTEP_TOKEN")
		startOutstep(t, append(arguments, "--token-file", tokenPath)...).requireExit(2, "--allow-plaintext")
	}
}
