package submission

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"outstep/internal/contexts"
	"outstep/internal/pb"
	"outstep/internal/world"
)

const (
	// loadOpenTimeout is the time that the load of an active run has to open the shards. Overtaking it restarts it.
	loadOpenTimeout  = time.Second
	openPollInterval = 5 * time.Millisecond
)

// openRestoredRun returns once every shard has a generation of a visible run. That is their evidence that the staging
// was committed, for a coordinator whose catalog was rolled back. No load gives one to a run that has ended.
func openRestoredRun(ctx context.Context, catalog Catalog, run *pb.Run) error {
	if catalog.GetShardCount() == 1 {
		return nil
	}
	progress, err := catalog.GetProgress(ctx, run)
	if err != nil {
		return err
	}
	// The id is the same in every attempt. A shard that has a generation ignores the command.
	open := &pb.Command{Kind: &pb.Command_OpenRun{OpenRun: &pb.OpenRun{
		RunUid: run.GetUid(), Generation: &pb.Generation{Id: run.GetUid(), MinStep: progress.GetMinStep()},
	}}}
	deadline := time.Now().Add(loadOpenTimeout)
	for shard := 0; shard < catalog.GetShardCount(); {
		lineage, err := catalog.GetShardLineage(ctx, shard, world.RunUID(run.GetUid()))
		switch {
		case err != nil || lineage.GetGeneration() != 0:
		case run.IsActive() && time.Now().Before(deadline) && contexts.Sleep(ctx, openPollInterval):
			continue
		default:
			err = timeoutCatalog{catalog}.Propose(ctx, shard, open)
		}
		if err != nil && status.Code(err) != codes.NotFound { // The run may have been deleted.
			return err
		}
		shard++
	}
	return nil
}
