package store

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/storage/datadir"
	"outstep/internal/storage/statemachine"
	"outstep/internal/world"
)

// loseBucket has the effect of a flush that drops the bucket of key and its digest.
func loseBucket(t *testing.T, store *Store, key []byte) {
	keys := makeBucketRange(getBucketName(key))
	exists, err := hasKey(store.database, makeDigestKey(key))
	require.True(t, exists)
	require.NoError(t, errors.Join(err, store.database.DeleteRange(keys.Start, keys.End, pebble.NoSync),
		store.database.Delete(makeDigestKey(key), pebble.NoSync), store.database.Flush()))
}

func makeInboxRequest(lastStep world.Step) *pb.ReadMessagesRequest {
	return &pb.ReadMessagesRequest{
		Run: &pb.ShardRun{RunUid: uint64(testUID)}, Cursors: []*pb.MailboxKey{{}, {Recipient: 1}},
		LastStep: int32(lastStep),
	}
}

func requireRepairOfLostMessage(t *testing.T, store, peer *Store, key []byte, lastStep world.Step) {
	expected, err := store.ReadMessages(makeInboxRequest(lastStep))
	require.NoError(t, err)
	loseBucket(t, store, key)
	_, err = store.ReadMessages(makeInboxRequest(lastStep))
	require.ErrorIs(t, err, datadir.ErrCorrupt)
	requireRepair(t, store, peer)
	actual, err := store.ReadMessages(makeInboxRequest(lastStep))
	require.NoError(t, err)
	requireEqualMessages(t, expected, actual)
}

func TestReadMessages_OmitsNoMessageThatIsLostTogetherWithItsDigest(t *testing.T) {
	for name, key := range map[string][]byte{
		"sent":    makeMailboxStart(prefixMessage, testUID, 0, 2),
		"carried": makeMailboxStart(prefixCarried, testUID, 0, 1),
	} {
		t.Run(name, func(t *testing.T) {
			requireRepairOfLostMessage(t, openWithEveryPrefix(t), openWithEveryPrefix(t), key, 4)
		})
	}
}

// openWithMessageInEachRecord has agents that send to each other.
func openWithMessageInEachRecord(t testing.TB, agentCount int, lastStep world.Step) *Store {
	store := openStore(t, makeConfig(vfs.NewMem()))
	applyCommands(t, store, makeCreate(testUID, agentCount, 0, 100_000),
		makeSave(testUID, makeSteps(agentCount, 0, 0, 1)...))
	for step := world.Step(1); step <= lastStep; step++ {
		records := makeSteps(agentCount, step, step, 1)
		for index := range records {
			records[index].Send = records[index].Send.AppendMessage(world.AgentIndex((index+1)%agentCount), []byte("1"))
		}
		applyCommands(t, store, makeSave(testUID, records...))
	}
	require.NoError(t, store.Flush())
	return store
}

func TestReadMessages_FindsALossInEachPeriodAfterItsSumWasCached(t *testing.T) {
	const lastStep = 2*messagePeriodSteps + 5
	store, peer := openWithMessageInEachRecord(t, 2, lastStep), openWithMessageInEachRecord(t, 2, lastStep)
	for _, step := range []world.Step{1, messagePeriodSteps - 1, messagePeriodSteps, lastStep} {
		requireRepairOfLostMessage(t, store, peer, makeMailboxStart(prefixMessage, testUID, 1, step), lastStep)
	}
}

func TestStageAgents_CountsARepeatedCarriedMessageOnceInTheTotal(t *testing.T) {
	store := openStore(t, makeStrictConfig(t))
	makeStageWith := func(body string) *pb.Command {
		stage := makeStage(testUID, 0, []string{"a", "b"}, makeSteps(2, 1, 1, 1)...)
		stage.GetStageAgents().CarriedMessages = []*pb.Message{{Key: &pb.MailboxKey{Step: 1}, Body: []byte(body)}}
		return stage
	}
	applyCommands(t, store, makeCreate(testUID, 2, 1, 9), makeStageWith("1"), makeStageWith("2"))
	require.NoError(t, verifyContent(store))
	applyCommands(t, store, makeStageWith("3"))
	require.NoError(t, verifyContent(store))
}

// BenchmarkVerifyMessageDigests has one shard's eighth of 20,000 agents, in the middle of a period.
func BenchmarkVerifyMessageDigests(b *testing.B) {
	const lastStep = 4*messagePeriodSteps + messagePeriodSteps/2
	store := openWithMessageInEachRecord(b, 2500, lastStep)
	latest := pebble.InternalKey{UserKey: bucketID{testUID, lastStep, 0}.appendDigestKey(nil)}
	for name, invalidate := range map[string]func(){
		"restart": store.verified.removeAll,
		"flush":   func() { store.verified.removeWithin([]pebble.TableInfo{{Smallest: latest, Largest: latest}}) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				invalidate()
				require.NoError(b, store.useRun(testUID, store.verifyMessageDigests))
			}
		})
	}
}

func TestGetRun_DeniesNoRunWhoseNameIsLostTogetherWithItsDigest(t *testing.T) {
	store := openWithEveryPrefix(t)
	loseBucket(t, store, makeNameKey("town", testUID))
	_, err := store.GetRun("town")
	require.NotErrorIs(t, err, ErrRunNotFound)
	require.ErrorIs(t, err, datadir.ErrCorrupt)
}

func TestApply_ContinuesNoLostTotalAndTheRepairNeedsNoPeerWithEqualRecords(t *testing.T) {
	store, peer := reopenWithout(t, openWithEveryPrefix(t), makeTotalKey(testUID)), openWithEveryPrefix(t)
	expected, next := readAllKeys(t, peer), makeFencedSave(testUID, 1, makeSteps(2, 5, 6, 1)...)
	require.ErrorIs(t, tryCommands(store, next), statemachine.ErrHalted)
	applyCommands(t, peer, next)
	require.NoError(t, store.Repair(t.Context(), listPeers(peer)))
	require.Equal(t, expected, readAllKeys(t, store))
}

func TestRepair_RestoresAMessageThatIsLostWithItsDigestAndTheTotal(t *testing.T) {
	store := openWithEveryPrefix(t)
	loseBucket(t, store, makeMailboxStart(prefixMessage, testUID, 0, 2))
	store = reopenWithout(t, store, makeTotalKey(testUID))
	require.ErrorIs(t, verifyContent(store), datadir.ErrCorrupt)
	requireRepair(t, store, openWithEveryPrefix(t))
}
