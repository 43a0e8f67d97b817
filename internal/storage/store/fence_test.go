package store

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/world"
)

func TestLineageKeepsTheLatestGenerations(t *testing.T) {
	store := openRun(t, makeConfig(vfs.NewMem()))
	for id := uint64(1); id <= MaxLineageLength+2; id++ {
		applyCommands(t, store, makeOpen(testUID, id-1, &pb.Generation{Id: id}, 0))
		progress, err := store.GetProgress(testUID)
		require.NoError(t, err)
		length := min(id, MaxLineageLength)
		require.Len(t, progress.GetLineage().GetGenerations(), int(length))
		require.Equal(t, id-length+1, progress.GetLineage().GetGenerations()[0].GetId())
		require.Equal(t, id > length, progress.GetLineage().GetTruncated())
	}
}

func TestLineageIsWrittenOnlyWhenItChanges(t *testing.T) {
	store, generation := openRun(t, makeConfig(vfs.NewMem())), &pb.Generation{Id: 1}
	applyCommands(t, store, makeOpen(testUID, 0, generation, 0), makeFencedSave(testUID, 1, makeRecord(0, 10, 1)))
	key := appendRunKey(nil, prefixLineage, testUID)
	require.NoError(t, store.database.Delete(key, pebble.NoSync))
	applyCommands(t, store, makeFencedSave(testUID, 1, makeRecord(0, 11, 1)), newTerm)
	isRewritten, err := hasKey(store.database, key)
	require.NoError(t, err)
	require.False(t, isRewritten)
}

func TestCheckSave(t *testing.T) {
	store, generation := openStore(t, makeConfig(vfs.NewMem())), &pb.Generation{Id: 1}
	for _, step := range []struct {
		name     string
		command  *pb.Command
		expected [2]error // for generations 0 and 1
	}{
		{"missing", nil, [2]error{}},
		{"without lineage", makeCreate(testUID, 1, 0, 1), [2]error{nil, ErrWrongGeneration}},
		{"never sealed without lineage", newTerm, [2]error{nil, ErrWrongGeneration}},
		{"open", makeOpen(testUID, 0, generation, 0), [2]error{ErrWrongGeneration, nil}},
		{"sealed", newTerm, [2]error{ErrWrongGeneration, ErrSealed}},
		{"repeated first opening", makeOpen(testUID, 0, generation, 0), [2]error{ErrWrongGeneration, ErrSealed}},
		{"reopened", makeOpen(testUID, 1, generation, 0), [2]error{ErrWrongGeneration, nil}},
		{"complete", makeFencedSave(testUID, 1, makeSteps(1, 0, 1, 1)...), [2]error{}},
		{"rewound", makeRewind(testUID, 1, &pb.Generation{Id: 2}), [2]error{ErrWrongGeneration, ErrWrongGeneration}},
		{"dropped", makeDrop(testUID), [2]error{}},
	} {
		applyCommands(t, store, step.command)
		for generation, expected := range step.expected {
			require.ErrorIs(t, store.CheckSave(testUID, uint64(generation)), expected, step.name)
		}
	}
}

