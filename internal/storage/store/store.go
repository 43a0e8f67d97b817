// Package store holds the replicated state of one shard: a deterministic state
// machine for pb.Command on Pebble. docs/internals/storage-format.md describes the files.
//
// Pebble's write-ahead log is off, because the Raft log serves that purpose.
// Every batch carries its applied index, so a crash leaves the state after some
// prefix of the log, and says which.
package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"

	"outstep/internal/contexts"
	"outstep/internal/pb"
	"outstep/internal/storage/statemachine"
	"outstep/internal/world"
)

// The errors about a run describe this replica, which may lag its group.
var (
	ErrClosed          = errors.New("record store is closed")
	ErrRunNotFound     = errors.New("run does not exist")
	ErrNotSaved        = errors.New("step is not saved yet")
	ErrRewound         = errors.New("run was rewound during the request")
	ErrExtended        = errors.New("run was extended during the request")
	ErrWrongGeneration = errors.New("generation is not the run's current one")
	ErrSealed          = errors.New("run is sealed until the coordinator reopens it")
	ErrInvalidArgument = errors.New("invalid argument")
	// ErrUnresolvable reports a delta or span that contradicts the records before it, or a frame that contradicts its
	// record. Every replica has the same one, and no other record is affected.
	ErrUnresolvable = errors.New("saved record cannot be resolved")

	errRepairedDuringRead = errors.New("a repair replaced files of the record store during the read")
)

// Config describes one store.
type Config struct {
	Directory string
	// FS defaults to the operating system's file system.
	FS                vfs.FS
	Shard, ShardCount int
	Resources         *Resources
	// OnFatal receives the first I/O error, after which every method returns that error.
	// It must neither block nor call the store. Corruption is not fatal: see GetDamage.
	OnFatal func(error)
}

// Store implements statemachine.StateMachine. It is safe for concurrent use.
// Its mutexes are declared in lock order.
type Store struct {
	config Config
	// id is unique among the stores that share config.Resources.
	id uint64

	// reclaimMutex is held throughout ReclaimDisk.
	reclaimMutex sync.Mutex

	// applyMutex is held from the first command of a batch until it is published.
	// It guards batch and writes.
	applyMutex sync.Mutex
	// Both are reused, with their buffers.
	batch  *pebble.Batch
	writes writeQueue

	// databaseMutex is held for reading while database is in use, and never while
	// waiting for a consumer, so a slow reader cannot delay Close.
	databaseMutex sync.RWMutex
	// database is nil if corruption kept it from opening.
	database *pebble.DB
	isOpen   atomic.Bool
	// ingestSequence is odd while a repair replaces tables.
	ingestSequence atomic.Uint64
	// splitPaths has the tables that a running excise splits, or is nil.
	splitPaths atomic.Pointer[[]string]
	// fileSizes is indexed by path. See checkFileSize.
	fileSizes atomic.Pointer[map[string]int64]
	// sublevelEstimate is the last measured number of sublevels in level 0, plus one for each flush since.
	// It keeps measurements rare, because they wait for any write of the manifest.
	sublevelEstimate atomic.Int32

	buffer       writeBuffer
	flushBacklog flushBacklog

	// These are held while a file and its second copy are compared or updated.
	manifestCopyMutex, tableCopyMutex sync.Mutex
	// manifestContents has, by path, the durable content of each manifest that Pebble has read or written, and nil for
	// each of its markers. manifestCopyMutex guards it.
	manifestContents map[string][]byte

	migration digestMigration
	verified  verifiedRanges
	// knownDigests has, by bucket name, some stored digests of single keys and range totals, or nil for a corrupt one.
	// See addRangeTotals for its locking.
	knownDigests map[string]*digest
	// totalChecks lets concurrent reads share the verification of a range total.
	totalChecks singleflight.Group

	damage            damageSet
	invalidMarkerOnce sync.Once
	invalidMarkerErr  error
	// lostKeys belongs to Repair. See probeLostKeys.
	lostKeys map[string]struct{}

	// mutex guards the fields below and each run's published state. It is never held during I/O.
	mutex sync.Mutex
	runs  map[world.RunUID]*runEntry
	// bufferedSteps has, for each run with an update in buffer, a lower bound of the steps of its records there.
	bufferedSteps map[world.RunUID]world.Step
	// appliedTerm is written under both applyMutex and mutex.
	appliedTerm uint64

	// durableIndex <= appliedIndex, except between a commit and its publication.
	appliedIndex, durableIndex atomic.Uint64

	// recentlyModified holds the runs that get files of their own.
	recentlyModified *lru.Cache[world.RunUID, struct{}]
	// runSelection is that of the last listChangingRanges, or nil.
	runSelection atomic.Pointer[runSelection]
	// These wake runMaintenance.
	hasGarbage, hasCompacted contexts.Signal

	// storageLifetime ends with the first I/O error or with ErrClosed. lifetime also ends with a halt.
	storageLifetime, lifetime context.Context
	stop, halt                context.CancelCauseFunc
	stopOnce, closeOnce       sync.Once
}

