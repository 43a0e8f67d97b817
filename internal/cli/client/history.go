package client

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"

	"outstep/internal/rpc/api"
)

// HistoryGuard holds the first api.HistoryHeader of some responses, and refuses those of another history.
type HistoryGuard struct{ first atomic.Pointer[string] }

// NewHistoryGuard returns a guard that expects historyID, unless that is empty.
func NewHistoryGuard(historyID string) *HistoryGuard {
	guard := new(HistoryGuard)
	if historyID != "" {
		guard.first.Store(&historyID)
	}
	return guard
}

// GetHistoryID requires that a scan has succeeded under guard.
func (guard *HistoryGuard) GetHistoryID() string { return *guard.first.Load() }

// IsHistoryChange reports whether a guard has refused a response.
func IsHistoryChange(err error) bool { return errors.Is(err, errRewound) }

type historyGuardKey struct{}

// WithHistoryGuard makes scans share guard. They must read one run, and have the same last step.
func WithHistoryGuard(ctx context.Context, guard *HistoryGuard) context.Context {
	return context.WithValue(ctx, historyGuardKey{}, guard)
}

// getHistoryGuard returns a new guard unless ctx has one.
func getHistoryGuard(ctx context.Context) *HistoryGuard {
	if guard, ok := ctx.Value(historyGuardKey{}).(*HistoryGuard); ok {
		return guard
	}
	return new(HistoryGuard)
}

func (guard *HistoryGuard) checkResponse(header http.Header) error {
	history := header.Get(api.HistoryHeader)
	guard.first.CompareAndSwap(nil, &history)
	if !api.IsSameHistory(*guard.first.Load(), history) {
		return permanentError{errRewound}
	}
	return nil
}
