package api

import "outstep/internal/world"

// OutputList is the response to GET /v1/runs/{run}/agents/{id}/outputs.
type OutputList struct {
	// Outputs covers consecutive steps, in ascending order, and ends at the agent's clock at the latest.
	Outputs []OutputEntry `json:"outputs"`
}

// OutputEntry describes one call, the initial state, or consecutive idle steps.
type OutputEntry struct {
	// Both are inclusive.
	FirstStep world.Step `json:"first_step"`
	LastStep  world.Step `json:"last_step"`
	IsIdle    bool       `json:"idle"`
	// Preview is the JSON text of the output, or if IsTruncated its beginning.
	Preview     string `json:"preview"`
	IsTruncated bool   `json:"truncated"`
}
