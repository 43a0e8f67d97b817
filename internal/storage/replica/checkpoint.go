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
	"outstep/internal/rpc/inactivity"
	"outstep/internal/storage/consensus"
	"outstep/internal/storage/datadir"
	"outstep/internal/storage/statemachine"
	"outstep/internal/storage/transfer"
)

const (
	minFetchDelay = 100 * time.Millisecond
	maxFetchDelay = time.Second
	// fetchInactivityTimeout covers the creation of a checkpoint on a slow disk.
	fetchInactivityTimeout = time.Minute
)

// fetchCheckpoint returns only the errors of the local disk. After any other the
// core requests a new fetch, which resumes from the files already copied.
func (g *Group[M]) fetchCheckpoint(ctx context.Context, fetch consensus.Fetch) error {
	startTime := time.Now()
	checkpoint, err := g.obtainCheckpoint(ctx, fetch)
	if _, isLocal := errors.AsType[transfer.DiskError](err); isLocal {
		return err
	}
	if err != nil {
		if fetch.Source != 0 {
			g.logger.Warn("checkpoint transfer interrupted", "source", fetch.Source, "error", err)
		}
		contexts.Sleep(ctx, g.fetchBackoff.TakeDelay())
		g.events.push(func(core *consensus.Core) { core.HandleFetched(nil) })
		return nil
	}
	g.fetchBackoff.Reset()
	g.logger.Info("fetched a checkpoint", "index", checkpoint.AppliedIndex, "duration", time.Since(startTime))
	checkpointCount.Inc()
	fetched := g.machines.fetched.Load()
	g.events.push(func(core *consensus.Core) {
		g.updateDamaged(core)
		core.HandleFetched(checkpoint)
	})
	_ = fetched.verifyContent(ctx) // After a failure, verifyCopy repeats it.
	return nil
}

// obtainCheckpoint leaves a verified state machine in g.machines.fetched.
func (g *Group[M]) obtainCheckpoint(ctx context.Context, fetch consensus.Fetch) (*consensus.Checkpoint, error) {
	manifest, err := g.fillStateDirectory(ctx, fetch)
	if err != nil {
		return nil, err
	}
	fetched, err := g.machines.open(fetch.StateNumber)
	if err != nil {
		return nil, transfer.DiskError{Cause: err}
	}
	if damage := fetched.state.GetDamage(); damage != nil &&
		(fetched.isHalted() || len(transfer.ListDamagedNames(manifest)) == 0) {
		return nil, errors.Join(damage, g.machines.destroy(fetched))
	}
	if err := g.machines.markUnverified(fetched); err != nil {
		return nil, transfer.DiskError{Cause: errors.Join(err, g.machines.destroy(fetched))}
	}
	g.machines.fetched.Store(fetched)
	return &consensus.Checkpoint{
		AppliedIndex: fetched.state.GetAppliedIndex(), SourceTerm: manifest.SourceTerm, History: manifest.History,
	}, nil
}

// fillStateDirectory prefers to repair a halted state machine, which copies less and needs no intact peer.
func (g *Group[M]) fillStateDirectory(ctx context.Context, fetch consensus.Fetch) (*pb.CheckpointManifest, error) {
	current := g.machines.current.Load()
	if errors.Is(current.state.GetDamage(), statemachine.ErrNotOpened) {
		if manifest, err := g.copyReopened(current, fetch.StateNumber); err == nil {
			return manifest, nil
		}
	}
	if current.isHalted() && !errors.Is(current.state.GetDamage(), errTruncatedByPeer) && g.repairFiles(ctx, current) {
		current.isRepaired.Store(true)
		directory := g.host.directory.GetStatePath(g.shard, fetch.StateNumber)
		if err := g.host.config.FS.RemoveAll(directory); err != nil {
			return nil, transfer.DiskError{Cause: err}
		}
		return g.createCheckpoint(current, directory)
	}
	if fetch.Source == 0 {
		err := fmt.Errorf("no reachable peer can replace the state machine: %w", current.state.GetDamage())
		g.logRepairFailure(err)
		return nil, err
	}
	g.logger.Info("fetching a checkpoint", "source", fetch.Source)
	return g.copyUntilRecent(ctx, fetch)
}

// copyReopened fills a state directory from the files of a state machine whose opening failed, if they open now.
func (g *Group[M]) copyReopened(unopened *machine[M], stateNumber uint64) (_ *pb.CheckpointManifest, err error) {
	reopened, err := g.host.config.OpenStateMachine(g.shard, g.host.config.FS, unopened.directory)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, reopened.Close()) }()
	manifest, index, term := &pb.CheckpointManifest{}, reopened.GetAppliedIndex(), reopened.GetAppliedTerm()
	if errors.Is(reopened.GetDamage(), statemachine.ErrHalted) || !g.describeLog(manifest) {
		return nil, ErrUnavailable
	}
	state := g.log.GetState()
	if index < max(state.TruncatedIndex, 1) || index > state.LastIndex || term != manifest.History.FindTerm(index) {
		return nil, fmt.Errorf("the Raft log lacks index %d of term %d", index, term)
	}
	directory := g.host.directory.GetStatePath(g.shard, stateNumber)
	if err := g.host.config.FS.RemoveAll(directory); err != nil {
		return nil, err
	}
	if _, err := reopened.Checkpoint(directory); err != nil {
		return nil, err
	}
	manifest.Files, err = transfer.ListFiles(g.host.config.FS, directory, unopened.instanceID)
	return manifest, err
}