// Open opens or creates the store in config.Directory. One that is too corrupt for that is returned halted.
func Open(config Config) (*Store, error) {
	if config.FS == nil {
		config.FS = vfs.Default
	}
	recentlyModified, err := lru.New[world.RunUID, struct{}](separatedRunCount)
	if err != nil {
		return nil, err
	}
	store := &Store{
		config: config, id: config.Resources.lastStoreID.Add(1), manifestContents: map[string][]byte{},
		runs: map[world.RunUID]*runEntry{}, recentlyModified: recentlyModified, lostKeys: map[string]struct{}{},
		hasGarbage: contexts.NewSignal(), hasCompacted: contexts.NewSignal(),
		buffer: writeBuffer{runs: map[world.RunUID]*pb.StoredRun{}}, bufferedSteps: map[world.RunUID]world.Step{},
	}
	store.writes.digests, store.buffer.writes.digests = digestTable{}, digestTable{}
	store.storageLifetime, store.stop = context.WithCancelCause(context.Background())
	store.lifetime, store.halt = context.WithCancelCause(store.storageLifetime)
	store.sublevelEstimate.Store(maxSublevelCount) // The first Apply measures it.
	opened := make(chan error, 1)
	go func() { opened <- store.openDatabase() }()
	select {
	case err := <-opened:
		if isDamagedDatabase(err) {
			store.Halt(fmt.Errorf("%w: %w", statemachine.ErrNotOpened, err))
			store.stopOperations(store.getStopCause())
		} else if err != nil {
			return nil, fmt.Errorf("open record store %s: %w", config.Directory, err)
		}
	case <-store.lifetime.Done(): // See blockOnError.
		return nil, store.getStopCause()
	}
	store.haltIfMarkedInvalid()
	store.updateTableCopies()
	store.hasGarbage.Notify()
	go store.runMaintenance()
	if store.migration.existedAtOpen {
		go store.runDigestMigration()
	}
	return store, nil
}

// openDatabase restores damaged tables from their copies until it can read the header, since Repair needs that.
func (store *Store) openDatabase() error {
	for restoredCount := 0; ; {
		err := store.tryOpenDatabase()
		paths := slices.DeleteFunc(store.damage.listPaths(), func(path string) bool { return !isDataFile(path) })
		if !isUnreadable(err) || len(paths) == restoredCount {
			return err
		}
		restoredCount = len(paths)
		for _, path := range paths {
			if !store.hasCopy(path) {
				continue
			}
			if _, err := store.reconcileTable(path); err != nil {
				return err
			}
		}
	}
}

func (store *Store) tryOpenDatabase() (err error) {
	if err := store.config.FS.MkdirAll(store.config.Directory, 0o700); err != nil {
		return err
	}
	if err := store.checkManifestMarker(); err != nil {
		return err
	}
	options := store.installFailureHandlers(store.makeOptions())
	store.database, err = pebble.Open(store.config.Directory, options)
	if err != nil {
		return err
	}
	store.batch = store.database.NewBatch(pebble.WithMaxRetainedSizeBytes(int(options.MemTableSize / 4)))
	store.buffer.maxBytes = min(int(options.MemTableSize/writeBuffersPerMemtable), maxWriteBufferBytes)
	err = store.resetUnusableFiles()
	if err == nil {
		err = cmp.Or(store.recoverState(), store.removeOrphanedFiles(), store.loadDamageMarkers())
	}
	if err != nil {
		err = errors.Join(err, store.database.Close())
		store.database = nil
	}
	store.isOpen.Store(err == nil)
	return err
}

