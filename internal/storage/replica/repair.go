package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"outstep/internal/contexts"
	"outstep/internal/pb"
	"outstep/internal/rpc"
	"outstep/internal/rpc/routing"
	"outstep/internal/storage/consensus"
	"outstep/internal/storage/datadir"
	"outstep/internal/storage/statemachine"
)

const (
	damagePollInterval = 100 * time.Millisecond
	// logTruncationDelay lets the followers receive the entries of a damaged segment, or they would need a checkpoint.
	logTruncationDelay = time.Second
	// After a failed repair, the next one waits for a backoff plus computeApplyTime.
	minRepairDelay, maxRepairDelay = 200 * time.Millisecond, 5 * time.Second
	retryDelayFactor               = 4
	// After maxRepairAttempts failures despite an intact peer, its checkpoint replaces the whole state machine.
	maxRepairAttempts = 4
	peerReadTimeout   = 10 * time.Second
	// failureLogInterval separates the log messages about damage that cannot be repaired.
	failureLogInterval = 30 * time.Second
)

// GetDamage returns nil unless the replica is known to have corrupt data that is not repaired yet.
func (g *Group[M]) GetDamage() error {
	_, logDamage := g.log.GetDamage()
	return cmp.Or(g.machines.getCurrent().GetDamage(), logDamage)
}

// ReplaceStateMachine stops every use of the state machine, and rebuilds it from a peer.
func (g *Group[M]) ReplaceStateMachine(cause error) {
	g.machines.getCurrent().Halt(fmt.Errorf("%w: %w", statemachine.ErrInvalid, cause))
}

// recordDamage makes runRepairs report the corruption in err, if any, even if that is gone before its next poll.
func (g *Group[M]) recordDamage(err error) {
	if errors.Is(err, datadir.ErrCorrupt) {
		g.firstDamage.CompareAndSwap(nil, &err)
	}
}

// repairer removes the damage that any operation has found in one replica.
type repairer[M statemachine.StateMachine] struct {
	*Group[M]
	foundAt, retryAt time.Time
	backoff          *routing.Backoff
	failureCount     int
	verification
}

func (g *Group[M]) runRepairs(ctx context.Context) error {
	var beforeShrinking verification
	wasInMinority := false
	for ; ctx.Err() == nil; contexts.Sleep(ctx, damagePollInterval) {
		if g.machines.getCurrent().IsInMinority() != wasInMinority {
			wasInMinority = !wasInMinority
			g.events.push(g.updateDamaged)
		}
		isShrinking := g.view.Load().IsShrinking
		if !isShrinking {
			beforeShrinking = verification{}
		}
		g.hasVerifiedFiles.Store(isShrinking && g.continueVerification(&beforeShrinking))
		if err := g.verifyCopy(ctx); err != nil {
			return err
		}
		g.recordDamage(g.GetDamage())
		if damage := g.firstDamage.Load(); damage != nil {
			r := repairer[M]{Group: g, foundAt: time.Now(), backoff: routing.NewBackoff(minRepairDelay, maxRepairDelay)}
			r.repairReplica(ctx, *damage)
		}
	}
	return nil
}

// updateDamaged treats an unverified copy like a damaged replica, since it may need any other's data too.
func (g *Group[M]) updateDamaged(core *consensus.Core) {
	isDoubtful := g.machines.hasUnverifiedCopy() || g.machines.getCurrent().IsInMinority()
	core.SetDamaged(g.firstDamage.Load() != nil || isDoubtful)
}

func (r *repairer[M]) repairReplica(ctx context.Context, damage error) {
	r.logger.Error("the replica is corrupt; repairing it", "cause", damage)
	r.host.foundDamageCount.Add(1)
	r.host.reporter.isStale.Notify()
	r.events.push(r.updateDamaged)
	// A disk that has damaged one file has probably damaged others, so the repair ends only once all are verified.
	for r.GetDamage() != nil || !r.continueVerification(&r.verification) {
		if index, cause := r.log.GetDamage(); cause != nil && time.Since(r.foundAt) > logTruncationDelay {
			r.events.push(func(core *consensus.Core) { core.TruncateLog(index) })
		}
		r.repairStateMachine(ctx)
		if !contexts.Sleep(ctx, damagePollInterval) {
			return
		}
	}
	r.firstDamage.Store(nil)
	r.isBeyondRepair.Store(false)
	r.events.push(r.updateDamaged)
	r.host.repairedDamageCount.Add(1)
	r.logger.Info("repaired the replica", "duration", time.Since(r.foundAt))
}

func (r *repairer[M]) repairStateMachine(ctx context.Context) {
	current, startTime := r.machines.current.Load(), time.Now()
	if current.isHalted() {
		r.reportLoss(current) // fetchCheckpoint continues from here.
		return
	}
	if current.state.GetDamage() == nil || startTime.Before(r.retryAt) || r.repairFiles(ctx, current) {
		return
	}
	r.retryAt = time.Now().Add(r.backoff.TakeDelay() + computeApplyTime(time.Since(startTime)))
	r.failureCount++
	_, hasIntactSource := r.listRepairSources()
	if r.isBeyondRepair.Store(!hasIntactSource && r.view.Load().IsServing); !hasIntactSource {
		r.failureCount = 0
	} else if damage := current.state.GetDamage(); damage != nil && r.failureCount >= maxRepairAttempts {
		current.state.Halt(damage)
	}
}

