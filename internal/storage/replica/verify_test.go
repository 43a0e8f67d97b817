package replica

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/storage/consensus"
)

func TestIdentifyStateMachine_ChangesAtARebuildButNotAtARestart(t *testing.T) {
	t.Parallel()
	c := startStoreCluster(t, smallLimits)
	nodeID := c.waitForLeader()
	originalID, _ := c.hosts[nodeID].GetHandle(0).IdentifyStateMachine()
	c.stop(nodeID)
	c.start(nodeID)
	handle := c.hosts[nodeID].GetHandle(0)
	id, _ := handle.IdentifyStateMachine()
	require.Equal(t, originalID, id)

	handle.ReplaceStateMachine(errors.New("it differs from the majority"))
	c.requireIntact()
	id, isCopy := handle.IdentifyStateMachine()
	require.NotEqual(t, originalID, id)
	require.True(t, isCopy)
}

func TestIdentifyStateMachine_ChangesAtEachRepairFromAPeer(t *testing.T) {
	t.Parallel()
	c := startStoreCluster(t, consensus.Limits{})
	nodeID := c.waitForLeader()
	for range 2 {
		previousID, _ := c.hosts[nodeID].GetHandle(0).IdentifyStateMachine()
		c.stop(nodeID)
		c.removeFiles(nodeID, blobFiles)
		c.start(nodeID)
		c.waitForRepair(nodeID)
		repairedID, isCopy := c.hosts[nodeID].GetHandle(0).IdentifyStateMachine()
		require.True(t, isCopy)
		require.NotEqual(t, previousID, repairedID)

		c.stop(nodeID)
		c.start(nodeID)
		restartedID, isCopy := c.hosts[nodeID].GetHandle(0).IdentifyStateMachine()
		require.True(t, isCopy)
		require.Equal(t, repairedID, restartedID)
	}
}
