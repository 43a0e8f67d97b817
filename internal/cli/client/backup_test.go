package client

import (
	"io"
	"io/fs"
	"net/http"
	"net/http/httptrace"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/rpc/transport"
)

// slowRestorer works on each request for ten minutes, with interim responses, and fails the first failureCount.
type slowRestorer struct {
	failureCount int
	restoreIDs   []string
}

func (restorer *slowRestorer) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Method == http.MethodGet { // for the control version
		return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader("{}"))}, nil
	}
	ctx := request.Context()
	restorer.restoreIDs = append(restorer.restoreIDs, request.URL.Query().Get("restore_id"))
	for range 600 {
		time.Sleep(time.Second)
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		if request.Header.Get("Prefer") == "processing" {
			_ = httptrace.ContextClientTrace(ctx).Got1xxResponse(http.StatusProcessing, nil)
		}
	}
	if len(restorer.restoreIDs) <= restorer.failureCount {
		return nil, syscall.EPIPE
	}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader("{}"))}, nil
}

func TestARestoreThatOutlastsTheTimeoutIsRepeatedABoundedNumberOfTimes(t *testing.T) {
	for failureCount, expected := range map[int]error{maxTransferRestartCount: nil, 100: ErrUnavailable} {
		synctest.Test(t, func(t *testing.T) {
			client, err := New([]string{"127.0.0.1:1"}, transport.Security{})
			require.NoError(t, err)
			restorer := &slowRestorer{failureCount: failureCount}
			client.transport = restorer
			_, err = client.RestoreRun(t.Context(), "town", 1, func(io.Writer) error { return nil })
			require.ErrorIs(t, err, expected)
			require.Len(t, restorer.restoreIDs, maxTransferRestartCount+1)
			require.NotEmpty(t, restorer.restoreIDs[0])
			require.Equal(t, restorer.restoreIDs[0], restorer.restoreIDs[maxTransferRestartCount])
		})
	}
}

func TestABackupIsNotRepeatedWhenTheLocalDiskIsFull(t *testing.T) {
	var requestCount atomic.Int64
	client := newTestClient(t, func(http.ResponseWriter, *http.Request) { requestCount.Add(1) })
	err := client.GetBackup(t.Context(), testRun, func(io.Reader) error { return &fs.PathError{Err: syscall.ENOSPC} })
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.EqualValues(t, 1, requestCount.Load())
}
