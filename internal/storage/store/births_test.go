package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"outstep/internal/pb"
	"outstep/internal/storage/datadir"
	"outstep/internal/storage/statemachine"
	"outstep/internal/world"
	"outstep/internal/world/resolver"
)

const (
	familyShard, familyShardCount = 1, 3
	familyLastStep                = 200
)

// familyModel lists the steps that shard 1 of 3 has saved, each with whole values.
type familyModel struct {
	t      testingT
	random *rand.Rand
	// The first store restarts at times, and the second never does.
	stores     [2]*Store
	config     Config
	steps      []world.Record
	generation uint64
	reuseStep  world.Step
	reuseCount int
}

func newFamilyModel(t testingT, seed uint64) *familyModel {
	model := &familyModel{t: t, random: rand.New(rand.NewPCG(seed, 0))}
	for index := range slices.Backward(model.stores[:]) {
		model.config = makeConfig(vfs.NewMem())
		model.config.Shard, model.config.ShardCount = familyShard, familyShardCount
		model.stores[index] = openStore(t, model.config)
	}
	create := makeCreate(testUID, 9, 0, familyLastStep)
	create.GetCreateRun().HasBirths = true
	for agent := world.AgentIndex(familyShard); agent < 9; agent += familyShardCount {
		unborn := world.Record{AgentStep: world.AgentStep{Agent: agent}}
		model.steps = append(model.steps, world.NewBirthRecord(&unborn, &world.Agent{ID: fmt.Sprint("a", agent)}))
	}
	model.apply(create, makeStage(testUID, 0, nil, model.steps...))
	model.openGeneration()
	return model
}

func (model *familyModel) apply(commands ...*pb.Command) {
	for _, store := range model.stores {
		applyCommands(model.t, store, commands...)
	}
}

func (model *familyModel) openGeneration() {
	model.apply(makeOpen(testUID, model.generation, &pb.Generation{Id: model.generation + 1}, 0))
	model.generation, model.reuseStep = model.generation+1, noStep
}

// listLatest returns the last step of each index, in the order of their clocks.
func (model *familyModel) listLatest() (latest []world.Record) {
	for _, step := range slices.Backward(model.steps) {
		if !slices.ContainsFunc(latest, func(other world.Record) bool { return other.Agent == step.Agent }) {
			latest = append(latest, step)
		}
	}
	slices.SortFunc(latest, func(a, b world.Record) int { return a.Compare(b.AgentStep) })
	return latest
}

func (model *familyModel) listLiving() []world.Record {
	return slices.DeleteFunc(model.listLatest(), func(step world.Record) bool { return step.IsRemoved })
}

func (model *familyModel) assignIndex() world.AgentIndex {
	latest := model.listLatest()
	isUsed := func(agent world.AgentIndex) bool {
		return slices.ContainsFunc(latest, func(step world.Record) bool { return step.Agent == agent })
	}
	unused := world.AgentIndex(familyShard)
	for ; isUsed(unused); unused += familyShardCount {
	}
	highest := slices.MaxFunc(latest, func(a, b world.Record) int { return cmp.Compare(a.Agent, b.Agent) }).Agent
	if unused < highest && model.reuseStep >= 0 { // A rewind has emptied it.
		return unused
	}
	for _, step := range latest {
		if step.IsRemoved && step.Step < model.reuseStep {
			model.reuseCount++
			return step.Agent
		}
	}
	return highest + familyShardCount
}

