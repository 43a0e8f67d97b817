package store

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"outstep/internal/pb"
	"outstep/internal/world"
	"outstep/test/fixtures/longtest"
)

// countMismatches returns the number of ranges of first whose checksum is comparable to that of second, and differs.
func countMismatches(t testingT, first, second *Store, maxBytes uint64) (count int) {
	for cursor := new(pb.ContentCursor); cursor != nil; {
		expected, err := first.ComputeChecksum(cursor, maxBytes)
		require.NoError(t, err)
		actual, err := second.ComputeChecksum(cursor, maxBytes)
		require.NoError(t, err)
		if AreComparable(expected, actual) && expected.GetChecksum() != actual.GetChecksum() {
			count++
		}
		if !AreComparable(expected, actual) && len(actual.GetFinalEndKey()) > 0 && len(cursor.GetSplitKey()) == 0 {
			cursor.SplitKey = actual.GetFinalEndKey()
			continue
		}
		if expected.GetNext() != nil {
			require.Positive(t, bytes.Compare(expected.GetNext().GetKey(), cursor.GetKey()))
		}
		cursor = expected.GetNext()
	}
	return count
}

func TestCorrectReplicasHaveNoMismatchAtAnyLag(t *testing.T) {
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
			unapplied := test.log[test.store.GetAppliedIndex():]
			lag := rapid.IntRange(0, len(unapplied)).Draw(t, "lag")
			applyCommands(t, test.store, unapplied[:len(unapplied)-lag]...)
			maxBytes := rapid.SampledFrom([]uint64{1, 3000, 1 << 20}).Draw(t, "maxBytes")
			require.Zero(t, countMismatches(t, leading, test.store, maxBytes))
			require.Zero(t, countMismatches(t, test.store, leading, maxBytes))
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

func TestChecksumsRevealEveryChangedOrMissingKey(t *testing.T) {
	openReplica := func() *Store {
		store := openStore(t, makeConfig(vfs.NewMem()))
		applyCommands(t, store, makeDrop(testUID+1), makeCreate(testUID, 2, 0, 9),
			makePut(testUID, "town", pb.RunState_RUN_STATE_RUNNING),
			makeStage(testUID, 0, []string{"a", "b"}, makeSteps(2, 0, 0, 2000)...),
			makeOpen(testUID, 0, &pb.Generation{Id: 1}, 0),
			makeFencedSave(testUID, 1, append(makeSteps(2, 1, 3, 2000), makeRecord(1, 4, 2000))...))
		require.NoError(t, store.ReclaimDisk())
		return store
	}
	intact, damaged := openReplica(), openReplica()
	keyCount := 0
	keys := pebble.KeyRange{Start: []byte{prefixHeader + 1}}
	require.NoError(t, iterateRange(intact.database, keys, func(iterator *pebble.Iterator) error {
		keyCount++
		key, value := iterator.Key(), iterator.Value()
		payload, err := readValue(iterator)
		require.NoError(t, err)
		// The suffix is an unknown field of any message.
		changed := appendValue(nil, key, append(bytes.Clone(payload), 0xf8, 0x07, 1))
		require.NoError(t, damaged.database.Set(key, changed, pebble.NoSync))
		require.Positive(t, countMismatches(t, intact, damaged, 5000), "changed key %q", key)
		require.NoError(t, damaged.database.Delete(key, pebble.NoSync))
		require.Positive(t, countMismatches(t, intact, damaged, 5000), "missing key %q", key)
		require.Positive(t, countMismatches(t, damaged, intact, 5000), "additional key %q", key)
		return damaged.database.Set(key, value, pebble.NoSync)
	}))
	require.Equal(t, 6+2*9, keyCount)
	require.Zero(t, countMismatches(t, intact, damaged, 5000))

	applyCommands(t, intact, makeFencedSave(testUID, 1, makeRecord(0, 4, 2000)))
	key := appendRecordKey(nil, prefixRecord, testUID, world.AgentStep{Step: 1})
	require.NoError(t, damaged.database.Set(key, encodeRecords(makeRecord(0, 1, 1999)), pebble.NoSync))
	for _, maxBytes := range []uint64{5000, 1 << 20} {
		require.Positive(t, countMismatches(t, intact, damaged, maxBytes), "a lagging replica with a changed record")
	}
}

func TestChecksumPassEndsWhileARunGrowsFaster(t *testing.T) {
	store := openStore(t, makeConfig(vfs.NewMem()))
	applyCommands(t, store, makeCreate(testUID, 2, 0, 1000), makeSave(testUID, makeSteps(2, 0, 9, 10)...))
	step := world.Step(10)
	for cursor := new(pb.ContentCursor); cursor != nil; step++ {
		require.Less(t, step, world.Step(40))
		checksum, err := store.ComputeChecksum(cursor, 1)
		require.NoError(t, err)
		applyCommands(t, store, makeSave(testUID, makeSteps(2, step, step, 10)...))
		cursor = checksum.GetNext()
	}
}
