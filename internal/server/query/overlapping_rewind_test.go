package query

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"outstep/internal/rpc/api"
	"outstep/internal/world"
	"outstep/test/fixtures/knownbug"
)

func TestAScanReturnsNoRecordThatAnOverlappingRewindDiscards(t *testing.T) {
	var overlappedErr error
	runInVirtualTime(t, func(t *testing.T, f *fixture) {
		request := &api.ScanRequest{Selection: api.Selection{
			FirstStep: testClock, LastStep: testClock, Agents: api.BuildAgentRanges(1),
		}}
		scanAgent := func() error {
			return f.ScanSelection(t.Context(), f.run, request, func(*world.Record, []byte) error { return nil })
		}
		f.state.Generations[1].Store(9)
		require.ErrorContains(t, scanAgent(), rewindAdvice)

		var messageCount atomic.Int64
		f.local.Intercept = func(_ context.Context, shard int32) error {
			if shard == 1 && messageCount.Add(1) == 2 { // The record has been sent, and the lineage is requested.
				rewound := proto.CloneOf(f.run)
				rewound.RewindGeneration++
				f.state.Run.Store(rewound)
				f.state.Generations[1].Store(0)
			}
			return nil
		}
		overlappedErr = scanAgent()
	})
	require.Error(knownbug.ExpectFailure(t), overlappedErr)
}
