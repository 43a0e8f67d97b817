package replica

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"golang.org/x/time/rate"

	"outstep/internal/rpc/routing"
	"outstep/internal/storage/consensus"
	"outstep/internal/storage/raftlog"
	"outstep/internal/storage/statemachine"
)

// Group is the local replica of one shard. Its methods are safe for concurrent use.
//
// One goroutine owns the protocol core and never waits for a disk or a socket.
// Others write and read the log, run the state machine and send to each peer.
type Group[M statemachine.StateMachine] struct {
	host     *Host[M]
	shard    int
	logger   *slog.Logger
	log      *raftlog.Log
	machines *machineSet[M]
	view     atomic.Pointer[groupView]

	events *queue[func(*consensus.Core)]
	writes *queue[raftlog.Write]
	tasks  *queue[consensus.Task]

	// These belong to the goroutine of runCore.
	core      *consensus.Core
	callbacks []callback
	// streams has an entry for each node that the core has recently addressed.
	streams        map[uint64]*peerStreams
	controlStreams controlStreamCounts
	// cancelFetch ends the latest fetch. It is nil before the first.
	cancelFetch context.CancelFunc

	// fetchBackoff belongs to fetchCheckpoint, of which the core requests one at a time.
	fetchBackoff *routing.Backoff

	// firstDamage is the first damage that was found since the last repair, or nil.
	firstDamage atomic.Pointer[error]
	// isBeyondRepair holds while repairs fail for lack of an intact peer.
	isBeyondRepair atomic.Bool
	// isMissingEntry holds while loadTask waits.
	isMissingEntry atomic.Bool
	// hasVerifiedFiles is consensus.Config.IsVerified.
	hasVerifiedFiles atomic.Bool
	// repairMutex is held while a state machine is being repaired.
	repairMutex      sync.Mutex
	repairFailureLog rate.Sometimes

	barrierMutex sync.Mutex
	// nextBarrier, unless nil, has not reached the core, so more readers may join it.
	nextBarrier *readBarrier
}

// groupView is an immutable copy of the core's status.
type groupView struct {
	consensus.Status
	replaced, leadershipChanged chan struct{}
}

type readBarrier struct {
	passed chan struct{}
	err    error
}

func newGroup[M statemachine.StateMachine](host *Host[M], shard int) *Group[M] {
	g := &Group[M]{
		host: host, shard: shard,
		logger:         slog.With("node", host.config.NodeID, "shard", shard),
		events:         newQueue[func(*consensus.Core)](),
		writes:         newQueue[raftlog.Write](),
		tasks:          newQueue[consensus.Task](),
		streams:        map[uint64]*peerStreams{},
		controlStreams: controlStreamCounts{},

		fetchBackoff:     routing.NewBackoff(minFetchDelay, maxFetchDelay),
		repairFailureLog: rate.Sometimes{Interval: failureLogInterval},
	}
	g.view.Store(&groupView{replaced: make(chan struct{}), leadershipChanged: make(chan struct{})})
	return g
}

// open loads the replica. close must follow, even after an error.
func (g *Group[M]) open(isCopy bool) (err error) {
	g.log, err = g.host.openLog(g.shard)
	if err != nil {
		return err
	}
	state := g.log.GetState()
	g.machines, err = openMachineSet(g.host, g.shard, state.StateNumber)
	if err != nil {
		return err
	}
	if g.log.IsEndUnknown() && !isCopy {
		g.logger.Warn("the Raft log was restored or damaged; the replica will check with its peers before it votes")
	}
	if isCopy {
		if err := g.log.RetireRaftID(); err != nil {
			return err
		}
	}
	appliedIndex, unlogged, err := g.attachStateMachine()
	if err != nil {
		return err
	}
	g.recordDamage(g.GetDamage())
	contents := g.log.GetContents()
	g.core, err = consensus.New(consensus.Config{
		NodeID: g.host.config.NodeID,
		// Moving the leader of shard 0 would move the coordinator.
		Rebalance:    g.shard != 0,
		BootID:       max(rand.Uint64(), 1),
		Limits:       g.host.getLimits(),
		Logger:       g.logger,
		IsChangeHeld: g.host.config.Tuning.isChangeHeld,
		IsVerified:   g.hasVerifiedFiles.Load,
		Log:          contents,
		AppliedIndex: appliedIndex,
		Unlogged:     unlogged,
	})
	// Without a log the state number is unknown, and any state machine may be the last copy.
	if err != nil || contents.State.Term == 0 {
		return err
	}
	g.updateDamaged(g.core)
	return g.host.directory.CleanShard(g.shard, contents.State.StateNumber)
}

