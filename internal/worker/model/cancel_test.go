package model

import (
	"context"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
)

func TestCall_CanceledWhileConnectingSendsNothing(t *testing.T) {
	service := startService(t, func(http.ResponseWriter, *http.Request) { t.Error("the service received a request") })
	caller := newTestCaller(t, newTestSpec(service.URL), nil)
	for range 200 {
		ctx, cancel := context.WithCancel(t.Context())
		attempt := newTestAttempt()
		attempt.OnConnected = cancel
		_, err := caller.Call(ctx, attempt)
		require.True(t, requireOutcome(t, err, pb.Outcome_OUTCOME_CANCELED).Unbilled)
	}
}
