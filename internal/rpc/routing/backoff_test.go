package routing

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBackoff_GrowsToItsLimitAndResetsAfterALongAttempt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backoff := NewBackoff(8*time.Millisecond, 40*time.Millisecond)
		for range 100 {
			for _, limit := range []float64{0, 8, 16, 32, 40, 40} {
				startTime := time.Now()
				require.True(t, backoff.Wait(t.Context()))
				require.InDelta(t, 0.75*limit, 1000*time.Since(startTime).Seconds(), limit/4+0.001)
			}
			time.Sleep(longAttempt)
		}
	})
}

func TestRetry_EndsWithSuccessOrItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		errExpired, successTime := errors.New("expired"), time.Now().Add(time.Second)
		operation := func() error {
			if time.Now().Before(successTime) {
				return errUnresponsive
			}
			return nil
		}
		ctx, cancel := context.WithTimeoutCause(t.Context(), time.Second/2, errExpired)
		defer cancel()
		require.Equal(t, errExpired, Retry(ctx, "test", operation))
		require.NoError(t, Retry(t.Context(), "test", operation))
		require.WithinRange(t, time.Now(), successTime, successTime.Add(maxRetryDelay))
	})
}