// attachStateMachine returns the fields of a consensus.Config. It halts a state machine that the log cannot continue.
func (g *Group[M]) attachStateMachine() (appliedIndex uint64, unlogged raftlog.Applied, err error) {
	current, loaded := g.machines.getCurrent(), g.log.GetState()
	applied := raftlog.Applied{
		Index: current.GetAppliedIndex(), Term: current.GetAppliedTerm(),
		IsDamaged: g.machines.current.Load().isHalted(), // A damaged file does not keep it from applying entries.
	}
	alignment, err := g.log.AttachStateMachine(applied)
	if err != nil {
		return 0, unlogged, err
	}
	if alignment == raftlog.Aligned {
		if g.log.GetState() != loaded {
			g.logger.Warn("the Raft log has lost entries, and continues from the record store", "index", applied.Index)
		}
		return applied.Index, unlogged, nil
	}
	if alignment == raftlog.Unlogged {
		unlogged = applied
	}
	g.ReplaceStateMachine(fmt.Errorf("it is at index %d of term %d but the Raft log covers %d to %d, so files were "+
		"damaged, copied while in use, or restored over newer ones",
		applied.Index, applied.Term, loaded.TruncatedIndex, loaded.LastIndex))
	return loaded.TruncatedIndex, unlogged, nil
}

func (g *Group[M]) close() (err error) {
	if g.machines != nil {
		err = g.machines.close()
	}
	if g.core != nil && err == nil && g.host.failure.Err() == nil {
		// The state machine has flushed the last entries. Damage to the last write must not leave the log behind it.
		err = g.log.Save(raftlog.Write{State: g.log.GetState()})
	}
	if g.log != nil {
		err = errors.Join(err, g.log.Close())
	}
	return err
}

func (g *Group[M]) setPlacement(placement consensus.Placement) {
	g.events.push(func(core *consensus.Core) { core.SetPlacement(placement) })
}

func (g *Group[M]) setLimits(limits consensus.Limits) {
	g.events.push(func(core *consensus.Core) { core.SetLimits(limits) })
}

// GetStateMachine returns the state machine once this replica votes and has
// caught up. It is closed when a checkpoint replaces it or the host stops.
func (g *Group[M]) GetStateMachine() (current M, ok bool) {
	if !g.view.Load().IsServing || g.hasUnconfirmedContent() {
		return current, false
	}
	return g.machines.getCurrent(), true
}

// GetLeadership reports whether this replica is the leader and has applied an
// entry of its term. changed is closed when either result changes.
func (g *Group[M]) GetLeadership() (term uint64, ok bool, changed <-chan struct{}) {
	view := g.view.Load()
	return view.Term, view.IsLeading, view.leadershipChanged
}

// Propose appends data to the log if this replica leads in term. It never
// blocks, so the caller bounds the size of its unfinished proposals, and leaves
// data unmodified until done.
//
// done, which must not block, gets nil after the entry is applied here, or else
// ErrNotLeader. Proposals finish in order; once one fails, all later ones of its term do.
func (g *Group[M]) Propose(term uint64, data []byte, done func(error)) {
	accepted := g.events.push(func(core *consensus.Core) {
		core.Propose(consensus.Proposal{Term: term, Data: data, Done: g.deferCallback(done)})
	})
	if !accepted {
		done(ErrNotLeader)
	}
}

// WaitReadBarrier returns nil once every entry that was committed before the
// call is applied here. Without a quorum it returns ErrUnavailable within 2 s.
func (g *Group[M]) WaitReadBarrier(ctx context.Context) error {
	barrier := g.joinBarrier()
	if barrier == nil {
		return ErrUnavailable
	}
	select {
	case <-barrier.passed:
		return barrier.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// joinBarrier returns nil if the group has stopped.
func (g *Group[M]) joinBarrier() *readBarrier {
	g.barrierMutex.Lock()
	defer g.barrierMutex.Unlock()
	if g.nextBarrier == nil && g.events.push(g.submitBarrier) {
		g.nextBarrier = &readBarrier{passed: make(chan struct{})}
	}
	return g.nextBarrier
}

func (g *Group[M]) submitBarrier(core *consensus.Core) {
	g.barrierMutex.Lock()
	barrier := g.nextBarrier
	g.nextBarrier = nil
	g.barrierMutex.Unlock()
	core.RequestRead(g.deferCallback(func(err error) {
		barrier.err = err
		close(barrier.passed)
	}))
}
