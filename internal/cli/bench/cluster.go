package bench

import (
	"context"
	"fmt"
	"slices"
	"time"

	"outstep/internal/cli/client"
	"outstep/internal/cli/scenario"
	"outstep/internal/contexts"
	"outstep/internal/pb"
	"outstep/internal/rpc/api"
	"outstep/internal/world"
)

// NewConfig waits until every shard has a leader and workerCount workers are
// connected. It returns a benchmark of loaded on that cluster, without probes.
func NewConfig(
	ctx context.Context, connection *client.Client, runName string, loaded *scenario.Scenario, workerCount int,
) (Config, error) {
	inputs, err := loaded.Inputs.ReadAll()
	if err != nil {
		return Config{}, err
	}
	startTime := time.Now()
	for contexts.Sleep(ctx, minStatusInterval) {
		cluster, err := connection.GetCluster(ctx)
		if err != nil {
			return Config{}, err
		}
		hasLeaders := !slices.ContainsFunc(cluster.Shards, func(shard api.Shard) bool { return shard.Leader == 0 })
		if hasLeaders && cluster.WorkerCount >= workerCount {
			return Config{
				Target: &clusterTarget{connection, api.RunReference{ID: runName}, loaded}, RunName: runName,
				Scenario: loaded, Inputs: inputs,
				ServerCount: len(cluster.Nodes), ShardCount: len(cluster.Shards),
				ReplicaCount: len(cluster.Shards[0].Replicas),
				WorkerCount:  cluster.WorkerCount, SlotCount: cluster.SlotCount,
			}, nil
		}
		if time.Since(startTime) > maxOutage {
			return Config{}, fmt.Errorf(
				"cluster is not ready after %v: %d of %d workers connected; every shard has a leader: %t",
				maxOutage, cluster.WorkerCount, workerCount, hasLeaders)
		}
	}
	return Config{}, context.Cause(ctx)
}

type clusterTarget struct {
	client *client.Client
	run    api.RunReference
	loaded *scenario.Scenario
}

func (target *clusterTarget) SubmitRun(ctx context.Context) error {
	submission, err := target.client.SubmitRunWithScans(ctx, target.run.ID,
		&pb.SubmitRequest{Spec: target.loaded.Spec}, target.loaded.Agents, nil, target.loaded.Inputs.Scan)
	if err != nil {
		return err
	}
	if !submission.Created {
		return fmt.Errorf("run %q already exists, so it cannot be timed from its start", target.run.ID)
	}
	return nil
}

func (target *clusterTarget) GetStatus(ctx context.Context) (*api.RunStatus, error) {
	return target.client.GetRun(ctx, target.run)
}

func (target *clusterTarget) ReadRecord(ctx context.Context, agentID string, step world.Step) error {
	_, err := target.client.GetRecord(ctx, target.run, agentID, step)
	return err
}

func (target *clusterTarget) ReadSnapshot(ctx context.Context, step world.Step) error {
	return target.client.DiscardSnapshot(ctx, target.run, step)
}

func (target *clusterTarget) ScanRecords(
	ctx context.Context, selection api.Selection, visit func(*world.Record) error,
) error {
	return target.client.ScanRecords(ctx, target.run, selection, visit)
}

func (target *clusterTarget) ScanSteps(
	ctx context.Context, selection api.Selection, visit func(*world.Record) error,
) error {
	return target.client.ScanSteps(ctx, target.run, selection, visit)
}
