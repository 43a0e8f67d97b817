package replica

import (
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
	g.events.push(func(core *consensus.Core) { core.HandleFetched(checkpoint) })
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
	if damage := fetched.state.GetDamage(); damage != nil {
		return nil, errors.Join(damage, g.machines.destroy(fetched))
	}
	g.machines.fetched.Store(fetched)
	return &consensus.Checkpoint{
		AppliedIndex: fetched.state.GetAppliedIndex(), SourceTerm: manifest.SourceTerm, History: manifest.History,
	}, nil
}

// fillStateDirectory prefers to repair a halted state machine, which copies less and needs no intact peer.
func (g *Group[M]) fillStateDirectory(ctx context.Context, fetch consensus.Fetch) (*pb.CheckpointManifest, error) {
	current := g.machines.current.Load()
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

// copyUntilRecent copies ever newer checkpoints. Their files are immutable, so a
// round copies only what was written during the previous one. That lets a copy
// of any size end under full load, while the leader's log stays bounded.
func (g *Group[M]) copyUntilRecent(ctx context.Context, fetch consensus.Fetch) (*pb.CheckpointManifest, error) {
	client := rpc.NewReplicationServiceClient(g.host.config.GetConnection(fetch.Source))
	directory := g.host.directory.GetStatePath(g.shard, fetch.StateNumber)
	receiver := transfer.NewReceiver(g.host.config.FS, directory, g.machines.getCurrent().VerifyCheckpointFile)
	for pacer := newRoundPacer(fetch.IsUrgent); ; {
		startTime, previousBytes := time.Now(), receiver.GetReceivedBytes()
		manifest, err := g.copyCheckpoint(ctx, client, receiver, pacer.rateExponent)
		if err != nil || pacer.finishRound(time.Since(startTime), receiver.GetReceivedBytes()-previousBytes) {
			return manifest, err
		}
	}
}

func (g *Group[M]) copyCheckpoint(
	ctx context.Context, client rpc.ReplicationServiceClient, receiver *transfer.Receiver, rateExponent uint32,
) (*pb.CheckpointManifest, error) {
	ctx, timer, cancel := inactivity.WithTimeout(ctx, fetchInactivityTimeout)
	defer cancel()
	stream, err := client.FetchCheckpoint(ctx)
	if err != nil {
		return nil, err
	}
	if err := stream.Send(&pb.CheckpointRequest{Shard: int32(g.shard)}); err != nil {
		return nil, err
	}
	limit := throttle{g.host.transferLimiter.incoming, rateExponent}
	manifest, err := receiver.Receive(throttledReceiver{timedStream{stream, timer}, limit})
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

func (g *Group[M]) sendCheckpoint(ctx context.Context, stream transfer.SenderStream) (err error) {
	fs, directory := g.host.config.FS, g.host.directory.ChooseOutgoingPath(g.shard)
	defer func() { err = errors.Join(err, fs.RemoveAll(directory)) }()
	current := g.machines.current.Load()
	if damage := current.state.GetDamage(); damage != nil {
		return damage
	}
	manifest, err := g.createCheckpoint(current, directory)
	if err != nil {
		return err
	}
	sender := &throttledSender{stream, throttle{limiter: g.host.transferLimiter.outgoing}}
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
	if !g.callCore(func(core *consensus.Core) { manifest.SourceTerm, manifest.History = core.DescribeLog() }) {
		return nil, ErrUnavailable
	}
	return manifest, nil
}
