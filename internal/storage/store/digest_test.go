package store

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"outstep/internal/pb"
	"outstep/internal/storage/datadir"
	"outstep/internal/storage/statemachine"
	"outstep/internal/world"
	"outstep/test/fixtures/longtest"
)

func verifyContent(store *Store) (err error) {
	for cursor := ""; ; {
		next, _, partErr := store.VerifyContent(cursor, 3000)
		cursor, err = next, errors.Join(err, partErr)
		if cursor == "" {
			return err
		}
	}
}

func TestDigests_MatchAndDependOnlyOnTheLog(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	rapid.Check(t, func(t *rapid.T) {
		test := &modelTest{runs: map[world.RunUID]*modelRun{}, dropped: map[world.RunUID]bool{}}
		test.config = makeConfig(vfs.NewMem())
		test.config.ShardCount = rapid.IntRange(1, 3).Draw(t, "shard count")
		leading := openStore(t, test.config)
		test.config.FS = vfs.NewCrashableMem()
		test.store = openStore(t, test.config)
		test.createRun(t)
		test.createRun(t)
		compare := func(t *rapid.T) {
			for _, command := range test.log[leading.GetAppliedIndex():] {
				applyCommands(t, leading, command)
			}
			require.NoError(t, errors.Join(verifyContent(leading), verifyContent(test.store)))
			applyCommands(t, test.store, test.log[test.store.GetAppliedIndex():]...)
			require.NoError(t, verifyContent(test.store))
			require.Equal(t, readAllKeys(t, leading), readAllKeys(t, test.store))
		}
		t.Repeat(map[string]func(*rapid.T){
			"": test.saveRecords, "create": test.createRun, "drop": test.dropRun, "open": test.openRun,
			"rewind": test.rewindRun, "new term": test.startTerm, "compare": compare,
			"flush":      func(t *rapid.T) { require.NoError(t, test.store.Flush()) },
			"power loss": func(t *rapid.T) { test.reopenStore(t, 0) },
		})
		compare(t)
	})
}

// openWithEveryPrefix returns a store whose fork has unequal clocks.
func openWithEveryPrefix(t *testing.T) *Store {
	store, records := openStore(t, makeStrictConfig(t)), append(makeSteps(2, 2, 4, 2000), makeRecord(1, 5, 2000))
	for index := range records {
		records[index].Send = records[index].Send.AppendMessage(world.AgentIndex(index%3/2), []byte("1"))
	}
	stage := makeStage(testUID, 0, []string{"a", "b"}, makeSteps(2, 1, 1, 2000)...)
	stage.GetStageAgents().CarriedMessages = []*pb.Message{{Key: &pb.MailboxKey{Step: 1}, From: "b", Body: []byte("2")}}
	applyCommands(t, store, makeDrop(testUID+1), makeCreate(testUID, 2, 1, 9), stage,
		makePut(testUID, "town", pb.RunState_RUN_STATE_RUNNING), makeOpen(testUID, 0, &pb.Generation{Id: 1}, 0),
		&pb.Command{Kind: &pb.Command_PutLedger{PutLedger: &pb.PutLedger{RunUid: 7, Ledger: &pb.Ledger{Version: 3}}}},
		&pb.Command{Kind: &pb.Command_PutRoster{PutRoster: &pb.Roster{WorkerIds: []uint64{5}}}},
		&pb.Command{Kind: &pb.Command_PutClusterMap{PutClusterMap: &pb.ClusterMap{Version: 1}}},
		makePutToken(1), &pb.Command{Kind: &pb.Command_RevokeToken{RevokeToken: 2}},
		makeFencedSave(testUID, 1, records...))
	require.NoError(t, errors.Join(store.Flush(), store.ReclaimDisk()))
	return store
}