func TestAClosedGenerationSavesNothingEvenAfterAReopening(t *testing.T) {
	store := openStore(t, makeConfig(vfs.NewMem()))
	makeClose := func(generation uint64) *pb.Command {
		closeRun := &pb.CloseRun{RunUid: uint64(testUID), Generation: generation}
		return &pb.Command{Kind: &pb.Command_CloseRun{CloseRun: closeRun}}
	}
	saveStep := func(generation uint64, step world.Step) (clock int32) {
		applyCommands(t, store, makeFencedSave(testUID, generation, makeRecord(0, step, 1)))
		progress, err := store.GetProgress(testUID)
		require.NoError(t, err)
		return progress.GetMinStep()
	}
	applyCommands(t, store, makeCreate(testUID, 1, 0, 9), makeSave(testUID, makeRecord(0, 0, 1)),
		makeOpen(testUID, 0, &pb.Generation{Id: 1}, 0), makeClose(2))
	require.EqualValues(t, 1, saveStep(1, 1), "the close of another generation")
	applyCommands(t, store, makeClose(1))
	require.EqualValues(t, 1, saveStep(1, 2))
	applyCommands(t, store, newTerm, makeOpen(testUID, 1, &pb.Generation{Id: 1, ReopeningNumber: 1}, 0))
	require.EqualValues(t, 1, saveStep(1, 2))
	require.NoError(t, store.CheckSave(testUID, 1), "a worker must not wait for a reopening")
	applyCommands(t, store, makeOpen(testUID, 1, &pb.Generation{Id: 2}, 0), makeClose(1))
	require.EqualValues(t, 2, saveStep(2, 2), "a rollback of the catalog has made the run active")
}

func TestFenceChangesReachWaitersAndFollowersWithoutDelay(t *testing.T) {
	store := openStore(t, makeConfig(vfs.NewMem()))
	synctest.Test(t, func(t *testing.T) {
		generation, startTime := &pb.Generation{Id: 1}, time.Now()
		applyCommands(t, store, makeCreate(testUID, 1, 0, 9), makeSave(testUID, makeSteps(1, 0, 3, 1)...))
		startCall := func(call func(context.Context) error) <-chan error {
			result := make(chan error, 1)
			go func() { result <- call(t.Context()) }()
			return result
		}
		progress := make(chan *pb.Progress, 100)
		followed := startCall(func(ctx context.Context) error {
			return store.FollowRun(ctx, testUID, 3, nil, func(response *pb.FollowResponse) error {
				if response.GetProgress() != nil {
					progress <- response.GetProgress()
				}
				return nil
			})
		})
		require.Zero(t, (<-progress).GetGeneration())
		applyCommands(t, store, makeOpen(testUID, 0, generation, 0))
		require.EqualValues(t, 1, (<-progress).GetGeneration())
		applyCommands(t, store, newTerm)
		require.True(t, (<-progress).GetSealed())

		unsealed := startCall(func(ctx context.Context) error { return store.WaitUntilUnsealed(ctx, testUID, 1) })
		applyCommands(t, store, makeOpen(testUID, 1, generation, 3))
		require.False(t, (<-progress).GetSealed())
		require.NoError(t, <-unsealed)

		applyCommands(t, store, makeRewind(testUID, 1, &pb.Generation{Id: 2, MinStep: 2}))
		require.ErrorIs(t, <-followed, ErrRewound)
		require.Zero(t, time.Since(startTime), "virtual time, which a heartbeat would advance")
	})
}

func TestRewindDiscardsCachedPrivateValues(t *testing.T) {
	store := openStore(t, makeConfig(vfs.NewMem()))
	applyCommands(t, store, makeCreate(testUID, 1, 0, 9), makeSave(testUID, makeRecord(0, 0, 1)))
	for id := uint64(1); id <= 2; id++ {
		generation, records := &pb.Generation{Id: id}, makeSteps(1, 1, 2, 1)
		records[0].Private.Bytes, records[1].Private = []byte{'0' + byte(id)}, world.Value{Step: 1}
		applyCommands(t, store, makeRewind(testUID, id-1, generation), makeOpen(testUID, id, generation, 0),
			makeFencedSave(testUID, id, records...))
		encoded, err := store.GetRecord(testUID, records[1].AgentStep)
		require.NoError(t, err)
		records[1].Private = records[0].Private
		require.Equal(t, encodeRecords(records[1]), encoded)
	}
}

