//go:build linux

package knownbugs

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/test/faults/cluster"
	"outstep/test/fixtures/longtest"
)

func TestStatusReportsAZoneThatHoldsAMajority(t *testing.T) {
	c := startServers(t, cluster.Config{ServerCount: 5, ReplicaCount: 5, Zones: []string{"a", "a", "a", "b", "c"}})
	c.WaitUntilSettled()
	var result commandResult
	isSilent := pollUntil(cluster.WaitTimeout, func() bool {
		result = c.tryCommand("cluster", "status")
		return result.exitCode == 0 && !strings.Contains(result.stdout+result.stderr, "zone a")
	})
	require.False(t, isSilent, result.stdout)
}

func TestRunAdvancesWhileTheMajoritiesOfTwoShardsArePartitioned(t *testing.T) {
	longtest.SkipIfShort(t)
	c := startServers(t, cluster.Config{ServerCount: 6, ShardCount: 2})
	require.True(t, c.runAcrossPartition(), "step 5 was not called in 10 s of the partition")
}

// The worker reaches the replicas of shard 1 only through server 7, a spare on their side.
func TestRunAdvancesBetweenTwoMajoritiesIfTheWorkerNeedsARelay(t *testing.T) {
	longtest.SkipIfShort(t)
	c := startServers(t, cluster.Config{ServerCount: 7, ShardCount: 2})
	hasAdvanced := c.runAcrossPartition(c.Servers[3:6]...)
	require.True(t, hasAdvanced, "step 5 was not called in 10 s of the partition")
}

// The worker reaches the coordinator only through a follower of shard 0.
func TestRunAdvancesBetweenTwoMajoritiesIfTheWorkerNeedsARelayToTheCoordinator(t *testing.T) {
	longtest.SkipIfShort(t)
	c := startServers(t, cluster.Config{ServerCount: 6, ShardCount: 2})
	coordinator, _ := c.FindReplicas(0)
	require.True(t, c.runAcrossPartition(coordinator), "step 5 was not called in 10 s of the partition")
}

// runAcrossPartition separates the first three servers from the rest, and a new worker from unreachableServers.
// It reports whether a run has reached its last step before the partition ended.
func (c *testCluster) runAcrossPartition(unreachableServers ...*cluster.Process) bool {
	release := make(chan struct{})
	c.StartWorkers(1)
	var hasLastStep atomic.Bool
	model := startModel(c.t, func(call *modelCall) any {
		call.waitForRelease(release)
		hasLastStep.CompareAndSwap(false, call.Step == 5)
		return object{}
	})
	c.submitRun("town", buildScenario(buildAgents(8, object{"x": 0}), 5, model.buildHTTPSettings(nil)))
	c.WaitUntil("a call has started", func() bool { return model.callCount.Load() > 0 })
	for _, server := range c.Servers[:3] {
		c.Partition(server, c.Servers[3:]...)
	}
	for _, server := range unreachableServers {
		c.Partition(c.Workers[0], server)
	}
	close(release)
	hasAdvanced := pollUntil(10*time.Second, hasLastStep.Load)
	c.HealNetwork()
	c.runCommand("wait", "town")
	return hasAdvanced
}

func TestRunAdvancesWhenTheCoordinatorReceivesOnlySmallPackets(t *testing.T) {
	longtest.SkipIfShort(t)
	c, release := startCluster(t), make(chan struct{})
	var hasLastStep atomic.Bool
	model := startModel(t, func(call *modelCall) any {
		call.waitForRelease(release)
		hasLastStep.CompareAndSwap(false, call.Step == 20)
		return object{"output": generateText(4000)}
	})
	c.submitRun("town", buildScenario(buildAgents(8, object{"x": 0}), 20, model.buildHTTPSettings(nil)))
	c.WaitUntil("a call has started", func() bool { return model.callCount.Load() > 0 })
	leader, _ := c.FindReplicas(0)
	leader.BlockLargePackets()
	close(release)
	hasAdvanced := pollUntil(20*time.Second, hasLastStep.Load)
	c.HealNetwork()
	c.runCommand("wait", "town")
	require.True(t, hasAdvanced, "step 20 was not called in 20 s of the fault")
}

func TestStatusReportsABrokenLinkBetweenTheFollowers(t *testing.T) {
	longtest.SkipIfShort(t)
	c := startServers(t, cluster.Config{})
	leader, followers := c.FindReplicas(0)
	c.Partition(followers[0], followers[1])
	var result commandResult
	c.WaitUntil("the leader's status names the link", func() bool {
		result = c.tryCommand("cluster", "status", "--servers", leader.GetAddress())
		return strings.Contains(result.stdout, fmt.Sprintf("server %d does not hear them", followers[0].ID)) &&
			strings.Contains(result.stdout, "survive no further failure")
	})
	require.NotZero(t, result.exitCode)
}
