package archive

import (
	"context"
	"errors"
	"io"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"outstep/internal/pb"
	"outstep/internal/server/backup"
	"outstep/internal/world"
)

// WriteBackup writes the run as a backup file. An error names the object that has caused it.
func (run *Run) WriteBackup(ctx context.Context, output io.Writer) error {
	manifests, err := run.readChain(ctx)
	if err != nil {
		return err
	}
	return backup.WriteRun(ctx, snapshot{run, manifests}, run.Entry, output)
}

// readChain returns the head and its ancestors, oldest first.
func (run *Run) readChain(ctx context.Context) (manifests []*manifest, err error) {
	keys, err := run.layout.listManifests(ctx, run.Entry.GetUid(), math.MaxInt)
	if err != nil {
		return nil, err
	}
	// Nearly every manifest is in the chain, so all are read at once. The walk repeats a read that has failed.
	listed := make([]*manifest, len(keys))
	var downloads errgroup.Group
	downloads.SetLimit(maxDownloadCount)
	for index, key := range keys {
		downloads.Go(func() error {
			if loaded, err := run.layout.getManifest(ctx, key); err == nil {
				loaded.Run, listed[index] = nil, loaded
			}
			return nil
		})
	}
	_ = downloads.Wait()
	for manifests = append(manifests, run.head); err == nil; {
		key := manifests[len(manifests)-1].GetParentKey()
		if key == "" {
			break
		} else if index, isListed := slices.BinarySearch(keys, key); isListed && listed[index] != nil {
			manifests = append(manifests, listed[index])
		} else {
			var parent *manifest
			parent, err = run.layout.getManifest(ctx, key)
			manifests = append(manifests, parent)
		}
	}
	slices.Reverse(manifests)
	return manifests, err
}

// snapshot presents a chain as a cluster of one shard in which the run does not advance. Its increments were read at
// different times, as the shards of a cluster are, so the backup selects a consistent cut in the same way.
type snapshot struct {
	*Run
	manifests []*manifest
}

func (snapshot) GetRouting() *pb.Routing { return &pb.Routing{Shards: []*pb.ShardRoute{{}}} }

func (snapshot) CheckHistory(context.Context, *pb.Run, world.Step) error { return nil }

func (snapshot snapshot) GetRun(context.Context, string) (*pb.Run, error) { return snapshot.Entry, nil }

func (snapshot snapshot) GetShardLineage(context.Context, int, world.RunUID) (*pb.Progress, error) {
	return snapshot.GetProgress(), nil
}

func (snapshot snapshot) GetAgentIDs(ctx context.Context, _ world.RunUID) ([]string, error) {
	return snapshot.readIDs(ctx, snapshot.manifests[0].GetIdKeys())
}

func (snapshot snapshot) GetInheritedIDs(ctx context.Context, _ world.RunUID, _ int32) ([]string, error) {
	return snapshot.readIDs(ctx, snapshot.manifests[0].GetInheritedIdKeys())
}

func (snapshot snapshot) readIDs(ctx context.Context, keys []string) (ids []string, err error) {
	err = snapshot.visitBlocks(ctx, keys, func(block *pb.BackupBlock) error {
		ids = append(ids, block.GetIds().GetIds()...)
		return nil
	})
	return ids, err
}

func (snapshot snapshot) ScanUndeliveredMessages(
	ctx context.Context, _ *pb.Run, _ world.Step, visit func(*pb.Message) error,
) error {
	return snapshot.visitBlocks(ctx, snapshot.manifests[0].GetMessageKeys(), func(block *pb.BackupBlock) error {
		for _, message := range block.GetCarriedMessages().GetMessages() {
			if err := visit(message); err != nil {
				return err
			}
		}
		return nil
	})
}

// ScanInputs visits all inputs, as a backup requests.
func (snapshot snapshot) ScanInputs(
	ctx context.Context, _ *pb.Run, _ int32, visit func([]*pb.ExternalInput) error,
) error {
	var keys []string
	for _, manifest := range snapshot.manifests {
		keys = append(keys, manifest.GetInputKeys()...)
	}
	return snapshot.visitBlocks(ctx, keys, func(block *pb.BackupBlock) error {
		return visit(block.GetInputs().GetInputs())
	})
}

func (snapshot snapshot) visitBlocks(ctx context.Context, keys []string, visit func(*pb.BackupBlock) error) error {
	takeObject, stop := snapshot.layout.prefetchObjects(ctx, keys)
	defer stop()
	for _, key := range keys {
		content, err := takeObject()
		for readBlock := openBlocks(key, content); err == nil; {
			var block *pb.BackupBlock
			if block, err = readBlock(); err == nil {
				err = visit(block)
			}
		}
		if !errors.Is(err, io.EOF) || content == nil {
			return err
		}
	}
	return nil
}
