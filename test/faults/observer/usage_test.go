package observer

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/test/faults/history"
)

// A request that was sent before a pause can reach the model after every other call has ended.
func TestUsageSampleWaitsForACallThatReachesTheModelLate(t *testing.T) {
	recorder := history.NewRecorder()
	var requestCount, tokenCount atomic.Int64
	answerCall := sync.OnceFunc(func() {
		recorder.EndCall(0, history.Answered, 0, nil)
		tokenCount.Store(history.TokensPerCall)
	})
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		switch requestCount.Add(1) {
		case 1:
			recorder.StartCall(history.Call{})
		case 3:
			answerCall()
		}
		fmt.Fprintf(writer, `{"state":"paused","usage":{"calls":1,"tokens":%d}}`, tokenCount.Load())
	}))
	defer server.Close()
	observer := &Observer{recorder: recorder, config: Config{
		GetActiveServers: func() []string { return []string{server.Listener.Addr().String()} }, MaxStall: time.Minute,
	}}
	require.NoError(t, observer.SampleUsage(t.Context(), true))

	answerCall()
	recorded := recorder.GetHistory()
	require.NoError(t, recorded.ValidateUsage(recorded.QuiescentStatuses[0], true))
}
