package reuse

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/rpc/api"
	"outstep/internal/schedule/coordinator"
	"outstep/internal/server/query"
	"outstep/internal/world"
)

const originUID, forkUID, stepCount = 1, 2, 100

var agentIDs = []string{"a", "b"}

// fakeReader serves an origin with two distant agents, whose large private values change at every step.
type fakeReader struct {
	Reader
	generation uint64
	// forkPrivate, unless nil, replaces the private values of the fork, which otherwise equals the origin.
	forkPrivate    []byte
	onScan         func() error
	pointReadCount atomic.Int64
	// A scan omits its first skippedCount records.
	skippedCount world.Step
}

func buildRecord(key world.AgentStep) *world.Record {
	private := fmt.Appendf(nil, `"%s%d"`, strings.Repeat("m", world.MaxInlineBytes), key.Step)
	return &world.Record{
		AgentStep: key, Position: world.Position{X: 50 * int32(key.Agent)}, Public: world.Value{Bytes: []byte("1")},
		Private: world.Value{Step: key.Step, Bytes: private, Digest: world.ComputeDigest(private)},
		Output:  fmt.Append(nil, key.Step), Usage: []world.Usage{{Name: "tokens", Amount: 1}},
	}
}

func (*fakeReader) GetShardCount() int { return 1 }

func (*fakeReader) GetAgentIDs(context.Context, world.RunUID) ([]string, error) { return agentIDs, nil }

func (reader *fakeReader) GetShardLineage(context.Context, int, world.RunUID) (*pb.Progress, error) {
	return &pb.Progress{MinStep: stepCount, MaxStep: stepCount, Generation: reader.generation}, nil
}

func (reader *fakeReader) GetRecordOfLife(
	_ context.Context, run *pb.Run, life query.Life, step world.Step, _ time.Duration,
) (*world.Record, error) {
	reader.pointReadCount.Add(1)
	record := buildRecord(world.AgentStep{Agent: life.Agent, Step: step})
	if run.GetUid() == forkUID && reader.forkPrivate != nil {
		record.Private.Bytes = reader.forkPrivate
	}
	return record, nil
}

func (reader *fakeReader) ScanSelection(
	_ context.Context, _ *pb.Run, request *api.ScanRequest, visit world.RecordVisitor,
) (err error) {
	if reader.onScan != nil {
		err = reader.onScan()
	}
	for ordinal := 2*request.ResumeStep + reader.skippedCount; ordinal/2 <= stepCount && err == nil; ordinal++ {
		record := buildRecord(world.AgentStep{Agent: world.AgentIndex(ordinal % 2), Step: ordinal / 2})
		err = visit(record, world.AppendRecord(nil, record))
	}
	return err
}

// lookUpSteps looks up steps[i] for agent i, with the positions and digests of the origin.
func lookUpSteps(t *testing.T, cache *matcher, steps ...world.Step) (coordinator.LookupResult, error) {
	spec := &pb.RunSpec{Steps: stepCount, Width: 100, Height: 100, Radius: 1}
	batch := &coordinator.LookupBatch{
		Fork: &pb.Run{Uid: forkUID, Spec: spec}, Origin: &pb.Run{Uid: originUID, Name: "origin", Spec: spec},
		IDs: agentIDs, LowestClock: steps[0] - 1, Cache: cache,
	}
	for agent, step := range steps {
		previous := buildRecord(world.AgentStep{Agent: world.AgentIndex(agent), Step: step - 1})
		previous.Private.Bytes = nil
		batch.Lookups = append(batch.Lookups, coordinator.Lookup{
			AgentStep: world.AgentStep{Agent: previous.Agent, Step: step},
			State:     world.State{Position: previous.Position, Public: &previous.Public}, Private: previous.Private,
		})
	}
	return LookUp(t.Context(), cache.reader, batch)
}

func buildHit(agent world.AgentIndex, step world.Step) coordinator.Answer {
	record := buildRecord(world.AgentStep{Agent: agent, Step: step})
	record.Usage, record.ReusedFrom = nil, []byte("origin")
	return coordinator.Answer{IsFinal: true, Record: world.AppendRecord(nil, record)}
}

func requireAnswers(t *testing.T, cache *matcher, steps []world.Step, expected ...coordinator.Answer) {
	t.Helper()
	result, err := lookUpSteps(t, cache, steps...)
	require.NoError(t, err)
	require.Equal(t, expected, result.Answers)
}

var miss = coordinator.Answer{IsFinal: true}

func TestEqualDigestsOfDifferentValuesAreAMiss(t *testing.T) {
	cache := &matcher{reader: &fakeReader{forkPrivate: []byte(`"collision"`)}, windowBytes: defaultWindowBytes}
	requireAnswers(t, cache, []world.Step{5}, miss)
}

func TestOnlyTheFirstOfConsecutiveHitsReadsValues(t *testing.T) {
	reader := &fakeReader{}
	cache := &matcher{reader: reader, windowBytes: defaultWindowBytes}
	for step := world.Step(1); step <= stepCount; step++ {
		requireAnswers(t, cache, []world.Step{step}, buildHit(0, step))
		require.LessOrEqual(t, len(cache.window.frames), readAheadSteps+1)
	}
	require.EqualValues(t, 2, reader.pointReadCount.Load())
}

func TestFullWindowDefersLaterStepsAndReadsRecordsThatItDropped(t *testing.T) {
	cache := &matcher{reader: &fakeReader{}, windowBytes: 1}
	requireAnswers(t, cache, []world.Step{1, 3}, buildHit(0, 1), coordinator.Answer{})
	require.Nil(t, cache.window.frames[1].calls[0].encoded)
	requireAnswers(t, cache, []world.Step{2, 3}, buildHit(0, 2), coordinator.Answer{})
	requireAnswers(t, cache, []world.Step{3, 3}, buildHit(0, 3), buildHit(1, 3))
	require.Len(t, cache.window.frames, 1)
}

func TestReadThatOverlapsARewindIsRepeated(t *testing.T) {
	reader := &fakeReader{}
	reader.onScan = func() error { reader.generation = 7; return nil }
	cache := &matcher{reader: reader, windowBytes: defaultWindowBytes}
	result, err := lookUpSteps(t, cache, 1)
	require.ErrorIs(t, err, errHistoryChanged)
	require.Empty(t, result.Answers)
	requireAnswers(t, cache, []world.Step{1}, buildHit(0, 1))
}

func TestOriginThatStaysUnreadableGivesMisses(t *testing.T) {
	reader := &fakeReader{onScan: func() error { return errors.New("damaged") }}
	cache := &matcher{reader: reader, windowBytes: defaultWindowBytes}
	for range 2 {
		_, err := lookUpSteps(t, cache, 1)
		require.ErrorContains(t, err, "damaged")
		cache.failureTime = cache.failureTime.Add(-2 * readTimeout)
	}
	requireAnswers(t, cache, []world.Step{1}, miss)
}

func TestScanWithAGapIsRepeated(t *testing.T) {
	_, err := lookUpSteps(t, &matcher{reader: &fakeReader{skippedCount: 1}, windowBytes: defaultWindowBytes}, 1)
	require.ErrorIs(t, err, errHistoryChanged)
}

func (*fakeReader) ReadMessages(context.Context, *pb.Run, world.Step, ...*pb.MailboxKey) (*pb.MessageList, error) {
	panic("a run without lookahead read messages")
}

func (*fakeReader) ReadTotals(context.Context, *pb.Run, world.Step, world.Step) ([]world.Counters, error) {
	panic("a run without lookahead read totals")
}
