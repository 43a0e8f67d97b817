package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/test/fixtures/knownbug"
)

// A server whose report has EarlierServerIds answers 503 for every unknown run.
func TestALeftoverWorkerOfALargerClusterLeavesNoEvidence(t *testing.T) {
	c := startGrownCluster(t, 5)
	c.nodes[2].core.HandleEvidence(&pb.ClusterEvidence{ClusterId: 77, ServerIds: []uint64{1, 2, 3, 6, 7}})
	c.advanceTime(stableUptime)
	c.startNodes(1, 2, 3, 5)
	c.advanceTime(stableUptime)
	require.Empty(knownbug.ExpectFailure(t), c.nodes[2].state.Report.EarlierServerIds)
}
