package store

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"outstep/internal/pb"
	"outstep/internal/storage/statemachine"
	"outstep/internal/world"
)

const testAgentCount = 100

// openRun returns a store with steps 0 to 9 of a run of 1,000 steps: several chunks.
func openRun(t *testing.T, config Config) *Store {
	store := openStore(t, config)
	applyCommands(t, store, makeCreate(testUID, testAgentCount, 0, 1000),
		makeSave(testUID, makeSteps(testAgentCount, 0, 9, 3000)...))
	return store
}

func TestCatalogRosterAndIDs(t *testing.T) {
	store := openStore(t, makeConfig(vfs.NewMem()))
	const staging, running = pb.RunState_RUN_STATE_STAGING, pb.RunState_RUN_STATE_RUNNING
	roster := &pb.Roster{WorkerIds: []uint64{5, 6}}
	applyCommands(t, store, makePut(1, "town", staging), makePut(2, "town", staging), makePut(3, "town2", running))
	_, err := store.GetRun("town")
	require.ErrorIs(t, err, ErrRunNotFound)
	applyCommands(t, store, makePut(2, "town", running), makePut(4, "town", staging), makeDrop(1), makeDrop(3),
		makeDrop(4), &pb.Command{Kind: &pb.Command_PutRoster{PutRoster: roster}}, makeCreate(2, 3, 0, 5),
		makeStage(2, 0, []string{"a", "b"}, makeSteps(2, 0, 0, 0)...),
		makeStage(2, 2, []string{"c"}, makeRecord(2, 0, 0)))
	require.Equal(t, 1, strings.Count(dumpKeys(t, store), "\ng["), "keys of the name index")

	entry, err := store.GetRun("town")
	require.NoError(t, err)
	runs, err := store.ListRuns()
	require.NoError(t, err)
	require.Len(t, runs, 1)
	requireEqualMessages(t, entry, runs[0])
	savedRoster, err := store.GetRoster()
	require.NoError(t, err)
	requireEqualMessages(t, roster, savedRoster)
	var ids []string
	require.NoError(t, store.ListAgentIDs(2, func(chunk *pb.AgentIDs) error {
		ids = append(ids, chunk.GetIds()...)
		return nil
	}))
	require.Equal(t, []string{"a", "b", "c"}, ids)
}

func TestUsageTotalsStayBoundedAndFinite(t *testing.T) {
	store := openRun(t, makeConfig(vfs.NewMem()))
	record := makeRecord(0, 10, 1)
	record.Usage = []world.Usage{
		{Name: "huge", Amount: math.MaxFloat64}, {Name: "huge", Amount: math.MaxFloat64},
		{Name: "huge", Amount: math.NaN()}, {Name: "\xff"},
	}
	for index := range 2 * MaxUsageNames {
		record.Usage = append(record.Usage, world.Usage{Name: fmt.Sprint(index), Amount: 1})
	}
	applyCommands(t, store, makeSave(testUID, record))
	progress, err := store.GetProgress(testUID)
	require.NoError(t, err)
	require.Len(t, progress.GetUsage(), MaxUsageNames)
	require.Equal(t, math.MaxFloat64, progress.GetUsage()["huge"])
}

func TestValidateCommand(t *testing.T) {
	config := makeConfig(vfs.NewMem())
	config.Shard, config.ShardCount = 1, 2
	store := openStore(t, config)
	truncated := makeSave(testUID, makeRecord(1, 0, 10))
	batch := truncated.GetSaveRecords().GetBatches()[0]
	batch.Records = batch.Records[:len(batch.Records)-1]
	for message, command := range map[string]*pb.Command{
		"missing or unknown": {},
		"malformed record":   truncated,
		"belongs to shard 0": makeSave(testUID, makeRecord(2, 0, 1)),
		"oversized value":    makeSave(testUID, makeRecord(1, 0, world.MaxOutputBytes+1)),
		"above the limit":    makeStage(testUID, 0, []string{strings.Repeat("a", MaxCommandBytes)}),
		"first_agent -1":     makeStage(testUID, -1, nil),
		"agent_count 0":      makeCreate(testUID, 0, 0, 1),
		"steps 2 to 1":       makeCreate(testUID, 1, 2, 1),
		"generation.id is 0": makeOpen(testUID, 1, nil, 0),
		"min_step -1":        makeRewind(testUID, 1, &pb.Generation{Id: 2, MinStep: -1}),
		"equals previous":    makeRewind(testUID, 1, &pb.Generation{Id: 1}),
		"stores no catalog":  {Kind: &pb.Command_PutRoster{}},
	} {
		err := store.ValidateCommand(command)
		require.ErrorIs(t, err, ErrInvalidArgument)
		require.ErrorContains(t, err, message)
	}
	require.NoError(t, store.ValidateCommand(makeSave(testUID, makeRecord(1, 0, world.MaxOutputBytes))))
}

