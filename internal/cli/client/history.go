package client

import (
	"context"
	"net/http"
	"sync/atomic"

	"outstep/internal/rpc/api"
)

// HistoryGuard holds the first api.HistoryHeader of some responses, and refuses those of another history.
type HistoryGuard struct{ first atomic.Pointer[string] }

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
