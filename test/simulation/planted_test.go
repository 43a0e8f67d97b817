package simulation

import "slices"

// plantedBug is a replacement in the product's source, relative to internal/.
// violation, unless empty, is a pattern for the check that must report the bug.
type plantedBug struct{ name, file, original, replacement, violation string }

var plantedBugs = slices.Concat(
	plantedCoreBugs, plantedRemoteBugs, plantedVersionBugs, plantedBirthBugs, plantedGuessBugs, plantedInputBugs)

var plantedCoreBugs = []plantedBug{
	{
		"missing messages: unverified inbox", "storage/store/messages.go",
		"reader.passedRanges[prefixMessage]...)", "reader.passedRanges[prefixMessage][:0]...)", "wrong inbox",
	},
	{
		"missing keys: unverified clocks", "storage/store/runcache.go",
		"store.readVerifiedClocks(run)\n", "run.readClocks(store.database)\n", "wrong progress",
	},
	{
		"missing keys: repair without the digest", "storage/store/bucketrepair.go",
		"verified.requiresDigests = repair.state.hasDigest", "", "",
	},
	{"skipped fsync", "storage/raftlog/raftlog.go", "file.SyncData()", "error(nil)", ""},
	{
		"acknowledgment before fsync", "storage/consensus/writer.go",
		"if len(w.writes) > 0 {", "if len(w.writes) > 0 && message.GetTo() == w.self.raftID {", "",
	},
	{"one Raft id for all disks", "storage/consensus/local.go", "1<<62 | r.random.Uint64()>>2", "r.nodeID", ""},
	{
		"quorum recovery from the preferred log", "storage/consensus/recovery.go",
		"greatest.isBefore(last) || last == greatest && isPreferred", "isPreferred", "",
	},
	{
		"messages of an earlier boot", "storage/consensus/session.go",
		"message.FromBoot != peer.boot || message.ToBoot != t.self.bootID ||", "", "",
	},
	{
		"truncation above the durable index", "storage/consensus/core.go",
		"c.applier.flushedIndex", "c.applier.appliedIndex", "",
	},
	{"read before apply", "storage/consensus/reads.go", "<= q.applier.appliedIndex", "<= q.self.commit", ""},
	{
		"acknowledgment of a dropped proposal", "storage/consensus/proposals.go",
		"range q.proposals {\n\t\tproposal.Done(ErrNotLeader)", "range q.proposals {\n\t\tproposal.Done(nil)", "",
	},
	{
		"lost acknowledgment of a checkpoint", "storage/consensus/checkpoint.go",
		"notice.GetIndex())\n\t\tc.self.step(notice)", "notice.GetIndex())", "",
	},
	{
		"no rollback detection", "storage/consensus/watermarks.go",
		"peer.status.BaseSequence < known.sequence", "false", "",
	},
	{
		"off-by-one reach", "schedule/scoreboard/blocker.go",
		"int64(search.clock-step) *", "int64(search.clock-step-1) *", "",
	},
	{
		"off-by-one skew", "schedule/scoreboard/scoreboard.go",
		"board.lowestSavedClock + board.rules.MaxSkew", "board.lowestSavedClock + board.rules.MaxSkew + 1", "",
	},
	{
		"overwritten record", "storage/store/apply.go",
		"if !run.acceptRecord(record) {", "if !run.acceptRecord(record) && false {", "",
	},
	{
		"lease of a lost worker is kept", "schedule/dispatch/worker.go",
		"if lost.state == callDisconnected {", "if false {", "",
	},
	{"no roster wait", "schedule/coordinator/run.go", " && core.haveWorkersAnnounced()", "", "repeated call"},
	{
		"no catch-up wait", "schedule/coordinator/mirror.go",
		"view.progress.GetGeneration() != generation", "mirror.board == nil", "false refusal",
	},
	{
		"no pause barrier", "schedule/coordinator/barrier.go",
		"next.callbacks = append(next.callbacks, callback)", "_ = next; callback()", "late call",
	},
	{"no recheck", "worker/calltable/recheck.go", "requestDigest != call.requestDigest || ", "", "wrong input"},
	{"no seal", "storage/store/fence.go", "fence.openTerm != term", "false", "wrong progress"},
	{
		"no cut check", "schedule/coordinator/mirror.go",
		"mirror.inconsistency = checkCut(", "_ = checkCut(", "continued from an inconsistent cut",
	},
	{
		"no lineage check", "schedule/coordinator/lineage.go",
		"generation.GetHasRecords()", "false", "continued from an inconsistent cut",
	},
	{
		"no check of reopenings", "schedule/coordinator/lineage.go",
		"found.addLostReopenings(generation, shards)", "", "continued from an inconsistent cut",
	},
	{
		"no reservation", "schedule/dispatch/spending.go",
		" && run.ledger.CountReservedCalls() != 0", "", "underreported calls",
	},
	{
		"update that removes the budget", "schedule/coordinator/submission.go",
		"SetModel(entry.GetSpec().GetModel())", "SetModel(&pb.Model{})", "exceeded budget",
	},
	{
		"requeue before the feed is current", "schedule/coordinator/lost.go",
		"check.savedStepCount <= feed.savedStepCount", "true", "repeated call",
	},
	{
		"no recheck of an unsaved result", "schedule/dispatch/lost.go",
		"if call.wasUnsavedAtScan {", "if false {", "no progress",
	},
	{
		"refusal of an interrupted load", "schedule/coordinator/lineage.go",
		"generation.GetHasRecords()", "true", "false refusal",
	},
	{
		"deletion of ended runs at a failover", "schedule/coordinator/core.go",
		"case !entry.IsVisible():", "case !entry.IsActive():", "false deletion",
	},
	{
		"lost reply", "schedule/coordinator/lifecycle.go",
		"if !isChange {", "if err != nil {", "no progress: a request has no reply",
	},
	{
		"last step: shards are not extended", "storage/store/fence.go",
		"lastStep > run.lastStep", "lastStep < 0", "",
	},
	{
		"last step: a failover forgets the pause step", "schedule/coordinator/mirror.go",
		"load.PauseStep > 0", "false", "passed pause step",
	},
	{
		"last step: pause step below a call in flight", "schedule/coordinator/pausestep.go",
		"FindHighestStartedStep()", "GetHighestClock()", "passed pause step",
	},
	{
		"idle: no wake by a public value", "schedule/scoreboard/idle.go",
		"board.hasNewPublic(neighbor.Agent, current.step)", "false", "missed wake",
	},
	{
		"idle: no wake by an arrival", "schedule/scoreboard/idle.go",
		"!board.isNeighbor(&previousView, neighbor.Agent)", "false", "missed wake",
	},
	{"idle: no wake by max_neighbors", "schedule/scoreboard/idle.go", "MaxNeighbors == 0", "Width > 0", "missed wake"},
	{
		"idle: no wait for a save", "schedule/scoreboard/check.go",
		"requestInput(current); unsaved != noAgent", "requestInput(current); false", "unsaved input",
	},
	{
		"idle: predicted step", "schedule/dispatch/prediction.go",
		"run.board.IsIdle(agent)", "false", "call of an idle step",
	},
	{"idle: prediction past the skew", "schedule/dispatch/prediction.go", "LowestSavedClock", "LowestClock", "skew"},
	{
		"idle: sleep past the skew", "schedule/scoreboard/idle.go",
		"board.getStepLimit()", "board.lastStep, board.getThrottledClock()+1", "skew",
	},
	{
		"idle: span without its path", "schedule/coordinator/spans.go",
		"buffer = world.AppendRecord(", "span.Idle.Path = nil\nbuffer = world.AppendRecord(", "wrong idle step",
	},
	{
		"idle: never settled", "schedule/scoreboard/check.go",
		"|| board.hasDueChecks()", "|| board.GetLowestClock() != board.GetLowestSavedClock()", "busy loop",
	},
	{
		"idle: unchecked delta", "world/delta/delta.go",
		"world.ComputeDigest(buffer[start:]) != script.digest", "start < 0", "wrong input",
	},
	{
		"membership: promotion of a lagging learner", "storage/consensus/reconfigure.go",
		"case member.health == memberCurrent && !member.isDamaged:", "default:", "early promotion",
	},
	{
		"membership: removal without a replacement", "storage/consensus/reconfigure.go",
		"voterCount > desiredCount ||", "voterCount > 2 ||", "small quorum",
	},
	{
		"membership: learner that counts as a voter", "storage/consensus/configuration.go",
		"raftpb.ConfChangeAddLearnerNode", "raftpb.ConfChangeAddNode", "commit without a quorum",
	},
	{
		"membership: deletion on the word of the map", "storage/consensus/core.go",
		"case c.memberView.isObsolete():",
		"case c.self.placement.isKnown() && !c.self.placement.includes(c.self.nodeID):",
		"early deletion",
	},
	{
		"membership: leader that never leaves", "storage/consensus/reconfigure.go",
		"r.handover.handOverToDesiredNode()", "", "no progress",
	},
	{
		"membership: removed Raft id is kept", "storage/consensus/core.go",
		"case c.memberView.isRaftIDRemoved():", "case false:", "no progress",
	},
	{
		"membership: commit of a change only from a leader", "storage/consensus/messages.go",
		"c.learnCommittedChange(status.Configuration)", "", "",
	},
	{
		"membership: quorum recovery without silent members", "storage/consensus/recovery.go",
		"|| !isAbandoned", "|| false && !isAbandoned", "",
	},
	{
		"membership: second creation of a shard", "storage/placement/assignment.go",
		"hasAllReports && !hasExisted", "true || hasAllReports && !hasExisted", "",
	},
	{
		"membership: no answer from a former member", "storage/placement/assignment.go",
		" || c.isAwaited(index)", "", "no progress",
	},
	{
		"membership: server removed before its replicas", "storage/placement/planner.go",
		" && !p.mayNeedServer(server.Id)", "", "early removal",
	},
	{
		"membership: server removed on the word of the map", "storage/placement/planner.go",
		" || slices.Contains(route.Replicas, id)", "", "early removal",
	},
	{
		"membership: quorum recovery without a silent holder", "storage/placement/holders.go",
		"report != nil && !hasReplica", "!hasReplica", "lost entry",
	},
	{
		"recovery: no command is needed", "storage/consensus/majority.go",
		`case missingLogs != "":`, "case false:", "lost majority",
	},
	{
		"recovery: a copy is an original", "storage/raftlog/raftlog.go",
		"retired.IsCopied = true", "retired.IsCopied = false", "lost majority",
	},
	{
		"recovery: a copy is a lost log", "storage/raftlog/raftlog.go",
		"clearRaftID(l.state, true)", "clearRaftID(l.state, false)", "no progress",
	},
	{
		"membership: no healing", "storage/placement/planner.go",
		" p.healShard,", "", "no progress",
	},
	{
		"membership: no answer from an uncommitted learner", "storage/placement/report.go",
		"Replicas: replica.Members", "Replicas: sortUnion(replica.Voters, replica.Learners)", "no progress",
	},
	{
		"regions: halo without the skew", "schedule/scoreboard/partition.go",
		"int64(board.rules.MaxSkew+2)*board.rules.MaxSpeed", "board.rules.MaxSpeed", "",
	},
	{
		"regions: no transfer on entry", "schedule/scoreboard/delegation.go",
		"if index < first || index > last {", "if false {", "refused update",
	},
	{
		"regions: no save at the lowest clock", "schedule/scoreboard/saves.go",
		"board.dueClock++", "", "stalled regions",
	},
	{
		"regions: repeated span", "schedule/coordinator/spans.go",
		"last.Step <= values.agents[last.Agent].queuedClock", "false", "empty batch",
	},
	{
		"regions: release of a saved step", "schedule/scoreboard/delegation.go",
		"&& status.clock == clock", "&& status.clock >= clock", "",
	},
	{
		"regions: copy of unsaved steps", "schedule/scoreboard/delegation.go",
		"if board.unsavedStepCount > 0 {", "if false {", "",
	},
	{
		"regions: rebuild without the archive", "schedule/scoreboard/rebuild.go",
		"board.agents[agent].archivedStep = board.firstStep - 1", "", "",
	},
	{
		"regions: no revocation at a pause step", "schedule/coordinator/pausestep.go",
		`core.revokeRegions(run, "the last step has changed")`, "", "",
	},
	{
		"corruption: damage taken for an interrupted write", "storage/raftlog/end.go",
		"l.end.serial, l.end.frameChecksum = l.lastSerial, l.lastChecksum",
		"defer func() { l.end.serial, l.end.frameChecksum = l.lastSerial, l.lastChecksum }()", "forgotten promise",
	},
	{
		"corruption: salvaged log that keeps its Raft id", "storage/raftlog/salvage.go",
		"recoverState(frames, maxSerial)", "recoverState(frames, 0)\nl.matchesEnd = true", "forgotten promise",
	},
	{
		"corruption: damaged segment that stays", "storage/consensus/damage.go",
		"c.applier.requestFlush()", "", "no progress",
	},
}
