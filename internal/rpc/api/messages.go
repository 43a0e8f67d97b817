package api

import "outstep/internal/world"

// MaxTotalsStepCount is the most steps of one request for totals.
const MaxTotalsStepCount = 1000

// Message is a message between two agents.
type Message struct {
	To   string     `json:"to"`
	From string     `json:"from"`
	Step world.Step `json:"step"`
	// BodyJSON is text, so that no JSON library changes its bytes.
	BodyJSON string `json:"body_json"`
}

// Inbox is the response of GET /v1/runs/{run}/agents/{id}/inbox/{t}.
type Inbox struct {
	Messages []Message `json:"messages"`
}

// TotalsList is the response of GET /v1/runs/{run}/totals.
type TotalsList struct {
	// Totals has one element for each requested step.
	Totals []map[string]int64 `json:"totals"`
}
