package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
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
	damagePollInterval   = 100 * time.Millisecond
	verifiedBytesPerPoll = 16 << 20
	// logTruncationDelay lets the followers receive the entries of a damaged segment, or they would need a checkpoint.
	logTruncationDelay = time.Second
	// After a failed repair, the next one waits for a backoff plus retryDelayFactor times the duration of the failed
	// one, during which the replica may have applied nothing.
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
	// cursor is that of the verification of all files, unless isVerified.
	cursor     string
	isVerified bool
}

func (g *Group[M]) runRepairs(ctx context.Context) error {
	verifier := repairer[M]{Group: g}
	for ; ctx.Err() == nil; contexts.Sleep(ctx, damagePollInterval) {
		isShrinking := g.view.Load().IsShrinking
		if !isShrinking {
			verifier = repairer[M]{Group: g}
		}
		g.hasVerifiedFiles.Store(isShrinking && verifier.continueVerification())
		g.recordDamage(g.GetDamage())
		if damage := g.firstDamage.Load(); damage != nil {
			r := repairer[M]{Group: g, foundAt: time.Now(), backoff: routing.NewBackoff(minRepairDelay, maxRepairDelay)}
			r.repairReplica(ctx, *damage)
		}
	}
	return nil
}

func (r *repairer[M]) repairReplica(ctx context.Context, damage error) {
	r.logger.Error("the replica is corrupt; repairing it", "cause", damage)
	r.host.foundDamageCount.Add(1)
	r.host.reporter.isStale.Notify()
	r.events.push(func(core *consensus.Core) { core.SetDamaged(true) })
	for r.GetDamage() != nil || !r.continueVerification() {
		if index, cause := r.log.GetDamage(); cause != nil && time.Since(r.foundAt) > logTruncationDelay {
			r.events.push(func(core *consensus.Core) { core.TruncateLog(index) })
		}
		r.repairStateMachine(ctx)
		if !contexts.Sleep(ctx, damagePollInterval) {
			return
		}
	}
	r.firstDamage.Store(nil)
	r.events.push(func(core *consensus.Core) { core.SetDamaged(false) })
	r.host.repairedDamageCount.Add(1)
	r.logger.Info("repaired the replica", "duration", time.Since(r.foundAt))
}

// continueVerification reports whether the repair is complete. A disk that has damaged one file has probably damaged
// others, so the replica counts as intact only once all are verified.
func (r *repairer[M]) continueVerification() bool {
	for remainingBytes := int64(verifiedBytesPerPoll); remainingBytes > 0 && !r.isVerified; {
		next, readBytes, _ := r.VerifyFiles(r.cursor, remainingBytes) // GetDamage returns what it finds.
		r.cursor, r.isVerified = next, next == ""
		remainingBytes -= readBytes
	}
	return r.isVerified && r.GetDamage() == nil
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
	r.retryAt = time.Now().Add(r.backoff.TakeDelay() + retryDelayFactor*time.Since(startTime))
	r.failureCount++
	if _, hasIntactSource := r.listRepairSources(); !hasIntactSource {
		r.failureCount = 0
	} else if damage := current.state.GetDamage(); damage != nil && r.failureCount >= maxRepairAttempts {
		current.state.Halt(damage)
	}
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
	fs, voterIDs, wasUncompared := g.host.config.FS, g.listOtherVoters(), damaged.uncomparedRepairCount.Load() > 0
	nodeIDs, _ := g.listRepairSources()
	var hasMissedVoter atomic.Bool
	hasMissedVoter.Store(countCommonNodes(voterIDs, nodeIDs) < len(voterIDs))
	recordRepair := sync.OnceValue(func() error {
		return errors.Join(damaged.renewRepairID(fs), damaged.writeUncomparedMarker(fs))
	})
	for _, nodeID := range nodeIDs {
		client := g.getClient(nodeID)
		peers = append(peers, func(request *pb.PageRequest) (*pb.Page, error) {
			ctx, cancel := context.WithTimeout(ctx, peerReadTimeout)
			defer cancel()
			page, err := client.ReadPage(ctx, request)
			if err == nil {
				err = recordRepair()
			}
			if err != nil && slices.Contains(voterIDs, nodeID) {
				hasMissedVoter.Store(true)
			}
			return page, err
		})
	}
	for _, replaced := range g.openReplacedStates(damaged) {
		defer replaced.Close()
		peers = append(peers, replaced.ReadPage)
	}
	err := damaged.state.Repair(ctx, peers)
	if err != nil && !errors.Is(err, statemachine.ErrInvalid) {
		g.logRepairFailure(err)
	}
	if err == nil && !wasUncompared && !hasMissedVoter.Load() && !damaged.isHalted() { // A halted one compares nothing.
		damaged.removeUncomparedMarker(fs)
	}
	return err == nil
}

// openReplacedStates returns the state machines that damaged checkpoints have replaced since the last intact one. They
// may have the only copy of a record.
func (g *Group[M]) openReplacedStates(damaged *machine[M]) (states []M) {
	history := g.log.GetContents().History
	for stateNumber := damaged.stateNumber; stateNumber > 0; stateNumber-- {
		directory := g.host.directory.GetReplacedStatePath(g.shard, stateNumber-1)
		if _, err := g.host.config.FS.Stat(directory); err != nil {
			break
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
