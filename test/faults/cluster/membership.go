//go:build linux

package cluster

import (
	"net/http"
	"slices"

	"outstep/test/faults/history"
)

// Health is the response to GET /v1/cluster/health.
type Health struct {
	Servers []ServerHealth `json:"servers"`
	Shards  []ShardHealth  `json:"shards"`
}

// ServerHealth is the state of one server.
type ServerHealth struct {
	ID         int  `json:"id"`
	IsUp       bool `json:"up"`
	IsDiskHung bool `json:"disk_hung"`
}

// ShardHealth has node ids.
type ShardHealth struct {
	Leader   int   `json:"leader"`
	Voters   []int `json:"voters"`
	Desired  []int `json:"desired"`
	IsMoving bool  `json:"moving"`
}

// WaitForHealth returns the server's view of the cluster.
func (process *Process) WaitForHealth() (health Health) {
	process.cluster.t.Helper()
	process.cluster.WaitUntil(process.Name+" reports the cluster's health", func() bool {
		statusCode, body := process.FetchPath("/v1/cluster/health")
		return statusCode == http.StatusOK && history.DecodeJSON(body, &health) == nil &&
			len(health.Shards) == process.cluster.config.ShardCount
	})
	return health
}

// CreateServer returns a stopped server with the next node id, whose --peers has only itself and peers.
// No other command line has its address, so it cannot be partitioned.
func (cluster *Cluster) CreateServer(peers ...*Process) *Process {
	server := cluster.appendServer()
	cluster.assignListenAddress(server)
	for _, peer := range peers {
		cluster.addServerLink(server, peer)
	}
	cluster.openServerLinks(server)
	return server
}

// Retire declares that servers have left for good. They need not run or be ready, but readers still query them.
func Retire(servers ...*Process) {
	for _, server := range servers {
		server.isRetired = true
	}
}

// Reactivate undoes Retire.
func (process *Process) Reactivate() { process.isRetired = false }

// GetActiveServers returns the servers that are neither retired nor excluded.
func (cluster *Cluster) GetActiveServers(excluded ...*Process) []*Process {
	return slices.DeleteFunc(slices.Clone(cluster.Servers),
		func(server *Process) bool { return server.isRetired || slices.Contains(excluded, server) })
}

// SetReplicaCount replaces Config.ReplicaCount.
func (cluster *Cluster) SetReplicaCount(count int) { cluster.config.ReplicaCount = count }

func (cluster *Cluster) getVoterCount() int {
	return min(cluster.config.ReplicaCount, len(cluster.GetActiveServers()))
}

// WaitUntilSettled waits until no shard is moving, each has all its voters on active servers, and no other active
// server has a directory for it. With zones, it does not require balance. Otherwise the servers' replica counts must
// differ by at most one, so no further move is due.
func (cluster *Cluster) WaitUntilSettled() (health Health) {
	cluster.t.Helper()
	servers := cluster.GetActiveServers()
	defer func() { cluster.config.LogEvent("the shards are %+v", health.Shards) }()
	cluster.WaitUntil("every replica is on an active server, and none has to move", func() bool {
		cluster.RequireAllRunning()
		health = servers[0].WaitForHealth()
		replicaCounts := make([]int, len(servers))
		for shardIndex, shard := range health.Shards {
			var holderIDs []int
			for index, server := range servers {
				if server.HasReplica(shardIndex) {
					holderIDs = append(holderIDs, server.ID)
					replicaCounts[index]++
				}
			}
			if shard.IsMoving || len(holderIDs) != cluster.getVoterCount() || !slices.Equal(holderIDs, shard.Voters) {
				return false
			}
		}
		return len(cluster.config.Zones) > 0 || slices.Max(replicaCounts)-slices.Min(replicaCounts) <= 1
	})
	cluster.WaitUntilReady()
	return health
}
