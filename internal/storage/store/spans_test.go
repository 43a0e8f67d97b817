package store

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"outstep/internal/pb"
	"outstep/internal/world"
	"outstep/internal/world/delta"
	"outstep/internal/world/resolver"
	"outstep/test/fixtures/longtest"
)

// historyTest applies one run with spans and deltas to a store and to a modelHistory for each agent.
type historyTest struct {
	modelTest
	random       *rand.Rand
	first, last  world.Step
	agentCount   int
	histories    []modelHistory
	generation   uint64
	rewoundCalls int64
}

func (test *historyTest) drawStep(first, last world.Step) world.Step {
	return first + world.Step(test.random.IntN(int(last-first+1)))
}

// advanceAgents also sends spans that overlap saved steps or leave a gap.
func (test *historyTest) advanceAgents(t *rapid.T) {
	var records []world.Record
	for range rapid.IntRange(1, 8).Draw(t, "record count") * len(test.histories) {
		history := &test.histories[test.random.IntN(len(test.histories))]
		latest := history.getStep(history.getClock()).resolved
		next := world.AgentStep{Agent: latest.Agent, Step: latest.Step + 1}
		switch {
		case next.Step > test.last:
		case !latest.Idle.Covers(next.Step) || test.random.IntN(4) == 0:
			records = append(records, history.addCall(test.random, next))
		default:
			limit := min(latest.Idle.LastStep, test.last, next.Step.GetBlockStart()+world.SpanBlockSteps-1)
			longer := slices.Clone(*history)
			overlapping := longer.addSpan(limit)
			if limit > next.Step {
				records = append(records, longer.buildSpan(next.Step+1, limit))
			}
			records = append(records, history.addSpan(test.drawStep(next.Step, limit)), overlapping)
		}
	}
	command := makeFencedSave(testUID, test.generation, compressSome(test.random, records)...)
	require.NoError(t, test.store.ValidateCommand(command))
	test.log = append(test.log, command)
}

func (test *historyTest) rewindAgents(*rapid.T) {
	highest := world.Step(test.buildProgress(test.last).GetMaxStep())
	keptStep := test.drawStep(max(test.first, highest-40), highest)
	for index, history := range test.histories {
		keptCount := min(len(history), int(keptStep-test.first+1))
		for _, step := range history[keptCount:] {
			test.rewoundCalls += int64(1 - step.resolved.IdleStepCount)
		}
		test.histories[index] = history[:keptCount]
	}
	generation := &pb.Generation{Id: test.generation + 1, MinStep: int32(keptStep)}
	test.log = append(test.log,
		makeRewind(testUID, test.generation, generation), makeOpen(testUID, generation.GetId(), generation, 0))
	test.generation++
}

func (test *historyTest) buildProgress(keptStep world.Step) *pb.Progress {
	progress := &pb.Progress{MinStep: world.MaxStep, RewoundSteps: test.rewoundCalls}
	for _, history := range test.histories {
		clock := int32(min(history.getClock(), keptStep))
		progress.MinStep, progress.MaxStep = min(progress.MinStep, clock), max(progress.MaxStep, clock)
		for _, step := range history[1:] {
			if step.resolved.Step > keptStep {
				progress.RewoundSteps += int64(1 - step.resolved.IdleStepCount)
				continue
			}
			progress.SavedSteps++
			progress.IdleSteps += int64(step.resolved.IdleStepCount)
		}
	}
	return progress
}

func (test *historyTest) listScanned(request ScanRequest) (records []world.Record) {
	for step := request.FirstStep; step <= request.LastStep; step++ {
		for _, history := range test.histories {
			record, exists := history.buildScanned(request, step)
			if exists && record.Compare(request.ResumeAt) >= 0 &&
				(request.Agents == nil || slices.Contains(request.Agents, record.Agent)) {
				records = append(records, record)
			}
		}
	}
	return records
}

