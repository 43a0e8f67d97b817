package store

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"outstep/internal/contexts"
	"outstep/internal/storage/datadir"
	"outstep/internal/storage/statemachine"
)

// Corruption has three degrees:
//
//   - A file is damaged, or a bucket differs from its digest. Only the reads that need it fail, and the store
//     continues until Repair replaces it.
//   - Apply needed it. The store halts, and continues as a checkpoint of itself after Repair.
//   - The content is invalid, or Pebble cannot open it. The store halts, and only a peer's checkpoint replaces it.

// Pebble retries a failed background job at once, and offers no way to delay it, so the failed read itself waits. The
// first one after a failed compaction is nearly always that of the retry, and waits longer each time.
const (
	failedReadDelay                         = 10 * time.Millisecond
	compactionDelayStep, maxCompactionDelay = 50 * time.Millisecond, 5 * time.Second
)

// damageSet records what is known to be corrupt.
type damageSet struct {
	mutex sync.Mutex
	// causes is indexed by path. The store's directory stands for a file that is not identified yet.
	causes map[string]error
	// repairs has the latest repair of each path. A read that began before it can fail after it.
	repairs map[string]*fileRepair
	// invalidity, unless nil, wraps statemachine.ErrInvalid.
	invalidity error
	// compactionDelay returns to 0 once nothing is damaged. pendingDelay is that of the next failed read.
	compactionDelay, pendingDelay time.Duration
}

// fileRepair has either restored a file in place, or moved its keys to other files.
type fileRepair struct{ isReplaced bool }

func (set *damageSet) countFailedCompaction() {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	set.compactionDelay = min(set.compactionDelay+compactionDelayStep, maxCompactionDelay)
	set.pendingDelay = set.compactionDelay
}

// mayBlockCompactions ignores a damaged blob file until a compaction fails, since most copy only references to it.
func (set *damageSet) mayBlockCompactions() bool {
	hasDamagedTable := set.getCause(tableSuffix) != nil
	set.mutex.Lock()
	defer set.mutex.Unlock()
	return hasDamagedTable || len(set.causes) > 0 && set.compactionDelay > 0
}

func (set *damageSet) takeReadDelay() time.Duration {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	delay := max(set.pendingDelay, failedReadDelay)
	set.pendingDelay = 0
	return delay
}

func (set *damageSet) listPaths() []string {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	return slices.Sorted(maps.Keys(set.causes))
}

// getCause returns nil unless a path with the suffix is damaged.
func (set *damageSet) getCause(suffix string) error {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	lastPath := ""
	for path := range set.causes {
		if strings.HasSuffix(path, suffix) {
			lastPath = max(lastPath, path)
		}
	}
	return set.causes[lastPath]
}

func (set *damageSet) getRepair(path string) *fileRepair {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	return set.repairs[path]
}

// addCause requires mutex.
func (set *damageSet) addCause(path string, cause error) (isNew bool) {
	if set.causes == nil {
		set.causes = map[string]error{}
	}
	isNew = set.causes[path] == nil
	set.causes[path] = cause
	return isNew
}

func (set *damageSet) removePath(path string, repair fileRepair) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if set.repairs == nil {
		set.repairs = map[string]*fileRepair{}
	}
	set.repairs[path] = &repair
	delete(set.causes, path)
	if len(set.causes) == 0 {
		set.compactionDelay, set.pendingDelay = 0, 0
	}
}

func (set *damageSet) getInvalidity() error {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	return set.invalidity
}

// GetDamage returns nil unless the store is known to be corrupt.
func (store *Store) GetDamage() error {
	if cause := store.getStopCause(); errors.Is(cause, statemachine.ErrHalted) {
		return cause
	}
	return store.damage.getCause("")
}

// Halt ends Apply and every read, wait and subscription with statemachine.ErrHalted.
func (store *Store) Halt(cause error) {
	if errors.Is(cause, statemachine.ErrWrongContent) && store.storageLifetime.Err() == nil {
		defer func(cause error) { _ = store.handleError(store.writeInvalidMarker(cause)) }(cause)
	}
	cause = fmt.Errorf("record store %s %w and %w: %w",
		store.config.Directory, datadir.ErrCorrupt, statemachine.ErrHalted, cause)
	if errors.Is(cause, statemachine.ErrInvalid) {
		store.damage.mutex.Lock()
		store.damage.invalidity = cause
		store.damage.mutex.Unlock()
	}
	store.halt(cause)
}

// ReportDamagedFile records that the named file of one of the store's checkpoints is corrupt.
func (store *Store) ReportDamagedFile(name string, cause error) {
	_ = store.reportDamage(store.getPath(name), cause)
}

// reportDamage records a damaged file, and returns the error for the operation that found it.
func (store *Store) reportDamage(path string, cause error) error {
	return store.reportDamageIf(path, cause, func() bool { return true })
}

// reportDamageIf calls isCurrent under damage.mutex.
func (store *Store) reportDamageIf(path string, cause error, isCurrent func() bool) error {
	cause = newDamageError(path, cause)
	store.damage.mutex.Lock()
	isNew := isCurrent() && store.damage.addCause(path, cause)
	store.damage.mutex.Unlock()
	if isNew {
		store.writeDamageMarker(path)
	}
	return cause
}

// reportReadError is reportDamage, except that it records nothing about a file whose repair still holds. During an
// excise it records every error, even a transient one, as exciseRange requires.
func (store *Store) reportReadError(path string, cause error) error {
	set := &store.damage
	isExcising := store.ingestSequence.Load()%2 == 1
	repair := set.getRepair(path)
	isRepaired := repair != nil && (repair.isReplaced || store.VerifyCheckpointFile(path) == nil)
	cause = store.reportDamageIf(path, cause, func() bool {
		return isExcising || !isRepaired && set.repairs[path] == repair
	})
	if splitPaths := store.splitPaths.Load(); splitPaths != nil && slices.Contains(*splitPaths, path) {
		// The excise waits for this read, so the marker is durable before any key is dropped.
		_ = store.blockOnError(store.writeInvalidMarker(newSplitError(cause)))
		store.Halt(newSplitError(cause))
	}
	return cause
}

func (store *Store) reportFailedRead(path string, cause error) error {
	defer contexts.Sleep(store.storageLifetime, store.damage.takeReadDelay())
	return store.reportReadError(path, cause)
}

// newDamageError does not wrap cause, to which Pebble would react as described at guardedFS.
func newDamageError(path string, cause error) error {
	if errors.Is(cause, datadir.ErrCorrupt) {
		return cause
	}
	return fmt.Errorf("%s %w: %s", path, datadir.ErrCorrupt, cause.Error())
}

func newSplitError(cause error) error {
	return fmt.Errorf("%w: a repair may have dropped keys of a table that it split: %s",
		statemachine.ErrWrongContent, cause.Error())
}

func isUnreadable(err error) bool {
	return errors.Is(err, datadir.ErrCorrupt) || pebble.IsCorruptionError(err)
}

// isDamagedDatabase classifies an error of openDatabase.
func isDamagedDatabase(err error) bool {
	return isUnreadable(err) || isContradiction(err) || errors.Is(err, pebble.ErrDBNotPristine)
}

func (store *Store) getPath(name string) string {
	return store.config.FS.PathJoin(store.config.Directory, name)
}
