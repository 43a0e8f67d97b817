//go:build linux

package knownbugs

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/world"
	"outstep/test/faults/cluster"
	"outstep/test/fixtures/longtest"
)

func TestInboxesArriveWhileTheMajoritiesOfTwoShardsArePartitioned(t *testing.T) {
	longtest.SkipIfShort(t)
	const lastStep = 10
	c := startServers(t, cluster.Config{ServerCount: 6, ShardCount: 2})
	c.StartWorkers(1)
	release := make(chan struct{})
	var hasLastStep atomic.Bool
	model := startModel(t, func(call *modelCall) any {
		if call.Step == 2 { // The worker has already resolved the recipient's id.
			call.waitForRelease(release)
		}
		hasLastStep.CompareAndSwap(false, call.Step == lastStep)
		// The coordinator keeps no body of this size, so the worker reads a1's inbox from shard 1's leader.
		return object{"send": []object{{"to": "a1", "body": generateText(2 * world.MaxInlineBytes)}}}
	})
	scenario := buildScenario(buildAgents(2, object{"x": 0}), lastStep, model.buildHTTPSettings(nil))
	c.submitRun("town", scenario.mergeKeys(object{"lookahead": 1}))
	c.WaitUntil("both calls of step 2 have started", func() bool { return model.callCount.Load() >= 4 })
	for _, server := range c.Servers[:3] {
		c.Partition(server, c.Servers[3:]...)
	}
	close(release)
	hasAdvanced := pollUntil(15*time.Second, hasLastStep.Load)
	c.HealNetwork()
	c.runCommand("wait", "town")
	require.True(t, hasAdvanced, "step %d was not called in 15 s of the partition", lastStep)
}