func (store *Store) runMaintenance() {
	ticker := time.NewTicker(evictionInterval)
	defer ticker.Stop()
	for {
		select {
		case <-store.hasGarbage:
			_ = store.ReclaimDisk() // An error goes to OnFatal or GetDamage.
		case <-store.hasCompacted:
			store.updateTableCopies()
		case <-ticker.C:
			store.evictIdleRuns()
			store.updateTableCopies()
		case <-store.lifetime.Done():
			return
		}
	}
}

// GetAppliedIndex returns the index of the last entry that reads reflect.
func (store *Store) GetAppliedIndex() uint64 { return store.appliedIndex.Load() }

// GetAppliedTerm returns the term of the last applied entry, or 0 if a store of format 1 applied it.
func (store *Store) GetAppliedTerm() uint64 {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	return store.appliedTerm
}

// GetDurableIndex returns an applied index that survives power loss. Only Flush raises it.
func (store *Store) GetDurableIndex() uint64 { return store.durableIndex.Load() }

// Flush makes every applied entry durable.
func (store *Store) Flush() error {
	index := store.GetAppliedIndex()
	var flushed <-chan struct{}
	err := store.useStorage(func(database *pebble.DB) (err error) {
		err = store.commitBuffer()
		if err == nil {
			flushed, err = database.AsyncFlush()
		}
		return err
	})
	if err != nil {
		return err
	}
	select {
	case <-flushed:
		store.updateTableCopies()
		store.mutex.Lock()
		defer store.mutex.Unlock()
		store.durableIndex.Store(max(index, store.GetDurableIndex()))
		return nil
	case <-store.storageLifetime.Done(): // Pebble retries a failed flush without limit.
		return context.Cause(store.storageLifetime)
	}
}

// Checkpoint creates directory with hard links to the store's files. The copy
// opens with an applied index of at least index.
func (store *Store) Checkpoint(directory string) (index uint64, err error) {
	if err := store.Flush(); err != nil {
		return 0, err
	}
	index = store.GetDurableIndex()
	return index, store.useStorage(func(database *pebble.DB) error {
		if err := store.resetUnusableFiles(); err != nil {
			return err
		}
		if err := database.Checkpoint(directory); err != nil {
			return err
		}
		return store.copyDamageMarkers(directory)
	})
}

// Close flushes the store and ends every wait, scan and subscription with ErrClosed.
func (store *Store) Close() (err error) {
	store.closeOnce.Do(func() {
		if store.database == nil {
			return
		}
		err = store.Flush()
		if err != nil {
			// After a disk failure, calls into Pebble may never return.
			go func() { _ = store.closeDatabase() }()
			return
		}
		store.stopOperations(ErrClosed)
		err = store.closeDatabase()
	})
	return err
}

func (store *Store) closeDatabase() error {
	store.databaseMutex.Lock()
	defer store.databaseMutex.Unlock()
	return store.database.Close()
}

// useDatabase calls operation unless the store has halted or stopped. handleError classifies its error.
func (store *Store) useDatabase(operation func(*pebble.DB) error) error {
	err := store.getStopCause()
	if err == nil {
		err = store.useStorage(func(database *pebble.DB) error {
			return store.checkNoIngest(func() error { return operation(database) })
		})
	}
	return cmp.Or(store.getStopCause(), err)
}

// checkNoIngest fails a read that overlaps a repair's ingestion. Pebble removes the excised keys shortly before it
// publishes the ingested ones, so the read may have found neither.
func (store *Store) checkNoIngest(read func() error) error {
	sequence := store.ingestSequence.Load()
	if sequence%2 == 0 {
		if err := read(); sequence == store.ingestSequence.Load() {
			return err
		}
	}
	return errRepairedDuringRead
}

// useStorage is useDatabase for the operations that a halted store still performs.
func (store *Store) useStorage(operation func(*pebble.DB) error) (err error) {
	// TryRLock fails only once closeDatabase has begun, and then the store has stopped.
	if store.databaseMutex.TryRLock() {
		defer store.databaseMutex.RUnlock()
		if store.storageLifetime.Err() == nil {
			err = store.handleError(operation(store.database))
		}
	}
	return cmp.Or(context.Cause(store.storageLifetime), err)
}

func (store *Store) callLocked(operation func() error) error {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	return operation()
}

func (store *Store) getStopCause() error { return context.Cause(store.lifetime) }

func (store *Store) stopOperations(cause error) (isFirst bool) {
	store.stopOnce.Do(func() {
		isFirst = true
		store.stop(cause)
	})
	return isFirst
}
