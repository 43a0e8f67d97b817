package shardserver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/rpc"
)

func TestPacer_PacesOnlyRunsThatSaveMuchMoreThanAnother(t *testing.T) {
	for name, test := range map[string]struct {
		savedBytes []int
		expected   []uint64
	}{
		"alone":         {[]int{8 * minPacedBytes}, nil},
		"similar rates": {[]int{8 * minPacedBytes, 3 * minPacedBytes}, nil},
		"low rates":     {[]int{minPacedBytes - 1, 10}, nil},
		"one small run": {[]int{8 * minPacedBytes, 10, minPacedBytes}, []uint64{0, 2}},
	} {
		pacer, now := newPacer(), time.Now()
		for uid, size := range test.savedBytes {
			pacer.recordRequest(now, []*pb.RecordBatch{{RunUid: uint64(uid), Records: make([]byte, size)}})
		}
		pacer.recordRequest(now.Add(ratePeriod), []*pb.RecordBatch{{Records: make([]byte, minPacedBytes)}})
		require.Equal(t, test.expected, pacer.getPacedRunUIDs(), name)
		pacer.recordRequest(now.Add(2*ratePeriod), nil)
		require.Empty(t, pacer.getPacedRunUIDs(), "%s: the other runs have stopped", name)
	}
}

// The modeled shard commits in a fixed latency plus the time that its disk needs for the window.
func TestPacer_WindowFillsTheShardWithoutALongQueue(t *testing.T) {
	const requestBytes, diskBytesPerSecond = 128 << 10, 200e6
	for _, baseLatency := range []time.Duration{2 * time.Millisecond, 80 * time.Millisecond} {
		pacer, now := newPacer(), time.Now()
		allowedDelay := max(allowedQueueDelay, baseLatency/2)
		for index := range 100_000 {
			latency := max(baseLatency, time.Duration(pacer.windowBytes/diskBytesPerSecond*1e9))
			bytesPerSecond := pacer.windowBytes / latency.Seconds()
			now = now.Add(time.Duration(requestBytes / bytesPerSecond * 1e9))
			pacer.recordLatency(now, latency)
			pacer.recordWait(requestBytes)
			if index > 50_000 {
				require.Less(t, latency, baseLatency+4*allowedDelay)
				require.Greater(t, bytesPerSecond, 0.9*diskBytesPerSecond)
			}
		}
	}
}

func TestSave_GrantsPacedRequestsOnlyWithinTheWindow(t *testing.T) {
	client, group := startService(t)
	require.NoError(t, group.WaitReadBarrier(t.Context()))
	announce := func() (rpc.ShardService_SaveClient, chan bool) {
		stream, granted := sendSteps(t, client, 0), make(chan bool, 1)
		require.NoError(t, stream.Send(&pb.SaveRequest{AnnouncedBytes: minWindowBytes, IsPaced: true}))
		go func() {
			response, _ := stream.Recv()
			granted <- response.GetGrant()
		}()
		return stream, granted
	}
	first, firstGranted := announce()
	require.True(t, <-firstGranted)
	require.NoError(t, first.Send(&pb.SaveRequest{Batches: makeBatches(1)}))
	pacedEntry := <-group.proposed

	_, secondGranted := announce()
	sendSteps(t, client, 1)
	unpacedEntry := <-group.proposed
	require.Empty(t, secondGranted)
	group.finishEntry(pacedEntry)
	require.True(t, <-secondGranted)
	group.finishEntry(unpacedEntry)

	_, thirdGranted := announce()
	require.True(t, <-thirdGranted, "a request that never arrives frees the window after grantTimeout")
}
