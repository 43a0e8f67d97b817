package api

// WorkerList is the response to GET /v1/cluster/workers.
type WorkerList struct {
	Workers []Worker `json:"workers"`
}

// Worker describes a connected worker. Its counts begin again whenever it reconnects, as at a failover.
type Worker struct {
	Name           string `json:"name"`
	Release        string `json:"release"`
	IsDraining     bool   `json:"draining"`
	SlotCount      int32  `json:"slot_count"`
	BusySlotCount  int32  `json:"busy_slot_count"`
	SuccessCount   int64  `json:"success_count"`
	FailureCount   int64  `json:"failure_count"`
	RejectionCount int64  `json:"rejection_count"`
	// MeanLatencySeconds covers about the latest 64 successful calls, and is 0 before the first.
	MeanLatencySeconds float64 `json:"mean_latency_seconds"`
	LastError          string  `json:"last_error"`
}
