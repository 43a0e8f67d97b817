package query

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"outstep/internal/contexts"
	"outstep/internal/pb"
	"outstep/internal/world"
)

// These are values of pb.FindAgentsResponse.
const (
	noAgent        = -1
	undecidedAgent = -2
)

// birthPollInterval is the longest time between the lookups of a child for which a read waits.
const birthPollInterval = 100 * time.Millisecond

// Life identifies an agent. In a run with births, its index alone does not.
type Life struct {
	ID        string
	Agent     world.AgentIndex
	FirstStep world.Step
}

// findChildren returns the index of each child, noAgent or undecidedAgent. A child is on its parent's shard.
func (cluster *Cluster) findChildren(ctx context.Context, uid world.RunUID, ids []string) ([]int32, error) {
	responses := make([]*pb.FindChildrenResponse, cluster.GetShardCount())
	group, ctx := errgroup.WithContext(ctx)
	for shard := range responses {
		read := func(ctx context.Context, reader shardReader) (*pb.FindChildrenResponse, error) {
			return reader.FindChildren(ctx, &pb.FindChildrenRequest{Run: newShardRun(shard, uid), Ids: ids})
		}
		group.Go(func() (err error) {
			responses[shard], err = readShard(ctx, cluster, shard, 0, read)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	agents := slices.Repeat([]int32{noAgent}, len(ids))
	for index, id := range ids {
		firstStep, _ := world.ParseChildID(id)
		for _, response := range responses {
			if agent := response.GetAgents()[index]; agent >= 0 {
				agents[index] = agent
			} else if agents[index] == noAgent && world.Step(response.GetMinStep()) < firstStep {
				agents[index] = undecidedAgent
			}
		}
	}
	return agents, nil
}

// findFirstSteps answers a pb.FindAgentsRequest with has_births.
func (cluster *Cluster) findFirstSteps(
	ctx context.Context, request *pb.FindAgentsRequest, initialIDs world.AgentIDs,
) ([]int32, error) {
	uid, ids := world.RunUID(request.GetRunUid()), request.GetIds()
	inheritedIDs, err := cluster.GetInheritedIDs(ctx, uid, request.GetInheritedIdCount())
	if err != nil {
		return nil, err
	}
	results := make([]int32, len(ids))
	var childIDs []string
	for _, id := range ids {
		_, isInherited := slices.BinarySearch(inheritedIDs, id)
		if _, isInitial := initialIDs.FindIndex(id); !isInitial && !isInherited {
			childIDs = append(childIDs, id)
		}
	}
	if childIDs == nil {
		return results, nil
	}
	agents, err := cluster.findChildren(ctx, uid, childIDs)
	for index := 0; err == nil && len(childIDs) > 0; index++ {
		if ids[index] == childIDs[0] {
			if firstStep, _ := world.ParseChildID(ids[index]); agents[0] >= 0 {
				agents[0] = int32(firstStep)
			}
			results[index], childIDs, agents = agents[0], childIDs[1:], agents[1:]
		}
	}
	return results, err
}

// FindLife resolves the id of an agent that is to be read at steps up to lastStep. It returns NotFound if no such agent
// begins by then, and FailedPrecondition if its birth may still be saved after wait.
func (cluster *Cluster) FindLife(
	ctx context.Context, run *pb.Run, id string, lastStep world.Step, wait time.Duration,
) (Life, error) {
	uid, spec := world.RunUID(run.GetUid()), run.GetSpec()
	agent, err := cluster.FindAgent(ctx, uid, id)
	firstStep, isChildID := world.ParseChildID(id)
	if status.Code(err) != codes.NotFound || !spec.HasBirths() || !isChildID {
		return Life{id, agent, world.Step(spec.GetFirstStep())}, err
	}
	if firstStep > lastStep {
		return Life{}, newOutsideLifeError(id, lastStep)
	}
	for deadline := time.Now().Add(wait); ; {
		agents, lookupErr := cluster.findChildren(ctx, uid, []string{id})
		switch remaining := time.Until(deadline); {
		case lookupErr != nil:
			return Life{}, lookupErr
		case agents[0] >= 0:
			return Life{id, world.AgentIndex(agents[0]), firstStep}, nil
		case agents[0] == noAgent:
			return Life{}, cmp.Or(cluster.CheckHistory(ctx, run, firstStep), err)
		case remaining <= 0:
			return Life{}, status.Errorf(codes.FailedPrecondition, "the birth of agent %q is not saved yet", id)
		default:
			contexts.Sleep(ctx, min(remaining, birthPollInterval))
		}
	}
}

// CountStepsUpTo returns the saved steps that a rewind to lastStep, which is above 0, keeps.
func (cluster *Cluster) CountStepsUpTo(ctx context.Context, run *pb.Run, lastStep world.Step) (int64, error) {
	shards, err := cluster.readAllShards(ctx, run, progressOptions{highestStep: lastStep})
	if err != nil {
		return 0, err
	}
	return pb.SumProgress(shards).GetSavedSteps(), nil
}

func newOutsideLifeError(id string, step world.Step) error {
	return status.Errorf(codes.NotFound, "agent %.200q does not exist at step %d", id, step)
}
