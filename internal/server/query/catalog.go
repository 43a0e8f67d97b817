package query

import (
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// idTransferTimeout covers the ids of world.MaxAgentCount agents.
const idTransferTimeout = 20 * time.Second

// GetRun is a linearizable lookup of a name.
func (cluster *Cluster) GetRun(ctx context.Context, name string) (*pb.Run, error) {
	return readShard(ctx, cluster, 0, 0, func(ctx context.Context, reader shardReader) (*pb.Run, error) {
		return reader.GetRun(ctx, &pb.GetRunRequest{Name: name})
	})
}

// GetDeletedRun is GetRun for a run with a pending deletion.
func (cluster *Cluster) GetDeletedRun(ctx context.Context, name string) (*pb.Run, error) {
	return readShard(ctx, cluster, 0, 0, func(ctx context.Context, reader shardReader) (*pb.Run, error) {
		return reader.GetRun(ctx, &pb.GetRunRequest{Name: name, IsDeleted: true})
	})
}

// ListRuns returns the visible runs.
func (cluster *Cluster) ListRuns(ctx context.Context) ([]*pb.Run, error) {
	return readShard(ctx, cluster, 0, 0, func(ctx context.Context, reader shardReader) ([]*pb.Run, error) {
		response, err := reader.ListRuns(ctx, &emptypb.Empty{})
		return response.GetRuns(), err
	})
}

// readAgentIDs avoids the bulk copies of a growing slice, which would hold up a garbage collection.
// idTableKey selects the initial ids of a run, or with inheritedCount its inherited ones.
type idTableKey struct {
	uid            world.RunUID
	inheritedCount int32
}

func readAgentIDs(ctx context.Context, reader shardReader, key idTableKey) ([]string, error) {
	chunks, count, request := [][]string(nil), 0, newShardRun(0, key.uid)
	request.InheritedIdCount = key.inheritedCount
	err := reader.ListAgentIDs(request, newCallbackStream(ctx, func(chunk *pb.AgentIDs) error {
		chunks, count = append(chunks, chunk.GetIds()), count+len(chunk.GetIds())
		return nil
	}))
	ids := make([]string, 0, count)
	for _, chunk := range chunks {
		ids = slices.AppendSeq(ids, slices.Values(chunk))
	}
	return ids, err
}

// GetAgentIDs returns the ids of a visible run in id order. The slice is shared.
func (cluster *Cluster) GetAgentIDs(ctx context.Context, uid world.RunUID) ([]string, error) {
	return cluster.getIDTable(ctx, idTableKey{uid: uid})
}

// GetInheritedIDs is GetAgentIDs for the count ids that a fork with births has inherited.
func (cluster *Cluster) GetInheritedIDs(ctx context.Context, uid world.RunUID, count int32) ([]string, error) {
	if count == 0 {
		return nil, nil
	}
	return cluster.getIDTable(ctx, idTableKey{uid, count})
}

func (cluster *Cluster) getIDTable(ctx context.Context, key idTableKey) ([]string, error) {
	if ids, ok := cluster.idTables.Get(key); ok {
		return ids, nil
	}
	// One load serves all callers, so no single caller may cancel it.
	load := cluster.idLoads.DoChan(fmt.Sprint(key), func() (any, error) {
		ids, err := readShard(context.WithoutCancel(ctx), cluster, 0, idTransferTimeout,
			func(ctx context.Context, reader shardReader) ([]string, error) { return readAgentIDs(ctx, reader, key) })
		if err == nil {
			cluster.cacheAgentIDs(key, ids)
		}
		return ids, err
	})
	select {
	case result := <-load:
		return result.Val.([]string), result.Err
	case <-ctx.Done():
		return nil, newUnavailableError(0, ctx.Err())
	}
}

func (cluster *Cluster) cacheAgentIDs(key idTableKey, ids []string) {
	cluster.idTables.Add(key, ids)
	idCount := 0
	for _, cached := range slices.Backward(cluster.idTables.Values()) { // from the newest
		if idCount >= maxCachedIDCount {
			cluster.idTables.RemoveOldest()
		}
		idCount += len(cached)
	}
}

// FindAgent resolves an id.
func (cluster *Cluster) FindAgent(ctx context.Context, uid world.RunUID, id string) (world.AgentIndex, error) {
	ids, err := cluster.GetAgentIDs(ctx, uid)
	if err != nil {
		return 0, err
	}
	index, found := slices.BinarySearch(ids, id)
	if !found {
		return 0, status.Errorf(codes.NotFound, "the run has no agent %.200q", id)
	}
	return world.AgentIndex(index), nil
}
