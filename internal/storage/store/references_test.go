package store

import (
	"bytes"
	"errors"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/storage/datadir"
	"outstep/internal/storage/statemachine"
	"outstep/internal/world"
	"outstep/internal/world/delta"
)

func makeSpan(agent int, source, first, last world.Step) world.Record {
	return world.Record{
		AgentStep: world.AgentStep{Agent: world.AgentIndex(agent), Step: first}, IdleStepCount: last - first + 1,
		Public: world.Value{Step: source}, Private: world.Value{Step: source},
		Idle: world.IdlePeriod{SourceStep: source, LastStep: last},
	}
}

func makeDelta(agent int, baseStep, step world.Step, base, value []byte) world.Record {
	record := makeRecord(agent, step, 0)
	difference, _ := delta.Append(nil, base, value, world.ComputeDigest(value), math.MaxInt)
	record.Private.Bytes, record.PrivateDelta = nil, world.Delta{Bytes: difference, BaseStep: baseStep, Depth: 1}
	return record
}

func TestMalformedSpansAndDeltasAreRefused(t *testing.T) {
	store := openStore(t, makeConfig(vfs.NewMem()))
	applyCommands(t, store, makeCreate(testUID, 1, 10, 20), makeSave(testUID, makeRecord(0, 10, 0)))
	requireRefusal := func(record world.Record, message string) {
		err := store.ValidateCommand(makeSave(testUID, record))
		require.ErrorIs(t, err, ErrInvalidArgument)
		require.ErrorContains(t, err, message)
	}
	for message, corrupt := range map[string]func(*world.Record){
		"above last_step 20": func(span *world.Record) { *span = makeSpan(0, 10, 11, 21) },
		"9, below first":     func(span *world.Record) { *span = makeSpan(0, 9, 11, 12) },
		"8, below first":     func(span *world.Record) { *span = makeDelta(0, 8, 11, nil, []byte("1")) },
		"changes a value":    func(span *world.Record) { span.Private.Step = 11 },
		"a cost of its own":  func(span *world.Record) { span.Usage = []world.Usage{{Name: "tokens"}} },
		"more moves":         func(span *world.Record) { span.Idle.Path = make(world.Path, 4) },
	} {
		record := makeSpan(0, 10, 11, 12)
		corrupt(&record)
		requireRefusal(record, message)
		applyCommands(t, store, makeSave(testUID, record)) // as if it had been validated before the run existed
		_, err := store.GetRecord(testUID, record.AgentStep)
		require.ErrorIs(t, err, ErrNotSaved)
	}
	requireRefusal(makeSpan(0, 10, 11, world.SpanBlockSteps), "malformed record")
	truncated := makeDelta(0, 10, 11, nil, []byte("1"))
	truncated.PrivateDelta.Bytes = truncated.PrivateDelta.Bytes[:10]
	requireRefusal(truncated, "malformed delta")
}

// drawInconsistentRecord returns a well-formed record that refers to arbitrary earlier steps.
func drawInconsistentRecord(random *rand.Rand, step, last world.Step) world.Record {
	source, record := world.Step(random.Int32N(int32(step))), makeRecord(0, step, random.IntN(2)*2000)
	switch random.IntN(4) {
	case 0:
		record = makeSpan(0, source, step, min(step+world.Step(random.IntN(5)), step|(world.SpanBlockSteps-1), last))
		record.Private.Step = world.Step(random.Int32N(int32(source) + 1))
	case 1:
		base := bytes.Repeat([]byte{'1'}, 2000)
		record = makeDelta(0, source, step, base[:random.IntN(2)*2000], base)
	case 2:
		record.Private = world.Value{Step: source}
	default:
		record.Idle = world.IdlePeriod{SourceStep: step, LastStep: step + 1}
		record.Idle.Path = append(make(world.Path, 40), 0, 1) // This ends outside the world if it begins at y = 0.
	}
	return record
}

