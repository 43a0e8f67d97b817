package store

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/storage/datadir"
	"outstep/internal/storage/statemachine"
	"outstep/internal/world"
	"outstep/test/fixtures/longtest"
)

var repairSeedCount = flag.Uint64("repair-seeds", 24, "number of seeds of the bit flip test")

// drawLog returns commands for three runs whose agents advance unevenly. One run is rewound and one is dropped.
func drawLog(random *rand.Rand) (log []*pb.Command) {
	const agentCount = 40
	var clocks [3][agentCount]world.Step
	var generations [3]uint64
	for uid := range world.RunUID(3) {
		generations[uid] = 1
		log = append(log, makeCreate(uid, agentCount, 0, 1000),
			makePut(uid, uid.String(), pb.RunState_RUN_STATE_RUNNING),
			makeStage(uid, 0, slices.Repeat([]string{"agent"}, agentCount), makeSteps(agentCount, 0, 0, 1)...),
			makeOpen(uid, 0, &pb.Generation{Id: 1}, 0))
	}
	rewindIndex, dropIndex := random.IntN(150), random.IntN(150)
	for index := range 100 {
		if index == rewindIndex {
			generation := &pb.Generation{Id: 2, MinStep: 3}
			log, generations[1] = append(log, makeRewind(1, 1, generation), makeOpen(1, 2, generation, 0)), 2
			for agent, clock := range clocks[1] {
				clocks[1][agent] = min(clock, 3)
			}
		}
		if index == dropIndex {
			log = append(log, makeDrop(2))
		}
		uid := world.RunUID(random.IntN(3))
		var records []world.Record
		for range 50 {
			agent := random.IntN(agentCount)
			for clocks[uid][agent] > slices.Min(clocks[uid][:])+3 {
				agent = random.IntN(agentCount)
			}
			clocks[uid][agent]++
			record := makeRecord(agent, clocks[uid][agent], []int{50, 50, 50, 200, 1500}[random.IntN(5)])
			for offset := range record.Output {
				record.Output[offset] = byte(random.Uint32())
			}
			records = append(records, record)
		}
		log = append(log, makeFencedSave(uid, generations[uid], records...))
	}
	return log
}

// readAllKeys returns every key that replicas share, with its value.
func readAllKeys(t testingT, store *Store) (content []string) {
	require.NoError(t, store.Flush())
	require.NoError(t, iterateRange(store.database, pebble.KeyRange{}, func(iterator *pebble.Iterator) error {
		value, err := readValue(iterator)
		if iterator.Key()[0] != prefixGarbage {
			content = append(content, string(iterator.Key()), string(value))
		}
		return err
	}))
	return content
}

func verifyStore(store *Store) (err error) {
	for cursor := ""; ; {
		next, _, fileErr := store.VerifyFiles(cursor, 1)
		cursor, err = next, errors.Join(err, fileErr)
		if cursor == "" {
			return err
		}
	}
}

func listPeers(stores ...*Store) (peers []statemachine.PageReader) {
	for _, store := range stores {
		peers = append(peers, store.ReadPage)
	}
	return peers
}

// listFiles returns the paths of the non-empty files whose names contain part, except second copies.
func listFiles(t *testing.T, config Config, part string) (paths []string) {
	names, err := config.FS.List(config.Directory)
	require.NoError(t, err)
	for _, name := range slices.Sorted(slices.Values(names)) {
		path := config.FS.PathJoin(config.Directory, name)
		if strings.Contains(name, part) && !strings.HasSuffix(name, datadir.CopySuffix) && getSize(config, path) > 0 {
			paths = append(paths, path)
		}
	}
	return paths
}

func getSize(config Config, path string) int64 {
	if info, err := config.FS.Stat(path); err == nil {
		return info.Size()
	}
	return 0
}

func makeStrictConfig(t *testing.T) Config {
	config := makeConfig(vfs.NewMem())
	config.OnFatal = func(err error) { t.Errorf("fatal error: %v", err) }
	return config
}

