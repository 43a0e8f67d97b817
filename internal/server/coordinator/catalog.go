package coordinator

import (
	"context"
	"maps"
	"slices"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// catalog mirrors the replicated catalog, of which the coordinator is the only writer.
type catalog struct {
	// mutex serializes whole lifecycle operations. Its holder may wait for the
	// loop, so the loop never takes it.
	mutex sync.Mutex
	// entries are replaced, never modified.
	entries map[world.RunUID]*pb.Run
}

// restoreCatalog runs before the loop. It finishes what an earlier coordinator left half done.
func (coordinator *coordinator) restoreCatalog(entries []*pb.Run) {
	coordinator.catalog.entries = map[world.RunUID]*pb.Run{}
	for _, entry := range entries {
		coordinator.catalog.entries[world.RunUID(entry.GetUid())] = entry
	}
	for _, entry := range entries {
		if entry.IsActive() {
			coordinator.activateRun(entry)
		} else if !entry.IsVisible() {
			coordinator.dropRun(world.RunUID(entry.GetUid()))
		}
	}
}

// propose applies a command to shard 0 within the coordinator's term. A failure
// leaves the outcome unknown, so it stops the coordinator.
func (coordinator *coordinator) propose(command *pb.Command) error {
	data, err := proto.Marshal(command)
	if err != nil {
		return err
	}
	if coordinator.ctx.Err() != nil {
		return errNotCoordinator
	}
	applied := make(chan struct{})
	coordinator.group.Propose(coordinator.term, data, func(err error) {
		if err != nil {
			coordinator.stop(err)
			return
		}
		close(applied)
	})
	return coordinator.waitFor(applied)
}

// putRun requires catalog.mutex.
func (coordinator *coordinator) putRun(entry *pb.Run) error {
	uid := world.RunUID(entry.GetUid())
	if proto.Equal(entry, coordinator.catalog.entries[uid]) {
		// Nothing is proposed, so only a quorum check shows that the mirror is current.
		return coordinator.confirmLeadership()
	}
	if err := coordinator.propose(&pb.Command{Kind: &pb.Command_PutRun{PutRun: entry}}); err != nil {
		return err
	}
	coordinator.catalog.entries[uid] = entry
	return nil
}

func (coordinator *coordinator) confirmLeadership() error {
	err := coordinator.group.WaitReadBarrier(coordinator.ctx)
	if term, isLeader, _ := coordinator.group.GetLeadership(); err != nil || !isLeader || term != coordinator.term {
		return errNotCoordinator
	}
	return nil
}

// editRun calls edit with a copy of a visible run's entry while it holds catalog.mutex.
func (coordinator *coordinator) editRun(uid world.RunUID, edit func(entry *pb.Run) error) error {
	coordinator.catalog.mutex.Lock()
	defer coordinator.catalog.mutex.Unlock()
	entry := coordinator.catalog.entries[uid]
	if !entry.IsVisible() {
		return status.Error(codes.NotFound, "the run does not exist")
	}
	return edit(proto.CloneOf(entry))
}

// findRun returns the visible run with this name, or nil. It requires catalog.mutex.
func (coordinator *coordinator) findRun(name string) *pb.Run {
	for _, entry := range coordinator.catalog.entries {
		if entry.IsVisible() && entry.GetName() == name {
			return entry
		}
	}
	return nil
}

// putRunWithLedger is putRun with the next ledger of an active run.
func (coordinator *coordinator) putRunWithLedger(entry *pb.Run) error {
	uid := world.RunUID(entry.GetUid())
	err := coordinator.executeEvent(coordinator.bindRun(uid, func(run *activeRun) {
		entry.Ledger = run.schedule.PrepareLedger()
	}))
	if err != nil {
		return err
	}
	if err := coordinator.putRun(entry); err != nil {
		return err
	}
	coordinator.postEvent(coordinator.bindRun(uid, func(run *activeRun) {
		run.schedule.HandleLedgerSaved(entry.GetLedger())
	}))
	return nil
}

// listActiveRuns returns nil once the coordinator has stopped.
func (coordinator *coordinator) listActiveRuns() []world.RunUID {
	var uids []world.RunUID
	if coordinator.executeEvent(func() { uids = slices.Collect(maps.Keys(coordinator.runs)) }) != nil {
		return nil
	}
	return uids
}

// proposeToShard repeats an idempotent command until the shard has applied it.
func (coordinator *coordinator) proposeToShard(ctx context.Context, shard int, command *pb.Command) error {
	if shard == 0 {
		return coordinator.propose(command)
	}
	if retryUntilDone(ctx, "propose", func() error { return coordinator.Cluster.Propose(ctx, shard, command) }) != nil {
		return status.Errorf(codes.Unavailable, "shard %d did not apply the command", shard)
	}
	return nil
}

// dropRun removes an invisible run in the background. Shard 0 is last, so the
// catalog entry remains for the next coordinator until all records are gone.
func (coordinator *coordinator) dropRun(uid world.RunUID) (dropped <-chan struct{}) {
	done := make(chan struct{})
	go func() {
		command := &pb.Command{Kind: &pb.Command_DropRun{DropRun: uint64(uid)}}
		for shard := coordinator.shardCount - 1; shard >= 0; shard-- {
			if coordinator.proposeToShard(coordinator.ctx, shard, command) != nil {
				return
			}
		}
		coordinator.catalog.mutex.Lock()
		defer coordinator.catalog.mutex.Unlock()
		delete(coordinator.catalog.entries, uid)
		close(done)
	}()
	return done
}
