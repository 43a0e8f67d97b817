package httpapi

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"outstep/internal/world"
)

var largeOutput = `"` + strings.Repeat("x", world.MaxBatchBytes) + `"`

// newLargeRecordHandler serves 12 agents, of which agent 7 has largeOutput at step 1.
func newLargeRecordHandler() http.Handler {
	handler, node := newReadingHandler(12)
	node.GetOutput = func(agent, step int32) []byte {
		if agent == 7 && step == 1 {
			return []byte(largeOutput)
		}
		return nil
	}
	return handler
}

func formatLargeRecord() string {
	return strings.TrimSuffix(formatRecord(7, 1), "null}") + largeOutput + "}"
}

// stalledResponse belongs to a client that reads nothing.
type stalledResponse struct {
	*httptest.ResponseRecorder
	deadline     *time.Timer
	blockedCount *atomic.Int64
}

func (response stalledResponse) SetWriteDeadline(deadline time.Time) error {
	response.deadline.Reset(time.Until(deadline))
	return nil
}

func (response stalledResponse) Write(data []byte) (int, error) {
	if response.Code != http.StatusOK { // A refusal fits in the socket's buffer.
		return len(data), nil
	}
	response.blockedCount.Add(1)
	defer response.blockedCount.Add(-1)
	<-response.deadline.C
	return 0, context.DeadlineExceeded
}

// startStalledReaders returns the number of readers that are blocked in a write.
func startStalledReaders(t *testing.T, handler http.Handler, path string, readerCount int) *atomic.Int64 {
	var readers sync.WaitGroup
	t.Cleanup(readers.Wait)
	blockedCount := new(atomic.Int64)
	for range readerCount {
		readers.Go(func() {
			response := stalledResponse{httptest.NewRecorder(), time.NewTimer(time.Hour), blockedCount}
			defer func() {
				if cause := recover(); response.Code == http.StatusOK {
					assert.Equal(t, http.ErrAbortHandler, cause)
				}
			}()
			handler.ServeHTTP(response, newGetRequest(runPath+path))
		})
		synctest.Wait()
	}
	return blockedCount
}

func TestStalledReadersAreBoundedAndStarveNoOtherReader(t *testing.T) {
	largeSnapshot := strings.Replace(formatSnapshot(12, 1), formatRecord(7, 1), formatLargeRecord(), 1)
	for path, test := range map[string]struct {
		maxBlockedCount int64
		expected        string
	}{
		"/snapshots/2":           {15, formatSnapshot(12, 2)},
		"/snapshots/1":           {7, largeSnapshot},
		"/agents/000007/steps/1": {31, formatLargeRecord()},
	} {
		t.Run(path, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				handler := newLargeRecordHandler()
				blockedCount := startStalledReaders(t, handler, path, 100)
				assert.Equal(t, test.maxBlockedCount, blockedCount.Load())
				startTime := time.Now()
				smallRecord := getOutcome(t, handler, newGetRequest(runPath+"/agents/000002/steps/1"))
				require.Equal(t, formatRecord(2, 1), smallRecord)
				require.Zero(t, time.Since(startTime), "a small record needs no reservation")
				outcome := getOutcome(t, handler, newGetRequest(runPath+path))
				require.True(t, outcome == test.expected, "%.100s", outcome)
				time.Sleep(queueTimeout + stallTimeout + time.Second)
				require.Zero(t, blockedCount.Load())
			})
		})
	}
}

func TestASlowReaderIsNotEvictedWhileMemorySuffices(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler := newLargeRecordHandler()
		blockedCount := startStalledReaders(t, handler, "/snapshots/1", 1)
		time.Sleep(stallTimeout - time.Second)
		require.Equal(t, formatSnapshot(12, 2), getOutcome(t, handler, newGetRequest(runPath+"/snapshots/2")))
		synctest.Wait()
		require.EqualValues(t, 1, blockedCount.Load())
	})
}

func TestAReservationIsRefusedWhileResponsesThatProgressHoldTheBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := newMemoryBudget("tests", 100)
		first, second, third := &reservation{budget: budget}, &reservation{budget: budget}, &reservation{budget: budget}
		require.NoError(t, first.reserveBytes(t.Context(), 1000))
		require.NoError(t, second.reserveBytes(t.Context(), 50))
		require.ErrorContains(t, third.reserveBytes(t.Context(), 1), "at its limit")
		first.releaseBytes()
		require.NoError(t, third.reserveBytes(t.Context(), 50))
	})
}
