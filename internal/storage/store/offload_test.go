package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"outstep/internal/pb"
	"outstep/internal/world"
	"outstep/test/fixtures/longtest"
)

var errArchiveDown, errInterrupted = errors.New("the archive is down"), errors.New("the leader has crashed")

// memoryArchive has the records of each manifest key. It must not change during a read.
type memoryArchive struct {
	chains map[string]map[world.AgentStep][]byte
	isDown bool
}

func (archive *memoryArchive) OpenRecords(
	_ context.Context, offload *pb.Offload,
) func(world.AgentStep) ([]byte, error) {
	return func(key world.AgentStep) ([]byte, error) {
		if archive.isDown {
			return nil, errArchiveDown
		}
		return archive.chains[offload.GetManifestKey()][key], nil
	}
}

// addChain returns the key of a chain with records.
func (archive *memoryArchive) addChain(records []world.Record) string {
	key, chain := fmt.Sprint(len(archive.chains)), map[world.AgentStep][]byte{}
	for _, record := range records {
		chain[record.AgentStep] = encodeRecords(record)
	}
	archive.chains[key] = chain
	return key
}

func newMemoryArchive() *memoryArchive {
	return &memoryArchive{chains: map[string]map[world.AgentStep][]byte{}}
}

// offloadSteps passes each command to onCommand before it applies it.
func offloadSteps(store *Store, target *pb.Offload, onCommand func(*pb.Command) error) error {
	progress, err := store.GetProgress(testUID)
	if err != nil {
		return err
	}
	return store.Offload(&pb.OffloadRequest{
		Run: &pb.ShardRun{RunUid: uint64(testUID)}, Target: target,
		Generation: progress.GetGeneration(), ReopeningNumber: progress.GetReopeningNumber(),
	}, func(command *pb.Command) error {
		if err := errors.Join(store.ValidateCommand(command), onCommand(command)); err != nil {
			return err
		}
		return tryCommands(store, command)
	})
}

func acceptCommand(*pb.Command) error { return nil }

// listStoredSteps has the step of each record.
func listStoredSteps(t testingT, store *Store) (steps []world.Step) {
	require.NoError(t, store.Flush())
	require.NoError(t, iterateRange(store.database, makeRunRange(prefixRecord, testUID),
		func(iterator *pebble.Iterator) error {
			steps = append(steps, decodeStep(iterator.Key()))
			return nil
		}))
	return steps
}

// offloadHistory raises or lowers the end, and may stop before any command.
func (test *historyTest) offloadHistory(t *rapid.T, archive *memoryArchive) {
	test.compareReads(t)
	lowest := world.Step(test.buildProgress(test.last).GetMinStep())
	end, keepsSources := test.drawStep(test.first, lowest).GetBlockStart(), test.random.IntN(3) > 0
	if test.random.IntN(2) == 0 {
		end = lowest.GetBlockStart()
	}
	if lowest == test.last && !keepsSources {
		end = lowest + 1
	} else if end <= test.first {
		end = 0
	}
	key := archive.addChain(test.listScanned(ScanRequest{FirstStep: test.first, LastStep: lowest, AsStored: true}))
	remainingCount := test.random.IntN(8)
	err := offloadSteps(test.store, &pb.Offload{EndStep: int32(end), ManifestKey: key, KeepsSources: keepsSources},
		func(command *pb.Command) error {
			if remainingCount--; remainingCount < 0 {
				return errInterrupted
			}
			test.log = append(test.log, command)
			test.offloadedStep = world.Step(command.GetOffloadRecords().Offload.EndStep - 1)
			return nil
		})
	require.NoError(t, verifyContent(test.store))
	if errors.Is(err, errInterrupted) {
		return
	}
	require.NoError(t, err)
	if steps := listStoredSteps(t, test.store); !keepsSources {
		require.True(t, len(steps) == 0 || steps[0] >= end, "step %v is stored below %d", steps, end)
		return
	}
	archive.isDown = true
	for step := max(end, test.first); step <= lowest; step += 1 + test.drawStep(0, 6) {
		test.compareScan(t, ScanRequest{FirstStep: step, LastStep: lowest, AsStored: step%2 == 0})
		test.compareFeed(t, step)
	}
	archive.isDown = false
}

