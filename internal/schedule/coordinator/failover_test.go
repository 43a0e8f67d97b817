package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/schedule/dispatch"
	"outstep/internal/world"
)

func TestWorkerGetsNoTaskBeforeTheRosterListsIt(t *testing.T) {
	f := newFixture(t)
	f.startCore()
	f.holdsCommands = true
	f.openSession(1)
	require.Zero(t, f.core.GetStatistics().WorkerCount)
	require.Empty(t, f.sent.Tasks)

	f.holdsCommands = false
	f.handleEvents()
	require.Equal(t, []uint64{1}, f.roster.WorkerIds)
	require.Len(t, f.sent.Tasks, 2)
}

func TestRosterKeepsAWorkerWhileItMayReconnect(t *testing.T) {
	f := newFixture(t)
	f.startCore()
	f.openSession(1)
	f.handleEvents(SessionClosed{Session: 1})
	f.advanceTime(SessionTimeout - 1)
	require.Equal(t, []uint64{1}, f.roster.WorkerIds)
	f.advanceTime(1)
	require.Empty(t, f.roster.WorkerIds)
}

func TestNewerSessionReplacesTheOlder(t *testing.T) {
	f := newFixture(t)
	f.startCore()
	f.openSession(1)
	f.handleEvents(SessionOpened{2, &pb.WorkerMessage{Announcement: &pb.Announcement{WorkerId: 1}}})
	f.handleEvents(SessionClosed{Session: 1})
	f.advanceTime(time.Minute)
	require.Equal(t, []EndedSession{{Session: 1}}, f.sent.EndedSessions)
	require.Equal(t, []uint64{1}, f.roster.WorkerIds)

	f.handleEvents(MessageReceived{2, &pb.WorkerMessage{Draining: true}})
	f.advanceTime(0)
	require.Contains(t, f.sent.EndedSessions, EndedSession{Session: 2, IsDrained: true})
	require.Empty(t, f.roster.WorkerIds)
}

func TestNoCallStartsUntilEveryListedWorkerHasAnnounced(t *testing.T) {
	f := newFixture(t)
	f.roster = &pb.Roster{WorkerIds: []uint64{1, 2}}
	f.startCore()
	f.openSession(1)
	f.advanceTime(SessionTimeout - 1)
	require.Empty(t, f.sent.Tasks)

	f.openSession(2, &pb.AnnouncedCall{CallId: 5, RunUid: runUID, Agent: 0, Step: 1})
	require.Equal(t, []world.AgentStep{{Agent: 1, Step: 1}}, f.listCalledSteps())
}

func TestWorkersAreAwaitedWhileOthersKeepAnnouncing(t *testing.T) {
	f := newFixture(t)
	f.roster = &pb.Roster{WorkerIds: []uint64{1, 2, 3, 4}}
	f.startCore()
	for worker := range uint64(3) {
		f.advanceTime(SessionTimeout - 1)
		f.openSession(1 + worker)
	}
	f.advanceTime(SessionTimeout - 1)
	f.openSession(5) // The previous coordinator did not list it.
	require.Empty(t, f.sent.Tasks)
	f.advanceTime(1)
	require.Len(t, f.sent.Tasks, 2)
}

func TestCrashedWorkerDelaysNoCall(t *testing.T) {
	f := newFixture(t)
	f.roster = &pb.Roster{WorkerIds: []uint64{1, 2}}
	f.startCore()
	f.openSession(1)
	require.Equal(t, []uint64{2}, f.core.ListAwaitedWorkers())

	f.handleEvents(WorkersCrashed{IDs: []uint64{1, 2}}) // Worker 1 has returned since the servers were asked.
	f.advanceTime(0)
	require.ElementsMatch(t, listBothSteps(1), f.listCalledSteps())
	f.advanceTime(SessionTimeout)
	require.Equal(t, []uint64{1}, f.roster.WorkerIds)
}

func TestOutdatedCrashReportLeavesAWorkerItsReconnectTimeout(t *testing.T) {
	f := newFixture(t)
	f.roster = &pb.Roster{WorkerIds: []uint64{1}}
	f.startCore()
	f.openSession(1)
	f.handleEvents(SessionClosed{Session: 1}, WorkersCrashed{IDs: []uint64{1}})
	f.advanceTime(0)
	require.Equal(t, []uint64{1}, f.roster.WorkerIds)
}

