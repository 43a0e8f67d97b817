package e2e

import (
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"outstep/internal/cli/localcluster"
	"outstep/internal/rpc/api"
)

// postAction returns the status of the response, or 0 if there is none.
func (run *run) postAction(actionAndQuery string) int {
	url := "http://" + run.cluster.Servers[0].Address + "/v1/runs/" + run.id + "/" + actionAndQuery
	response, err := http.Post(url, "application/json", strings.NewReader("{}"))
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	return response.StatusCode
}

func TestControlRequestsWithAndWithoutAVersion(t *testing.T) {
	t.Parallel()
	model := startBlockingModel(t, 1, t.Context().Done())
	run := startCluster(t, localcluster.Config{}).submitRun(t, model.writeScenario(t, 3, buildAgentLines(1)...))
	version := parseJSON[api.ControlVersion](t, run.fetchBody("/control-version")).Version
	var requests sync.WaitGroup
	for range 16 {
		requests.Go(func() { assert.Equal(t, http.StatusOK, run.postAction("pause")) })
	}
	requests.Wait()
	require.Equal(t, http.StatusConflict, run.postAction(fmt.Sprint("resume?control_version=", version)))
	require.Equal(t, http.StatusBadRequest, run.postAction("resume?request_id=first"))
	for _, expected := range []string{"running", "paused"} {
		require.Equal(t, http.StatusOK, run.postAction("resume?request_id=1"))
		require.Equal(t, expected, run.getStatus().State)
		run.runCommand("pause")
	}
}

func TestFrozenServerDiscardsTheRequestsOfClientsThatHaveLeft(t *testing.T) {
	t.Parallel()
	model := startBlockingModel(t, 1, t.Context().Done())
	run := startCluster(t, localcluster.Config{}).submitRun(t, model.writeScenario(t, 3, buildAgentLines(1)...))
	leaderID := parseJSON[api.Cluster](t, func() string {
		_, body := run.cluster.fetchPath(t, "/v1/cluster")
		return body
	}()).Shards[0].Leader
	follower := run.cluster.Servers[int(leaderID)%len(run.cluster.Servers)]
	require.NoError(t, syscall.Kill(follower.GetPID(), syscall.SIGSTOP))
	require.NoError(t, unix.Waitid(unix.P_PID, follower.GetPID(), new(unix.Siginfo), unix.WSTOPPED, nil))
	for range 20 {
		connection, err := net.Dial("tcp", follower.Address)
		require.NoError(t, err)
		fmt.Fprintf(connection, "POST /v1/runs/%s/delete HTTP/1.1\r\nHost: %s\r\nContent-Length: 2\r\n\r\n{}",
			run.id, follower.Address)
		require.NoError(t, connection.Close())
	}
	require.NoError(t, syscall.Kill(follower.GetPID(), syscall.SIGCONT))
	time.Sleep(time.Second) // A slow machine can only hide a deletion.
	require.Contains(t, run.runCommand("status"), "running")
}
