package store

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// modelRun is the reference for one run: a map, from which every answer is recomputed.
type modelRun struct {
	agents      []world.AgentIndex // of this shard
	first, last world.Step
	records     map[world.AgentStep]world.Record
	// rewound holds the records that rewinds have deleted.
	rewound          []world.Record
	generations      []*pb.Generation
	rewindGeneration uint64
	isSealed         bool
}

func (run *modelRun) getGeneration() uint64 {
	if len(run.generations) == 0 {
		return 0
	}
	return run.generations[len(run.generations)-1].GetId()
}

func (run *modelRun) getClock(agent world.AgentIndex) world.Step {
	clock := run.first - 1
	for key := range run.records {
		if key.Agent == agent {
			clock = max(clock, key.Step)
		}
	}
	return clock
}

func (run *modelRun) getProgress() *pb.Progress {
	progress := &pb.Progress{
		MinStep: int32(run.last), MaxStep: int32(run.first), Usage: map[string]float64{},
		Generation: run.getGeneration(), Sealed: run.isSealed,
		RewoundSteps: int64(len(run.rewound)), RewindGeneration: run.rewindGeneration,
	}
	for index, agent := range run.agents {
		clock := int32(run.getClock(agent))
		progress.MinStep = min(progress.MinStep, clock)
		if index == 0 || clock > progress.MaxStep {
			progress.MaxStep = clock
		}
	}
	for record := range maps.Values(run.records) {
		if record.Step > run.first {
			progress.SavedSteps++
		}
	}
	for _, record := range slices.AppendSeq(slices.Clip(run.rewound), maps.Values(run.records)) {
		for _, usage := range record.Usage {
			progress.Usage[usage.Name] += usage.Amount
		}
	}
	return progress
}

func (run *modelRun) listResolved(first, last world.Step) (records []world.Record) {
	for step := first; step <= last; step++ {
		for _, agent := range run.agents {
			if record, exists := run.records[world.AgentStep{Agent: agent, Step: step}]; exists {
				record.Private = run.records[world.AgentStep{Agent: agent, Step: record.Private.Step}].Private
				records = append(records, record)
			}
		}
	}
	return records
}

// modelTest applies one log to a store and to the reference.
type modelTest struct {
	config  Config
	store   *Store
	log     []*pb.Command
	runs    map[world.RunUID]*modelRun
	dropped map[world.RunUID]bool
}

var (
	// Adjacent and extreme UIDs would expose a wrong key bound.
	uidGenerator  = rapid.SampledFrom([]world.RunUID{1, 2, math.MaxUint64})
	sizeGenerator = rapid.SampledFrom([]int{
		1, 200, world.MaxInlineBytes, world.MaxInlineBytes + 1, world.MaxPublicBytes,
	})
)

func (test *modelTest) createRun(t *rapid.T) {
	uid, agentCount := uidGenerator.Draw(t, "uid"), rapid.IntRange(1, 6).Draw(t, "agent count")
	run := &modelRun{records: map[world.AgentStep]world.Record{}}
	run.first = rapid.SampledFrom([]world.Step{0, 254}).Draw(t, "first step")
	run.last = run.first + world.Step(6-rapid.IntRange(0, 6).Draw(t, "missing steps"))
	for agent := test.config.Shard; agent < agentCount; agent += test.config.ShardCount {
		run.agents = append(run.agents, world.AgentIndex(agent))
	}
	if test.runs[uid] == nil && !test.dropped[uid] {
		test.runs[uid] = run
	}
	test.log = append(test.log, makeCreate(uid, agentCount, run.first, run.last))
}

func (test *modelTest) dropRun(t *rapid.T) {
	if len(test.log) < 12 {
		return // An early drop would leave nothing to test.
	}
	uid := uidGenerator.Draw(t, "uid")
	delete(test.runs, uid)
	test.dropped[uid] = true
	test.log = append(test.log, makeDrop(uid))
}

// drawRun returns a run without agents for a UID that does not exist, and usually its current generation.
func (test *modelTest) drawRun(t *rapid.T) (uid world.RunUID, run *modelRun, generation uint64) {
	uid = uidGenerator.Draw(t, "uid")
	run = cmp.Or(test.runs[uid], new(modelRun))
	if rapid.IntRange(0, 4).Draw(t, "generation kind") < 4 {
		return uid, run, run.getGeneration()
	}
	others := append([]*pb.Generation{{}, {Id: math.MaxUint64}}, run.generations...)
	return uid, run, rapid.SampledFrom(others).Draw(t, "generation").GetId()
}

func (test *modelTest) drawGeneration(t *rapid.T, run *modelRun) *pb.Generation {
	step := max(0, int32(run.first)+rapid.Int32Range(-1, 7).Draw(t, "min_step offset"))
	return &pb.Generation{Id: uint64(len(test.log)), MinStep: step}
}

