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

func formatLargeSnapshot() string {
	return strings.Replace(formatSnapshot(12, 1), formatRecord(7, 1), formatLargeRecord(), 1)
}

// stalledResponse belongs to a client that reads nothing.
type stalledResponse struct {
	*httptest.ResponseRecorder
	deadline     *time.Timer
	blockedCount *atomic.Int64
	t            *testing.T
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
	startTime := time.Now()
	<-response.deadline.C
	assert.LessOrEqual(response.t, time.Since(startTime), stallTimeout)
	return 0, context.DeadlineExceeded
}

// startStalledReaders returns the number of readers that are blocked in a write.
func startStalledReaders(t *testing.T, handler http.Handler, path string, readerCount int) *atomic.Int64 {
	var readers sync.WaitGroup
	t.Cleanup(readers.Wait)
	blockedCount := new(atomic.Int64)
	for range readerCount {
		readers.Go(func() {
			response := stalledResponse{httptest.NewRecorder(), time.NewTimer(time.Hour), blockedCount, t}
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
	for path, test := range map[string]struct {
		maxBlockedCount int64
		expected        string
	}{
		"/snapshots/2":           {15, formatSnapshot(12, 2)},
		"/snapshots/1":           {7, formatLargeSnapshot()},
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
				require.Less(t, time.Since(startTime), queueTimeout)
				// The readers that wait for memory stall in turn, maxBlockedCount at a time.
				roundCount := 1 + (maxStreamCount+test.maxBlockedCount-1)/test.maxBlockedCount
				time.Sleep(time.Duration(roundCount)*stallTimeout + time.Second)
				require.Zero(t, blockedCount.Load())
			})
		})
	}
}

func TestStalledMapsReserveMemoryForTheirRooms(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const agentCount, readerCount = 2000, 4
		server, node := newReadingHandler(agentCount)
		room := strings.Repeat("r", world.MaxRoomBytes)
		node.Attributes = world.EncodeAttributes([]byte(room), nil, nil)
		// The budget is one byte too small for readerCount maps with one copy of their rooms.
		scanBytes := server.(*handler).Cluster.GetInitialScanBytes(node.State.Run.Load())
		server.(*handler).streams.limitBytes = readerCount*(scanBytes+agentCount*(mapBytesPerAgent+len(room))) - 1
		require.EqualValues(t, readerCount-1, startStalledReaders(t, server, "/map?step=1", readerCount).Load())
		require.Equal(t, agentCount, strings.Count(getOutcome(t, server, newGetRequest(runPath+"/map?step=1")), room))
	})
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

// slowResponse belongs to a client that reads, but for which each write blocks for half of stallTimeout.
type slowResponse struct {
	*httptest.ResponseRecorder
	interimCount *atomic.Int64
}

func (response slowResponse) WriteHeader(code int) {
	if code == http.StatusProcessing {
		response.interimCount.Add(1)
		return
	}
	response.ResponseRecorder.WriteHeader(code)
}

func (response slowResponse) Write(data []byte) (int, error) {
	time.Sleep(stallTimeout / 2)
	return response.ResponseRecorder.Write(data)
}

func TestSlowReadersUpToTheStreamLimitAreAllServed(t *testing.T) {
	for path, expected := range map[string]string{
		"/snapshots/2": formatSnapshot(12, 2),
		"/snapshots/1": formatLargeSnapshot(),
	} {
		synctest.Test(t, func(t *testing.T) {
			handler := newLargeRecordHandler()
			var readers sync.WaitGroup
			var interimCount atomic.Int64
			for range maxStreamCount {
				readers.Go(func() {
					response := slowResponse{httptest.NewRecorder(), &interimCount}
					request := newGetRequest(runPath + path)
					request.Header.Set("Prefer", "processing")
					assert.NotPanics(t, func() { handler.ServeHTTP(response, request) })
					assert.True(t, response.Body.String() == expected, "%s: %.100s", path, response.Body)
				})
			}
			readers.Wait()
			require.Positive(t, interimCount.Load(), "a queued client must not reach its inactivity timeout")
		})
	}
}

func TestFewStalledReadersDelayAnotherByOneStallTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler := newLargeRecordHandler()
		startStalledReaders(t, handler, "/snapshots/2", maxStreamCount-1)
		startTime := time.Now()
		require.Equal(t, formatSnapshot(12, 2), getOutcome(t, handler, newGetRequest(runPath+"/snapshots/2")))
		require.LessOrEqual(t, time.Since(startTime), stallTimeout)
	})
}

func TestReadersThatRepeatTheLargestReservationAreServedInArrivalOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := newMemoryBudget("tests", 100)
		var readers sync.WaitGroup
		var holderCount atomic.Int64
		for range maxStreamCount {
			readers.Go(func() {
				for range 3 {
					share, startTime := &reservation{budget: budget}, time.Now()
					assert.NoError(t, share.reserveBytes(t.Context(), 1000))
					assert.LessOrEqual(t, time.Since(startTime), maxStreamCount/2*time.Second)
					assert.LessOrEqual(t, holderCount.Add(1), int64(2))
					time.Sleep(time.Second)
					holderCount.Add(-1)
					share.releaseBytes()
				}
			})
		}
		readers.Wait()
	})
}

func TestOnlyARequestAboveTheStreamLimitIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := newMemoryBudget("tests", 100)
		var readers sync.WaitGroup
		for range maxStreamCount {
			readers.Go(func() {
				share := &reservation{budget: budget}
				assert.NoError(t, share.reserveBytes(t.Context(), 50))
				time.Sleep(2 * queueTimeout)
				share.releaseBytes()
			})
		}
		synctest.Wait()
		assert.ErrorContains(t, (&reservation{budget: budget}).reserveBytes(t.Context(), 1), "at its limit")
		readers.Wait()
		require.Zero(t, budget.usedBytes)
	})
}

func TestAnIDListDoesNotWaitForScans(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler := newLargeRecordHandler()
		startStalledReaders(t, handler, "/snapshots/2", maxStreamCount-1)
		startTime := time.Now()
		require.Contains(t, getOutcome(t, handler, newGetRequest(runPath+"/agents")), `"000011"`)
		require.Zero(t, time.Since(startTime))
	})
}
