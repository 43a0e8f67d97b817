package replica

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"outstep/internal/storage/datadir"
)

// The checksums of a checkpoint's files do not show a key that its source had lost. Its digests do, but comparing them
// takes longer than the copy. Each read verifies what it needs, so the replica votes and serves at once, and compares
// the rest in the background. Until then nothing relies on it: the cluster is not healthy, a learner is not promoted,
// no running voter is removed, and the replica keeps the state machine that it has replaced.

// unverifiedName is the file in the directory of a state machine that holds its unverifiedCopy.
const unverifiedName = "UNVERIFIED"

// unverifiedCopy is immutable.
type unverifiedCopy struct {
	// ReplacedNumbers has the replaced state machines that are deleted after the verification, oldest first.
	ReplacedNumbers []uint64 `json:"replaced"`
}

func (m *machine[M]) loadUnverifiedMarker(fileSystem vfs.FS) {
	content, err := datadir.ReadUncached(fileSystem, fileSystem.PathJoin(m.directory, unverifiedName))
	if !errors.Is(err, fs.ErrNotExist) {
		marker := new(unverifiedCopy)
		_ = json.Unmarshal(content, marker) // If it is damaged, the replaced state machines stay.
		m.unverified.Store(marker)
	}
}

// markUnverified precedes the installation of fetched.
func (s *machineSet[M]) markUnverified(fetched *machine[M]) error {
	current, marker := s.current.Load(), new(unverifiedCopy)
	// The verification would not show what a damaged or migrating copy lacks, and a damaged original is kept for good.
	if fetched.state.GetDamage() == nil && !fetched.state.IsMigrating() {
		// A replica that needs one copy after another keeps its original and the latest copy.
		if earlier := current.unverified.Load(); earlier != nil {
			marker.ReplacedNumbers = slices.Clone(earlier.ReplacedNumbers[:min(len(earlier.ReplacedNumbers), 1)])
		}
		if current.state.GetDamage() == nil {
			marker.ReplacedNumbers = append(marker.ReplacedNumbers, current.stateNumber)
		}
	}
	fetched.unverified.Store(marker)
	content, err := json.Marshal(marker)
	fileSystem := s.host.config.FS
	return errors.Join(err,
		datadir.ReplaceFile(fileSystem, fileSystem.PathJoin(fetched.directory, unverifiedName), content))
}

// removeIntermediateCopies deletes those that replaced has kept and its successor does not.
func (s *machineSet[M]) removeIntermediateCopies(replaced *machine[M]) error {
	earlier, later := replaced.unverified.Load(), s.current.Load().unverified.Load()
	if earlier == nil || later == nil || len(earlier.ReplacedNumbers) < 2 || len(later.ReplacedNumbers) < 2 {
		return nil
	}
	return s.removeReplacedStates(earlier.ReplacedNumbers[1:])
}

func (s *machineSet[M]) removeReplacedStates(stateNumbers []uint64) (err error) {
	for _, stateNumber := range stateNumbers {
		err = errors.Join(err, s.host.config.FS.RemoveAll(s.host.directory.GetReplacedStatePath(s.shard, stateNumber)))
	}
	return err
}

func (s *machineSet[M]) hasUnverifiedCopy() bool {
	// In this order, because an installation moves the copy from the first to the second.
	return s.fetched.Load() != nil || s.current.Load().unverified.Load() != nil
}

// hasUnconfirmedContent reports whether the replica may have data that an earlier release had already corrupted. Damage
// that no peer can repair prevents every comparison, and then must not keep the other runs from being served.
func (g *Group[M]) hasUnconfirmedContent() bool {
	current := g.machines.getCurrent()
	return current.IsInMinority() || current.AwaitsComparison() && !g.isBeyondRepair.Load()
}

// describePendingCheck returns placement.Replica.PendingCheck.
func (g *Group[M]) describePendingCheck() string {
	switch current := g.machines.current.Load(); {
	case current.unverified.Load() != nil:
		return "is verifying a new copy"
	case g.hasUnconfirmedContent():
		return "has data of an earlier release, which it serves only once a majority has the same"
	case current.state.IsMigrating():
		return "has data of an earlier release that has yet to be compared with every other replica"
	}
	return ""
}

// verifyContent shares one successful pass between the fetch, which begins it before the installation, and verifyCopy.
func (m *machine[M]) verifyContent(ctx context.Context) (err error) {
	m.verifyMutex.Lock()
	defer m.verifyMutex.Unlock()
	if !m.hasMatchedDigests {
		err = m.state.VerifyAllContent(ctx)
		m.hasMatchedDigests = err == nil
	}
	return err
}

// verifyCopy returns once the state machine is verified or replaced, or the replica has damage.
func (g *Group[M]) verifyCopy(ctx context.Context) error {
	current, startTime := g.machines.current.Load(), time.Now()
	marker := current.unverified.Load()
	if marker == nil {
		return nil
	}
	g.host.reporter.isStale.Notify()
	err := current.verifyContent(ctx)
	if g.recordDamage(err); err != nil || g.GetDamage() != nil {
		return nil //nolint:nilerr // runRepairs repairs it, and then calls this again.
	}
	err = g.machines.useCurrent(func(latest *machine[M]) error {
		if latest != current || g.machines.fetched.Load() != nil { // Its successor may need the replaced ones.
			return nil
		}
		g.logger.Info("verified a checkpoint", "duration", time.Since(startTime))
		defer current.unverified.Store(nil)
		fileSystem := g.host.config.FS
		return errors.Join(g.machines.removeReplacedStates(marker.ReplacedNumbers),
			fileSystem.RemoveAll(fileSystem.PathJoin(current.directory, unverifiedName)))
	})
	g.events.push(g.updateDamaged)
	g.host.reporter.isStale.Notify()
	return err
}