func (test *historyTest) drawRequest(lowest world.Step) ScanRequest {
	drawFlag := func(period int) bool { return test.random.IntN(period) == 0 }
	omissionPeriod := []int{1, 3, 1000}[test.random.IntN(3)]
	request := ScanRequest{
		AsStored: drawFlag(2), AllowUnsaved: drawFlag(3), OmitPublic: drawFlag(omissionPeriod),
		OmitPrivate: drawFlag(omissionPeriod), OmitOutput: drawFlag(omissionPeriod),
		OmitCosts: drawFlag(omissionPeriod),
	}
	if request.AllowUnsaved {
		lowest = test.last
	}
	request.FirstStep = test.drawStep(test.first, lowest)
	request.LastStep = test.drawStep(request.FirstStep, lowest)
	if drawFlag(3) {
		request.ResumeAt.Step = test.drawStep(request.FirstStep, min(request.FirstStep+4, request.LastStep))
		request.ResumeAt.Agent = world.AgentIndex(test.random.IntN(test.agentCount + 1))
	}
	if drawFlag(2) {
		request.Agents = []world.AgentIndex{}
		for agent := range world.AgentIndex(test.agentCount) {
			if drawFlag(2) {
				request.Agents = append(request.Agents, agent)
			}
		}
	}
	return request
}

func (test *historyTest) compareScan(t *rapid.T, request ScanRequest) {
	scanned, err := scanRequest(test.store, testUID, request)
	require.NoError(t, err)
	require.Equal(t, encodeRecords(test.listScanned(request)...), scanned, "%+v", request)
	if !request.AsStored || request.AllowUnsaved || request.ResumeAt != (world.AgentStep{}) {
		return
	}
	var resolved []byte
	stream := resolver.New(request.FirstStep, func(record *world.Record) error {
		resolved = world.AppendRecord(resolved, record)
		return nil
	})
	addRecord := func(record *world.Record, encoded []byte) error {
		defer clear(encoded) // The resolver must not retain it.
		return stream.AddRecord(record)
	}
	require.NoError(t, decodeRecords(scanned, addRecord))
	require.NoError(t, stream.Finish(request.LastStep))
	request.AsStored = false
	require.Equal(t, encodeRecords(test.listScanned(request)...), resolved)
}

func (test *historyTest) compareFeed(t *rapid.T, first world.Step) {
	request := ScanRequest{FirstStep: first, LastStep: test.last, AsStored: true, OmitOutput: true, OmitCosts: true}
	records := test.listScanned(request)
	var knownClocks []byte
	if test.random.IntN(2) == 0 {
		records = nil
		for _, history := range test.histories {
			request.FirstStep = test.drawStep(first, history.getClock()+3)
			request.Agents, request.ResumeAt.Step = []world.AgentIndex{history[0].resolved.Agent}, request.FirstStep+1
			knownClocks = append(knownClocks, byte(request.FirstStep-first))
			records = append(records, test.listScanned(request)...)
		}
		slices.SortFunc(records, func(a, b world.Record) int { return a.Compare(b.AgentStep) })
	}
	for index := range records {
		record := &records[index]
		record.PrivateDelta = world.Delta{}
		for _, value := range []*world.Value{&record.Public, &record.Private} {
			if len(value.Bytes) > world.MaxInlineBytes || value.Step != record.Step && record.Step != first {
				value.Bytes = nil
			}
		}
	}
	var actual []byte
	receive := func(chunk []byte) { actual = append(actual, chunk...) }
	_, err := followStored(test.store, testUID, first, receive, knownClocks...)
	require.NoError(t, err)
	require.Equal(t, encodeRecords(records...), actual)
}

func (test *historyTest) compareChains(t *rapid.T, record world.Record, known world.Value) {
	var chains []ValueChain
	require.NoError(t, test.store.FetchValueChains(testUID, test.generation, []ValueRequest{
		{record.AgentStep, false, -1}, {record.AgentStep, true, -1}, {record.AgentStep, true, known.Step},
	}, func(chain ValueChain) error {
		chains = append(chains, chain)
		return nil
	}))
	require.Equal(t, ValueChain{Base: record.Public.Bytes}, chains[0])
	whole, since := chains[1], chains[2]
	value, err := delta.Apply(nil, whole.Base, whole.Deltas...)
	require.NoError(t, err)
	require.Equal(t, record.Private.Bytes, value)
	for count := range len(whole.Deltas) + 1 {
		if value, _ := delta.Apply(nil, whole.Base, whole.Deltas[:count]...); bytes.Equal(value, known.Bytes) {
			whole = ValueChain{Deltas: append([][]byte(nil), whole.Deltas[count:]...)}
			break
		}
	}
	require.Equal(t, whole, since)
}

