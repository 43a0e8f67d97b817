package api

// ScrubRequest is the body of POST /v1/cluster/scrub. The first request with an ID starts a pass over every replica,
// and its repetitions return the progress. Without one for 10 s, the pass continues at the background rate.
type ScrubRequest struct {
	// ID is random, and not 0.
	ID uint64 `json:"id,string"`
	// IsFast removes the pauses with which the pass yields to running runs.
	IsFast bool `json:"fast"`
}

// ScrubProgress is the response to a ScrubRequest.
type ScrubProgress struct {
	// IsDone means that no server that answers has anything left to do.
	IsDone               bool   `json:"done"`
	ReplicaCount         int    `json:"replica_count"`
	VerifiedReplicaCount int    `json:"verified_replica_count"`
	VerifiedBytes        uint64 `json:"verified_bytes"`
	ShardCount           int    `json:"shard_count"`
	ComparedShardCount   int    `json:"compared_shard_count"`
	// ComparedBytes counts uncompressed bytes, on one replica of each shard.
	ComparedBytes uint64 `json:"compared_bytes"`
	// ChangingRangeCount is always 0: a digest also covers the steps that runs are writing.
	ChangingRangeCount uint64 `json:"changing_range_count"`
	// Findings has a sentence for each corrupt replica, and Omissions one for each part that could not be checked.
	Findings  []string `json:"findings"`
	Omissions []string `json:"omissions"`
}

// CorruptReplica describes a replica that has not been repaired yet.
type CorruptReplica struct {
	ServerID uint64 `json:"server_id"`
	Cause    string `json:"cause"`
}