// describeReads returns the result of each kind of read of openWithEveryPrefix, or an empty one if it finds corruption.
func describeReads(t *testing.T, store *Store) (results []string) {
	addResult := func(result any, err error) {
		if errors.Is(err, datadir.ErrCorrupt) {
			results = append(results, "")
		} else {
			results = append(results, fmt.Sprint(result, err))
		}
	}
	addResult(store.GetRun("town"))
	addResult(store.ListRuns())
	addResult(store.ListRunUIDs())
	addResult(store.GetRoster())
	addResult(store.GetClusterMap())
	addResult(store.ListTokens())
	addResult(store.GetProgress(testUID))
	addResult(store.GetRecord(testUID, world.AgentStep{Agent: 1, Step: 5}))
	addResult(scanRecords(store, testUID, 1, 4))
	addResult(store.ReadMessages(&pb.ReadMessagesRequest{
		Run: &pb.ShardRun{RunUid: uint64(testUID)}, Cursors: []*pb.MailboxKey{{}, {Recipient: 1}}, LastStep: 4,
	}))
	for _, agents := range [][]world.AgentIndex{nil, {1}} {
		addResult(scanRequest(store, testUID, ScanRequest{
			FirstStep: 1, LastStep: 9, AsStored: true, AllowUnsaved: true, Agents: agents,
			ResumeAt: world.AgentStep{Step: 2},
		}))
	}
	var ids []string
	err := store.ListAgentIDs(testUID, func(chunk *pb.AgentIDs) error {
		ids = append(ids, chunk.GetIds()...)
		return nil
	})
	addResult(ids, err)
	require.NotErrorIs(t, store.GetDamage(), statemachine.ErrHalted)
	return results
}

func TestEveryMissingOrChangedKeyIsFoundAndRepaired(t *testing.T) {
	intact, store := openWithEveryPrefix(t), openWithEveryPrefix(t)
	expectedKeys, expectedReads := readAllKeys(t, intact), describeReads(t, intact)
	page, err := intact.ReadPage(&pb.PageRequest{Start: []byte{prefixHeader + 1}, End: finalCursor})
	require.NoError(t, err)
	var prefixes []byte
	for index, key := range page.GetKeys() {
		if prefixes = append(prefixes, key[0]); testing.Short() && index%10 != 0 { // as in sampleCases
			continue
		}
		payload, err := decodeValue(key, page.GetValues()[index])
		require.NoError(t, err)
		// The suffix is an unknown field of any message.
		changed := appendValue(nil, key, append(bytes.Clone(payload), 0xf8, 0x07, 1))
		require.NoError(t, store.database.Set(key, changed, pebble.NoSync))
		require.ErrorIs(t, verifyContent(store), datadir.ErrCorrupt, "changed key %q", key)
		requireRepair(t, store, intact)

		require.NoError(t, errors.Join(store.database.Delete(key, pebble.NoSync), store.Close()))
		store = openStore(t, store.config)
		for read, result := range describeReads(t, store) {
			require.Contains(t, []string{"", expectedReads[read]}, result, "read %d without key %q", read, key)
		}
		require.ErrorIs(t, verifyContent(store), datadir.ErrCorrupt, "missing key %q", key)
		requireRepair(t, store, intact)
		require.Equal(t, expectedKeys, readAllKeys(t, store))
		require.Equal(t, expectedReads, describeReads(t, store))
	}
	require.Equal(t, "bcdefgijlmnqrsuvwx", string(slices.Compact(prefixes)))
}

func deleteRecords(t *testing.T, store *Store, uid world.RunUID, steps ...world.AgentStep) {
	require.NoError(t, store.Flush())
	for _, step := range steps {
		require.NoError(t, store.database.Delete(appendRecordKey(nil, prefixRecord, uid, step), pebble.NoSync))
	}
}

func TestMissingRecordFailsOnlyTheReadsThatNeedIt(t *testing.T) {
	store, missing := openWithMessages(t), world.AgentStep{Agent: 1, Step: 40}
	deleteRecords(t, store, 1, missing)
	_, err := store.GetRecord(1, missing)
	require.ErrorIs(t, err, datadir.ErrCorrupt)
	require.ErrorContains(t, store.Repair(t.Context(), nil), "no reachable replica can supply step 40")
	require.NoError(t, store.Close())

	store = openStore(t, store.config)
	require.ErrorIs(t, store.GetDamage(), datadir.ErrCorrupt)
	const nextStep = 2*messagePeriodSteps + 6
	applyCommands(t, store, makeSave(1, makeSteps(3, nextStep, nextStep, 1)...))
	for _, step := range []world.AgentStep{{Step: 40}, {Agent: 1, Step: 41}, {Step: nextStep}} {
		_, err := store.GetRecord(1, step)
		require.NoError(t, err)
	}
	requireRepair(t, store, openWithMessagesAnd(t, makeSave(1, makeSteps(3, nextStep, nextStep, 1)...)))
}

