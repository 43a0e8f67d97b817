package e2e

import (
	"net/http"
	"testing"

	"outstep/test/fixtures/loopback"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestCommandsSendNothingWithAnEffectToAServerOfAnotherVersion(t *testing.T) {
	t.Parallel()
	path := startModel(t, respondIdle).writeScenario(t, 1, sleeperAgents...)
	for _, version := range [][]string{nil, {"999"}} {
		server := loopback.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			assert.Equal(t, http.MethodGet, request.Method)
			writer.Header()["Outstep-Api-Version"] = version
			writer.Header().Set("Cache-Control", "no-store")
			_, _ = writer.Write([]byte("{}"))
		}))
		t.Cleanup(server.Close)
		servers := "--servers=" + server.Listener.Addr().String()
		startOutstep(t, "submit", path, servers).requireExit(2, "version mismatch")
		startOutstep(t, "cluster", "set-replicas", "3", servers).requireExit(2, "version mismatch")
		startOutstep(t, "verify", "town", servers).requireExit(1, "version mismatch")
		startOutstep(t, "pause", "town", "--at-step=5", servers).requireExit(1, "version mismatch")
	}
}

func TestServersRefuseCommandsOfOtherVersionsButNoPlainClient(t *testing.T) {
	t.Parallel()
	run := getSharedCluster(t, 1).submitRun(t, startModel(t, respondIdle).writeScenario(t, 1, sleeperAgents...))
	runURL := "http://" + run.cluster.GetServerAddresses()[0] + "/v1/runs/" + run.id
	uid, prefer := parseJSON[struct{ UID string }](t, run.fetchBody("")).UID, []string{"processing"}
	for _, testCase := range []struct {
		query    string
		header   http.Header
		expected int
	}{
		{"?uid=", http.Header{"Prefer": prefer}, http.StatusBadRequest},
		{"", http.Header{"Outstep-Api-Version": {"999"}}, http.StatusBadRequest},
		{"?uid=", http.Header{}, http.StatusOK},
		{"", http.Header{"Prefer": prefer}, http.StatusOK},
		{"?uid=" + uid, http.Header{"Prefer": prefer}, http.StatusOK},
		{"?uid=", http.Header{"Prefer": prefer, "User-Agent": {"curl/8"}}, http.StatusOK},
	} {
		status, body := fetchURL(t, http.DefaultTransport, runURL+testCase.query, testCase.header)
		require.Equal(t, testCase.expected, status, "%+v: %s", testCase, body)
	}
}
