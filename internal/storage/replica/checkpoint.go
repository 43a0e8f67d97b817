package replica

import (
	"context"
	"errors"
	"fmt"
	"time"

	"outstep/internal/contexts"
	"outstep/internal/pb"
	"outstep/internal/rpc"
	"outstep/internal/rpc/silence"
	"outstep/internal/storage/consensus"
	"outstep/internal/storage/transfer"
)

const (
	minFetchDelay = 100 * time.Millisecond
	maxFetchDelay = time.Second
	// fetchSilenceTimeout covers the creation of a checkpoint on a slow disk.
	fetchSilenceTimeout = time.Minute
)

// fetchCheckpoint returns only the errors of the local disk. After any other the
// core requests a new fetch, which resumes from the files already copied.
func (g *Group[M]) fetchCheckpoint(ctx context.Context, fetch consensus.Fetch) error {
	g.logger.Info("fetching a checkpoint", "source", fetch.Source)
	startTime := time.Now()
	manifest, err := g.copyUntilRecent(ctx, fetch)
	if _, isLocal := errors.AsType[transfer.DiskError](err); isLocal {
		return err
	}
	if err != nil {
		g.logger.Warn("checkpoint transfer interrupted", "source", fetch.Source, "error", err)
		contexts.Sleep(ctx, g.fetchBackoff.TakeDelay())
		g.events.push(func(core *consensus.Core) { core.HandleFetched(nil) })
		return nil
	}
	g.fetchBackoff.Reset()
	fetched, err := g.machines.open(fetch.StateNumber)
	if err != nil {
		return fmt.Errorf("open the checkpoint fetched from node %d: %w", fetch.Source, err)
	}
	g.machines.fetched.Store(fetched)
	checkpoint := &consensus.Checkpoint{
		AppliedIndex: fetched.state.GetAppliedIndex(), SourceTerm: manifest.SourceTerm, History: manifest.History,
	}
	g.logger.Info("fetched a checkpoint", "index", checkpoint.AppliedIndex, "duration", time.Since(startTime))
	checkpointCount.Inc()
	g.events.push(func(core *consensus.Core) { core.HandleFetched(checkpoint) })
	return nil
}

// copyUntilRecent copies ever newer checkpoints. Their files are immutable, so a
// round copies only what was written during the previous one. That lets a copy
// of any size end under full load, while the leader's log stays bounded.
func (g *Group[M]) copyUntilRecent(ctx context.Context, fetch consensus.Fetch) (*pb.CheckpointManifest, error) {
	client := rpc.NewReplicationServiceClient(g.host.config.GetConnection(fetch.Source))
	receiver := transfer.NewReceiver(g.host.config.FS, g.host.directory.GetStatePath(g.shard, fetch.StateNumber))
	for pacer := newRoundPacer(fetch.IsUrgent); ; {
		startTime := time.Now()
		manifest, err := g.copyCheckpoint(ctx, client, receiver, pacer.rateExponent)
		if err != nil || pacer.finishRound(time.Since(startTime)) {
			return manifest, err
		}
	}
}

func (g *Group[M]) copyCheckpoint(
	ctx context.Context, client rpc.ReplicationServiceClient, receiver *transfer.Receiver, rateExponent uint32,
) (*pb.CheckpointManifest, error) {
	ctx, timer, cancel := silence.WithTimeout(ctx, fetchSilenceTimeout)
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
	timer *silence.Timer
}

func (stream timedStream) Recv() (*pb.CheckpointResponse, error) {
	stream.timer.Reset()
	defer stream.timer.Stop()
	return stream.ReceiverStream.Recv()
}

func (g *Group[M]) sendCheckpoint(ctx context.Context, stream transfer.SenderStream) (err error) {
	fs, directory := g.host.config.FS, g.host.directory.ChooseOutgoingPath(g.shard)
	defer func() { err = errors.Join(err, fs.RemoveAll(directory)) }()
	manifest := &pb.CheckpointManifest{}
	err = g.machines.useCurrent(func(machine *machine[M]) (err error) {
		if _, err = machine.state.Checkpoint(directory); err == nil {
			manifest.Files, err = transfer.ListFiles(fs, directory, machine.instanceID)
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("create a checkpoint: %w", err)
	}
	described := make(chan struct{})
	if !g.events.push(func(core *consensus.Core) {
		manifest.SourceTerm, manifest.History = core.DescribeLog()
		close(described)
	}) {
		return ErrUnavailable
	}
	select {
	case <-described:
		sender := &throttledSender{stream, throttle{limiter: g.host.transferLimiter.outgoing}}
		return transfer.Send(sender, fs, directory, manifest)
	case <-ctx.Done():
		return ctx.Err()
	}
}
