package inactivity

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTimer_CountsOnlyFromTheLastReset(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, timer, cancel := WithTimeout(t.Context(), time.Second)
		defer cancel()
		for range 3 {
			time.Sleep(time.Second - 1)
			timer.Reset()
		}
		timer.Stop()
		time.Sleep(time.Hour)
		timer.Reset()
		resetTime := time.Now()
		<-ctx.Done()
		require.Equal(t, time.Second, time.Since(resetTime))
		require.ErrorIs(t, context.Cause(ctx), ErrTimeout)
	})
}

func TestTimer_LeavesAFinalPeriodAfterAFreeze(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, timer, cancel := WithTimeout(t.Context(), time.Second)
		defer cancel()
		timer.timer.Reset(time.Hour) // The runtime's timer fires late, as in a frozen process.
		startTime := time.Now()
		<-ctx.Done()
		require.Equal(t, time.Hour+time.Second/8, time.Since(startTime))
	})
}

func TestTimer_WaitsForMessagesThatAnOverloadedProcessHasNotRead(t *testing.T) {
	defer func(original func() time.Duration) { getReadDelay = original }(getReadDelay)
	getReadDelay = func() time.Duration { return 3 * time.Second }
	synctest.Test(t, func(t *testing.T) {
		ctx, _, cancel := WithTimeout(t.Context(), time.Second)
		defer cancel()
		startTime := time.Now()
		<-ctx.Done()
		require.Equal(t, 4*time.Second, time.Since(startTime))
	})
}
