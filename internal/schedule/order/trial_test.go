package order

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// countBlockedCalls returns how many of 20,000 calls run in blocks, on a server that blocks make speedup times as fast.
func countBlockedCalls(speedup float64) (blockedCount int) {
	var trial blockTrial
	var now time.Duration
	for range 20_000 {
		interval := time.Second
		if trial.getGain() > 0 {
			interval = time.Duration(float64(interval) / speedup)
			blockedCount++
		}
		now += interval
		isRoundComplete := trial.addCall(16)
		if isRoundComplete {
			trial.finishRound(now, true, false, 16, 1000)
		}
	}
	return blockedCount
}

func TestBlockTrial_KeepsItsBlockOnlyIfThroughputRises(t *testing.T) {
	require.Equal(t, 20_000-2*minTrialRoundSize, countBlockedCalls(2))
	require.Equal(t, maxTrialRoundCount*minTrialRoundSize, countBlockedCalls(1.1))
}