// describeLog sets the fields of manifest that come from the core, unless the group has stopped.
func (g *Group[M]) describeLog(manifest *pb.CheckpointManifest) (isRunning bool) {
	return g.callCore(func(core *consensus.Core) { manifest.SourceTerm, manifest.History = core.DescribeLog() })
}

// copyUntilRecent copies ever newer checkpoints. Their files are immutable, so a
// round copies only what was written during the previous one. That lets a copy
// of any size end under full load, while the leader's log stays bounded.
func (g *Group[M]) copyUntilRecent(ctx context.Context, fetch consensus.Fetch) (*pb.CheckpointManifest, error) {
	client := g.getClient(fetch.Source)
	directory := g.host.directory.GetStatePath(g.shard, fetch.StateNumber)
	receiver := transfer.NewReceiver(g.host.config.FS, directory, g.machines.getCurrent().VerifyCheckpointFile)
	request := &pb.CheckpointRequest{Shard: int32(g.shard), AcceptsDamage: fetch.IsUrgent}
	for pacer := newRoundPacer(fetch.IsUrgent); ; {
		startTime, previousBytes := time.Now(), receiver.GetReceivedBytes()
		manifest, err := g.copyCheckpoint(ctx, client, receiver, request, pacer.rateExponent)
		if err != nil || pacer.finishRound(time.Since(startTime), receiver.GetReceivedBytes()-previousBytes) {
			return manifest, err
		}
	}
}

func (g *Group[M]) copyCheckpoint(
	ctx context.Context, client rpc.ReplicationServiceClient, receiver *transfer.Receiver,
	request *pb.CheckpointRequest, rateExponent uint32,
) (*pb.CheckpointManifest, error) {
	ctx, timer, cancel := inactivity.WithTimeout(ctx, fetchInactivityTimeout)
	defer cancel()
	stream, err := client.FetchCheckpoint(ctx)
	if err != nil {
		return nil, err
	}
	if err := stream.Send(request); err != nil {
		return nil, err
	}
	throttled := throttledReceiver{timedStream{stream, timer}, g.host.transferLimiter, rateExponent}
	manifest, err := receiver.Receive(throttled)
	if err != nil {
		return nil, errors.Join(context.Cause(ctx), err)
	}
	return manifest, nil
}

// timedStream runs its timer only while it waits for the source.
type timedStream struct {
	transfer.ReceiverStream
	timer *inactivity.Timer
}

func (stream timedStream) Recv() (*pb.CheckpointResponse, error) {
	stream.timer.Reset()
	defer stream.timer.Stop()
	return stream.ReceiverStream.Recv()
}

// isUnrepairable reports whether the state machine still applies entries, but no live replica can remove its damage.
func (g *Group[M]) isUnrepairable(ctx context.Context, damaged *machine[M]) bool {
	if _, hasIntactSource := g.listRepairSources(); hasIntactSource || damaged.isHalted() {
		return false
	}
	return !g.repairFiles(ctx, damaged) && ctx.Err() == nil && !damaged.isHalted()
}

// sendCheckpoint sends damage only if it is unrepairable, and to a voter. The shard may have no quorum without that
// voter, and could then neither serve the intact records nor delete the damaged run.
func (g *Group[M]) sendCheckpoint(ctx context.Context, stream transfer.SenderStream, acceptsDamage bool) (err error) {
	fs, directory := g.host.config.FS, g.host.directory.ChooseOutgoingPath(g.shard)
	defer func() { err = errors.Join(err, fs.RemoveAll(directory)) }()
	current := g.machines.current.Load()
	damage := current.state.GetDamage()
	if damage != nil && (!acceptsDamage || !g.isUnrepairable(ctx, current)) {
		return damage
	}
	manifest, err := g.createCheckpoint(current, directory)
	if err != nil {
		return err
	}
	if laterDamage := current.state.GetDamage(); damage == nil && laterDamage != nil || current.isHalted() {
		return cmp.Or(laterDamage, ErrUnavailable)
	}
	sender := &throttledSender{SenderStream: stream, limiter: g.host.transferLimiter}
	return transfer.Send(sender, fs, directory, manifest, func(path string) error {
		err := current.state.VerifyCheckpointFile(path)
		if errors.Is(err, datadir.ErrCorrupt) {
			current.state.ReportDamagedFile(fs.PathBase(path), err)
		}
		return err
	})
}

func (g *Group[M]) createCheckpoint(source *machine[M], directory string) (*pb.CheckpointManifest, error) {
	manifest := &pb.CheckpointManifest{}
	err := g.machines.useCurrent(func(current *machine[M]) (err error) {
		if current != source {
			return ErrUnavailable
		}
		_, err = source.state.Checkpoint(directory)
		if err == nil {
			manifest.Files, err = transfer.ListFiles(g.host.config.FS, directory, source.instanceID)
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("create a checkpoint: %w", err)
	}
	if !g.describeLog(manifest) {
		return nil, ErrUnavailable
	}
	return manifest, nil
}
