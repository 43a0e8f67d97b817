package api

import "outstep/internal/world"

// Rewind is the response to POST /v1/runs/{run}/rewind.
type Rewind struct {
	// Inconsistency says why the shards disagree. It is empty if they agree, and then nothing changes.
	Inconsistency string `json:"inconsistency"`
	// Step is the step to which every agent returns.
	Step           world.Step `json:"step"`
	DiscardedSteps int64      `json:"discarded_steps"`
}