// buildDamagedStore applies log with flushes and compactions of its own, and then flips bits in random files.
func buildDamagedStore(t *testing.T, random *rand.Rand, log []*pb.Command, keepsCopies bool) *Store {
	store := openStore(t, makeStrictConfig(t))
	for commands := range slices.Chunk(log, 20+random.IntN(100)) {
		applyCommands(t, store, commands...)
		require.NoError(t, errors.Join(store.Flush(), store.ReclaimDisk()))
	}
	if random.IntN(2) == 0 {
		require.NoError(t, compactAll(store))
	}
	files, err := store.listLiveFiles(store.database)
	require.NoError(t, errors.Join(err, store.Close()))
	config := store.config
	for _, file := range files {
		if file.ranges[0].Start[0] >= prefixRecord && !keepsCopies {
			_ = config.FS.Remove(file.path + datadir.CopySuffix)
		}
	}
	kinds := []string{tableSuffix, tableSuffix, tableSuffix, blobSuffix, blobSuffix, manifestPrefix, optionsPrefix}
	for range 1 + random.IntN(3) {
		paths := listFiles(t, config, kinds[random.IntN(len(kinds))])
		path := paths[random.IntN(len(paths))]
		size := getSize(config, path)
		flipBit(t, config.FS, path, size-1-random.Int64N(min(size, []int64{size, size, 1000}[random.IntN(3)])))
	}
	return openStore(t, config)
}

// requireOnlyCorrectReads compares the scans of a damaged store with those of an intact one at the same index.
func requireOnlyCorrectReads(t *testing.T, intact, damaged *Store) {
	for uid := range world.RunUID(3) {
		for _, request := range []ScanRequest{
			{LastStep: 1000, AllowUnsaved: true, AsStored: true},
			{LastStep: 999, AllowUnsaved: true, OmitPublic: true, OmitPrivate: true, OmitOutput: true, OmitCosts: true},
		} {
			expected, expectedErr := scanRequest(intact, uid, request)
			actual, err := scanRequest(damaged, uid, request)
			require.True(t, bytes.HasPrefix(expected, actual))
			if len(actual) < len(expected) || !errors.Is(err, expectedErr) {
				require.ErrorIs(t, err, datadir.ErrCorrupt)
				require.NotErrorIs(t, err, statemachine.ErrHalted)
				require.Error(t, damaged.GetDamage())
			}
		}
	}
}

// hasLostKey reports whether damaged cannot read a record or summary of intact, and no peer can either.
func hasLostKey(t *testing.T, intact *Store, stores []*Store) bool {
	for pair := range slices.Chunk(readAllKeys(t, intact), 2) {
		canRead := func(store *Store) (isEqual bool) {
			_ = readKey(store.database, []byte(pair[0]), func(iterator *pebble.Iterator) error {
				value, err := readValue(iterator)
				isEqual = err == nil && string(value) == pair[1]
				return nil
			})
			return isEqual
		}
		if !slices.ContainsFunc(stores, canRead) {
			return true
		}
	}
	return false
}

// Three replicas are at different indexes, and all are damaged. Two have also lost the copies of their record tables.
func TestRepair_RestoresEveryReplicaAfterBitFlips(t *testing.T) {
	seedCount := *repairSeedCount
	if testing.Short() {
		seedCount = 3
	}
	for seed := range seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			log, intact := drawLog(random), openStore(t, makeStrictConfig(t))
			var stores []*Store
			for index := len(log) - 12; len(stores) < 3; {
				index += random.IntN(4)
				stores = append(stores, buildDamagedStore(t, random, log[:index], len(stores) == int(seed%3)))
				applyCommands(t, intact, log[intact.GetAppliedIndex():index]...)
				if random.IntN(2) == 0 {
					requireOnlyCorrectReads(t, intact, stores[len(stores)-1])
				}
			}
			applyCommands(t, intact, log[intact.GetAppliedIndex():]...)
			if err := repairAndCatchUp(t, log, stores); err != nil {
				require.True(t, hasLostKey(t, intact, stores), "every key is readable, but: %v", err)
				t.Log("the damage overlaps on all replicas")
				return
			}
			expected := readAllKeys(t, intact)
			for _, store := range stores {
				require.NoError(t, store.Close())
				store = openStore(t, store.config)
				require.NoError(t, errors.Join(verifyStore(store), verifyContent(store), store.GetDamage()))
				require.True(t, slices.Equal(expected, readAllKeys(t, store)))
			}
		})
	}
}

