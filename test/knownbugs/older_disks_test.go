//go:build linux

package knownbugs

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/test/faults/cluster"
	"outstep/test/fixtures/knownbug"
	"outstep/test/fixtures/longtest"
)

func TestCallBudgetHoldsAcrossARestoreOfOlderDisks(t *testing.T) {
	longtest.SkipIfShort(t)
	const budget = 6
	c, model := startCluster(t), startModel(t, respondRandomly)
	settings := model.buildHTTPSettings(object{"budget": object{"calls": budget}})
	c.completeRun("town", buildScenario(buildAgents(1, nil), 2, settings))
	c.restartServers((*cluster.Process).BackUpDisk)
	extended := buildScenario(buildAgents(1, nil), 20, settings)
	c.runUntilStop("town", extended)
	require.LessOrEqual(t, model.callCount.Load(), int64(budget))
	c.swapDisksAndRecover()
	c.runUntilStop("town", extended)
	require.LessOrEqual(knownbug.ExpectFailure(t), model.callCount.Load(), int64(budget), "paid calls")
}
