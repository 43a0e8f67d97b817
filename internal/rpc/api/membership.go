package api

import "time"

// The values of ClusterHealth.Status.
const (
	// HealthHealthy means that every active server is ready, and that every shard has its full redundancy.
	HealthHealthy  = "healthy"
	HealthDegraded = "degraded"
	// HealthUnavailable means that some shard cannot save steps.
	HealthUnavailable = "unavailable"
)

// The values of ServerHealth.State.
const (
	ServerActive          = "active"
	ServerDecommissioning = "decommissioning"
	ServerRemoved         = "removed"
)

// ServerAddress is the address at which the cluster knows a server.
type ServerAddress struct {
	ID      uint64 `json:"id"`
	Address string `json:"address"`
}

// ServerList is the response to GET /v1/cluster/servers.
type ServerList struct {
	// ServerID is the server that answered.
	ServerID uint64 `json:"server_id"`
	// ClusterID is 0 until that server has joined a cluster.
	ClusterID  uint64 `json:"cluster_id,string"`
	MapVersion uint64 `json:"map_version"`
	// LoopbackID is as in pb.Routing.
	LoopbackID uint64 `json:"loopback_id,string"`
	// HasLeader tells whether that server knows a leader of any shard.
	HasLeader bool `json:"has_leader"`
	// Servers omits the removed ones.
	Servers []ServerAddress `json:"servers"`
	// FormerAddresses has the addresses of the removed servers.
	FormerAddresses []string `json:"former_addresses"`
}

// InitResult is the response to POST /v1/cluster/init.
type InitResult struct {
	// IsCreated is false if the cluster existed before the request.
	IsCreated bool     `json:"created"`
	ClusterID uint64   `json:"cluster_id,string"`
	ServerIDs []uint64 `json:"servers"`
}

// MembershipChange is the body of POST /v1/cluster/membership.
type MembershipChange struct {
	Added             []ServerAddress `json:"add"`
	DecommissionedIDs []uint64        `json:"decommission"`
	// ReplicaCount is 0 to keep the count.
	ReplicaCount int32 `json:"replica_count"`
}

// MembershipResult is the response to a MembershipChange.
type MembershipResult struct {
	// MapVersion and every later version include the change.
	MapVersion uint64 `json:"map_version"`
}

// RecoveryRequest is the body of POST /v1/cluster/recover.
type RecoveryRequest struct {
	LostIDs []uint64 `json:"lost"`
	// DryRun is required, so that an omission cannot discard steps.
	DryRun *bool `json:"dry_run"`
}

// Recovery is the response to a RecoveryRequest.
type Recovery struct {
	// Shards have lost their majority.
	Shards []int32 `json:"shards"`
	// SourceIDs has, for each of Shards, the server from whose replica it continues, or 0 if it never had data.
	SourceIDs []uint64 `json:"sources"`
	// MemberIDs has the servers that remain in the cluster.
	MemberIDs []uint64 `json:"members"`
}

// ClusterHealth is the response to GET /v1/cluster/health: the view of server ServerID.
type ClusterHealth struct {
	Status string `json:"status"`
	// Problems is empty exactly if Status is HealthHealthy.
	Problems []string `json:"problems"`
	// ToleratedFailures is the minimum over the shards.
	ToleratedFailures   int            `json:"tolerated_failures"`
	ServerID            uint64         `json:"server_id"`
	MapVersion          uint64         `json:"map_version"`
	ReplicaCount        int            `json:"replica_count"`
	HealingDelaySeconds float64        `json:"healing_delay_seconds"`
	Servers             []ServerHealth `json:"servers"`
	Shards              []ShardHealth  `json:"shards"`
	// ArchiveAgeSeconds is 0 without an archive.
	ArchiveAgeSeconds float64 `json:"archive_age_seconds"`
}

// CountMovingShards returns the number of moves in progress.
func (health *ClusterHealth) CountMovingShards() (count int) {
	for _, shard := range health.Shards {
		if shard.IsMoving {
			count++
		}
	}
	return count
}

// GetScrubTime returns the oldest ScrubTime of the shards, or zero if one has none.
func (health *ClusterHealth) GetScrubTime() (oldest time.Time) {
	for index, shard := range health.Shards {
		if shard.ScrubTime == nil {
			return time.Time{}
		}
		if index == 0 || shard.ScrubTime.Before(oldest) {
			oldest = *shard.ScrubTime
		}
	}
	return oldest
}

// ServerHealth describes a server. The fields from IsReady on are zero unless it is heard directly.
type ServerHealth struct {
	ServerAddress
	Zone        string  `json:"zone"`
	State       string  `json:"state"`
	IsUp        bool    `json:"up"`
	DownSeconds float64 `json:"down_seconds"`
	// ReplicaCount includes the replicas that are moving to or from the server.
	ReplicaCount  int    `json:"replica_count"`
	LeaderCount   int    `json:"leader_count"`
	IsReady       bool   `json:"ready"`
	StoredBytes   uint64 `json:"stored_bytes"`
	FreeDiskBytes uint64 `json:"free_disk_bytes"`
	// IsDiskHung holds while disk I/O takes a second or more. IsUp is then false, unless most disks are as slow.
	IsDiskHung bool `json:"disk_hung"`
	// CorruptionCount is the number of times that the server has found corruption since it started.
	CorruptionCount uint64 `json:"corruption_count"`
}

// ShardHealth describes a shard. Leader is 0 while unknown.
type ShardHealth struct {
	ID     int      `json:"id"`
	Leader uint64   `json:"leader"`
	Voters []uint64 `json:"voters"`
	// DesiredIDs become the voters once the shard has stopped moving.
	DesiredIDs []uint64 `json:"desired"`
	IsMoving   bool     `json:"moving"`
	// ToleratedFailures is the number of further voters whose failure leaves a majority, or -1 without one.
	// A corrupt replica counts as failed.
	ToleratedFailures int              `json:"tolerated_failures"`
	CorruptReplicas   []CorruptReplica `json:"corrupt_replicas"`
	// Conflict, unless empty, says how the replicas differ in data of an earlier release.
	Conflict string `json:"conflict"`
	// ScrubTime is the earliest end of the last passes over the shard, or nil if some voter has had none.
	ScrubTime *time.Time `json:"scrub_time"`
}