func (test *modelTest) openRun(t *rapid.T) {
	uid, run, previous := test.drawRun(t)
	generation, missingSteps := test.drawGeneration(t, run), rapid.Int64Range(-2, 1).Draw(t, "missing steps")
	if previous != 0 && rapid.Bool().Draw(t, "is reopening") {
		generation.Id = previous
	}
	test.log = append(test.log, makeOpen(uid, previous, generation, run.getProgress().GetSavedSteps()+missingSteps))
	if previous == run.getGeneration() && missingSteps <= 0 {
		run.isSealed = false
		if generation.GetId() != previous {
			run.generations = append(run.generations, proto.CloneOf(generation))
		}
	}
}

func (test *modelTest) rewindRun(t *rapid.T) {
	uid, run, previous := test.drawRun(t)
	generation := test.drawGeneration(t, run)
	test.log = append(test.log, makeRewind(uid, previous, generation))
	if previous != run.getGeneration() {
		return
	}
	for key, record := range run.records {
		if key.Step > run.first && int32(key.Step) > generation.GetMinStep() {
			run.rewound = append(run.rewound, record)
			delete(run.records, key)
		}
	}
	run.generations, run.rewindGeneration = append(run.generations, proto.CloneOf(generation)), generation.GetId()
	run.isSealed = rapid.Bool().Draw(t, "stays sealed")
	if !run.isSealed {
		test.log = append(test.log, makeOpen(uid, generation.GetId(), generation, 0))
	}
}

func (test *modelTest) startTerm(*rapid.T) {
	test.log = append(test.log, newTerm)
	for _, run := range test.runs {
		run.isSealed = len(run.generations) > 0
	}
}

// saveRecords mixes next steps with repeats, gaps, foreign agents, other generations and unknown runs.
func (test *modelTest) saveRecords(t *rapid.T) {
	uid, run, generation := test.drawRun(t)
	isStaged := rapid.IntRange(0, 4).Draw(t, "command kind") == 4
	if isStaged {
		generation = 0
	}
	isAccepted := generation == run.getGeneration() && !run.isSealed
	var records []world.Record
	for range rapid.IntRange(4, 12).Draw(t, "record count") {
		agent := world.AgentIndex(rapid.IntRange(0, 6).Draw(t, "agent"))
		clock := run.getClock(agent)
		step := max(0, clock+world.Step(rapid.SampledFrom([]int{1, 1, 1, 1, 0, -1, 2}).Draw(t, "step offset")))
		record := makeRecord(int(agent), step, sizeGenerator.Draw(t, "output size"))
		record.InputDigest = uint64(len(test.log))
		record.Usage = []world.Usage{{Name: fmt.Sprint("usage", agent%2), Amount: float64(len(records))}}
		previous, hasPrevious := run.records[world.AgentStep{Agent: agent, Step: step - 1}]
		drawValue := func(unchanged world.Value) world.Value {
			if hasPrevious && rapid.Bool().Draw(t, "is unchanged") {
				return unchanged
			}
			content := []byte{rapid.Byte().Draw(t, "content")}
			return world.Value{Step: step, Bytes: bytes.Repeat(content, sizeGenerator.Draw(t, "size"))}
		}
		record.Public, record.Private = drawValue(previous.Public), drawValue(world.Value{Step: previous.Private.Step})
		records = append(records, record)
		if isAccepted && slices.Contains(run.agents, agent) && step == clock+1 && step <= run.last {
			run.records[record.AgentStep] = record
			if generation != 0 {
				run.generations[len(run.generations)-1].HasRecords = true
			}
		}
	}
	if isStaged {
		test.log = append(test.log, makeStage(uid, 0, nil, records...))
	} else {
		test.log = append(test.log, makeFencedSave(uid, generation, records...))
	}
}

// reopenStore requires that the store on fs has applied at least expectedIndex.
func (test *modelTest) reopenStore(t *rapid.T, expectedIndex uint64) {
	test.config.FS = test.config.FS.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
	require.NoError(t, test.store.Close())
	test.store = openStore(t, test.config)
	require.GreaterOrEqual(t, test.store.GetAppliedIndex(), expectedIndex)
}

// applyAndCompare applies the rest of the log as one batch.
func (test *modelTest) applyAndCompare(t *rapid.T) {
	applyCommands(t, test.store, test.log[test.store.GetAppliedIndex():]...)
	for _, uid := range []world.RunUID{1, 2, math.MaxUint64} {
		progress, err := test.store.GetProgress(uid)
		run := test.runs[uid]
		if run == nil {
			require.ErrorIs(t, err, ErrRunNotFound)
			continue
		}
		expected := run.getProgress()
		if len(run.generations) > 0 {
			expected.Lineage = &pb.Lineage{Generations: run.generations}
		}
		requireEqualMessages(t, expected, progress)
		test.comparePointReads(t, uid, run)
		test.compareStoredRecords(t, uid, run)
		lowest := world.Step(progress.GetMinStep())
		if lowest < run.last {
			_, err := scanRecords(test.store, uid, run.first, lowest+1)
			require.ErrorIs(t, err, ErrNotSaved)
		}
		for first := run.first; first <= lowest; first++ {
			scanned, err := scanRecords(test.store, uid, first, lowest)
			require.NoError(t, err)
			require.Equal(t, encodeRecords(run.listResolved(first, lowest)...), scanned)
			test.compareFollow(t, uid, run, first)
		}
	}
}