func TestOffloading_ChangesNoReadThroughCrashesAndRewinds(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	rapid.Check(t, func(t *rapid.T) {
		test, archive := newHistoryTest(t), newMemoryArchive()
		test.config.Archive = archive
		test.reopenStore(t, 0)
		for range 6 {
			for range 6 {
				test.advanceAgents(t)
			}
			switch rapid.IntRange(0, 5).Draw(t, "action") {
			case 3:
				test.rewindAgents(t)
			case 4:
				test.store.evictIdleRuns()
				test.store.evictIdleRuns()
			case 5:
				test.reopenStore(t, test.store.GetDurableIndex())
			default:
				test.offloadHistory(t, archive)
			}
		}
		test.compareReads(t)
	})
}

// openWithHistory has 100 steps of four agents. The first sends a message and last changes its private at step 5.
func openWithHistory(t *testing.T, archive *memoryArchive) (store *Store, manifestKey string) {
	config, records := makeConfig(vfs.NewMem()), makeSteps(4, 0, 100, 2000)
	for index := range records {
		if record := &records[index]; record.Agent == 0 && record.Step > 5 {
			record.Private = world.Value{Step: 5}
		}
	}
	records[20].Send = records[20].Send.AppendMessage(1, []byte(`"hello"`))
	config.Archive = archive
	store = openStore(t, config)
	applyCommands(t, store, makeCreate(testUID, 4, 0, 200), makeSave(testUID, records...))
	return store, archive.addChain(records)
}

func TestOffloading_KeepsOnlyTheSourcesAndNeverReportsTheArchiveAsDamage(t *testing.T) {
	archive := newMemoryArchive()
	store, key := openWithHistory(t, archive)
	target := &pb.Offload{EndStep: 64, ManifestKey: key, KeepsSources: true}
	require.NoError(t, offloadSteps(store, target, acceptCommand))
	require.Equal(t, []world.Step{5, 64}, listStoredSteps(t, store)[:2])

	delete(archive.chains[key], world.AgentStep{Step: 7})
	_, err := scanRecords(store, testUID, 0, 100)
	require.ErrorContains(t, err, "lacks step 7 of agent 0")
	archive.isDown = true
	_, err = store.GetRecord(testUID, world.AgentStep{Step: 9})
	require.ErrorContains(t, err, errArchiveDown.Error())
	_, err = scanRecords(store, testUID, 64, 100)
	require.NoError(t, errors.Join(err, store.GetDamage()))
}

func TestOffloading_IgnoresACommandOfAnotherOpeningOrVersion(t *testing.T) {
	for _, change := range []func(*pb.OffloadRecords){
		func(command *pb.OffloadRecords) { command.Generation++ },
		func(command *pb.OffloadRecords) { command.ReopeningNumber++ },
		func(command *pb.OffloadRecords) { command.PreviousVersion++ },
		func(command *pb.OffloadRecords) { command.Offload.EndStep = 102 },
	} {
		store, key := openWithHistory(t, newMemoryArchive())
		target := &pb.Offload{EndStep: 64, ManifestKey: key}
		require.ErrorIs(t, offloadSteps(store, target, func(command *pb.Command) error {
			change(command.GetOffloadRecords())
			return nil
		}), errOffloadOvertaken)
		require.Len(t, listStoredSteps(t, store), 4*101)
	}
}

// A repair may fail, but must not take the absence of offloaded records for the content of their step.
func TestRepair_TakesNoKeysFromWhatWasOffloaded(t *testing.T) {
	archive := newMemoryArchive()
	store, key := openWithHistory(t, archive)
	peer, _ := openWithHistory(t, archive)
	var log []*pb.Command
	require.NoError(t, offloadSteps(peer, &pb.Offload{EndStep: 64, ManifestKey: key}, func(command *pb.Command) error {
		log = append(log, command)
		return nil
	}))
	deleteRecords(t, store, testUID, world.AgentStep{Step: 7}, world.AgentStep{Step: 70})
	require.Error(t, verifyContent(store))
	require.Error(t, store.Repair(t.Context(), listPeers(peer)))
	require.Len(t, listStoredSteps(t, store), 4*101-1)

	applyCommands(t, store, log...)
	requireRepair(t, store, peer)
	expected := readAllKeys(t, peer)
	require.Equal(t, expected, readAllKeys(t, store))

	message := []byte(expected[slices.IndexFunc(expected, func(key string) bool {
		return len(key) == messageKeyBytes && key[0] == prefixMessage
	})])
	require.NoError(t, store.database.Delete(message, pebble.NoSync))
	require.Error(t, verifyContent(store))
	require.Error(t, store.Repair(t.Context(), nil), "the sender's record is gone")
	requireRepair(t, store, peer)
	require.Equal(t, expected, readAllKeys(t, store))
}
