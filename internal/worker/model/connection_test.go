package model

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
)

func TestCall_RequestThatCrossesAnIdleCloseIsNotBilled(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("needs SIOCOUTQ")
	}
	var requestCount atomic.Int32
	service := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		requestCount.Add(1)
		fmt.Fprint(writer, "{}")
	}))
	idleConnections := make(chan net.Conn, 1)
	service.Config.ConnState = func(connection net.Conn, state http.ConnState) {
		if state == http.StateIdle {
			idleConnections <- connection
		}
	}
	service.Start()
	defer service.Close()
	caller := newTestCaller(t, newTestSpec(service.URL), nil)
	const roundCount = 20
	for range roundCount {
		_, err := caller.Call(t.Context(), newTestAttempt())
		require.NoError(t, err)
		// The service closes after the connection is chosen, and before the buffered request is written.
		attempt := newTestAttempt()
		attempt.OnSent = func() { (<-idleConnections).Close() }
		_, err = caller.Call(t.Context(), attempt)
		_ = requireOutcome(t, err, pb.Outcome_OUTCOME_UNREACHABLE)
	}
	require.EqualValues(t, roundCount, requestCount.Load())
	require.Less(t, httpTransport.IdleConnTimeout, 2*time.Second, "the keep-alive timeout of common servers")
}