// saveStep saves the next call or span of a living agent, twice.
func (model *familyModel) saveStep(previous world.Record) {
	random, next := model.random, previous
	next.Step, next.Parent, next.IdleStepCount = previous.Step+1, nil, 0
	var batch []world.Record
	if previous.Idle.Covers(next.Step) {
		span := next
		span.Public.Bytes, span.Private.Bytes = nil, nil
		span.IdleStepCount = min(previous.Idle.LastStep, next.Step.GetBlockStart()+31, familyLastStep) - previous.Step
		for next.IdleStepCount = 1; next.Step <= span.GetLastStep(); next.Step++ {
			model.steps = append(model.steps, next)
		}
		batch = append(batch, span)
	} else {
		next.Public = world.Value{Step: next.Step, Bytes: fmt.Append(nil, random.IntN(99))}
		next.Idle, next.IsRemoved = world.IdlePeriod{}, random.IntN(4) == 0
		if !next.IsRemoved && random.IntN(4) == 0 {
			next.Idle = world.IdlePeriod{SourceStep: next.Step, LastStep: next.Step + 1 + world.Step(random.IntN(9))}
		}
		model.steps, batch = append(model.steps, next), append(batch, next)
		batch[0].Private.Bytes = nil
		for index := 0; random.IntN(4) == 0; index++ {
			child := world.NewBirthRecord(&next, &world.Agent{
				ID: world.DeriveChildID(string(next.ID), next.Step, index), Private: fmt.Append(nil, random.IntN(99)),
			})
			batch = append(batch, child)
			model.steps[len(model.steps)-len(batch)+1].IsRemoved = false // The parent's index is not vacant yet.
			child.Agent = model.assignIndex()
			model.steps[len(model.steps)-len(batch)+1].IsRemoved = next.IsRemoved
			model.steps = append(model.steps, child)
		}
	}
	model.apply(makeFencedSave(testUID, model.generation, slices.Concat(batch, batch)...))
}

func (model *familyModel) buildProgress() *pb.Progress {
	progress := &pb.Progress{MinStep: familyLastStep}
	if living := model.listLiving(); len(living) > 0 {
		progress.MinStep = int32(living[0].Step)
	}
	for _, step := range model.steps {
		progress.MaxStep, progress.IdleSteps = max(progress.MaxStep, int32(step.Step)),
			progress.IdleSteps+int64(step.IdleStepCount)
		if step.IsBirth() {
			progress.BirthCount++
		} else if step.Step > 0 {
			progress.SavedSteps++
		}
		if step.IsRemoved {
			progress.RemovalCount++
		}
	}
	return progress
}

func (model *familyModel) requireProgress(actual *pb.Progress, err error) {
	require.NoError(model.t, err)
	actual.Generation, actual.Lineage, actual.Sealed, actual.RewoundSteps, actual.Usage = 0, nil, false, 0, nil
	actual.RewindGeneration = 0
	requireEqualMessages(model.t, model.buildProgress(), actual)
}

func (model *familyModel) rewind(step world.Step) {
	predicted, err := model.stores[0].GetProgressUpTo(testUID, step)
	model.steps = slices.DeleteFunc(model.steps, func(saved world.Record) bool { return saved.Step > step })
	model.requireProgress(predicted, err)
	model.apply(makeRewind(testUID, model.generation, &pb.Generation{Id: model.generation + 1, MinStep: int32(step)}))
	model.generation++
	model.openGeneration()
}

func formatStep(record *world.Record) string {
	return fmt.Sprint(record.Agent, string(world.AppendRecordJSON(nil, string(record.ID), record, nil)))
}

func (model *familyModel) formatSteps(isSelected func(world.Record) bool) (lines []string) {
	for _, step := range model.steps {
		if isSelected(step) {
			lines = append(lines, formatStep(&step))
		}
	}
	return lines
}

func (model *familyModel) checkScans(store *Store, minStep world.Step) {
	first := world.Step(model.random.IntN(int(min(minStep, 60)) + 1))
	expected := model.formatSteps(func(step world.Record) bool { return first <= step.Step && step.Step <= minStep })
	for _, asStored := range []bool{false, true} {
		encoded, err := scanRequest(store, testUID,
			ScanRequest{FirstStep: first, LastStep: minStep, AsStored: asStored})
		require.NoError(model.t, err)
		var actual []string
		visit := func(record *world.Record) error {
			actual = append(actual, formatStep(record))
			return nil
		}
		steps := resolver.New(first, visit)
		if asStored {
			visit = steps.AddRecord
		}
		require.NoError(model.t, decodeRecords(encoded, func(record *world.Record, _ []byte) error {
			return visit(record)
		}))
		require.NoError(model.t, steps.Finish(minStep))
		require.ElementsMatch(model.t, expected, actual)
	}
}

