package server

import (
	"github.com/go-json-experiment/json"
	jsonv1 "github.com/go-json-experiment/json/v1"

	"outstep/internal/server/archive"
	"outstep/internal/server/coordinatorserver"
	"outstep/internal/storage/replica"
)

// Tuning lowers internal thresholds, so that a small test reaches the code that otherwise only a large run does.
// Each zero field selects its default. It is the value of the hidden flag --tuning, and no stable interface.
type Tuning struct {
	Coordinator coordinatorserver.Tuning
	Archive     archive.Tuning
	Replica     replica.Tuning
}

// Parse replaces the fields that the JSON object text names.
func (tuning *Tuning) Parse(text string) error {
	return json.Unmarshal([]byte(text), tuning, json.RejectUnknownMembers(true), jsonv1.FormatDurationAsNano(true))
}
