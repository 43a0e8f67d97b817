//go:build linux

package knownbugs

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/test/fixtures/knownbug"
	"outstep/test/fixtures/longtest"
)

func TestInputThatTakesSecondsToArriveEndsNoSession(t *testing.T) {
	longtest.SkipIfShort(t)
	const agentCount, publicBytes, transferSeconds = 400, 1000, 8
	c, model := startCluster(t), startModel(t, respondRandomly)
	worker, agents := c.Workers[0], buildAgents(agentCount, object{"x": 0})
	for _, agent := range agents {
		agent["public"] = generateText(publicBytes)
	}
	worker.LimitDownloads(agentCount * publicBytes / transferSeconds)
	c.submitRun("town", buildScenario(agents, 1, model.buildHTTPSettings(object{"max_concurrent_calls": 1})))
	c.WaitUntil("a call starts or the session ends", func() bool {
		return model.callCount.Load() > 0 || strings.Contains(worker.ReadLog(), "session ended")
	})
	require.NotContains(knownbug.ExpectFailure(t), worker.ReadLog(), "session ended")
}
