package coordinatorserver

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/contexts"
	"outstep/internal/pb"
	"outstep/internal/schedule/coordinator"
	"outstep/internal/world"
)

// The simulation and the Core's tests feed a Mirror with their own loops, so neither covers this wait.
func TestTakeMirror_WaitsUntilEveryFeedReportsTheGeneration(t *testing.T) {
	const oldGeneration, generation, lag = 6, 7, standbyTimeout / 2
	for name, test := range map[string]struct {
		configuredGeneration uint64
		initialProgress      *pb.Progress
	}{"load": {generation, nil}, "standby": {0, &pb.Progress{Generation: oldGeneration}}} {
		follow := func(ctx context.Context, request *pb.FollowRequest, handle func(*pb.FollowResponse) error) error {
			shard := request.GetRun().GetShard()
			step := world.AgentStep{Agent: world.AgentIndex(shard)}
			initial := world.AppendRecord(nil, &world.Record{AgentStep: step})
			if err := handle(&pb.FollowResponse{Records: initial, Progress: test.initialProgress}); err != nil {
				return err
			}
			contexts.Sleep(ctx, time.Duration(shard)*lag)
			err := handle(&pb.FollowResponse{Progress: &pb.Progress{Generation: generation}})
			<-ctx.Done()
			return err
		}
		config := coordinator.MirrorConfig{
			Spec:       &pb.RunSpec{AgentCount: 2, Steps: 1, Width: 1, Height: 1, MaxSkew: 1},
			ShardCount: 2, Generation: test.configuredGeneration,
		}
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			_, err := startFeeder(t.Context(), 1, config, follow, nil).takeMirror(t.Context(), generation)
			require.NoError(t, err, name)
			require.Equal(t, lag, time.Since(startTime), name)
		})
	}
}