// repairAndCatchUp acts like the replicas' drivers. A halted store continues as its own checkpoint, or else a peer's.
func repairAndCatchUp(t *testing.T, log []*pb.Command, stores []*Store) (err error) {
	var intact *Store
	for range 4 {
		err = nil
		for index, store := range stores {
			_ = verifyStore(store)
			repairErr := store.Repair(t.Context(), listPeers(slices.Concat(stores[:index], stores[index+1:])...))
			if repairErr == nil {
				intact = store
			}
			if intact != nil && errors.Is(store.GetDamage(), statemachine.ErrHalted) {
				config := intact.config
				config.Directory += fmt.Sprint("+", index)
				_, err := intact.Checkpoint(config.Directory)
				require.NoError(t, err)
				store = openStore(t, config)
				stores[index] = store
			}
			err = errors.Join(err, repairErr, tryCommands(store, log[store.GetAppliedIndex():]...))
		}
		if err == nil {
			break
		}
	}
	return err
}

// openReplicas returns a closed store and an intact peer. Run 1 shares its blob files with the larger run 2.
func openReplicas(t *testing.T) (config Config, peer *Store) {
	var stores [2]*Store
	for index := range stores {
		store := openStore(t, makeStrictConfig(t))
		applyCommands(t, store, makeCreate(1, 10, 0, 99), makeCreate(2, 10, 0, 99),
			makeSave(1, makeIncompressibleSteps(1, 10, 0, 29, 300)...),
			makeSave(2, makeIncompressibleSteps(2, 10, 0, 59, 300)...))
		store.recentlyModified.Purge()
		require.NoError(t, compactAll(store))
		stores[index] = store
	}
	require.NoError(t, stores[0].Close())
	return stores[0].config, stores[1]
}

func compactAll(store *Store) error {
	allKeys := pebble.KeyRange{Start: []byte{0}, End: []byte{0xff}}
	return errors.Join(store.Flush(), store.compactRange(store.database, allKeys))
}

func requireRepair(t *testing.T, store, peer *Store) {
	require.NoError(t, store.Repair(t.Context(), listPeers(peer)))
	require.NoError(t, errors.Join(verifyStore(store), verifyContent(store), store.GetDamage()))
	require.True(t, slices.Equal(readAllKeys(t, peer), readAllKeys(t, store)))
}

func TestRepair_RestoresMissingAndTruncatedFiles(t *testing.T) {
	for _, kind := range []string{tableSuffix, blobSuffix, manifestPrefix} {
		for variant := range 4 {
			config, peer := openReplicas(t)
			paths := listFiles(t, config, kind)
			path, isMissing := paths[len(paths)-1], variant%2 == 0
			if variant > 1 && kind == tableSuffix {
				path = paths[0] // It has the header.
			}
			content, err := datadir.ReadUncached(config.FS, path)
			require.NoError(t, errors.Join(err, config.FS.Remove(path)))
			if !isMissing {
				require.NoError(t, datadir.ReplaceFile(config.FS, path, content[:len(content)/2]))
			}
			store := openStore(t, config)
			_ = verifyStore(store)
			require.ErrorContains(t, store.GetDamage(), path)
			requireRepair(t, store, peer)
		}
	}
}

