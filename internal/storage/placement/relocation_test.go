package placement

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
)

func TestARelocatedRecoveryStopsARemovedServerOnlyWithoutTheOriginals(t *testing.T) {
	c := startCluster(t, 5, 1, 5)
	original := c.nodes[3].core
	addresses := map[uint64]string{1: "copy-1:7000", 2: "copy-2:7000"}
	c.stopNodes(1, 2, 3, 4, 5)
	c.nodes[1].config.Addresses, c.nodes[2].config.Addresses = addresses, addresses
	c.startNodes(1, 2)
	c.advanceTime(stableUptime)
	require.Equal(t, addresses, c.nodes[1].state.Addresses)

	_, err := c.nodes[1].core.RecoverCluster(&pb.RecoveryRequest{LostIds: []uint64{3, 4, 5}})
	require.NoError(t, err)
	c.groups[0].voters = []uint64{1, 2}
	c.advanceTime(stableUptime)
	require.Equal(t, addresses[1], findServer(c.stored, 1).Address)
	for id := range addresses {
		require.Equal(t, addresses, c.nodes[id].state.Addresses)
		require.Equal(t, listAddresses(3, 4, 5), c.nodes[id].state.RemovedAddresses)
	}

	c.startNodes(3)
	for _, core := range []*Core{original, c.nodes[3].core} {
		core.HandleRemovalNotice(1, c.nodes[1].state.Report)
		state := core.Update(Input{})
		require.NoError(t, state.Err)
		require.Zero(t, state.Report.Map.RecoveryCount)
		require.Equal(t, core == original, state.Refusal == nil)
	}
	original.ForgetReport(1)
	original.ForgetReport(2)
	original.ForgetReport(4)
	original.ForgetReport(5)
	require.NoError(t, original.Update(Input{}).Refusal)
	c.stopNodes(1, 2)
	c.advanceTime(2*originalTimeout + UpdateInterval)
	c.startNodes(3)
	require.ErrorContains(t, c.nodes[3].state.Refusal, "servers [1 2]")
	c.createNode(1)
	c.startNodes(1)
	c.advanceTime(ReportTimeout)
	require.NoError(t, c.nodes[3].state.Refusal)
}

func TestAMovedServerContactsTheMembersThatItsPeersOmit(t *testing.T) {
	c := startCluster(t, 4, 1, 3)
	c.nodes[1].config.Addresses = listAddresses(2, 3)
	c.nodes[1].config.Addresses[1] = "moved:7000"
	c.startNodes(1)
	require.Contains(t, c.nodes[1].state.Addresses, uint64(4))
}

func TestAServerThatWasAddedToACopyCannotRemoveOneOfTheOriginal(t *testing.T) {
	c := startCluster(t, 3, 1, 3)
	original := c.nodes[3].core
	addresses := map[uint64]string{1: "copy-1:7000", 2: "copy-2:7000", 3: "copy-3:7000"}
	c.stopNodes(1, 2, 3)
	c.nodes[1].config.Addresses, c.nodes[2].config.Addresses = addresses, addresses
	c.groups[0].voters = []uint64{3} // Copies do not vote.
	c.setWaitingLog(1, 9)
	c.startNodes(1, 2)
	c.advanceTime(stableUptime)
	_, err := c.nodes[1].core.RecoverCluster(&pb.RecoveryRequest{LostIds: []uint64{3}})
	require.NoError(t, err)
	c.advanceTime(UpdateInterval)
	original.HandleRemovalNotice(4, c.nodes[1].state.Report)
	require.NoError(t, original.Update(Input{}).Err)
}