func TestApplyFailsOnEntryThatItCannotApply(t *testing.T) {
	for message, entry := range map[string]statemachine.Entry{
		"received log entry 2, expected 1": {Index: 2},
		"has no term":                      {Index: 1},
		"unknown command kind":             {Index: 1, Term: 1, Data: []byte{15 << 3, 1}},
	} {
		require.ErrorContains(t, openStore(t, makeConfig(vfs.NewMem())).Apply([]statemachine.Entry{entry}), message)
	}
}

func TestInvalidReadsAreRefusedWithoutFailure(t *testing.T) {
	store := openRun(t, makeConfig(vfs.NewMem()))
	for _, key := range []world.AgentStep{{Agent: -1}, {Agent: testAgentCount}, {Step: -1}} {
		_, err := store.GetRecord(testUID, key)
		require.ErrorIs(t, err, ErrInvalidArgument)
	}
	_, err := store.GetRecord(testUID, world.AgentStep{Step: 1001})
	require.ErrorIs(t, err, ErrNotSaved, "the run may be extended")
	_, err = scanRecords(store, testUID, 3, 2)
	require.ErrorIs(t, err, ErrInvalidArgument)
	require.NoError(t, store.Close())
}

func TestWaitForStep(t *testing.T) {
	store := openRun(t, makeConfig(vfs.NewMem()))
	waiters := store.runs[testUID].run.waiters
	startWait := func(ctx context.Context, agent world.AgentIndex, step world.Step) <-chan error {
		key, result := world.AgentStep{Agent: agent, Step: step}, make(chan error, 1)
		go func() { result <- store.WaitForStep(ctx, testUID, key) }()
		require.Eventually(t, func() bool {
			store.mutex.Lock()
			defer store.mutex.Unlock()
			return waiters[key] != nil
		}, time.Minute, time.Millisecond)
		return result
	}
	ctx, cancel := context.WithCancel(t.Context())
	canceled, rewound := startWait(ctx, 4, 10), startWait(t.Context(), 3, 11)
	oneAgent, allAgents := startWait(t.Context(), 3, 10), startWait(t.Context(), AllAgents, 10)

	cancel()
	require.ErrorIs(t, <-canceled, ErrNotSaved)
	applyCommands(t, store, makeSave(testUID, makeSteps(testAgentCount-1, 10, 10, 1)...))
	require.NoError(t, <-oneAgent)
	require.ErrorIs(t, store.WaitForStep(ctx, testUID, world.AgentStep{Agent: AllAgents, Step: 10}), ErrNotSaved)
	applyCommands(t, store, makeSave(testUID, makeRecord(testAgentCount-1, 10, 1)))
	require.NoError(t, <-allAgents)
	applyCommands(t, store, makeRewind(testUID, 0, &pb.Generation{Id: 1, MinStep: 9}))
	require.ErrorIs(t, <-rewound, ErrRewound)
	waiters = store.runs[testUID].run.waiters
	dropped := startWait(t.Context(), 3, 10)
	applyCommands(t, store, makeDrop(testUID))
	require.ErrorIs(t, <-dropped, ErrRunNotFound)
	require.Empty(t, waiters)
}

