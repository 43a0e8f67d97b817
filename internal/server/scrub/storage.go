package scrub

import (
	"context"
	"errors"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"outstep/internal/pb"
	"outstep/internal/storage/replica"
	"outstep/internal/storage/store"
)

// HostStorage implements Storage on the replicas of a server.
type HostStorage struct{ *replica.Host[*store.Store] }

// GetAppliedIndexes has 0 for a replica that is catching up.
func (host HostStorage) GetAppliedIndexes() map[int32]uint64 {
	table, _ := host.GetRouting()
	indexes := map[int32]uint64{}
	for shard := range table.GetShards() {
		if local, isServing := host.GetHandle(shard).GetStateMachine(); isServing {
			indexes[int32(shard)] = local.GetAppliedIndex()
		} else if host.GetGroup(shard) != nil {
			indexes[int32(shard)] = 0
		}
	}
	return indexes
}

// VerifyFiles implements Storage.
func (host HostStorage) VerifyFiles(shard int32, cursor string, maxBytes int64) (string, int64, error) {
	if shard == NodeFiles {
		return "", 0, host.VerifyNodeFiles()
	}
	return host.GetHandle(int(shard)).VerifyFiles(cursor, maxBytes)
}

// ComputeChecksum implements Storage.
func (host HostStorage) ComputeChecksum(
	ctx context.Context, request *pb.ChecksumRequest,
) (*pb.ChecksumResponse, error) {
	handle := host.GetHandle(int(request.GetShard()))
	if err := handle.WaitReadBarrier(ctx); err != nil {
		return nil, err
	}
	// The id is read first, so that a new store is never rebuilt for the content of the replaced one.
	storeID, isCopy := handle.IdentifyStateMachine()
	local, isServing := handle.GetStateMachine()
	if !isServing {
		return nil, replica.ErrUnavailable
	}
	startTime := time.Now()
	checksum, err := local.ComputeChecksum(request.GetCursor(), request.GetMaxBytes())
	if laterID, _ := handle.IdentifyStateMachine(); laterID != storeID && err == nil {
		return nil, replica.ErrUnavailable // The checksum may cover a peer's content, which isCopy does not reflect.
	}
	return &pb.ChecksumResponse{
		Checksum: checksum, ReadDuration: durationpb.New(time.Since(startTime)), StoreId: storeID, IsCopy: isCopy,
	}, err
}

// RebuildReplica implements Storage.
func (host HostStorage) RebuildReplica(report *pb.DivergenceReport) {
	handle := host.GetHandle(int(report.GetShard()))
	if storeID, _ := handle.IdentifyStateMachine(); storeID == report.GetStoreId() {
		handle.ReplaceStateMachine(errors.New(report.GetCause()))
	}
}
