package coordinator

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/schedule/scoreboard"
)

func TestAnIntervalOfCopyingIsNotSlow(t *testing.T) {
	f := newRegionFixture(t)
	f.core = New(Config{
		ShardCount: 1, Runs: []*pb.Run{f.storage.entry}, Logger: slog.New(slog.DiscardHandler), RegionPolicy: rowPolicy,
		Execution: scoreboard.Execution{WorkLimit: 1},
	})
	f.handleEvents(buildDisksMeasured(1, nil, 1, 2, 3))
	f.silentNodes = []uint64{2, 3}
	f.runInterval(rowAgentCount)
	run := f.core.runs[runUID]
	require.True(t, run.delegation.IsCopying())
	run.slowIntervalCount = maxSlowIntervalCount - 1
	f.runInterval(0)
	require.True(t, f.hasRegions())
}
