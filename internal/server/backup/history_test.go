package backup

import (
	"context"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// reopenedSource reports the reopening number of its last generation.
type reopenedSource struct{ *memorySource }

func (source reopenedSource) GetShardLineage(ctx context.Context, shard int, uid world.RunUID) (*pb.Progress, error) {
	progress, err := source.memorySource.GetShardLineage(ctx, shard, uid)
	progress.ReopeningNumber = source.lineage[len(source.lineage)-1].GetReopeningNumber()
	return proto.CloneOf(progress), err
}

func TestABackupFailsIfItsStepsMayHaveBeenSavedAgainOrTheModelChanged(t *testing.T) {
	reopenShard := func(listed ...*pb.Reopening) func(*memorySource) {
		return func(source *memorySource) {
			source.lineage[1].ReopeningNumber, source.lineage[1].Reopenings = 1, listed
			source.replaceRecord(2)
		}
	}
	changeModel := func(source *memorySource) { source.run.ModelChanges = []*pb.ModelChange{{MinStep: 4}} }
	const running, paused = pb.RunState_RUN_STATE_RUNNING, pb.RunState_RUN_STATE_PAUSED
	for name, testCase := range map[string]struct {
		state    pb.RunState
		change   func(*memorySource)
		expected error
	}{
		"model change":              {running, changeModel, errHistoryChanged},
		"unlisted reopening":        {running, reopenShard(), errHistoryChanged},
		"reopening below the steps": {running, reopenShard(&pb.Reopening{Number: 1, MinStep: 1}), errHistoryChanged},
		"reopening above the steps": {running, reopenShard(&pb.Reopening{Number: 1, MinStep: 2}), nil},
		"reopening without a save":  {paused, reopenShard(), nil},
	} {
		t.Run(name, func(t *testing.T) {
			source := reopenedSource{newMemorySource()}
			source.run.State, source.afterScan = testCase.state, testCase.change
			require.ErrorIs(t, WriteRun(t.Context(), source, proto.CloneOf(source.run), io.Discard), testCase.expected)
		})
	}
}
