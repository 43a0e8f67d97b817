package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// delayLeaderWrites lets the leader's disk complete its writes only every 900 ms, which is too fast for a suspension.
// It reports whether another replica leads within 2 s.
func (group *scriptedGroup) delayLeaderWrites() bool {
	leader := group.findLeader()
	startTick, proposalTick := leader.self.tick, -1
	defer func() { leader.isDiskStalled = false }()
	leader.isDiskStalled = true
	return group.runUntil(2*ticksPerSecond, func() bool {
		if tick := leader.self.tick; tick != proposalTick {
			proposalTick, leader.isDiskStalled = tick, (tick-startTick+1)%(ticksPerSecond*9/10) != 0
			leader.proposeRecord()
		}
		return group.findLeader() != nil && group.findLeader() != leader
	})
}

func TestVerySlowLeadersInTurnHandOverButDoNotOscillate(t *testing.T) {
	group := startScriptedGroup(t, 1, 2, 3)
	group.hasClock = true
	handoverCount := 0
	for ; handoverCount < 10 && group.delayLeaderWrites(); handoverCount++ {
		require.True(t, group.commitEntry())
	}
	require.GreaterOrEqual(t, handoverCount, 4)
	require.LessOrEqual(t, handoverCount, 5)
}

func TestSlowLeaderHandsOverBeforeItHasAppliedAConfigurationChange(t *testing.T) {
	group := startScriptedGroup(t, 1, 2, 3)
	group.hasClock = true
	leader := group.findLeader()
	group.startEmpty(4)
	group.setPlacement(Placement{Nodes: []uint64{1, 2, 4}})
	leader.isDiskStalled = true
	require.True(t, group.runUntil(2*ticksPerSecond, group.replicas[2].isLeading))
	require.Len(t, leader.self.log.getLastConfiguration().Members, 4)
	leader.isDiskStalled = false
	group.requireSettled()
}

func TestLeaderHandsOverOnlyIfItsBusyCPUDoesNotExplainTheDelay(t *testing.T) {
	group := startScriptedGroup(t, 1, 2, 3)
	group.hasClock = true
	group.findLeader().SetSchedulingDelay(250 * time.Millisecond)
	require.False(t, group.delayLeaderWrites())
	group.findLeader().SetSchedulingDelay(20 * time.Millisecond)
	require.True(t, group.delayLeaderWrites())
}

func TestLeaderWithoutALinkToTheTargetOfAMoveHandsOverUntilTheMoveEnds(t *testing.T) {
	group := startScriptedGroup(t, 1, 2, 3)
	group.startEmpty(4)
	for _, replica := range group.listRunning() {
		replica.handover.isRebalancing = true
	}
	group.cutLinks([2]uint64{1, 4})
	group.replicas[4].isDiskStalled = true
	group.setPlacement(Placement{Nodes: []uint64{1, 2, 4}, UnlinkedNodes: []uint64{1}})
	require.True(t, group.runUntil(2*rebalanceTimeoutTicks, group.replicas[2].isLeading))
	require.False(t, group.runUntil(3*rebalanceTimeoutTicks, group.replicas[1].isLeading))
	group.replicas[4].isDiskStalled = false
	group.requireSettled()
}

func TestLeaderDoesNotHandOverToAPreferredReplicaThatReachesNoQuorum(t *testing.T) {
	group := startScriptedGroup(t, 1, 2, 3, 4, 5)
	for _, replica := range group.listRunning() {
		replica.handover.isRebalancing = true
	}
	group.cutLinks([2]uint64{2, 3}, [2]uint64{2, 4}, [2]uint64{2, 5})
	group.setPlacement(Placement{Nodes: []uint64{2, 1, 3, 4, 5}})
	require.False(t, group.runUntil(3*rebalanceTimeoutTicks, func() bool { return !group.replicas[1].isLeading() }))
	group.cutLinks()
	require.True(t, group.runUntil(2*rebalanceTimeoutTicks, group.replicas[2].isLeading))
}