func TestRepair_KeepsTheDamagedFileAndServesTheRestUntilAPeerAnswers(t *testing.T) {
	config, peer := openReplicas(t)
	path := listFiles(t, config, blobSuffix)[0]
	flipBit(t, config.FS, path, 100)
	damaged, err := datadir.ReadUncached(config.FS, path)
	require.NoError(t, err)
	store := openStore(t, config)
	_, err = scanRecords(store, 1, 0, 29)
	require.ErrorIs(t, err, datadir.ErrCorrupt)
	require.ErrorContains(t, store.Repair(t.Context(), nil), "no reachable replica can supply step 0")

	for _, replica := range []*Store{store, peer} {
		applyCommands(t, replica, makeSave(1, makeSteps(10, 30, 30, 1)...))
		_, err = scanRecords(replica, 1, 20, 30)
		require.NoError(t, err)
	}
	requireRepair(t, store, peer)
	keptPath, err := datadir.PrepareDamagedPath(config.FS, path)
	require.NoError(t, err)
	kept, err := datadir.ReadUncached(config.FS, keptPath)
	require.NoError(t, err)
	require.Equal(t, damaged, kept)
}

func TestRepair_ContinuesAfterAValueThatNoReplicaCanRead(t *testing.T) {
	openDamaged := func(percents ...int64) *Store {
		store := openStore(t, makeStrictConfig(t))
		applyCommands(t, store, makeCreate(1, 10, 0, 199), makeSave(1, makeIncompressibleSteps(1, 10, 0, 199, 300)...))
		require.NoError(t, errors.Join(compactAll(store), store.Close()))
		path := listFiles(t, store.config, blobSuffix)[0]
		for _, percent := range percents {
			flipBit(t, store.config.FS, path, getSize(store.config, path)*percent/100)
		}
		store = openStore(t, store.config)
		require.ErrorIs(t, verifyStore(store), datadir.ErrCorrupt)
		return store
	}
	store, peer := openDamaged(20, 80), openDamaged(20)
	require.ErrorContains(t, store.Repair(t.Context(), listPeers(peer)), "no reachable replica can supply")
	_, err := scanRecords(store, 1, 100, 199)
	require.NoError(t, err)
}

func TestRepair_UsesNoRecordOfAnotherHistory(t *testing.T) {
	config, peer := openReplicas(t)
	flipBit(t, config.FS, listFiles(t, config, blobSuffix)[0], 50_000)
	store := openStore(t, config)
	generation := &pb.Generation{Id: 1}
	commands := []*pb.Command{
		makeRewind(1, 0, generation), makeOpen(1, 1, generation, 0), makeFencedSave(1, 1, makeSteps(10, 1, 29, 300)...),
	}
	applyCommands(t, peer, commands...)
	require.ErrorIs(t, verifyStore(store), datadir.ErrCorrupt)
	require.ErrorContains(t, store.Repair(t.Context(), listPeers(peer)), "no reachable replica")
	applyCommands(t, store, commands...)
	requireRepair(t, store, peer)
}

// Pebble's own rewriting of blob files panics at this damage.
func TestRepair_IgnoresTheErrorOfAnEarlierReadButNotNewDamage(t *testing.T) {
	for _, hasCopy := range []bool{false, true} {
		config, peer := openReplicas(t)
		path := slices.Max(listFiles(t, config, tableSuffix))
		_ = config.FS.Remove(path + datadir.CopySuffix)
		if hasCopy {
			require.NoError(t, vfs.Copy(config.FS, path, path+datadir.CopySuffix))
		}
		flipBit(t, config.FS, path, 10)
		store := openStore(t, config)
		require.ErrorContains(t, verifyStore(store), path)
		requireRepair(t, store, peer)
		require.ErrorIs(t, store.reportFailedRead(path, errChecksum), datadir.ErrCorrupt)
		require.NoError(t, store.GetDamage())
		if hasCopy {
			flipBit(t, config.FS, path, 10)
			_ = store.reportFailedRead(path, errChecksum)
			require.ErrorContains(t, store.GetDamage(), path)
		}
	}
}

