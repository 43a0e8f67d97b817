//go:build linux

package cluster

import (
	"net/http"

	"outstep/test/faults/history"
	"outstep/test/faults/observer"
)

// Description is the response to GET /v1/cluster.
type Description struct {
	Shards []struct {
		Leader int   `json:"leader"`
		Voters []int `json:"voters"`
	} `json:"shards"`
	WorkerCount int `json:"worker_count"`
}

// FetchPath returns status code 0 if the server does not respond.
func (process *Process) FetchPath(path string) (statusCode int, body []byte) {
	statusCode, body, err := observer.FetchPath(process.cluster.t.Context(), process.GetAddress(), path)
	if err != nil {
		return 0, nil
	}
	return statusCode, body
}

// IsReady reports whether the server answers /readyz with 200.
func (process *Process) IsReady() bool {
	statusCode, _ := process.FetchPath("/readyz")
	return statusCode == http.StatusOK
}

// WaitUntilReady waits until every active server is ready, every worker is connected,
// and every shard has a leader and all its voters.
func (cluster *Cluster) WaitUntilReady() Description {
	cluster.t.Helper()
	servers := cluster.GetActiveServers()
	for _, server := range servers {
		cluster.WaitUntil(server.Name+" is ready", func() bool {
			cluster.RequireAllRunning()
			return server.IsReady()
		})
	}
	var description Description
	cluster.WaitUntil("/v1/cluster lists every leader, voter and worker", func() bool {
		statusCode, body := servers[0].FetchPath("/v1/cluster")
		isComplete := statusCode == http.StatusOK && history.DecodeJSON(body, &description) == nil
		for _, shard := range description.Shards {
			isComplete = isComplete && shard.Leader != 0 && len(shard.Voters) == cluster.getVoterCount()
		}
		return isComplete && description.WorkerCount == cluster.countWorkers()
	})
	return description
}

func (cluster *Cluster) countWorkers() int {
	if cluster.config.SweepBinary != "" {
		return len(cluster.Workers) * cluster.config.SlotCount
	}
	return len(cluster.Workers)
}

// FindReplicas waits until the cluster is ready and returns the replicas of shard.
// The leader of shard 0 is the coordinator.
func (cluster *Cluster) FindReplicas(shard int) (leader *Process, followers []*Process) {
	cluster.t.Helper()
	route := cluster.WaitUntilReady().Shards[shard]
	for _, voter := range route.Voters {
		if voter != route.Leader {
			followers = append(followers, cluster.Servers[voter-1])
		}
	}
	cluster.config.LogEvent("shard %d has leader %d and voters %v", shard, route.Leader, route.Voters)
	return cluster.Servers[route.Leader-1], followers
}
