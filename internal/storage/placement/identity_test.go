package placement

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
)

// startGrownCluster returns a cluster that nodes 1 to 3 have created, and to which addedID was added.
func startGrownCluster(t *testing.T, addedID uint64) *testCluster {
	c := startCluster(t, 3, 1, 0)
	c.addNodes(addedID)
	c.advanceTime(2 * time.Second)
	return c
}

// receiveReport passes the report of a node of another cluster to a node of c.
func (c *testCluster) receiveReport(id uint64, other *testCluster, senderID uint64) error {
	defer c.advanceTime(UpdateInterval)
	return c.nodes[id].core.HandleReport(senderID, other.nodes[senderID].state.Report)
}

func TestCore_OnlyTheNewerClusterStopsAndOnlyWhileItIsContacted(t *testing.T) {
	older, newer := startGrownCluster(t, 4), startGrownCluster(t, 5)
	newer.nodes[5].input.HoldsRun = true
	require.ErrorIs(t, newer.receiveReport(1, older, 4), ErrOtherCluster)
	newer.advanceTime(olderClusterLifetime / 2)
	for _, node := range newer.nodes {
		require.ErrorContains(t, node.state.Refusal, "stop servers [4]")
		require.Zero(t, node.state.Routing.ClusterId)
		require.NoError(t, node.state.Err)
	}
	newer.advanceTime(olderClusterLifetime)
	require.NoError(t, newer.nodes[5].state.Refusal)

	// Node 1 returns to the older cluster. Node 5 of the newer one still lists it.
	older.createNode(1)
	older.startNodes(1)
	older.advanceTime(time.Second)
	require.ErrorIs(t, older.receiveReport(1, newer, 5), ErrOtherCluster)
	require.NoError(t, older.nodes[1].state.Refusal)
}

func TestCore_NeitherAMemberNorAMisdirectedServerSupersedesACluster(t *testing.T) {
	older, newer := startGrownCluster(t, 4), startCluster(t, 3, 1, 0)
	older.isCut = func(_, _ uint64) bool { return true }
	older.advanceTime(time.Second)
	require.ErrorContains(t, newer.receiveReport(1, older, 3), "check --data-dir")
	findServer(older.nodes[4].state.Report.Map, 1).ReportedAddress = "elsewhere:7000"
	require.ErrorIs(t, newer.receiveReport(1, older, 4), ErrOtherCluster)
	require.NoError(t, newer.nodes[1].state.Refusal)
}

func TestCore_AServerDropsAMapThatItsCreatorLostBeforeAnyShardExisted(t *testing.T) {
	c := startCluster(t, 3, 1, 0)
	lostMap := newInitialMap(c.stored.InitialLayout, c.nodes[1].core.getServerReport)
	lostMap.ClusterId = c.stored.ClusterId + 1
	for expected, bootstrappedShards := range map[error][]int32{ErrRejoin: nil, nil: {0}} {
		core, err := New(c.nodes[2].config,
			&pb.NodeRecord{NodeId: 2, Map: lostMap, IsFounder: true, BootstrappedShards: bootstrappedShards})
		require.NoError(t, err)
		require.Error(t, core.HandleReport(1, c.nodes[1].state.Report))
		require.Equal(t, expected, core.Update(Input{}).Err)
	}
}

func TestCore_AClusterWithoutALeaderStopsOnlyOneWithoutARun(t *testing.T) {
	for _, holdsRun := range []bool{true, false} {
		older, newer := startGrownCluster(t, 4), startCluster(t, 3, 1, 0)
		older.stopNodes(1, 2, 3)
		older.advanceTime(2 * ReportTimeout)
		newer.nodes[3].input.HoldsRun = holdsRun
		var refusal, stopCause error
		for elapsed := time.Duration(0); elapsed < olderClusterLifetime && stopCause == nil; elapsed += UpdateInterval {
			require.ErrorIs(t, newer.receiveReport(1, older, 4), ErrOtherCluster)
			refusal, stopCause = cmp.Or(refusal, newer.nodes[1].state.Refusal), newer.nodes[1].state.Err
		}
		require.Equal(t, holdsRun, refusal == nil, refusal)
		require.Equal(t, holdsRun, stopCause == nil, stopCause)
	}
}

func TestCore_AnElectionInTheOlderClusterDoesNotResumeTheNewerOne(t *testing.T) {
	older, newer := startGrownCluster(t, 4), startCluster(t, 3, 1, 0)
	newer.nodes[3].input.HoldsRun = true
	require.ErrorIs(t, newer.receiveReport(2, older, 4), ErrOtherCluster)
	older.stopNodes(1, 2, 3)
	older.advanceTime(2 * ReportTimeout)
	for _, id := range listNodeIDs(3) {
		require.ErrorIs(t, newer.receiveReport(id, older, 4), ErrOtherCluster)
		require.Error(t, newer.nodes[id].state.Refusal)
	}
}