func TestWrongReferencesNeverStopTheStore(t *testing.T) {
	const last = 70
	store, failureCount := openStore(t, makeConfig(vfs.NewMem())), 0
	requireSurvival := func(err error) {
		if errors.Is(err, ErrUnresolvable) {
			failureCount++
		} else {
			require.NoError(t, err)
		}
	}
	for uid := world.RunUID(1); uid <= 20; uid++ {
		random, records := rand.New(rand.NewPCG(uint64(uid), 0)), makeSteps(1, 0, 0, 0)
		for step := world.Step(1); step <= last; step = records[len(records)-1].GetLastStep() + 1 {
			records = append(records, drawInconsistentRecord(random, step, last))
		}
		require.NoError(t, store.ValidateCommand(makeSave(uid, records...)))
		applyCommands(t, store, makeCreate(uid, 1, 0, last), makeSave(uid, records...))
		for step := range world.Step(last + 1) {
			key := world.AgentStep{Step: step}
			_, err := store.GetRecord(uid, key)
			requireSurvival(err)
			_, err = scanRequest(store, uid, ScanRequest{FirstStep: step, LastStep: last, AsStored: step%2 == 0})
			requireSurvival(err)
			_, err = followStored(store, uid, step, func([]byte) {})
			requireSurvival(err)
			requests := []ValueRequest{{key, false, -1}, {key, true, -1}}
			require.NoError(t, store.FetchValueChains(uid, 0, requests, func(ValueChain) error { return nil }))
		}
	}
	require.Greater(t, failureCount, 100)
	require.NoError(t, store.Close())
}

func TestASpanEndsTheWaitsForEachOfItsSteps(t *testing.T) {
	store := openStore(t, makeConfig(vfs.NewMem()))
	applyCommands(t, store, makeCreate(testUID, 1, 0, 20), makeSave(testUID, makeRecord(0, 0, 0)))
	keys, results := []world.AgentStep{{Step: 1}, {Step: 5}, {Step: 9}, {Agent: AllAgents, Step: 4}}, make(chan error)
	for _, key := range keys {
		go func() { results <- store.WaitForStep(t.Context(), testUID, key) }()
	}
	require.Eventually(t, func() bool {
		store.mutex.Lock()
		defer store.mutex.Unlock()
		return len(store.runs[testUID].run.waiters) == len(keys)
	}, time.Minute, time.Millisecond)
	applyCommands(t, store, makeSave(testUID, makeSpan(0, 0, 1, 9)))
	for range keys {
		require.NoError(t, <-results)
	}
}

func TestBatchesStayBoundedWhenSmallRecordsResolveToLargeOnes(t *testing.T) {
	const agentCount, last = 3, 2 * (world.MaxDeltaDepth + 20)
	store, value := openStore(t, makeConfig(vfs.NewMem())), bytes.Repeat([]byte{'1'}, 60*last)
	records := makeSteps(agentCount, 0, 0, 0)
	for step := world.Step(1); step < last; step += 2 {
		for agent := range agentCount {
			previous := max(step-2, 0)
			records = append(records, makeDelta(agent, previous, step, value[:60*previous], value[:60*step]),
				makeSpan(agent, step, step+1, step+1))
		}
	}
	applyCommands(t, store, makeCreate(testUID, agentCount, 0, last), makeSave(testUID, records...))
	recordCount, request := 0, ScanRequest{FirstStep: last - 49, LastStep: last}
	require.NoError(t, store.Scan(testUID, request, func(batch *pb.RecordBatch) error {
		require.LessOrEqual(t, len(batch.GetRecords()), maxSegmentBytes)
		return decodeRecords(batch.GetRecords(), func(record *world.Record, _ []byte) error {
			require.Equal(t, value[:60*record.Private.Step], record.Private.Bytes)
			recordCount++
			return nil
		})
	}))
	require.Equal(t, 50*agentCount, recordCount)
}

func TestAMissingSpanFailsAScanAndIsRecorded(t *testing.T) {
	for _, asStored := range []bool{false, true} {
		store, lost := openStore(t, makeConfig(vfs.NewMem())), makeSpan(0, 0, 4, 6)
		applyCommands(t, store, makeCreate(testUID, 1, 0, 9),
			makeSave(testUID, makeRecord(0, 0, 0), makeSpan(0, 0, 1, 3), lost, makeSpan(0, 0, 7, 9)))
		key := appendSpanLength(appendRecordKey(nil, prefixRecord, testUID, lost.AgentStep), lost.IdleStepCount)
		require.NoError(t, store.Flush())
		require.NoError(t, store.database.Delete(key, pebble.NoSync))
		_, err := scanRequest(store, testUID, ScanRequest{LastStep: 9, AsStored: asStored})
		require.ErrorContains(t, err, "step 4 of")
		require.ErrorIs(t, store.GetDamage(), datadir.ErrCorrupt)
		require.NotErrorIs(t, store.GetDamage(), statemachine.ErrHalted)
	}
}
