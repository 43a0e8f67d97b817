package replica

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
)

func TestTransferLimiter_CopiesAsFastAsTheLatencyAllows(t *testing.T) {
	const baseLatency, copyDuration = 3 * time.Millisecond, 20 * time.Second
	for name, test := range map[string]struct {
		fixedRate, spareRate, minRate, maxRate float64
	}{
		"fast disk":     {spareRate: 600e6, minRate: 420e6, maxRate: 620e6},
		"nothing spare": {minRate: 0.95 * transferBytesPerSecond, maxRate: 1.05 * transferBytesPerSecond},
		"fixed":         {fixedRate: 10e6, spareRate: 600e6, minRate: 9e6, maxRate: 11e6},
	} {
		synctest.Test(t, func(t *testing.T) {
			limiter, chunk := newTransferLimiter(test.fixedRate), &pb.CheckpointResponse{Data: make([]byte, 512<<10)}
			limiter.recordLatency(commitLatency, time.Now().Add(-baseLatency))
			copiedBytes := 0
			for startTime := time.Now(); time.Since(startTime) < copyDuration; copiedBytes += len(chunk.Data) {
				limiter.recordChunk(len(chunk.Data))
				throttle{limiter: limiter.outgoing}.waitForChunk(chunk)
				latency := baseLatency
				if float64(limiter.outgoing.Limit()) > test.spareRate {
					latency *= 2
				}
				limiter.recordLatency(commitLatency, time.Now().Add(-latency))
			}
			require.Greater(t, float64(copiedBytes)/copyDuration.Seconds(), test.minRate, name)
			require.Less(t, float64(copiedBytes)/copyDuration.Seconds(), test.maxRate, name)
		})
	}
}
