package replica

import (
	"context"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHost_RoutesAllShardsWithBalancedLeaders(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 6, 6)
	for shard := range 6 {
		c.write(shard, 20)
	}
	c.requireConverged()
	for _, node := range c.nodes {
		require.Len(t, node.host.groups.getCurrent(), 3)
		c.waitUntil("every route names the preferred leader and three voters", func() bool {
			routing, _ := node.host.GetRouting()
			for shard, route := range routing.Shards {
				if route.Leader == 0 || len(route.Voters) != 3 ||
					(shard != 0 && route.Leader != node.host.getState().Report.Map.Shards[shard].NodeIds[0]) {
					return false
				}
			}
			return len(routing.Shards) == 6
		})
	}
}

func TestHost_SurvivesLossOfLeaderAndRestartOfAll(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 1)
	c.write(0, 300)
	leader, term := c.waitForLeader(0)
	group := c.nodes[leader].host.GetGroup(0)
	c.stop(leader)
	results := make(chan error, 1)
	group.Propose(term, []byte("late"), func(err error) { results <- err })
	require.ErrorIs(t, <-results, ErrNotLeader)
	require.ErrorIs(t, group.WaitReadBarrier(t.Context()), ErrUnavailable)

	c.write(0, 50)
	successor, _ := c.waitForLeader(0)
	c.nodes[successor].host.GetGroup(0).Propose(term, []byte("stale term"), func(err error) { results <- err })
	require.ErrorIs(t, <-results, ErrNotLeader)
	c.stopAll()
	c.startAll()
	c.requireConverged()
}

func TestHost_WithoutQuorumIsNotReadyAndRefusesReads(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 1)
	leader, _ := c.waitForLeader(0)
	c.stop(leader%3+1, (leader+1)%3+1)
	host := c.nodes[leader].host
	require.ErrorIs(t, host.GetGroup(0).WaitReadBarrier(t.Context()), ErrUnavailable)
	c.waitUntil("the node is not ready", func() bool { return !host.IsReady() })
}

func TestHost_HandOverMovesEveryLeader(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 3)
	for _, id := range slices.Sorted(maps.Keys(c.nodes)) {
		c.write(0, 20)
		c.nodes[id].host.HandOver(context.Background())
		for shard := range 3 {
			c.waitUntil("another node leads", func() bool {
				leader, _ := c.findLeader(shard)
				return leader != 0 && leader != id
			})
		}
		c.stop(id)
		c.start(id)
		c.requireConverged()
	}
}

func TestOpen_RefusesMismatchedDirectory(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 2)
	require.ErrorContains(t, c.tryStart(1), "another server may be using it")
	c.stopAll()
	node := c.nodes[1]
	original := node.config
	for name, test := range map[string]struct {
		change   func(*Config[*digestMachine])
		expected string
	}{
		"node id":     {func(config *Config[*digestMachine]) { config.NodeID = 2 }, "belongs to node 1"},
		"shard count": {func(config *Config[*digestMachine]) { config.ShardCount = 3 }, "--shards 2, but"},
		"replica count": {func(config *Config[*digestMachine]) {
			config.Addresses, config.ReplicaCount = listAddresses(1, 2, 3, 4, 5), 5
		}, "node 1 has --replicas 5"},
		"few nodes": {func(config *Config[*digestMachine]) {
			config.Addresses = listAddresses(1, 2)
		}, "at least 3 nodes"},
		"format": {func(config *Config[*digestMachine]) {
			const content = "outstep data directory, format 9\n"
			require.NoError(t, os.WriteFile(filepath.Join(config.Directory, "FORMAT"), []byte(content), 0o600))
		}, "it has format 9"},
		"missing node record": {func(config *Config[*digestMachine]) {
			path := filepath.Join(config.Directory, "NODE")
			require.NoError(t, errors.Join(os.Remove(path), os.Remove(path+".copy")))
		}, "no NODE file"},
	} {
		node.config = original
		node.config.Directory = c.copyDirectory(1)
		test.change(&node.config)
		require.ErrorContains(t, c.tryStart(1), test.expected, name)
	}
}

func TestOpen_UpgradesTheFormatOnlyAfterItAcceptsTheDirectory(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 1)
	c.stopAll()
	const previousFormat = "outstep data directory, format 2\n"
	config := &c.nodes[1].config
	path := filepath.Join(config.Directory, "FORMAT")
	require.NoError(t, os.WriteFile(path, []byte(previousFormat), 0o600))
	readFormat := func() string {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		return string(content)
	}
	config.ShardCount = 2
	require.ErrorContains(t, c.tryStart(1), "these settings cannot change")
	require.Equal(t, previousFormat, readFormat())
	config.ShardCount = 1
	c.start(1)
	require.Contains(t, readFormat(), "format 6\n")
}

// On a real clock, a stall of the machine or its disk would rightly end the term.
func TestHost_LeaderReplacesADeadSocketForEntriesWithinItsTerm(t *testing.T) {
	runInVirtualTime(t, checkDeadEntrySockets)
}

func checkDeadEntrySockets(t *testing.T) {
	c := createCluster(t, 3, 1)
	c.isInMemory = true
	c.startAll()
	c.requireConverged()
	c.write(0, 1)
	leader, term := c.waitForLeader(0)
	host := c.nodes[leader].host
	for id := range c.nodes {
		host.config.GetConnection(id).(*testConnection).isEntrySocketDead.Store(true)
	}
	results := make(chan error, 1)
	host.GetGroup(0).Propose(term, []byte("entry"), func(err error) { results <- err })
	require.NoError(t, <-results)
}

func TestHost_EmptyNodeWithWrongShardCountStopsAndCanBeCorrected(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 1)
	c.write(0, 10)
	c.stop(3)
	c.wipe(3)
	c.nodes[3].config.ShardCount = 2
	c.start(3)
	require.ErrorContains(t, c.waitForExit(3), "--shards 2")
	c.write(0, 10)
	c.nodes[3].config.ShardCount = 1
	c.start(3)
	c.requireConverged()
}
