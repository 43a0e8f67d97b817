package relay

import (
	"context"
	"errors"
	"fmt"
	"time"

	"outstep/internal/pb"
	"outstep/internal/schedule/coordinator"
)

// These causes of a session's end keep their identity between a relay and the coordinator.
var (
	ErrDrained = errors.New("the worker is drained")
	ErrSilent  = fmt.Errorf("no message from the worker for %s", coordinator.SessionTimeout)
)

// Coordinator is the coordinator of one term, in this process.
type Coordinator interface {
	// Context ends when the coordinator stops.
	Context() context.Context
	// GetBatchInterval returns the time for which frames and saves may now be collected without idling a slot.
	GetBatchInterval() time.Duration
	// OpenSession starts a session with first, which has an announcement. The session lasts until ctx ends, and the
	// coordinator ends it by calling end. It calls send from one goroutine. send may block and may change its
	// argument, but must not retain it. deliver takes the worker's later messages, and blocks under overload.
	OpenSession(
		ctx context.Context, end context.CancelCauseFunc, first *pb.WorkerMessage,
		send func(*pb.CoordinatorMessage) error,
	) (deliver func(*pb.WorkerMessage))
}

func encodeEnd(cause error) *pb.SessionEnd {
	return &pb.SessionEnd{
		Cause:     fmt.Sprintf("%.256q", cause.Error()), // Invalid UTF-8 would fail the stream of all sessions.
		WasSilent: errors.Is(cause, ErrSilent), IsDrained: errors.Is(cause, ErrDrained),
	}
}

func decodeEnd(end *pb.SessionEnd) error {
	switch {
	case end.GetWasSilent():
		return ErrSilent
	case end.GetIsDrained():
		return ErrDrained
	default:
		return errors.New(end.GetCause())
	}
}
