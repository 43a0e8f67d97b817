package replica

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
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
