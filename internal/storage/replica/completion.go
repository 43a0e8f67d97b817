package replica

import (
	"context"
	"errors"
	"io/fs"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"outstep/internal/contexts"
	"outstep/internal/storage/datadir"
	"outstep/internal/storage/statemachine"
)

// A repair takes a peer's page as complete, although that peer may lack a key. So a state machine that has taken one is
// marked until it has been compared with every other voter, which restores such keys. The repair does that for what it
// replaces. If it is interrupted or misses a voter, runCompletions compares the whole state machine later.

const (
	// uncomparedName is an empty file in the directory of a marked state machine.
	uncomparedName         = "UNCOMPARED"
	completionPollInterval = time.Second
)

func (m *machine[M]) loadUncomparedMarker(fileSystem vfs.FS) {
	if _, err := fileSystem.Stat(fileSystem.PathJoin(m.directory, uncomparedName)); !errors.Is(err, fs.ErrNotExist) {
		m.uncomparedRepairCount.Store(1)
	}
}

func (m *machine[M]) writeUncomparedMarker(fileSystem vfs.FS) error {
	m.uncomparedRepairCount.Add(1)
	path := fileSystem.PathJoin(m.directory, uncomparedName)
	return datadir.WrapIOError("writing "+path, datadir.ReplaceFile(fileSystem, path, nil))
}

// removeUncomparedMarker requires Group.repairMutex, and that the restored keys are durable.
func (m *machine[M]) removeUncomparedMarker(fileSystem vfs.FS) {
	m.uncomparedRepairCount.Store(0)
	_ = fileSystem.Remove(fileSystem.PathJoin(m.directory, uncomparedName)) // If it stays, a restart compares again.
}

// completion is the progress of the comparison that covers the first repairCount repairs of target.
type completion[M statemachine.StateMachine] struct {
	target      *machine[M]
	repairCount uint64
	cursor      []byte
}

func (g *Group[M]) runCompletions(ctx context.Context) error {
	var progress completion[M]
	for contexts.Sleep(ctx, completionPollInterval) {
		current := g.machines.current.Load()
		repairCount := current.uncomparedRepairCount.Load()
		if progress.target != current || progress.repairCount != repairCount {
			progress = completion[M]{target: current, repairCount: repairCount}
		}
		if repairCount == 0 || current.state.GetDamage() != nil || !g.view.Load().IsReady ||
			g.compareWithAllVoters(ctx, &progress) != nil {
			continue
		}
		g.repairMutex.Lock()
		if current.uncomparedRepairCount.Load() == repairCount {
			current.removeUncomparedMarker(g.host.config.FS)
		}
		g.repairMutex.Unlock()
		progress = completion[M]{}
	}
	return nil
}

// compareWithAllVoters stops at the first page that a voter does not supply. It leaves differing values to a scrub.
func (g *Group[M]) compareWithAllVoters(ctx context.Context, progress *completion[M]) error {
	voterIDs := g.listOtherVoters()
	liveIDs, _ := g.listRepairSources()
	if countCommonNodes(voterIDs, liveIDs) < len(voterIDs) {
		return errTooFewVoters
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	comparison := g.newComparison(progress.target, progress.cursor)
	for _, nodeID := range voterIDs {
		peer := &comparedPeer{client: g.getClient(nodeID), onFailure: func() { cancel(errTooFewVoters) }}
		comparison.Peers = append(comparison.Peers, peer.newPageReader(ctx))
	}
	for {
		err := progress.target.state.CompareContent(ctx, comparison)
		progress.cursor = comparison.Cursor
		if err == nil {
			return progress.target.state.Flush()
		} else if _, isMismatch := errors.AsType[statemachine.MismatchError](err); !isMismatch {
			return err
		}
	}
}