func TestACopyOfAGrownClusterDialsOnlyReportedAddressesEvenOnceItHasALeader(t *testing.T) {
	c := startCluster(t, 3, 1, 3)
	c.addNodes(4, 5)
	c.advanceTime(stableUptime)
	c.stopNodes(1, 2, 3, 4, 5)
	initialServers := map[uint64]string{1: "copy-1:7000", 2: "copy-2:7000", 3: "copy-3:7000"}
	expected := maps.Clone(initialServers)
	expected[4] = "copy-4:7000"
	for id := range initialServers {
		c.nodes[id].config.Addresses = initialServers
	}
	c.nodes[4].config.Addresses = expected
	c.startNodes(1, 2, 3, 4)
	for range 20 {
		c.advanceTime(UpdateInterval)
		require.Subset(t, expected, c.nodes[1].state.Addresses)
	}
	require.Equal(t, expected, c.nodes[1].state.Addresses)

	require.NoError(t, c.commitMap(makeAddition(5)))
	c.advanceTime(UpdateInterval)
	require.Contains(t, c.nodes[1].state.Addresses, uint64(5))
}

func TestACopyOfAnInitialServerWhosePeersWereRemovedDialsNoOriginal(t *testing.T) {
	c := startCluster(t, 3, 1, 3)
	c.addNodes(4, 5)
	require.NoError(t, c.commitMap(&pb.MembershipChange{DecommissionedIds: []uint64{2, 3}}))
	c.advanceTime(time.Minute)
	require.Len(t, listMembers(c.stored), 3)
	c.nodes[1].config.Addresses = map[uint64]string{1: "copy-1:7000", 2: "copy-2:7000", 3: "copy-3:7000"}
	c.startNodes(1)
	require.Equal(t, map[uint64]string{1: "copy-1:7000"}, c.nodes[1].state.Addresses)
}

func TestARelocatedRecoveryOfARunningServerIsRefusedInAReportToo(t *testing.T) {
	c := startCluster(t, 3, 1, 3)
	recovered := newSuccessor(c.stored)
	recovered.RecoveryCount++
	recovered.Servers[2].State, recovered.Servers[2].MayServeOriginal = pb.ServerState_SERVER_STATE_REMOVED, true
	require.ErrorIs(t, c.nodes[2].core.HandleReport(1, &pb.NodeReport{Map: recovered}), ErrOtherCluster)
	require.Zero(t, c.nodes[2].core.GetMap().RecoveryCount)
}

func TestAServerWhoseAddressWasClearedStillGetsItsRemovalNotice(t *testing.T) {
	c := startCluster(t, 4, 1, 3)
	c.stopNodes(1, 2, 3, 4)
	moved := map[uint64]string{1: "moved-1:7000", 2: "moved-2:7000", 3: "moved-3:7000"}
	for id := range moved {
		c.nodes[id].config.Addresses = moved
	}
	c.startNodes(1, 2, 3)
	c.advanceTime(stableUptime)
	require.NoError(t, c.commitMap(&pb.MembershipChange{DecommissionedIds: []uint64{4}}))
	c.advanceTime(stableUptime)
	require.Equal(t, listAddresses(4), c.nodes[1].state.RemovedAddresses)

	c.startNodes(4)
	c.nodes[4].core.HandleRemovalNotice(1, c.nodes[1].state.Report)
	state := c.nodes[4].core.Update(Input{})
	require.NoError(t, state.Err)
	require.Error(t, state.Refusal)
}

func TestACopyWithALeaderKeepsNoAddressOfAServerThatItsPeersHaveElsewhere(t *testing.T) {
	c := startCluster(t, 3, 1, 3)
	c.stopNodes(1, 2, 3)
	addresses := map[uint64]string{1: "copy-1:7000", 2: "copy-2:7000", 3: "copy-3:7000"}
	c.nodes[1].config.Addresses, c.nodes[2].config.Addresses = addresses, addresses
	c.startNodes(1, 2)
	c.advanceTime(stableUptime)
	c.config.Addresses = map[uint64]string{1: addresses[1], 2: addresses[2]}
	c.addNodes(4)
	c.advanceTime(stableUptime)
	require.NotContains(t, c.nodes[4].state.Addresses, uint64(3))
}

