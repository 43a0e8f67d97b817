//go:build linux

package knownbugs

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/test/faults/cluster"
	"outstep/test/fixtures/knownbug"
	"outstep/test/fixtures/longtest"
)

// startServersWithRun returns a cluster without workers, whose run "town" has the keys of overrides.
func startServersWithRun(t *testing.T, overrides object) *testCluster {
	c := startServers(t, cluster.Config{})
	scenario := buildScenario(buildAgents(1, nil), 2000, object{"kind": "http", "url": cluster.ModelURL})
	c.submitRun("town", scenario.mergeKeys(overrides))
	return c
}

// sendRawRequest returns a connection that stays open until the test ends.
func sendRawRequest(t *testing.T, server *cluster.Process, head string) net.Conn {
	connection, err := net.Dial("tcp", server.GetAddress())
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	_, err = fmt.Fprintf(connection, "%s\r\nHost: %s\r\n\r\n", head, server.GetAddress())
	require.NoError(t, err)
	return connection
}

// HTTP/1.0 cannot signal that a response was aborted.
func TestBackupRefusesHTTP10(t *testing.T) {
	c := startServersWithRun(t, nil)
	statusCode := 0
	c.WaitUntil("the backup is served or refused", func() bool {
		connection := sendRawRequest(t, c.Servers[0], "GET /v1/runs/town/backup HTTP/1.0")
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		require.NoError(t, err)
		statusCode = response.StatusCode
		return statusCode == http.StatusOK || statusCode == http.StatusBadRequest
	})
	require.Equal(t, http.StatusBadRequest, statusCode)
}

func TestMisspelledQueryParameterIsRefused(t *testing.T) {
	c := startServersWithRun(t, nil)
	require.NotEqual(t, http.StatusOK, pollStatusCode(c.Servers[0], "/v1/runs/town/map?stpe=5"))
}

func TestWaitingReadsDoNotEachHoldTheRunsSettings(t *testing.T) {
	longtest.SkipIfShort(t)
	// Each lookup leaves a spec as garbage. With fewer reads, the heap ballast would permit more than limitMiB.
	const readCount = 1500
	var changes []object // 0.9 MiB in all
	for index := range 900 {
		changes = append(changes, object{"step": index + 1, "params": generateText(1000)})
	}
	server := startServersWithRun(t, object{"param_changes": changes}).Servers[0]
	limitMiB := server.GetResidentMiB() + 0.4*readCount
	for range readCount {
		sendRawRequest(t, server, "GET /v1/runs/town/agents/a0/steps/9?wait=1m HTTP/1.1")
		server.FetchPath("/v1/runs/town/agents") // This lookup limits the rate to that of the server.
	}
	require.LessOrEqual(t, server.GetPeakResidentMiB(), limitMiB, "peak memory in MiB")
}

func TestRepeatedHTTPResumeKeepsThePauseStep(t *testing.T) {
	c := startServers(t, cluster.Config{})
	c.submitRun("town", buildScenario(buildAgents(1, nil), 6, startModel(t, respondRandomly).buildHTTPSettings(nil)))
	c.runCommand("pause", "town")
	c.runCommand("pause", "town", "--at-step", "3")
	c.StartWorkers(1)
	var status runStatus
	for range 2 {
		c.WaitUntil("the resume is answered", func() bool {
			response, err := http.Post("http://"+c.Servers[0].GetAddress()+"/v1/runs/town/resume", "", nil)
			require.NoError(t, err)
			defer response.Body.Close()
			return response.StatusCode != http.StatusServiceUnavailable
		})
		status = c.waitForStop("town")
	}
	require.Equal(knownbug.ExpectFailure(t), 3, status.MinStep)
}
