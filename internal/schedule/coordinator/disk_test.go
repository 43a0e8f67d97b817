package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
)

func TestFindDiskShortage(t *testing.T) {
	routing := &pb.Routing{Shards: []*pb.ShardRoute{{Replicas: []uint64{1, 2, 3}}, {Replicas: []uint64{2, 3, 4}}}}
	healthy := &pb.NodeStatus{FreeDiskBytes: 2 << 30, TotalDiskBytes: 100 << 30}
	full := &pb.NodeStatus{FreeDiskBytes: 512 << 20, TotalDiskBytes: 100 << 30}
	type statuses = map[uint64]*pb.NodeStatus

	require.Empty(t, findDiskShortage(routing, statuses{1: full, 2: healthy, 3: healthy, 4: full}))
	require.Empty(t, findDiskShortage(routing, statuses{1: healthy}))
	require.Contains(t, findDiskShortage(routing, statuses{1: healthy, 2: healthy, 3: full, 4: full}), "shard 1")
	require.Contains(t, findDiskShortage(routing, statuses{1: full, 3: healthy, 4: healthy}),
		"node 1 has 512 MiB free")

	routing.Shards = []*pb.ShardRoute{{Replicas: []uint64{1, 2, 3, 4, 5}, Voters: []uint64{1, 2, 3, 4, 5}}}
	twoFull := statuses{1: full, 2: full, 3: healthy, 4: healthy, 5: healthy}
	require.Empty(t, findDiskShortage(routing, twoFull))
	routing.Shards[0].Voters = []uint64{1, 2, 3}
	require.Contains(t, findDiskShortage(routing, twoFull), "shard 0")
}