// The consumer calls Close itself, which would deadlock if a consumer held Pebble.
func TestStreamsFailWhenInterrupted(t *testing.T) {
	rewind, reopen := makeRewind(testUID, 0, &pb.Generation{Id: 1}), makeOpen(testUID, 1, &pb.Generation{Id: 2}, 0)
	regrow := makeFencedSave(testUID, 2, makeSteps(testAgentCount, 1, 9, 10)...)
	for expected, interrupt := range map[error]func(*Store) error{
		ErrRunNotFound: func(store *Store) error { return tryCommands(store, makeDrop(testUID)) },
		ErrRewound:     func(store *Store) error { return tryCommands(store, rewind, reopen, regrow) },
		ErrClosed:      (*Store).Close,
	} {
		scanned, followed := openRun(t, makeConfig(vfs.NewMem())), openRun(t, makeConfig(vfs.NewMem()))
		err := scanned.Scan(testUID, ScanRequest{LastStep: 9}, func(*pb.RecordBatch) error {
			return interrupt(scanned)
		})
		require.ErrorIs(t, err, expected)
		err = followed.FollowRun(t.Context(), testUID, 0, nil, func(*pb.FollowResponse) error {
			return interrupt(followed)
		})
		require.ErrorIs(t, err, expected)
	}
}

func TestFollowDeliversEachRecordOnceWhileApplying(t *testing.T) {
	const firstStep, lastStep = 5, 60
	store := openRun(t, makeConfig(vfs.NewMem()))
	followRun := func() error {
		var receivedCounts [testAgentCount]world.Step
		savedSteps := int64((firstStep - 1) * testAgentCount)
		return store.FollowRun(t.Context(), testUID, firstStep, nil, func(response *pb.FollowResponse) error {
			err := decodeRecords(response.GetRecords(), func(record *world.Record, _ []byte) error {
				if expected := firstStep + receivedCounts[record.Agent]; record.Step != expected {
					t.Errorf("received step %d of agent %d, expected step %d", record.Step, record.Agent, expected)
				}
				receivedCounts[record.Agent]++
				savedSteps++
				return nil
			})
			if progress := response.GetProgress(); progress != nil && progress.GetSavedSteps() != savedSteps {
				t.Errorf("progress has %d saved steps, but the records imply %d", progress.GetSavedSteps(), savedSteps)
			}
			if response.GetProgress().GetMinStep() == lastStep {
				return errStopFollowing
			}
			return err
		})
	}
	var followers errgroup.Group
	for index, record := range makeSteps(testAgentCount, 10, lastStep, 500) {
		applyCommands(t, store, makeSave(testUID, record, record))
		if index%333 == 0 {
			followers.Go(followRun)
		}
	}
	require.ErrorIs(t, followers.Wait(), errStopFollowing)
}

func TestFollowRepeatsProgressWhileIdleAndDropsSlowConsumer(t *testing.T) {
	store := openRun(t, makeConfig(vfs.NewMem()))
	const lastStep = 10 + maxBacklogBytes/world.MaxInlineBytes/testAgentCount
	progressCount := 0
	err := store.FollowRun(t.Context(), testUID, 9, nil, func(response *pb.FollowResponse) error {
		if response.GetProgress() != nil {
			progressCount++
		}
		for step := world.Step(10); progressCount == 2 && step <= lastStep; step++ {
			records := makeSteps(testAgentCount, step, step, 1)
			for index := range records {
				records[index].Public.Bytes = make([]byte, world.MaxInlineBytes)
			}
			applyCommands(t, store, makeSave(testUID, records...))
		}
		return nil
	})
	require.ErrorIs(t, err, ErrBacklogExceeded)
	require.Empty(t, store.runs[testUID].run.subscriptions)
}

// The records grow suddenly: at step 5 when stored, and at step 6 only once resolved.
func TestScanBoundsChunksOfLargeRecords(t *testing.T) {
	store := openStore(t, makeConfig(vfs.NewMem()))
	stored, resolved := makeSteps(20, 0, 6, 1), makeSteps(20, 0, 6, 1)
	for index := 5 * 20; index < 6*20; index++ {
		large := world.Value{Step: 5, Bytes: bytes.Repeat([]byte{byte(index)}, world.MaxPrivateBytes/3)}
		stored[index].Private, stored[index+20].Private = large, world.Value{Step: 5}
		resolved[index].Private, resolved[index+20].Private = large, large
	}
	applyCommands(t, store, makeCreate(testUID, 20, 0, 6), makeSave(testUID, stored...))
	var scanned []byte
	require.NoError(t, store.Scan(testUID, ScanRequest{LastStep: 6}, func(batch *pb.RecordBatch) error {
		require.LessOrEqual(t, len(batch.GetRecords()), maxSegmentBytes)
		scanned = append(scanned, batch.GetRecords()...)
		return nil
	}))
	require.True(t, bytes.Equal(encodeRecords(resolved...), scanned))
}