func (test *historyTest) compareReads(t *rapid.T) {
	applyCommands(t, test.store, test.log[test.store.GetAppliedIndex():]...)
	progress, err := test.store.GetProgress(testUID)
	require.NoError(t, err)
	progress.Usage, progress.Lineage, progress.Generation, progress.RewindGeneration = nil, nil, 0, 0
	requireEqualMessages(t, test.buildProgress(test.last), progress)
	keptStep := test.drawStep(test.first, world.Step(progress.GetMaxStep())+1)
	kept, err := test.store.GetProgressUpTo(testUID, keptStep)
	require.NoError(t, err)
	kept.Usage, kept.Generation, kept.RewindGeneration = nil, 0, 0
	requireEqualMessages(t, test.buildProgress(keptStep), kept)
	lowest := world.Step(progress.GetMinStep())
	for range 4 {
		test.compareScan(t, test.drawRequest(lowest))
	}
	test.compareFeed(t, test.drawStep(max(test.first, lowest-5), lowest))
	for _, history := range test.histories {
		expected := history[test.random.IntN(len(history))].resolved
		encoded, err := test.store.GetRecord(testUID, expected.AgentStep)
		require.NoError(t, err)
		require.Equal(t, encodeRecords(expected), encoded)
		test.compareChains(t, expected, history[test.random.IntN(len(history))].resolved.Private)
		if next := history.getClock() + 1; next <= test.last {
			_, err := test.store.GetRecord(testUID, world.AgentStep{Agent: expected.Agent, Step: next})
			require.ErrorIs(t, err, ErrNotSaved)
		}
	}
}

func newHistoryTest(t *rapid.T) *historyTest {
	test := &historyTest{random: rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))}
	test.config = makeConfig(vfs.NewCrashableMem())
	test.config.ShardCount = rapid.IntRange(1, 3).Draw(t, "shard count")
	test.config.Shard = rapid.IntRange(0, test.config.ShardCount-1).Draw(t, "shard")
	test.store = openStore(t, test.config)
	test.agentCount = rapid.IntRange(test.config.Shard+1, 7).Draw(t, "agent count")
	test.first = rapid.SampledFrom([]world.Step{0, 31, 250}).Draw(t, "first step")
	test.last = test.first + world.Step(100-rapid.IntRange(0, 99).Draw(t, "missing steps"))
	var records []world.Record
	for agent := test.config.Shard; agent < test.agentCount; agent += test.config.ShardCount {
		var history modelHistory
		key := world.AgentStep{Agent: world.AgentIndex(agent), Step: test.first}
		records = append(records, history.addCall(test.random, key))
		test.histories = append(test.histories, history)
	}
	test.log = []*pb.Command{
		makeCreate(testUID, test.agentCount, test.first, test.last), makeStage(testUID, 0, nil, records...),
	}
	return test
}

func TestSpansAndDeltasEqualModelThroughCrashesAndRewinds(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	rapid.Check(t, func(t *rapid.T) {
		test := newHistoryTest(t)
		t.Repeat(map[string]func(*rapid.T){
			"":           test.advanceAgents, // Runs after every action.
			"rewind":     test.rewindAgents,
			"read":       test.compareReads,
			"read again": test.compareReads,
			"evict":      func(*rapid.T) { test.store.evictIdleRuns(); test.store.evictIdleRuns() },
			"flush":      func(t *rapid.T) { require.NoError(t, test.store.Flush()) },
			"power loss": func(t *rapid.T) { test.reopenStore(t, test.store.GetDurableIndex()) },
		})
		test.compareReads(t)
	})
}