// Each run has a blob file of its own. The rewind leaves two thirds of the second as garbage, so it must be rewritten.
func TestRepair_FollowsDamageThatABlobRewriteFinds(t *testing.T) {
	for _, isInFooter := range []bool{false, true} {
		config, peer := openReplicas(t)
		path, offset := slices.Max(listFiles(t, config, blobSuffix)), int64(100)
		if isInFooter {
			offset = getSize(config, path) - 20
		}
		flipBit(t, config.FS, path, offset)
		store := openStore(t, config)
		rewind := makeRewind(2, 0, &pb.Generation{Id: 1, MinStep: 19})
		applyCommands(t, store, rewind)
		applyCommands(t, peer, rewind)
		require.Eventually(t, func() bool { return store.GetDamage() != nil }, time.Minute, time.Millisecond)
		require.ErrorContains(t, store.GetDamage(), path)
		requireRepair(t, store, peer)
	}
}

func TestVerifyFiles_FindsAFlipThatTheBlockCacheHides(t *testing.T) {
	config, _ := openReplicas(t)
	store := openStore(t, config)
	for _, kind := range []string{tableSuffix, blobSuffix, manifestPrefix} {
		expected, path := readAllKeys(t, store), slices.Max(listFiles(t, config, kind))
		require.NoError(t, verifyStore(store))
		flipBit(t, config.FS, path, getSize(config, path)/2)
		require.Equal(t, expected, readAllKeys(t, store))
		require.ErrorContains(t, verifyStore(store), path)
		require.NoError(t, store.Repair(t.Context(), nil))
	}
}

func TestOpen_KeepsTheFilesOfAStoreWithoutAUsableManifest(t *testing.T) {
	for _, hasMarker := range []bool{false, true} {
		config, _ := openReplicas(t)
		expected := listFiles(t, config, blobSuffix)
		if path := slices.Max(listFiles(t, config, manifestPrefix)); hasMarker {
			flipBit(t, config.FS, path, 100)
			flipBit(t, config.FS, path+datadir.CopySuffix, 100)
		} else {
			isMarker := func(name string) bool { return strings.HasPrefix(name, manifestMarkerPrefix) }
			require.NoError(t, datadir.RemoveMatching(config.FS, config.Directory, isMarker))
		}
		store := openStore(t, config)
		require.ErrorIs(t, store.GetDamage(), statemachine.ErrInvalid)
		require.ErrorIs(t, tryCommands(store, nil), statemachine.ErrHalted)
		require.Equal(t, expected, listFiles(t, config, blobSuffix))
	}
}

func TestRepair_FollowsDamageThatACompactionFinds(t *testing.T) {
	const offsetCount = 8
	for index := range int64(offsetCount) {
		config, peer := openReplicas(t)
		path := slices.Max(listFiles(t, config, tableSuffix))
		_ = config.FS.Remove(path + datadir.CopySuffix)
		flipBit(t, config.FS, path, (getSize(config, path)-1)*index/(offsetCount-1))
		store := openStore(t, config)
		applyCommands(t, store, makeDrop(2))
		applyCommands(t, peer, makeDrop(2))
		require.ErrorIs(t, store.ReclaimDisk(), datadir.ErrCorrupt)
		requireRepair(t, store, peer)
		require.NoError(t, store.ReclaimDisk())
	}
}

func TestRepair_NeverShowsAConcurrentReadAnEmptyRange(t *testing.T) {
	config, _ := openReplicas(t)
	store := openStore(t, config)
	ctx, cancel := context.WithCancel(t.Context())
	var readers sync.WaitGroup
	defer readers.Wait()
	defer cancel()
	for range 2 {
		readers.Go(func() {
			for ctx.Err() == nil {
				_, _ = store.GetRecord(1, world.AgentStep{}) // A missing record would halt the store.
			}
		})
	}
	keys := pebble.KeyRange{Start: []byte{prefixRecord}, End: makeRangeAbove(prefixRecord, 1, 0).Start}
	for range 300 {
		require.NoError(t, errors.Join(store.newSalvager(ctx, nil).replaceRange(keys), store.GetDamage()))
	}
}