func openWithMessagesAnd(t *testing.T, commands ...*pb.Command) *Store {
	store := openWithMessages(t)
	applyCommands(t, store, commands...)
	return store
}

func TestRepair_CombinesReplicasThatEachLackOtherRecordsOfAStep(t *testing.T) {
	stores := []*Store{openWithMessages(t), openWithMessages(t), openWithMessages(t)}
	expected := readAllKeys(t, stores[0])
	for agent, store := range stores {
		deleteRecords(t, store, 1, world.AgentStep{Agent: world.AgentIndex(agent), Step: 9},
			world.AgentStep{Agent: world.AgentIndex(agent+1) % 3, Step: 9})
		require.Error(t, verifyContent(store))
	}
	require.Error(t, stores[0].Repair(t.Context(), listPeers(stores[1])), "both lack the record of agent 1")
	require.NoError(t, stores[0].Repair(t.Context(), listPeers(stores[1:]...)))
	require.Equal(t, expected, readAllKeys(t, stores[0]))
}

// Without that record, the store cannot tell its agent's clock, and so which of the peer's records it had.
func TestRepair_FindsTheLastRecordOfAnAgentOnAPeerThatIsAhead(t *testing.T) {
	store, peer := openWithEveryPrefix(t), openWithEveryPrefix(t)
	expected, next := readAllKeys(t, store), makeFencedSave(testUID, 1, makeSteps(2, 5, 6, 1)...)
	applyCommands(t, peer, next)
	deleteRecords(t, store, testUID, world.AgentStep{Agent: 1, Step: 5})
	require.NoError(t, store.Close())
	store = openStore(t, store.config)
	require.ErrorIs(t, tryCommands(store, next), statemachine.ErrHalted, "it would save a second step 5 of agent 1")
	require.NoError(t, store.Repair(t.Context(), listPeers(peer)))
	require.Equal(t, expected, readAllKeys(t, store))
}

func TestApply_ReopensAndDropsARunWhoseClocksLackARecord(t *testing.T) {
	store, peer := openWithEveryPrefix(t), openWithEveryPrefix(t)
	deleteRecords(t, store, testUID, world.AgentStep{Agent: 1, Step: 5})
	require.NoError(t, store.Close())
	store = openStore(t, store.config)
	generation := &pb.Generation{Id: 2, MinStep: 4}
	for _, replica := range []*Store{store, peer} {
		applyCommands(t, replica, newTerm, makeOpen(testUID, 1, generation, 0), makeOpen(testUID, 2, generation, 0),
			makeCreate(1, 1, 0, 9), makeSave(1, makeRecord(0, 0, 1)))
		applyCommands(t, replica, newTerm, makeOpen(testUID, 2, generation, 0))
		require.NoError(t, replica.CheckSave(testUID, 2))
	}
	require.ErrorIs(t, store.GetDamage(), datadir.ErrCorrupt)
	requireRepair(t, store, peer)
	for _, replica := range []*Store{store, peer} {
		applyCommands(t, replica, makeFencedSave(testUID, 2, makeSteps(2, 5, 6, 1)...))
	}
	require.Equal(t, readAllKeys(t, peer), readAllKeys(t, store))

	deleteRecords(t, store, testUID, world.AgentStep{Agent: 1, Step: 6})
	require.Error(t, verifyContent(store))
	applyCommands(t, store, makeDrop(testUID))
	require.NoError(t, errors.Join(store.Repair(t.Context(), nil), verifyContent(store)))
}