func TestAbsentWorkerDelaysCallsButNotRechecks(t *testing.T) {
	f := newFixture(t)
	f.roster = &pb.Roster{WorkerIds: []uint64{1, 2}}
	f.startCore()
	f.openSession(1, &pb.AnnouncedCall{CallId: 5, RunUid: runUID, Agent: 0, Step: 1, Finished: true})
	require.Len(t, f.sent.Tasks, 1)
	require.True(t, f.sent.Tasks[0].Recheck)
	require.Equal(t, f.shards[0].generation, f.sent.Tasks[0].Generation)

	f.advanceTime(SessionTimeout)
	require.Equal(t, []world.AgentStep{{Agent: 1, Step: 1}}, f.listCalledSteps())
	require.Equal(t, []uint64{1}, f.roster.WorkerIds)
}

func TestNoCallStartsUntilEveryFeedHasCaughtUp(t *testing.T) {
	f := newFixture(t)
	f.shards[1] = fakeShard{clock: 1, isSilent: true}
	f.startCore()
	f.openSession(1)
	f.handleEvents(f.loadMirror())
	require.Empty(t, f.sent.Tasks)

	f.shards[1].isSilent = false
	f.handleEvents(f.loadMirror())
	require.Equal(t, []world.AgentStep{{Agent: 0, Step: 1}}, f.listCalledSteps())
}

func TestDeposedCoordinatorOpensNoOtherShard(t *testing.T) {
	f := newFixture(t)
	f.holdsCommands = true
	f.startCore()
	require.NotEmpty(t, f.heldCommands)
	require.Zero(t, f.shards[1].generation)
}

func TestInterruptedSubmissionOrDeletionIsRemoved(t *testing.T) {
	for _, state := range []pb.RunState{pb.RunState_RUN_STATE_STAGING, pb.RunState_RUN_STATE_DELETING} {
		f := newFixture(t)
		f.entry.State = state
		f.startCore()
		require.Equal(t, [2]fakeShard{{clock: -1}, {clock: -1}}, f.shards)
	}
}

func TestOvertakenAnnouncementDoesNotEndTheWaitForItsWorker(t *testing.T) {
	f := newFixture(t)
	f.roster = &pb.Roster{WorkerIds: []uint64{1, 2}}
	f.roster.WorkerLists = []*pb.WorkerList{{Id: 9, WorkerIds: []uint64{1}, SessionNumbers: []uint64{4}}}
	f.entry.Ledger = &pb.Ledger{WorkerListId: 9, AccountSums: make([]int64, 64)}
	f.startCore()
	f.openSession(2)
	f.reconnectWorker(3)
	f.advanceTime(SessionTimeout - 1)
	require.Empty(t, f.sent.Tasks)
	require.Equal(t, []EndedSession{{Session: 3}}, f.sent.EndedSessions)
}

func TestAcknowledgedStepIsNotRepeatedWhileItsFeedLags(t *testing.T) {
	for _, isRolledBack := range []bool{false, true} {
		f := newFixture(t)
		f.startCore()
		f.openSession(1)
		f.sent.Tasks, f.shards[1].clock = nil, 1
		f.reconnectWorker(2)
		f.advanceTime(time.Second)
		expected := []world.AgentStep{{Agent: 0, Step: 1}}
		require.Equal(t, expected, f.listCalledSteps())

		if isRolledBack {
			f.shards[1].clock, expected = 0, append(expected, world.AgentStep{Agent: 1, Step: 1})
		}
		f.handleEvents(f.readFeed(1))
		require.Equal(t, expected, f.listCalledSteps())
	}
}

func TestDrainedWorkerStaysListedWhileItsBlockedResultHasALease(t *testing.T) {
	f := newFixture(t)
	f.startCore()
	f.openSession(1, &pb.AnnouncedCall{CallId: 5, RunUid: runUID, Step: 6, Finished: true})
	message := &pb.WorkerMessage{Draining: true}
	for _, task := range f.sent.Tasks {
		report := &pb.CallReport{CallId: uint64(task.Call), Outcome: pb.Outcome_OUTCOME_CANCELED}
		message.Reports = append(message.Reports, report)
	}
	f.handleEvents(MessageReceived{1, message})
	require.Equal(t, []EndedSession{{Session: 1, IsDrained: true}}, f.sent.EndedSessions)
	f.advanceTime(dispatch.MaxReconnectTimeout - 1)
	require.Equal(t, []uint64{1}, f.roster.WorkerIds)
	f.advanceTime(1)
	require.Empty(t, f.roster.WorkerIds)
}