func TestRepair_LeavesAPrefixOfTheLogAfterPowerLoss(t *testing.T) {
	disk := vfs.NewCrashableMem()
	store := openRun(t, makeConfig(disk))
	require.NoError(t, store.Flush())
	applyCommands(t, store, makeSave(testUID, makeRecord(0, 10, 1)))
	require.NoError(t, store.newSalvager(t.Context(), nil).replaceRange(makePrefixRange(prefixRecord)))
	recovered := openStore(t, makeConfig(disk.CrashClone(vfs.CrashCloneCfg{})))
	require.True(t, slices.Equal(readAllKeys(t, store), readAllKeys(t, recovered)))
}

// The clocks of the three agents are 3, 2 and 1, and the peers are one step of the first two behind or ahead.
func TestRepair_TakesExactlyItsOwnUnfinishedStepsFromAPeer(t *testing.T) {
	log := []*pb.Command{
		makeCreate(1, 3, 0, 9), makeSave(1, append(makeSteps(3, 0, 1, 1), makeRecord(0, 2, 1))...),
		makeSave(1, makeRecord(0, 3, 1), makeRecord(1, 2, 1)), makeSave(1, makeRecord(0, 4, 1), makeRecord(1, 3, 1)),
	}
	var stores [3]*Store
	for index := range stores {
		stores[index] = openStore(t, makeStrictConfig(t))
		applyCommands(t, stores[index], log[:2+index]...)
	}
	behind, store, ahead := stores[0], stores[1], stores[2]
	expected, repair := readAllKeys(t, store), store.newSalvager(t.Context(), nil)
	repair.sources = listPeers(behind)
	require.ErrorContains(t, repair.replaceRange(makePrefixRange(prefixRecord)), "can supply step 2")
	repair.sources = listPeers(behind, ahead)
	require.NoError(t, repair.replaceRange(makePrefixRange(prefixRecord)))
	require.Equal(t, expected, readAllKeys(t, store))
}

// Pebble prefers an automatic compaction to a manual one, even if it fails every time.
func TestRepair_DoesNotWaitBehindAFailingCompaction(t *testing.T) {
	store, peer := openRun(t, makeStrictConfig(t)), openRun(t, makeStrictConfig(t))
	require.NoError(t, store.Flush())
	files, err := store.listLiveFiles(store.database)
	require.NoError(t, errors.Join(err, store.Close()))
	for _, file := range files {
		if file.blobID != 0 || file.ranges[0].Start[0] == prefixSummary {
			flipBit(t, store.config.FS, file.path, 10)
		}
	}
	store = openStore(t, store.config)
	for range 8 { // Each flush overlaps the damaged summaries.
		key := appendRecordKey(nil, prefixSummary, testUID, world.AgentStep{Agent: testAgentCount + 1, Step: 1})
		require.NoError(t, errors.Join(store.database.Delete(key, pebble.NoSync), store.Flush()))
	}
	require.ErrorIs(t, verifyStore(store), datadir.ErrCorrupt)
	// The peer also refuses the records from which the summaries would be derived, so the table stays damaged.
	var prefixes []byte
	readOnlyRecords := func(request *pb.PageRequest) (*pb.Page, error) {
		isDeriving := bytes.HasSuffix(prefixes, []byte{prefixSummary})
		prefixes = append(prefixes, request.GetStart()[0])
		if isDeriving || request.GetStart()[0] == prefixSummary {
			return nil, datadir.ErrCorrupt
		}
		return peer.ReadPage(request)
	}
	require.ErrorIs(t, store.Repair(t.Context(), []statemachine.PageReader{readOnlyRecords}), datadir.ErrCorrupt)
	require.Equal(t, []byte{prefixSummary, prefixRecord, prefixRecord}, prefixes[:3])
	requireRepair(t, store, peer)
}

