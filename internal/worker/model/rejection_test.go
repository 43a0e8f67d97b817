package model

import (
	"errors"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
)

func TestCall_RejectionBeforeTheEndOfALargeRequestIsNotBilled(t *testing.T) {
	service := startService(t, func(writer http.ResponseWriter, _ *http.Request) {
		if socket, _, err := http.NewResponseController(writer).Hijack(); err == nil {
			_, _ = socket.Write([]byte("HTTP/1.1 429 Too Many\r\nContent-Length: 0\r\nConnection: close\r\n\r\n"))
			socket.Close()
		}
	})
	caller, attempt := newTestCaller(t, newTestSpec(service.URL), nil), newTestAttempt()
	attempt.Request.Agent.Private = []byte(`"` + strings.Repeat("x", 900_000) + `"`)
	for range 200 {
		_, err := caller.Call(t.Context(), attempt)
		failure, _ := errors.AsType[*Error](err)
		require.Equal(t, pb.Outcome_OUTCOME_REJECTED, failure.Outcome, err)
	}
}