// checkFollow resumes a stream whose consumer has some steps, and knows only some indexes.
func (model *familyModel) checkFollow(store *Store, minStep world.Step) {
	knownClocks := make([]byte, 1+model.random.IntN(12))
	for index := range knownClocks {
		knownClocks[index] = byte(model.random.IntN(3))
	}
	var expected, actual []string
	for _, step := range model.steps {
		known := slices.Concat(knownClocks, make([]byte, 999))[step.Agent/familyShardCount]
		if step.Step > minStep+world.Step(known) {
			expected = append(expected, fmt.Sprint(step.AgentStep, string(step.ID), step.IsBirth(), step.IsRemoved))
		}
	}
	_, err := followStored(store, testUID, minStep, func(encoded []byte) {
		require.NoError(model.t, decodeRecords(encoded, func(record *world.Record, _ []byte) error {
			for key := record.AgentStep; key.Step <= record.GetLastStep(); key.Step++ {
				actual = append(actual, fmt.Sprint(key, string(record.ID), record.IsBirth(), record.IsRemoved))
			}
			return nil
		}))
	}, knownClocks...)
	require.NoError(model.t, err)
	require.ElementsMatch(model.t, expected, actual)
}

// checkLife reads the last step of a random agent, and the one after it.
func (model *familyModel) checkLife(store *Store) {
	id := string(model.steps[model.random.IntN(len(model.steps))].ID)
	steps := slices.DeleteFunc(slices.Clone(model.steps), func(step world.Record) bool { return string(step.ID) != id })
	first, last := steps[0], steps[len(steps)-1]
	found, err := store.FindChildren(testUID, []string{id, world.DeriveChildID("nobody", first.Step+1, 0)})
	require.NoError(model.t, err)
	require.Equal(model.t, []int32{map[bool]int32{true: int32(first.Agent), false: -1}[first.IsBirth()], -1},
		found.Agents)
	encoded, err := store.GetRecordOfLife(testUID, last.AgentStep, first.Step)
	require.NoError(model.t, err)
	var record world.Record
	_, err = world.DecodeRecord(encoded, &record)
	require.NoError(model.t, err)
	require.Equal(model.t, formatStep(&last), formatStep(&record))
	last.Step++
	encoded, err = store.GetRecordOfLife(testUID, last.AgentStep, first.Step)
	require.Nil(model.t, encoded)
	require.ErrorIs(model.t, err, map[bool]error{true: nil, false: ErrNotSaved}[last.IsRemoved])
}

func (model *familyModel) advance() {
	living, minStep := model.listLiving(), world.Step(model.buildProgress().GetMinStep())
	switch choice := model.random.IntN(60); {
	case choice == 0 || len(living) == 0:
		model.rewind(world.Step(model.random.IntN(int(min(minStep, 40)) + 1)))
	case choice == 1:
		model.openGeneration()
	case choice < 6:
		require.NoError(model.t, model.stores[0].Flush())
		require.NoError(model.t, model.stores[0].Close())
		model.stores[0] = openStore(model.t, model.config)
	case choice < 16:
		model.reuseStep = max(model.reuseStep, minStep-1)
		put := &pb.PutReuseStep{RunUid: uint64(testUID), Generation: model.generation, Step: int32(minStep - 1)}
		model.apply(&pb.Command{Kind: &pb.Command_PutReuseStep{PutReuseStep: put}})
	default:
		if previous := living[model.random.IntN(1+model.random.IntN(len(living)))]; previous.Step < familyLastStep {
			model.saveStep(previous)
		}
	}
}

func TestBirths_MatchAModelAcrossRestartsAndRewinds(t *testing.T) {
	reuseCount := 0
	rapid.Check(t, func(t *rapid.T) {
		model := newFamilyModel(t, rapid.Uint64().Draw(t, "seed"))
		for index := range 80 {
			model.advance()
			store := model.stores[model.random.IntN(2)]
			model.requireProgress(store.GetProgress(testUID))
			if minStep := world.Step(model.buildProgress().GetMinStep()); index%8 == 0 {
				model.checkScans(store, minStep)
				model.checkFollow(store, minStep)
				model.checkLife(store)
			}
		}
		for _, store := range model.stores {
			_, _, err := store.VerifyContent("", 1<<30)
			require.NoError(t, err)
		}
		reuseCount += model.reuseCount
	})
	require.Positive(t, reuseCount)
}

func openWithBirths(t *testing.T) *familyModel {
	model := newFamilyModel(t, 1)
	for model.buildProgress().GetBirthCount() < 5 {
		model.advance()
	}
	require.NoError(t, model.stores[1].Flush())
	return model
}

