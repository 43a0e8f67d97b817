package simulation

import "testing"

// plantedStorageBugs need an order of events that only a scripted test produces. file is relative to internal/storage/.
var plantedStorageBugs = []scriptedBug{
	{
		"recovery that skips shards with leaders", "placement/recovery.go", "2*len(listLostNodes(next, shard))", "0",
		"outstep/internal/storage/placement", "TestCore_RecoverCluster_CoversAShardWithALeaderThatMovesToLostServers",
	},
	{
		"recovery that trusts routes", "placement/recovery.go", "2*len(followerIDs) <= voterCount", "voterCount < 0",
		"outstep/internal/storage/placement", "TestCore_RecoverCluster_WaitsForALeaderWhoseFollowersAreEmpty",
	},
	{
		"quorum recovery that ignores the peers' terms", "consensus/recovery.go",
		"max(term, peer.status.Term)", "max(term, 0*peer.status.Term)",
		"outstep/internal/storage/consensus", "TestEpochEntryHasATermAboveThoseOfAllParticipants",
	},
	{
		"Raft id that survives an unreadable sector", "raftlog/salvage.go",
		"state.RaftId, state.LegacyIsVoter, state.Vote = 0, false, 0", "",
		"outstep/internal/storage/raftlog", "TestOpen_KeepsTheEntriesAroundAnUnreadableSectorAndRetiresTheRaftID",
	},
	{
		"frames that only their serials link", "raftlog/frame.go",
		" && (f.previousChecksum == checksum || f.previousChecksum == 0)", "",
		"outstep/internal/storage/raftlog", "TestOpen_TrustsNoSegmentOfAnAbandonedHistory",
	},
	{
		"no suspension", "consensus/core.go", "c.updateSuspension()", "",
		".", "TestHungDisk_EachOfSeveralLeadersInTurnIsReplaced",
	},
	{
		"suspension without a quorum of others", "consensus/suspension.go",
		" && hasQuorum(c.memberView.newest, c.isHealthyPeer)", "",
		".", "TestHungDisk_VerySlowDiskKeepsVotingWhileTheQuorumNeedsIt",
	},
	{
		"suspension of a disk that has returned", "consensus/suspension.go",
		"DiskRecovering && self.isSuspended", "DiskRecovering",
		".", "TestHungDisk_CommonDelayCausesNoElectionAndNoMove",
	},
	{
		"fetch that waits for a hung source", "consensus/core.go", "c.cancelBlockedFetch()", "",
		".", "TestHungDisk_LearnerLeavesAHungCheckpointSource",
	},
	{
		"hung disk that counts as up", "placement/liveness.go", " && !c.hasHungDisk(server.Id)", "",
		".", "TestHungDisk_MoveCompletesWithoutAnyServerFromAnyStage",
	},
	{
		"removal that waits for a hung disk", "placement/planner.go", " && p.core.isUp(server.Id)", "",
		".", "TestHungDisk_LearnerLeavesAHungCheckpointSource",
	},
	{
		"downtime without a quorum of disks", "placement/liveness.go", "hungCount++", "",
		".", "TestHungDisk_CommonDelayCausesNoElectionAndNoMove",
	},
}

func TestPlantedStorageBugsAreCaught(t *testing.T) {
	requireBugsFailTheirTests(t, "storage/", "", plantedStorageBugs)
}
