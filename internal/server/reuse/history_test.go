package reuse

import (
	"context"
	"sync/atomic"
	"testing"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// reopeningReader has two shards. Shard 1 lists a reopening of shard 0, which lacks it in its first staleCount answers.
type reopeningReader struct {
	fakeReader
	staleCount atomic.Int64
}

func (*reopeningReader) GetShardCount() int { return 2 }

func (reader *reopeningReader) GetShardLineage(_ context.Context, shard int, _ world.RunUID) (*pb.Progress, error) {
	generation := &pb.Generation{Id: 1, HasRecords: true}
	if shard == 1 || reader.staleCount.Add(-1) < 0 {
		generation.Reopenings = []*pb.Reopening{{Shard: 0, Number: 1}}
		if shard == 0 {
			generation.ReopeningNumber = 1
		}
	}
	return &pb.Progress{
		MinStep: stepCount, MaxStep: stepCount, Generation: 1, ReopeningNumber: generation.GetReopeningNumber(),
		Lineage: &pb.Lineage{Generations: []*pb.Generation{generation}},
	}, nil
}

func TestOnlyALastingDisagreementOfTheShardsIsAMiss(t *testing.T) {
	for staleCount, isHit := range map[int64]bool{0: true, 1: true, 1000: false} {
		reader, expected := new(reopeningReader), miss
		reader.staleCount.Store(staleCount)
		if isHit {
			expected = buildHit(0, 1)
		}
		requireAnswers(t, &matcher{reader: reader, windowBytes: defaultWindowBytes}, []world.Step{1}, expected)
	}
}