// Node 1 stores no run, as when its replicas have moved away, and cannot ask the peers that may store one.
func TestCore_AServerRejoinsAClusterWithoutALeaderOnlyIfNoPeerIsUnreachable(t *testing.T) {
	older, newer := startGrownCluster(t, 4), startCluster(t, 3, 1, 0)
	older.stopNodes(1, 2, 3)
	older.advanceTime(2 * ReportTimeout)
	newer.stopNodes(2, 3)
	newer.advanceTime(2 * ReportTimeout)
	receiveReports := func() error {
		for elapsed := time.Duration(0); elapsed < 2*rejoinDelay; elapsed += UpdateInterval {
			require.ErrorIs(t, newer.receiveReport(1, older, 4), ErrOtherCluster)
		}
		return newer.nodes[1].state.Err
	}
	require.NoError(t, receiveReports())
	older.nodes[4].state.Report.HeardNodeIds = []uint64{2, 3} // The peers have rejoined.
	require.ErrorIs(t, receiveReports(), ErrRejoin)
}

// The older cluster may need node 1 for a leader. Its peers have rejoined, and no report lists its own sender as heard.
func TestCore_TheLastServerRejoinsWhileItsFormerPeersContactIt(t *testing.T) {
	older, newer := startGrownCluster(t, 4), startCluster(t, 3, 1, 0)
	newer.stopNodes(2, 3)
	newer.advanceTime(2 * ReportTimeout)
	for id, heardIDs := range map[uint64][]uint64{2: {3, 4}, 3: {2, 4}, 4: {2, 3}} {
		report := older.nodes[id].state.Report
		report.HeardNodeIds, report.Routes = heardIDs, nil
	}
	for index := range uint64(2 * rejoinDelay / UpdateInterval) {
		require.ErrorIs(t, newer.receiveReport(1, older, 2+index%3), ErrOtherCluster)
	}
	require.ErrorIs(t, newer.nodes[1].state.Err, ErrRejoin)
}

func TestEveryServerOfASecondClusterKeepsLateEvidenceOfTheOriginal(t *testing.T) {
	older := startGrownCluster(t, 4)
	older.stopNodes(1, 2, 3)
	older.advanceTime(ReportTimeout)
	for source, sendEvidence := range map[string]func(*testCluster){
		"server": func(c *testCluster) { require.Error(t, c.receiveReport(2, older, 4)) },
		"worker": func(c *testCluster) {
			c.nodes[2].core.HandleEvidence(
				&pb.ClusterEvidence{ClusterId: older.stored.ClusterId, ServerIds: listNodeIDs(4)})
		},
	} {
		c := startGrownCluster(t, 5)
		c.nodes[1].input.HoldsRun = true
		c.nodes[1].core.HandleEvidence(&pb.ClusterEvidence{ClusterId: c.stored.ClusterId, ServerIds: []uint64{6}})
		sendEvidence(c)
		c.advanceTime(2 * olderClusterLifetime)
		c.startNodes(1, 2, 3, 5)
		for _, node := range c.nodes {
			require.Equal(t, []uint64{4}, node.state.Report.EarlierServerIds, source)
		}
		c.advanceTime(ReportTimeout)
		require.NoError(t, c.commitMap(makeAddition(4)))
		c.advanceTime(ReportTimeout)
		require.Empty(t, c.nodes[5].state.Report.EarlierServerIds, source)
	}
}

func TestDecommissionOfEarlierServersDismissesALeftoverWorker(t *testing.T) {
	c := startGrownCluster(t, 5)
	evidence := &pb.ClusterEvidence{ClusterId: 77, ServerIds: []uint64{1, 2, 3, 6, 7}}
	c.nodes[2].core.HandleEvidence(evidence)
	c.advanceTime(ReportTimeout)
	require.ErrorIs(t, c.commitMap(&pb.MembershipChange{DecommissionedIds: []uint64{8}}), ErrNotMember)
	for _, id := range []uint64{6, 7} {
		require.Contains(t, c.nodes[5].state.Report.EarlierServerIds, id)
		require.NoError(t, c.commitMap(&pb.MembershipChange{DecommissionedIds: []uint64{id}}))
		c.advanceTime(ReportTimeout)
	}
	c.startNodes(1, 2, 3, 5)
	c.nodes[2].core.HandleEvidence(evidence)
	c.advanceTime(ReportTimeout)
	for _, node := range c.nodes {
		require.Empty(t, node.state.Report.EarlierServerIds)
	}
	require.Empty(t, listFormerAddresses(c.stored))
}

func TestEvidenceAtAnyEmptyServerPreventsASecondCluster(t *testing.T) {
	c := startCluster(t, 3, 1, 3)
	c.restartEmpty(1, 2, 3)
	c.groups[0], c.stored = &testGroup{}, nil
	c.nodes[3].core.HandleEvidence(&pb.ClusterEvidence{ClusterId: 77, ServerIds: listNodeIDs(4)})
	c.nodes[3].state = c.nodes[3].core.Update(Input{})
	c.advanceTime(stableUptime)
	require.Nil(t, c.nodes[1].core.GetMap())
}
