package model

import (
	"sync/atomic"

	"outstep/internal/worker/model/openai"
)

// endpoint is one URL of a model service.
type endpoint struct {
	credentials
	// servesCompletions is true for kind openai.
	servesCompletions bool
	// hasPermanentError is set while the latest attempt to connect failed for a reason that no retry removes.
	hasPermanentError atomic.Bool
	contexts          openai.ContextWindows
}