// The offsets are spread over each file, and include every byte of its footer.
func TestRepair_FollowsAFlipInAnyPartOfADataFile(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	const footerBytes = 64
	original, peer := openReplicas(t)
	for _, path := range slices.Concat(listFiles(t, original, tableSuffix), listFiles(t, original, blobSuffix)) {
		size := getSize(original, path)
		var offsets []int64
		for offset := range size {
			if offset%(size/23) == 0 || offset >= size-footerBytes {
				offsets = append(offsets, offset)
			}
		}
		for _, offset := range sampleCases(offsets) {
			t.Run(fmt.Sprint(path, "@", offset), func(t *testing.T) {
				t.Parallel()
				config := makeStrictConfig(t)
				config.FS = copyDurably(t, original)
				flipBit(t, config.FS, path, offset)
				store := openStore(t, config)
				requireOnlyCorrectReads(t, peer, store)
				_ = verifyStore(store)
				require.ErrorContains(t, store.GetDamage(), path)
				requireRepair(t, store, peer)
			})
		}
	}
}

// openWithOverlappingTables returns a store with two tables of records. The one at splitPath ends after the other,
// which is known to be damaged.
func openWithOverlappingTables(t *testing.T, fs vfs.FS, lastStep world.Step) (store, peer *Store, splitPath string) {
	config := makeStrictConfig(t)
	config.FS = fs
	store, peer = openStore(t, config), openStore(t, makeStrictConfig(t))
	for _, replica := range []*Store{store, peer} {
		applyCommands(t, replica, makeCreate(1, 2, 0, lastStep))
		for agent := range 2 {
			for step := range lastStep + 1 {
				applyCommands(t, replica, makeSave(1, makeRecord(agent, step, 1)))
			}
			if agent == 0 {
				require.NoError(t, compactAll(replica))
			}
		}
	}
	require.NoError(t, store.Flush())
	files, err := store.listLiveFiles(store.database)
	require.NoError(t, errors.Join(err, store.Close()))
	files = slices.DeleteFunc(files, func(file *liveFile) bool { return file.ranges[0].Start[0] != prefixRecord })
	require.Len(t, files, 2)
	for _, file := range files {
		_ = fs.Remove(file.path + datadir.CopySuffix)
	}
	flipBit(t, fs, files[1].path, 10)
	store = openStore(t, config)
	require.ErrorIs(t, store.verifyLiveFile(files[1].path), datadir.ErrCorrupt)
	return store, peer, files[0].path
}

func TestRepair_KeepsTheKeysOfADamagedTableThatItWouldSplit(t *testing.T) {
	store, peer, splitPath := openWithOverlappingTables(t, vfs.NewMem(), 9)
	flipBit(t, store.config.FS, splitPath, 10)
	requireRepair(t, store, peer)
}

// linkHookFS calls onLink before an ingestion links a table.
type linkHookFS struct {
	vfs.FS
	onLink func()
}

func (fs *linkHookFS) Link(path, newPath string) error {
	if strings.HasSuffix(path, stagedTableSuffix) {
		fs.onLink()
	}
	return fs.FS.Link(path, newPath)
}

func flipBitsInEveryBlock(t *testing.T, config Config, path string) {
	for offset := int64(0); offset < getSize(config, path); offset += 100 {
		flipBit(t, config.FS, path, offset)
	}
}

func TestRepair_HaltsIfATableIsDamagedWhileItIsSplit(t *testing.T) {
	fs := &linkHookFS{FS: vfs.NewMem()}
	store, peer, splitPath := openWithOverlappingTables(t, fs, 2000) // Its last block is not cached.
	fs.onLink = func() { flipBitsInEveryBlock(t, store.config, splitPath) }
	require.ErrorIs(t, store.Repair(t.Context(), listPeers(peer)), statemachine.ErrInvalid)
	require.ErrorIs(t, store.GetDamage(), statemachine.ErrHalted)
}
