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

func TestStagingStopsWhileEveryDiskCanStillFlushIt(t *testing.T) {
	const diskBytes, batchBytes = 400 << 20, 1 << 20
	large := &pb.NodeStatus{FreeDiskBytes: 2 << 30, TotalDiskBytes: 100 << 30}
	small := &pb.NodeStatus{FreeDiskBytes: diskBytes, TotalDiskBytes: diskBytes}
	route := &pb.ShardRoute{Replicas: []uint64{1, 2, 3}}
	event := DisksMeasured{
		Routing:  &pb.Routing{Shards: []*pb.ShardRoute{route, route}},
		Statuses: map[uint64]*pb.NodeStatus{1: large, 2: large},
	}
	findShortage := func(bytesPerShard uint64) string {
		return event.FindStagingShortage(1, func(int) uint64 { return bytesPerShard })
	}
	require.Empty(t, findShortage(50<<30))
	event.EarlierStatuses = map[uint64]*pb.NodeStatus{3: small}
	require.Contains(t, findShortage(diskBytes/5), "node 3 has 400 MiB free")
	event.Statuses[3] = small
	require.Empty(t, findShortage(diskBytes/8))
	require.Contains(t, findShortage(diskBytes/5), "after receiving 160 MiB, node 3 has 400 MiB free but needs 420 MiB")
	small.FreeDiskBytes = diskBytes / 5
	require.Empty(t, findShortage(batchBytes), "a minority does not block a small submission")
	event.Statuses[2] = small
	require.Contains(t, findShortage(batchBytes), "does not fit")
}

func TestComputeReadDelay_IgnoresASlowMinority(t *testing.T) {
	// The first server coordinates.
	computeDelay := func(delays ...int64) int64 {
		statuses := map[uint64]*pb.NodeStatus{}
		for index, delay := range delays {
			statuses[uint64(index+1)] = &pb.NodeStatus{ReadDelayNanoseconds: delay}
		}
		return int64(computeReadDelay(1, statuses))
	}
	require.EqualValues(t, 2, computeDelay(1, 900, 2))
	require.EqualValues(t, 3, computeDelay(1, 900, 2, 800, 3))
	require.EqualValues(t, 800, computeDelay(1, 900, 800), "all relays are overloaded")
	require.EqualValues(t, 900, computeDelay(1, 900), "the only remaining relay is overloaded")
	require.EqualValues(t, 900, computeDelay(900, 1, 2), "every call passes through the coordinator")
	require.Zero(t, computeDelay())
}
