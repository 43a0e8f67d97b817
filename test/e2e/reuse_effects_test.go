package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/test/fixtures/longtest"
)

func TestForksWithRemoteEffectsReuseEveryCall(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	origin, path, model := startEffectsRun(t)
	for step := range 9 {
		laterSteps := fmt.Sprintf("--steps=%d:", step+1)
		expected, callCount := origin.runCommand("export", laterSteps), len(model.getCalls())
		reusing := origin.cluster.submitRun(t, origin.writeEditedFork(path, step), "--set", "from.reuse=true")
		reusing.runCommand("wait")
		require.Equal(t, expected, reusing.runCommand("export", laterSteps), step)
		require.Len(t, model.getCalls(), callCount, step)
	}
}