func TestBirths_RepairDerivesARegistryThatNoReplicaCanRead(t *testing.T) {
	store := openWithBirths(t).stores[1]
	expected, repair := readAllKeys(t, store), store.newSalvager(t.Context(), nil)
	repair.sources = []statemachine.PageReader{func(request *pb.PageRequest) (*pb.Page, error) {
		if prefix := request.GetStart()[0]; prefix == prefixLife || prefix == prefixLifeDigest {
			return nil, datadir.ErrCorrupt
		}
		return store.ReadPage(request)
	}}
	for _, prefix := range []byte{prefixLife, prefixLifeDigest} {
		require.NoError(t, repair.replaceRange(makePrefixRange(prefix)))
		require.Equal(t, expected, readAllKeys(t, store))
	}
}

func TestBirths_LostRegistryEntryIsCorruptionAndNoAnswer(t *testing.T) {
	model := openWithBirths(t)
	child := model.steps[slices.IndexFunc(model.steps, func(step world.Record) bool { return step.IsBirth() })]
	require.NoError(t, model.stores[1].database.Delete(buildLifeEntry(testUID, &child).key, pebble.NoSync))
	_, err := model.stores[1].FindChildren(testUID, []string{string(child.ID)})
	require.ErrorIs(t, err, datadir.ErrCorrupt)
}

func TestBirths_NoClockComesFromABucketThatIsLostTogetherWithItsDigest(t *testing.T) {
	for _, prefix := range []byte{prefixRecord, prefixLife} {
		model := openWithBirths(t)
		// One agent gets two steps ahead of all others, so that no birth or removal tells its clock.
		living := model.listLiving()[0]
		record := makeRecord(int(living.Agent), living.Step, 1)
		for highest := model.buildProgress().GetMaxStep(); int32(record.Step) < highest+2; {
			record = makeRecord(int(living.Agent), record.Step+1, 1)
			record.ID = living.ID
			model.apply(makeFencedSave(testUID, model.generation, record))
		}
		store, peer := model.stores[0], model.stores[1]
		require.NoError(t, store.Flush())
		require.NoError(t, useIterator(store.database, makePrefixRange(prefix), func(iterator *pebble.Iterator) error {
			require.True(t, iterator.Last())
			keys := makeBucketRange(getBucketName(iterator.Key()))
			return errors.Join(store.database.DeleteRange(keys.Start, keys.End, pebble.NoSync),
				store.database.Delete(makeDigestKey(keys.Start), pebble.NoSync))
		}))
		require.NoError(t, store.Close())
		store = openStore(t, store.config)
		err := tryCommands(store, makeFencedSave(testUID, model.generation, record))
		require.ErrorIs(t, err, statemachine.ErrHalted, "prefix %c", prefix)
		require.NoError(t, store.Repair(t.Context(), listPeers(peer)), "prefix %c", prefix)
		require.Equal(t, readAllKeys(t, peer), readAllKeys(t, store))
	}
}

func TestBirths_FamilyWithAWrongChildIsIgnoredAsAWhole(t *testing.T) {
	model := newFamilyModel(t, 1)
	parent := model.steps[0]
	parent.Step, parent.Private.Bytes = 1, nil
	save := makeFencedSave(testUID, model.generation, parent,
		world.NewBirthRecord(&parent, &world.Agent{ID: world.DeriveChildID("a1", 1, 1)}))
	require.ErrorIs(t, model.stores[0].ValidateCommand(save), ErrInvalidArgument)
	model.apply(save)
	model.requireProgress(model.stores[0].GetProgress(testUID))
}

func TestBirths_RemovalOfTheLastAgentEndsEveryWait(t *testing.T) {
	model, results := newFamilyModel(t, 1), make(chan error)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for _, agent := range []world.AgentIndex{AllAgents, familyShard} {
		go func() { results <- model.stores[1].WaitForStep(ctx, testUID, world.AgentStep{Agent: agent, Step: 150}) }()
	}
	for _, removal := range model.steps {
		removal.Step, removal.Private.Bytes, removal.IsRemoved = 1, nil, true
		model.apply(makeFencedSave(testUID, model.generation, removal))
	}
	require.NoError(t, cmp.Or(<-results, <-results))
}