func (test *modelTest) compareStoredRecords(t *rapid.T, uid world.RunUID, run *modelRun) {
	var expected, actual []byte
	for _, key := range slices.SortedFunc(maps.Keys(run.records), world.AgentStep.Compare) {
		expected = append(expected, encodeRecords(run.records[key])...)
	}
	request := ScanRequest{FirstStep: run.first, LastStep: run.last, AsStored: true, AllowUnsaved: true}
	require.NoError(t, test.store.Scan(uid, request, func(batch *pb.RecordBatch) error {
		require.Equal(t, run.rewindGeneration, batch.GetRewindGeneration())
		actual = append(actual, batch.GetRecords()...)
		return nil
	}))
	require.Equal(t, expected, actual)
}

func (test *modelTest) comparePointReads(t *rapid.T, uid world.RunUID, run *modelRun) {
	var requests []ValueRequest
	var expected, fetched [][]byte
	for _, record := range run.listResolved(run.first, run.last) {
		encoded, err := test.store.GetRecord(uid, record.AgentStep)
		require.NoError(t, err)
		require.Equal(t, encodeRecords(record), encoded)
		requests = append(requests, ValueRequest{record.AgentStep, false, -1}, ValueRequest{record.AgentStep, true, -1})
		expected = append(expected, record.Public.Bytes, record.Private.Bytes)
	}
	err := test.store.FetchValueChains(uid, run.getGeneration(), requests, func(chain ValueChain) error {
		fetched = append(fetched, chain.Base)
		return nil
	})
	require.NoError(t, err)
	require.Equal(t, expected, fetched)
	for _, agent := range run.agents {
		if next := run.getClock(agent) + 1; next <= run.last {
			_, err := test.store.GetRecord(uid, world.AgentStep{Agent: agent, Step: next})
			require.ErrorIs(t, err, ErrNotSaved)
		}
	}
}

func (test *modelTest) compareFollow(t *rapid.T, uid world.RunUID, run *modelRun, first world.Step) {
	var expected, actual []byte
	for _, record := range run.listResolved(first, run.last) {
		filterValue := func(value world.Value) world.Value {
			if len(value.Bytes) <= world.MaxInlineBytes && (value.Step == record.Step || record.Step == first) {
				return value
			}
			return world.Value{Step: value.Step}
		}
		expected = world.AppendRecord(expected, &world.Record{
			AgentStep: record.AgentStep, Position: record.Position,
			Public: filterValue(record.Public), Private: filterValue(record.Private),
		})
	}
	progress, err := followStored(test.store, uid, first, func(chunk []byte) { actual = append(actual, chunk...) })
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	requireEqualMessages(t, run.getProgress(), progress)
}

func TestStoreEqualsModelThroughCrashesAndCheckpoints(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		test := &modelTest{runs: map[world.RunUID]*modelRun{}, dropped: map[world.RunUID]bool{}}
		test.config = makeConfig(vfs.NewCrashableMem())
		test.config.ShardCount = rapid.IntRange(1, 3).Draw(t, "shard count")
		test.config.Shard = rapid.IntRange(0, test.config.ShardCount-1).Draw(t, "shard")
		test.store = openStore(t, test.config)
		test.createRun(t)
		test.createRun(t)
		t.Repeat(map[string]func(*rapid.T){
			"":            test.saveRecords, // Runs after every action.
			"create":      test.createRun,
			"drop":        test.dropRun,
			"open":        test.openRun,
			"rewind":      test.rewindRun,
			"new term":    test.startTerm,
			"evict":       func(*rapid.T) { test.store.evictIdleRuns() },
			"apply":       test.applyAndCompare,
			"empty entry": func(*rapid.T) { test.log = append(test.log, nil) },
			"flush":       func(t *rapid.T) { require.NoError(t, test.store.Flush()) },
			"power loss":  func(t *rapid.T) { test.reopenStore(t, test.store.GetDurableIndex()) },
			"checkpoint": func(t *rapid.T) {
				test.config.Directory += "+"
				index, err := test.store.Checkpoint(test.config.Directory)
				require.NoError(t, err)
				require.Equal(t, test.store.GetAppliedIndex(), index)
				test.reopenStore(t, index)
			},
		})
		test.applyAndCompare(t)
	})
}