func TestRepair_ComputesALostTableOfDigestsWithoutAPeer(t *testing.T) {
	store := openWithMessages(t)
	expected := readAllKeys(t, store)
	files, err := store.listLiveFiles(store.database)
	require.NoError(t, errors.Join(err, store.Close()))
	for _, file := range files {
		if slices.Contains(bucketDigestPrefixes, file.ranges[0].Start[0]) {
			_ = store.config.FS.Remove(file.path + datadir.CopySuffix)
			require.NoError(t, store.config.FS.Remove(file.path))
		}
	}
	store = openStore(t, store.config)
	require.Error(t, store.GetDamage())
	require.NoError(t, errors.Join(store.Repair(t.Context(), nil), verifyContent(store)))
	require.Equal(t, expected, readAllKeys(t, store))
}

func TestRepair_RestoresABucketThatIsLostTogetherWithItsDigest(t *testing.T) {
	store, copied, peer := openWithEveryPrefix(t), openWithEveryPrefix(t), openWithEveryPrefix(t)
	expected := readAllKeys(t, peer)
	for _, entry := range sampleCases(listRunEntries(t, peer)) {
		keys := makeBucketRange(getBucketName(entry.key))
		for _, replica := range []*Store{store, copied} {
			require.NoError(t, errors.Join(replica.database.DeleteRange(keys.Start, keys.End, pebble.NoSync),
				replica.database.Delete(makeDigestKey(entry.key), pebble.NoSync)))
			require.ErrorContains(t, verifyContent(replica), "the whole of the run", "key %x", entry.key)
		}
		require.Error(t, store.Repair(t.Context(), listPeers(copied)))
		require.NoError(t, store.Repair(t.Context(), listPeers(copied, peer)))
		require.Equal(t, expected, readAllKeys(t, store))
		requireRepair(t, copied, peer)
	}
}

func TestApply_TakesNoClockFromAStepThatIsLostTogetherWithItsDigest(t *testing.T) {
	store, peer := openWithEveryPrefix(t), openWithEveryPrefix(t)
	deleteRecords(t, store, testUID, world.AgentStep{Agent: 1, Step: 5})
	key := bucketID{testUID, 5, recordBucket}.appendDigestKey(nil)
	require.NoError(t, errors.Join(store.database.Delete(key, pebble.NoSync), store.Close()))
	store = openStore(t, store.config)
	require.ErrorIs(t, tryCommands(store, makeFencedSave(testUID, 1, makeRecord(1, 5, 1))), statemachine.ErrHalted)
	require.NoError(t, store.Repair(t.Context(), listPeers(peer)))
	require.Equal(t, readAllKeys(t, peer), readAllKeys(t, store))
}

func TestRead_CausesTheRepairOfAStepThatIsLostTogetherWithItsDigest(t *testing.T) {
	store, peer := openWithEveryPrefix(t), openWithEveryPrefix(t)
	deleteRecords(t, store, testUID, world.AgentStep{Step: 3}, world.AgentStep{Agent: 1, Step: 3})
	require.NoError(t, store.database.Delete(bucketID{testUID, 3, recordBucket}.appendDigestKey(nil), pebble.NoSync))
	_, err := store.GetRecord(testUID, world.AgentStep{Step: 3})
	require.ErrorIs(t, err, datadir.ErrCorrupt)
	requireRepair(t, store, peer)
}

func TestRepair_CorrectsTheTotalAfterARewindOfALostDigest(t *testing.T) {
	store, peer := openWithEveryPrefix(t), openWithEveryPrefix(t)
	require.NoError(t, store.database.Delete(bucketID{testUID, 4, summaryBucket}.appendDigestKey(nil), pebble.NoSync))
	for _, replica := range []*Store{store, peer} {
		applyCommands(t, replica, makeRewind(testUID, 1, &pb.Generation{Id: 2, MinStep: 2}))
	}
	require.Error(t, verifyContent(store))
	requireRepair(t, store, peer)
}

func TestApply_ContinuesFromARepairedDigest(t *testing.T) {
	store, peer := openWithEveryPrefix(t), openWithEveryPrefix(t)
	key := bucketID{testUID, 5, recordBucket}.appendDigestKey(nil)
	require.NoError(t, errors.Join(store.database.Delete(key, pebble.NoSync), verifyContent(peer)))
	require.Error(t, verifyContent(store))
	requireRepair(t, store, peer)
	for _, replica := range []*Store{store, peer} {
		applyCommands(t, replica, makeFencedSave(testUID, 1, makeSteps(2, 5, 6, 1)...))
	}
	require.Equal(t, readAllKeys(t, peer), readAllKeys(t, store))
}