// recoverOnMovedServers moves servers 1 and 2 of five, and removes the others. Only server 1 has the new map so far.
func recoverOnMovedServers(t *testing.T) *testCluster {
	c := startCluster(t, 5, 1, 5)
	c.stopNodes(1, 2, 3, 4, 5)
	addresses := map[uint64]string{1: "moved-1:7000", 2: "moved-2:7000"}
	c.nodes[1].config.Addresses, c.nodes[2].config.Addresses = addresses, maps.Clone(addresses)
	c.startNodes(1, 2)
	c.advanceTime(stableUptime)
	_, err := c.nodes[1].core.RecoverCluster(&pb.RecoveryRequest{LostIds: []uint64{3, 4, 5}})
	require.NoError(t, err)
	c.nodes[1].state = c.nodes[1].core.Update(Input{})
	return c
}

func (c *testCluster) sendRemovalNotices(senderID, recipientID uint64, duration time.Duration) {
	for range duration / UpdateInterval {
		c.nodes[recipientID].core.HandleRemovalNotice(senderID, c.nodes[senderID].state.Report)
		c.advanceTime(UpdateInterval)
	}
}

func TestASurvivorThatMissedARelocatedRecoveryIsNotTakenForAnOriginal(t *testing.T) {
	c := recoverOnMovedServers(t)
	c.isCut = func(from, to uint64) bool { return from == 1 || to == 1 }
	maps.Copy(c.nodes[2].config.Addresses, listAddresses(3))
	c.nodes[3].config.Addresses[2] = "moved-2:7000"
	c.startNodes(2, 3)
	c.advanceTime(ReportTimeout)
	c.sendRemovalNotices(1, 3, ReportTimeout)
	assert.Error(t, c.nodes[3].state.Refusal)

	c.startNodes(3)
	c.advanceTime(ReportTimeout)
	c.sendRemovalNotices(1, 3, ReportTimeout)
	assert.Error(t, c.nodes[3].state.Refusal, "after a restart")

	require.NoError(t, c.nodes[2].core.HandleReport(1, c.nodes[1].state.Report))
	require.EqualValues(t, 1, c.nodes[2].core.GetMap().RecoveryCount)
}

func TestAServerThatMovedSurvivorsRemovedExitsButCanStartAgain(t *testing.T) {
	c := recoverOnMovedServers(t)
	c.startNodes(3)
	c.sendRemovalNotices(1, 3, 10*time.Second)
	require.ErrorIs(t, c.nodes[3].state.Err, ErrRemoved)

	c.stopNodes(1, 2)
	c.startNodes(3)
	c.advanceTime(time.Minute)
	require.NoError(t, c.nodes[3].state.Err)
	require.Error(t, c.nodes[3].state.Refusal)
}

func TestTheProofOfACopyOutlastsARestartButNotAnotherRecovery(t *testing.T) {
	c := startCluster(t, 5, 1, 5)
	recoverCopy := func() *pb.NodeReport {
		copied := &testCluster{t: t, nodes: map[uint64]*testNode{3: {}, 4: {}, 5: {}}, isCut: c.isCut}
		copied.groups = []*testGroup{{voters: listNodeIDs(5)}}
		for _, id := range listNodeIDs(2) {
			copied.nodes[id] = new(*c.nodes[id])
			copied.nodes[id].config.Addresses = map[uint64]string{1: "copy-1:7000", 2: "copy-2:7000"}
			copied.startNodes(id)
		}
		copied.advanceTime(stableUptime)
		_, err := copied.nodes[1].core.RecoverCluster(&pb.RecoveryRequest{LostIds: []uint64{3, 4, 5}})
		require.NoError(t, err)
		return copied.nodes[1].core.Update(Input{}).Report
	}
	sendNotice := func(notice *pb.NodeReport) (refusal error) {
		c.nodes[3].core.HandleRemovalNotice(1, notice)
		c.advanceTime(ReportTimeout)
		return c.nodes[3].state.Refusal
	}
	notice := recoverCopy()
	require.NoError(t, sendNotice(notice))
	c.stopNodes(1, 2)
	c.startNodes(3, 4, 5)
	require.NoError(t, sendNotice(notice))
	require.Error(t, sendNotice(recoverCopy()))
}
