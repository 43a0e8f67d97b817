package coordinator

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
)

func TestEachFailedLoadIncreasesTheBackoffOfTheNext(t *testing.T) {
	for _, failingKind := range []OperationKind{ReadIDs, Load} {
		f := newFixture(t)
		f.core = New(Config{ShardCount: len(f.shards), Runs: []*pb.Run{f.entry}, Logger: slog.New(slog.DiscardHandler)})
		var failureCounts []int
		for output := f.core.Decide(0); len(failureCounts) < 4; output = f.core.Decide(0) {
			require.NotZero(t, len(output.Commands)+len(output.Operations))
			for _, command := range output.Commands {
				f.applyCommand(&f.shards[0], command)
				f.core.Handle(0, CommandApplied{})
			}
			for _, operation := range output.Operations {
				if operation.Kind == ReadLineage && operation.Shard == 0 {
					failureCounts = append(failureCounts, operation.FailureCount)
				}
				if operation.Kind == failingKind {
					f.core.Handle(0, OperationEnded{Operation: operation.ID, Err: ErrAbsent})
				} else {
					f.core.Handle(0, f.performOperation(operation))
				}
			}
		}
		require.Equal(t, []int{0, 1, 2, 3}, failureCounts)
	}
}