func TestVerifyContent_EndsWhileARunGrowsFaster(t *testing.T) {
	store := openStore(t, makeConfig(vfs.NewMem()))
	applyCommands(t, store, makeCreate(testUID, 2, 0, 1000), makeSave(testUID, makeSteps(2, 0, 9, 10)...))
	for cursor, step := "", world.Step(10); step == 10 || cursor != ""; step += 2 {
		require.Less(t, step, world.Step(50))
		var err error
		cursor, _, err = store.VerifyContent(cursor, 1)
		require.NoError(t, err)
		applyCommands(t, store, makeSave(testUID, makeSteps(2, step, step+1, 10)...))
	}
}

// removeDigests leaves store as an upgrade finds it, but without the background pass.
func removeDigests(t *testing.T, store *Store) {
	require.NoError(t, store.Flush())
	store.migration.existedAtOpen = true
	store.migration.state.Store(new(pb.DigestMigration))
	batch := store.database.NewBatch()
	for _, prefix := range append([]byte{prefixDigest}, bucketDigestPrefixes...) {
		require.NoError(t, batch.DeleteRange([]byte{prefix}, []byte{prefix + 1}, nil))
	}
	header := store.buildHeader(store.GetAppliedIndex(), store.appliedTerm)
	require.NoError(t, errors.Join(writeMessage(batch, []byte{prefixHeader}, header), batch.Commit(pebble.NoSync)))
	store.resetDigestCaches()
}

func computeDigestSum(t *testing.T, store *Store, id uint64) *pb.DigestSum {
	// The second command must not count.
	applyCommands(t, store, &pb.Command{Kind: &pb.Command_SumDigests{SumDigests: id}},
		makeDrop(world.RunUID(100+id)))
	require.Eventually(t, func() bool { return store.GetDigestReport().GetSum().GetId() == id },
		time.Minute, time.Millisecond)
	return store.GetDigestReport().GetSum()
}

func TestMigration_YieldsTheDigestsOfTheLogWhileThatIsApplied(t *testing.T) {
	for _, seed := range sampleCases([]uint64{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 48}) {
		random := rand.New(rand.NewPCG(seed, 1))
		log, intact, store := drawLog(random), openStore(t, makeStrictConfig(t)), openStore(t, makeStrictConfig(t))
		applyCommands(t, intact, log...)
		applyCommands(t, store, log[:12+random.IntN(60)]...)
		removeDigests(t, store)
		for store.GetDigestReport().GetIsIncomplete() || int(store.GetAppliedIndex()) < len(log) {
			require.NoError(t, store.migratePart(1+random.Int64N(80_000)))
			remaining := log[store.GetAppliedIndex():]
			applyCommands(t, store, remaining[:min(len(remaining), random.IntN(4))]...)
			require.NoError(t, verifyContent(store), "seed %d", seed)
		}
		sum := computeDigestSum(t, intact, 1)
		requireEqualMessages(t, sum, computeDigestSum(t, store, 1))
		require.True(t, store.IsMigrating())
		for _, replica := range []*Store{store, intact} {
			applyCommands(t, replica, &pb.Command{Kind: &pb.Command_ConfirmDigests{ConfirmDigests: sum}})
		}
		require.Equal(t, readAllKeys(t, intact), readAllKeys(t, store))
	}
}

func TestMigration_IsNotConfirmedOnAReplicaThatLackedAnyKey(t *testing.T) {
	intact := openWithEveryPrefix(t)
	page, err := intact.ReadPage(&pb.PageRequest{Start: []byte{prefixHeader + 1}, End: finalCursor})
	require.NoError(t, err)
	sum := computeDigestSum(t, intact, 1)
	isDerived := func(key []byte) bool { return isDigestPrefix(key[0]) || key[0] == prefixMessage }
	for _, key := range slices.DeleteFunc(page.GetKeys(), isDerived) {
		store := openWithEveryPrefix(t)
		removeDigests(t, store)
		require.NoError(t, store.database.Delete(key, pebble.NoSync))
		store.runDigestMigration()
		require.NotEqual(t, sum.GetSum(), computeDigestSum(t, store, 1).GetSum(), "key %q", key)
		applyCommands(t, store, &pb.Command{Kind: &pb.Command_ConfirmDigests{ConfirmDigests: sum}})
		require.True(t, store.IsMigrating())
		require.NoError(t, store.Close())
	}
}

