package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSlowFetchesDoNotKeepAMachineFromItsOwnAgents(t *testing.T) {
	cluster := newFetchingCluster(t, 600, 100, 2*time.Millisecond)
	cluster.fetchTime = 300 * time.Millisecond
	cluster.addMachines(6, 64)
	pacedCount := 0
	cluster.runUntil(func() bool {
		if cluster.now < cluster.run.movePacer.nextMoveTime {
			pacedCount++
			for _, route := range cluster.run.routes {
				require.NotEqual(t, conditionSlow, route.condition)
			}
		}
		return false
	})
	require.Positive(t, pacedCount)
}
