package replica

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
)

func TestThrottle_TransfersShareOneLimit(t *testing.T) {
	chunk := &pb.CheckpointResponse{Data: make([]byte, 512<<10)}
	for rateExponent, expectedSeconds := range map[uint32]float64{0: 2, 1: 1, unlimitedExponent: 0} {
		synctest.Test(t, func(t *testing.T) {
			limiter, startTime := newTransferLimiter(0).outgoing, time.Now()
			var transfers sync.WaitGroup
			for range 2 {
				transfers.Go(func() {
					for range transferBytesPerSecond / len(chunk.Data) {
						throttle{limiter, rateExponent}.waitForChunk(chunk)
					}
				})
			}
			transfers.Wait()
			require.InDelta(t, expectedSeconds, time.Since(startTime).Seconds(), 0.05)
		})
	}
}

func TestRoundPacer_CopyOvertakesAnyWriteRateThatTheLinkCan(t *testing.T) {
	const linkRate = 16 // Rates are multiples of the limit.
	for _, writeRate := range []float64{0.1, 0.45, 0.9, 1, 3, 10} {
		pacer, duration := newRoundPacer(false), 10*time.Minute
		for !pacer.finishRound(duration, int64(duration.Seconds()*transferBytesPerSecond)) {
			copyRate := min(linkRate, 1<<pacer.rateExponent)
			duration = time.Duration(float64(duration) * writeRate / float64(copyRate))
		}
		require.LessOrEqual(t, duration, finalRoundDuration, "write rate %v", writeRate)
		require.Equal(t, writeRate < 0.5, pacer.rateExponent == 0, "write rate %v", writeRate)
	}
}

func TestRoundPacer_SlowSyncsCauseNoFurtherRound(t *testing.T) {
	require.True(t, newRoundPacer(false).finishRound(8*time.Second, 100<<10))
}