func TestMigration_ServesNoWrongListOfMessagesAndRepairsItFromTheRecords(t *testing.T) {
	intact, discarded := openRewound(t)
	request := &pb.ReadMessagesRequest{
		Run: &pb.ShardRun{RunUid: uint64(testUID)}, Cursors: []*pb.MailboxKey{{}, {Recipient: 1}}, LastStep: 4,
	}
	expected, err := intact.ReadMessages(request)
	require.NoError(t, err)
	isMessage := func(entry pageEntry) bool { return entry.key[0] == prefixMessage }
	entries := listRunEntries(t, intact)
	message := entries[slices.IndexFunc(entries, isMessage)]
	for name, inject := range map[string]func(*Store){
		"missing":   func(store *Store) { require.NoError(t, store.database.Delete(message.key, pebble.NoSync)) },
		"changed":   func(store *Store) { setEntry(t, store, pageEntry{message.key, []byte("77")}) },
		"discarded": func(store *Store) { setEntry(t, store, discarded[slices.IndexFunc(discarded, isMessage)]) },
	} {
		store, _ := openRewound(t)
		removeDigests(t, store)
		actual, err := store.ReadMessages(request)
		require.NoError(t, err)
		requireEqualMessages(t, expected, actual)
		inject(store)
		for isIncomplete := true; isIncomplete; require.NoError(t, store.migratePart(1)) {
			isIncomplete = store.GetDigestReport().GetIsIncomplete()
			require.True(t, store.AwaitsComparison(), name)
		}
		_, err = store.ReadMessages(request)
		require.ErrorIs(t, err, datadir.ErrCorrupt, name)
		require.NoError(t, store.Repair(t.Context(), nil), name)
		require.Equal(t, entries, listRunEntries(t, store), name)
		require.NoError(t, verifyContent(store), name)
	}
}

func TestMigration_GapInTheUnfinishedStepsNeedsAPeersCheckpoint(t *testing.T) {
	store := openWithEveryPrefix(t)
	deleteRecords(t, store, testUID, world.AgentStep{Agent: 1, Step: 5})
	removeDigests(t, store)
	store.runDigestMigration()
	require.NoError(t, store.Close())
	store = openStore(t, store.config)
	require.ErrorIs(t, tryCommands(store, makeFencedSave(testUID, 1, makeRecord(0, 5, 1))), statemachine.ErrInvalid)
}

func TestMigration_ServesNoRecordThatHadChangedBeforeIt(t *testing.T) {
	store, intact := openWithMessages(t), openWithMessages(t)
	key := appendRecordKey(nil, prefixRecord, 1, world.AgentStep{Step: 1})
	value := readStoredValue(t, store, key)[valueHeaderBytes:]
	value[len(value)/2] ^= 1
	removeDigests(t, store)
	removeDigests(t, intact)
	require.NoError(t, store.database.Set(key, value, pebble.NoSync))
	var majority *pb.DigestSum
	for _, replica := range []*Store{store, intact} {
		replica.runDigestMigration()
		majority = proto.CloneOf(computeDigestSum(t, replica, 1))
		require.True(t, replica.AwaitsComparison())
	}
	majority.IsContested = true
	for _, replica := range []*Store{store, intact} {
		applyCommands(t, replica, &pb.Command{Kind: &pb.Command_ConfirmDigests{ConfirmDigests: majority}})
		require.NoError(t, errors.Join(replica.Flush(), replica.Close()))
		reopened := openStore(t, replica.config)
		require.True(t, reopened.IsMigrating())
		require.Equal(t, replica == store, reopened.AwaitsComparison())
	}
}
