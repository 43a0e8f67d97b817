package coordinator

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/schedule/dispatch"
	"outstep/internal/world"
)

func TestFindDiskShortage(t *testing.T) {
	routing := &pb.Routing{Shards: []*pb.ShardRoute{{Replicas: []uint64{1, 2, 3}}, {Replicas: []uint64{2, 3, 4}}}}
	healthy := &pb.NodeStatus{FreeDiskBytes: 2 << 30, TotalDiskBytes: 100 << 30}
	full := &pb.NodeStatus{FreeDiskBytes: 512 << 20, TotalDiskBytes: 100 << 30}
	type statuses = map[uint64]*pb.NodeStatus

	require.Empty(t, findDiskShortage(routing, statuses{1: full, 2: healthy, 3: healthy, 4: full}))
	require.Empty(t, findDiskShortage(routing, statuses{1: healthy}))
	require.Contains(t, findDiskShortage(routing, statuses{1: healthy, 2: healthy, 3: full, 4: full}), "shard 1")
	require.Contains(t, findDiskShortage(routing, statuses{1: full, 3: healthy, 4: healthy}), "node 1 has 512 MiB free")
}

func TestValueTableHoldsValuesPastTheBudgetByReference(t *testing.T) {
	budgets := valueBudgets{public: 8, private: 4}
	table := newValueTable(&budgets, 1)
	addStep := func(step world.Step, private string) world.State {
		return table.addStep(&savedStep{
			AgentStep: world.AgentStep{Step: step},
			public:    world.Value{Step: step, Bytes: []byte("true")}, private: world.Value{Step: step, Bytes: []byte(private)},
		})
	}
	addStep(0, "1234")
	require.NotNil(t, addStep(1, "4321").Public.Bytes)
	require.Equal(t, "4321", string(table.agents[0].private.Bytes))

	require.Equal(t, &world.Value{Step: 2}, addStep(2, "12345").Public)
	require.Equal(t, world.Value{Step: 2}, table.agents[0].private)

	table.releaseReplaced(1)
	changed := addStep(3, "1")
	require.NotNil(t, changed.Public.Bytes)
	unchanged := table.addStep(&savedStep{AgentStep: world.AgentStep{Step: 4}, public: world.Value{Step: 3}, private: world.Value{Step: 3}})
	require.Same(t, changed.Public, unchanged.Public)
	require.Equal(t, "1", string(table.agents[0].private.Bytes))

	table.releaseAll()
	require.Equal(t, valueBudgets{public: 8, private: 4}, budgets)
}

func TestRosterListsAWorkerUntilItsLastSessionEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		roster := newRoster()
		firstCtx, endFirst := context.WithCancel(t.Context())
		secondCtx, endSecond := context.WithCancel(t.Context())
		admitted := make(chan error, 2)
		for _, ctx := range []context.Context{firstCtx, secondCtx} {
			go func() { admitted <- roster.admitWorker(ctx, dispatch.WorkerID(7)) }()
		}
		synctest.Wait()
		require.Empty(t, admitted, "a worker was admitted before the roster was saved")
		_, saved := roster.takeList()
		close(saved)
		require.NoError(t, <-admitted)
		require.NoError(t, <-admitted)

		endFirst()
		synctest.Wait()
		list, _ := roster.takeList()
		require.Equal(t, []uint64{7}, list.WorkerIds)
		endSecond()
		synctest.Wait()
		list, _ = roster.takeList()
		require.Empty(t, list.WorkerIds)
	})
}

func TestBarrierWaitsForEverySession(t *testing.T) {
	first, second := &session{}, &session{}
	opened := &barrier{number: 2, pending: map[*session]struct{}{first: {}, second: {}}, done: make(chan struct{})}
	set := barrierSet{open: []*barrier{opened}}
	set.acknowledge(first, 3)
	set.acknowledge(second, 1)
	require.Len(t, set.open, 1)
	set.acknowledge(second, 2)
	require.Empty(t, set.open)
	<-opened.done
}

func TestSelectPathAvoidsTheFailedLink(t *testing.T) {
	stream := &shardStream{}
	selectPath := func(leader uint64) uint64 {
		return stream.selectPath(&pb.ShardRoute{Leader: leader, Replicas: []uint64{2, 1, 3}}, 1)
	}
	require.Equal(t, []uint64{2, 3, 2}, []uint64{selectPath(2), selectPath(2), selectPath(2)})
	require.Equal(t, []uint64{3, 2}, []uint64{selectPath(3), selectPath(3)})
	require.Equal(t, []uint64{1, 1}, []uint64{selectPath(1), selectPath(1)})
}