// computeApplyTime returns the time for which a replica applies entries after a failed repair, during which it may have
// applied none. A long repair gets about half of the time, so that one slow attempt does not postpone the next by much.
func computeApplyTime(repairDuration time.Duration) time.Duration {
	return min(retryDelayFactor*repairDuration, repairDuration+maxRepairDelay/2)
}

// reportLoss has no effect if a checkpoint has replaced the halted state machine meanwhile.
func (g *Group[M]) reportLoss(halted *machine[M]) {
	g.events.push(func(core *consensus.Core) {
		if g.machines.current.Load() == halted {
			core.HandleStateMachineLoss()
		}
	})
}

func (g *Group[M]) repairFiles(ctx context.Context, damaged *machine[M]) (isRepaired bool) {
	g.repairMutex.Lock()
	defer g.repairMutex.Unlock()
	var peers []statemachine.PageReader
	nodeIDs, _ := g.listRepairSources()
	for _, nodeID := range nodeIDs {
		peers = append(peers, newPageReader(ctx, g.getClient(nodeID)))
	}
	for _, replaced := range g.openReplacedStates(damaged) {
		defer replaced.Close()
		peers = append(peers, replaced.ReadPage)
	}
	err := damaged.state.Repair(ctx, peers)
	if err != nil && !errors.Is(err, statemachine.ErrInvalid) {
		g.logRepairFailure(err)
	}
	return err == nil
}

// newPageReader fails at once after a timeout, because a repair may delay Apply while it waits for a page.
func newPageReader(ctx context.Context, client rpc.ReplicationServiceClient) statemachine.PageReader {
	var timeoutErr error
	return func(request *pb.PageRequest) (*pb.Page, error) {
		if timeoutErr != nil {
			return nil, timeoutErr
		}
		ctx, cancel := context.WithTimeout(ctx, peerReadTimeout)
		defer cancel()
		page, err := client.ReadPage(ctx, request)
		timeoutErr = ctx.Err()
		return page, err
	}
}

// openReplacedStates returns the kept state machines that checkpoints have replaced, latest first. They may have the
// only copy of a record.
func (g *Group[M]) openReplacedStates(damaged *machine[M]) (states []M) {
	history := g.log.GetContents().History
	var directories []string
	for stateNumber := damaged.stateNumber; stateNumber > 0; stateNumber-- {
		directories = append(directories, g.host.directory.GetReplacedStatePath(g.shard, stateNumber-1))
	}
	if damaged.unverified.Load() != nil {
		directories = append(directories, g.host.directory.GetDamagedStatePath(g.shard))
	}
	for _, directory := range directories {
		if _, err := g.host.config.FS.Stat(directory); err != nil {
			continue
		}
		state, err := g.host.config.OpenStateMachine(g.shard, g.host.config.FS, directory)
		if err != nil {
			g.logRepairFailure(err)
		} else if isInHistory(state, history) {
			states = append(states, state)
		} else {
			_ = state.Close() // It is empty, unreadable or of another history.
		}
	}
	return states
}

// isInHistory reports whether history has the last entry that state has applied.
func isInHistory(state statemachine.StateMachine, history *pb.LogHistory) bool {
	term := state.GetAppliedTerm()
	return term != 0 && term == history.FindTerm(state.GetAppliedIndex())
}

func (g *Group[M]) logRepairFailure(err error) {
	g.repairFailureLog.Do(func() { g.logger.Warn("cannot repair the replica yet", "error", err) })
}

func (g *Group[M]) listRepairSources() (nodeIDs []uint64, hasIntactSource bool) {
	g.callCore(func(core *consensus.Core) { nodeIDs, hasIntactSource = core.ListRepairSources() })
	return nodeIDs, hasIntactSource
}

func (g *Group[M]) getClient(nodeID uint64) rpc.ReplicationServiceClient {
	return rpc.NewReplicationServiceClient(g.host.config.GetConnection(nodeID))
}

// callCore runs call on the core's goroutine and waits for it, unless the group has stopped.
func (g *Group[M]) callCore(call func(*consensus.Core)) (wasCalled bool) {
	returned := make(chan struct{})
	wasCalled = g.events.push(func(core *consensus.Core) {
		defer close(returned)
		call(core)
	})
	if wasCalled {
		<-returned
	}
	return wasCalled
}

// pageBarrierTimeout bounds the wait of a replica that cannot catch up. Its older pages are still of use.
const pageBarrierTimeout = 200 * time.Millisecond

func (s *service[M]) ReadPage(ctx context.Context, request *pb.PageRequest) (*pb.Page, error) {
	group, err := s.findGroup(request.GetShard())
	if err != nil {
		return nil, err
	}
	if !request.GetAllowsStale() {
		ctx, cancel := context.WithTimeout(ctx, pageBarrierTimeout)
		defer cancel()
		_ = group.WaitReadBarrier(ctx)
	}
	return group.machines.getCurrent().ReadPage(request)
}
