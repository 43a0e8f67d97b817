package dispatch

import (
	"testing"
	"time"

	"outstep/internal/schedule/routing"

	"github.com/stretchr/testify/require"
)

func TestSlowFetchesDoNotKeepAMachineFromItsOwnAgents(t *testing.T) {
	cluster := newFetchingCluster(t, 600, 100, 2*time.Millisecond)
	cluster.fetchTime = 300 * time.Millisecond
	cluster.addMachines(6, 64)
	pacedCount := 0
	cluster.runUntil(func() bool {
		if cluster.now < cluster.run.ready.GetNextMoveTime() {
			pacedCount++
			for _, route := range cluster.run.routes.List() {
				require.NotEqual(t, routing.ConditionSlow, route.GetCondition())
			}
		}
		return false
	})
	require.Positive(t, pacedCount)
}

const degradedStepCount = 60

// newDegradedCluster adds latency to the model on the first machine, once moves have been paced.
func newDegradedCluster(
	t *testing.T, machineCount int, agentCount, slotCount int32, latency time.Duration,
) (*cachingCluster, *routing.Endpoint) {
	cluster := newFetchingCluster(t, agentCount, degradedStepCount, 2*time.Millisecond)
	cluster.addMachines(machineCount, slotCount)
	cluster.runUntil(func() bool { return cluster.run.GetLowestClock() >= 2 })
	require.NotZero(t, cluster.run.ready.GetNextMoveTime(), "moves were never paced")
	cluster.addedLatencies = map[WorkerID]time.Duration{0: latency}
	return cluster, cluster.run.routes.FindEndpoint(0, "", &cluster.workers[0].Worker)
}

func TestAgentsLeaveAMachineAtOnceWhenItsEndpointIsDown(t *testing.T) {
	cluster, hung := newDegradedCluster(t, 3, 1800, 256, time.Hour)
	cluster.runUntil(func() bool { return hung.GetCondition() == routing.ConditionDown })
	require.Equal(t, routing.ConditionDown, hung.GetCondition())
	downTime := cluster.now
	cluster.runUntil(func() bool { return cluster.run.ready.Len() == 0 })
	require.Less(t, cluster.now-downTime, 200*time.Millisecond)
}

func TestAgentsLeaveAMachineWhoseModelStaysSlow(t *testing.T) {
	const latency = 220 * time.Millisecond
	cluster, _ := newDegradedCluster(t, 6, 600, 64, latency)
	cluster.runToEnd()
	t.Logf("the run took %v", cluster.now)
	require.Less(t, cluster.now, degradedStepCount*latency/2)
}

func TestABriefSlowdownOfItsModelDoesNotKeepAMachineFromItsOwnAgents(t *testing.T) {
	cluster, slowed := newDegradedCluster(t, 6, 600, 64, 100*time.Millisecond)
	cluster.events.schedule(cluster.now+time.Second, func() { clear(cluster.addedLatencies) })
	cluster.runUntil(func() bool {
		require.Equal(t, routing.ConditionHealthy, slowed.GetCondition())
		return false
	})
}