func TestRecordWithUnresolvableValueIsRefused(t *testing.T) {
	store := openStore(t, makeConfig(vfs.NewMem()))
	applyCommands(t, store, makeCreate(testUID, 1, 5, 9), makeSave(testUID, makeRecord(0, 5, 1)))
	for message, damage := range map[string]func(*world.Record){
		"step 4, below first_step 5": func(record *world.Record) { record.Private = world.Value{Step: 4} },
		"step 0, below first_step 5": func(record *world.Record) { record.Public.Step = 0 },
		"lacks its public":           func(record *world.Record) { record.Public.Bytes = nil },
		"or private value":           func(record *world.Record) { record.Private.Bytes = nil },
	} {
		record := makeRecord(0, 6, 1)
		damage(&record)
		for _, command := range []*pb.Command{makeSave(testUID, record), makeStage(testUID, 0, nil, record)} {
			applyCommands(t, store, command)
			_, err := store.GetRecord(testUID, record.AgentStep)
			require.ErrorIs(t, err, ErrNotSaved, message)
			err = store.ValidateCommand(command)
			require.ErrorIs(t, err, ErrInvalidArgument)
			require.ErrorContains(t, err, message)
		}
	}
}

func TestReferenceToAStepWithoutPrivateValueIsFollowed(t *testing.T) {
	store, records := openStore(t, makeConfig(vfs.NewMem())), makeSteps(1, 0, 2, 1)
	initial := records[0].Private.Bytes
	records[1].Private, records[2].Private = world.Value{Step: 0}, world.Value{Step: 1}
	applyCommands(t, store, makeCreate(testUID, 1, 0, 2), makeSave(testUID, records...))
	scanned, err := scanRecords(store, testUID, 0, 2)
	require.NoError(t, err)
	records[1].Private.Bytes, records[2].Private.Bytes = initial, initial
	require.Equal(t, encodeRecords(records...), scanned)
}

func TestDelayedStagingRestoresNoRewoundStep(t *testing.T) {
	store, stage := openStore(t, makeConfig(vfs.NewMem())), makeStage(testUID, 0, nil, makeSteps(1, 0, 3, 1)...)
	applyCommands(t, store,
		makeCreate(testUID, 1, 0, 9), stage, makeRewind(testUID, 0, &pb.Generation{Id: 1, MinStep: 1}), stage)
	_, err := store.GetRecord(testUID, world.AgentStep{Step: 2})
	require.ErrorIs(t, err, ErrNotSaved)
}

func TestReopeningAppliesOnceAndOnlyAfterTheListedOnes(t *testing.T) {
	store := openStore(t, makeConfig(vfs.NewMem()))
	reopen := func(number uint64, listed ...*pb.Reopening) *pb.Command {
		return makeOpen(testUID, 0xaa, &pb.Generation{Id: 0xaa, ReopeningNumber: number, Reopenings: listed}, 0)
	}
	applyCommands(t, store, makeCreate(testUID, 1, 0, 9), makeStage(testUID, 0, []string{"ada"}, makeRecord(0, 0, 0)),
		makeOpen(testUID, 0, &pb.Generation{Id: 0xaa}, 0), reopen(2),
		newTerm, reopen(2), reopen(1), reopen(4, &pb.Reopening{Number: 3}))
	require.ErrorIs(t, store.CheckSave(testUID, 0xaa), ErrSealed)

	listed := []*pb.Reopening{{Number: 2}, {Shard: 1, Number: 9}, {Number: 5}, {Shard: 1, Number: 10}}
	put := func(generation uint64, count int) *pb.Command {
		return &pb.Command{Kind: &pb.Command_PutReopenings{PutReopenings: &pb.PutReopenings{
			RunUid: uint64(testUID), Generation: generation, Reopenings: listed[:count],
		}}}
	}
	applyCommands(t, store, reopen(5, listed[:2]...), put(0xaa, 3), put(0xaa, 1), put(0xbb, 4))
	require.NoError(t, store.CheckSave(testUID, 0xaa))
	progress, err := store.GetProgress(testUID)
	require.NoError(t, err)
	requireEqualMessages(t, &pb.Generation{Id: 0xaa, ReopeningNumber: 5, Reopenings: listed[:3]},
		progress.GetLineage().GetGenerations()[0])
}
