package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/test/fixtures/knownbug"
)

func TestALargeUploadIsRefusedWhileADiskHasNeverBeenMeasured(t *testing.T) {
	large := &pb.NodeStatus{FreeDiskBytes: 1 << 40, TotalDiskBytes: 1 << 40}
	event := DisksMeasured{
		Routing:  &pb.Routing{Shards: []*pb.ShardRoute{{Replicas: []uint64{1, 2, 3}}}},
		Statuses: map[uint64]*pb.NodeStatus{1: large, 2: large},
	}
	shortage := event.FindStagingShortage(0, func(int) uint64 { return 50 << 30 })
	require.NotEmpty(knownbug.ExpectFailure(t), shortage, "node 3 may have no room for 50 GiB")
}
