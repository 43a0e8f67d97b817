//go:build linux

package knownbugs

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/test/faults/cluster"
	"outstep/test/fixtures/longtest"
)

func TestSegmentsOfAnAbandonedHistoryLoseNoSavedStep(t *testing.T) {
	longtest.SkipIfShort(t)
	const path = "/v1/runs/town/snapshots/5"
	c := startCluster(t)
	scenario := buildScenario(buildAgents(1, nil), 1, startModel(t, respondRandomly).buildHTTPSettings(nil))
	c.completeRun("town", scenario)
	leader, followers := c.FindReplicas(0)
	reverted, holder := followers[0], followers[1]
	for _, follower := range followers {
		c.waitForBody(follower, "/v1/runs/town/snapshots/1")
	}
	cluster.Kill(holder)
	reverted.SendSignal(syscall.SIGSTOP)
	reverted.WaitUntilPaused()
	reverted.BackUpDisk()
	reverted.SendSignal(syscall.SIGCONT)
	c.completeRun("other", scenario, "--set", "steps=100") // The abandoned history has more frames.

	cluster.Kill(leader, reverted, c.Workers[0])
	reverted.RunScriptOnDisk(`mkdir "$0.segments" && cp "$0"/shard-0/log/*.segment "$0.segments"`)
	reverted.RollBackDisk()
	reverted.Start()
	holder.Start()
	c.Workers[0].Start()
	c.completeRun("town", scenario, "--set", "steps=5")
	expected := c.waitForBody(holder, path)

	cluster.Kill(holder, reverted, c.Workers[0])
	reverted.RunScriptOnDisk(`cp "$0".segments/* "$0"/shard-0/log`)
	reverted.Start()
	leader.Start()
	require.Contains(t, validStatusCodes, pollStatusCode(leader, path))

	cluster.Kill(leader, reverted) // Both histories have saved steps, so the operator chooses one.
	leader.EraseDisk()
	reverted.EraseDisk()
	c.Workers[0].Start()
	c.startAndRecover(leader, reverted, holder)
	require.Equal(t, expected, c.waitForBody(holder, path))
}
