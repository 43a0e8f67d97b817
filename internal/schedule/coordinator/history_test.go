package coordinator

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// restartShard seals a shard at the given clock and breaks its feed.
func (f *fixture) restartShard(index int, clock world.Step) {
	shard := &f.shards[index]
	shard.clock, shard.isSealed = clock, true
	f.handleEvents(OperationEnded{Operation: shard.following.ID, Err: errors.New("connection reset")})
}

func TestShardIsReopenedOnlyIfItKeptEveryKnownStep(t *testing.T) {
	f := newFixture(t)
	f.shards[0].clock, f.shards[1].clock = 3, 4
	f.startCore()
	f.restartShard(1, 4)
	require.False(t, f.shards[1].isSealed)
	require.NoError(t, f.sent.Rollbacks)

	f.openSession(1) // The next generation waits for its barrier.
	f.restartShard(1, 3)
	require.True(t, f.shards[1].isSealed)
	require.ErrorContains(t, f.sent.Rollbacks, "shard 1 has 3 saved steps, but had 4")
}

func TestARollbackEndsNoSessionAndRepeatsOnlyTheLostStep(t *testing.T) {
	f := newFixture(t)
	f.shards[0].clock, f.shards[1].clock = 3, 4
	f.startCore()
	f.openSession(1)
	running, generation := f.sent.Tasks[0], f.shards[0].generation
	f.sent.Tasks = nil
	f.restartShard(1, 3)
	require.Empty(t, f.sent.Tasks)
	f.echoBarrier(1)
	require.NotEqual(t, generation, f.shards[0].generation)
	require.Empty(t, f.sent.EndedSessions)
	require.Equal(t, []world.AgentStep{{Agent: 1, Step: 4}}, f.listCalledSteps())
	require.Len(t, f.listRechecks(), 1)
	require.Equal(t, running.Call, f.listRechecks()[0].Call)
}

func TestStepsOfAReopenedShardWaitUntilEveryShardListsTheReopening(t *testing.T) {
	f := newFixture(t)
	f.shards[0].clock, f.shards[1].clock = 4, 3
	f.startCore()
	f.holdsReopenings = true
	f.restartShard(1, 4)
	f.handleEvents(f.readFeed(1))
	f.holdsReopenings = false
	require.Len(t, f.heldReopenings, 2)
	for _, proposal := range f.heldReopenings {
		require.EqualValues(t, 3, f.core.runs[runUID].schedule.GetLowestSavedClock())
		f.handleEvents(f.performOperation(proposal))
	}
	require.EqualValues(t, 4, f.core.runs[runUID].schedule.GetLowestSavedClock())
	require.EqualValues(t, 3, f.shards[0].reopenings[0].MinStep)

	f.shards[1].reopeningNumber = 0
	f.restartShard(1, 4)
	require.ErrorContains(t, f.sent.Rollbacks, "shard 1 has lost a reopening")
}

func TestInconsistentCutIsRefusedUntilItIsRewound(t *testing.T) {
	f := newFixture(t)
	f.shards[0].clock, f.shards[1].clock = 5, 3
	f.startCore()
	f.openSession(1, &pb.AnnouncedCall{CallId: 5, RunUid: runUID, Agent: 0, Step: 6})
	require.Equal(t, paused, f.entry.State)
	require.Contains(t, f.entry.Reason, `step 5 of agent "ada" was computed after step 4 of agent "bo"`)
	f.requestState(running)
	require.ErrorContains(t, f.takeReply().Err, "`outstep rewind demo` returns every agent to step 3")

	f.handleEvents(RewindRequested{Run: runUID, DryRun: true})
	require.EqualValues(t, 2, f.takeReply().Rewind.DiscardedSteps)
	require.EqualValues(t, 5, f.shards[0].clock)
	f.handleEvents(RewindRequested{Run: runUID})
	require.NoError(t, f.takeReply().Err)
	require.Empty(t, f.sent.Tasks)

	f.requestState(running)
	require.NoError(t, f.takeReply().Err)
	require.Equal(t, []world.AgentStep{{Agent: 0, Step: 4}, {Agent: 1, Step: 4}}, f.listCalledSteps())
	f.handleEvents(RewindRequested{Run: runUID})
	require.Empty(t, f.takeReply().Rewind.Inconsistency)
}

func TestResumeAcceptsAShardWhoseStepsWerePutBack(t *testing.T) {
	f := newFixture(t)
	f.shards[0].clock, f.shards[1].clock = 5, 3
	f.startCore()
	f.shards[1].clock = 5
	f.requestState(running)
	require.NoError(t, f.takeReply().Err)
	require.Equal(t, running, f.entry.State)
}

func TestLineagesThatChangeBetweenTwoReadsAreNotRefused(t *testing.T) {
	f := newFixture(t)
	f.shards[0].lineages = []*pb.Lineage{parseLineage("12*")}
	f.shards[1].lineages = []*pb.Lineage{parseLineage("1"), parseLineage("12")}
	f.startCore()
	require.Equal(t, running, f.entry.State, f.entry.Reason)

	f.shards[1].lineages = []*pb.Lineage{parseLineage("1")}
	f.startCore()
	require.Contains(t, f.entry.Reason, "shard 0 has steps from a period")
}

func TestRefusalIsSavedOnlyOnceNoEarlierTaskCanStart(t *testing.T) {
	f := newFixture(t)
	f.roster, f.shards[0].clock = &pb.Roster{WorkerIds: []uint64{1}}, 2
	f.startCore()
	f.openSession(1)
	require.Equal(t, running, f.entry.State)
	f.echoBarrier(1)
	require.Equal(t, paused, f.entry.State)
	require.Empty(t, f.sent.Tasks)
}

func TestRewindThatACancelInterruptsFails(t *testing.T) {
	f := newFixture(t)
	f.shards[1].clock = 2
	f.startCore()
	f.holdsCommands = true
	f.handleEvents(RewindRequested{Request: 1, Run: runUID})
	for f.core.catalog.Get(runUID).RewindGeneration == 0 {
		f.applyCommand(&f.shards[0], f.heldCommands[0])
		f.heldCommands = f.heldCommands[1:]
		f.handleEvents(CommandApplied{})
	}
	f.holdsCommands = false
	f.requestState(canceled)
	require.EqualValues(t, 2, f.shards[1].clock)
	require.ErrorContains(t, f.sent.Replies[0].Err, "ended during the rewind")
}

func TestRunThatAShardLacksCannotBeRewound(t *testing.T) {
	f := newFixture(t)
	f.shards[1].clock = -1
	f.startCore()
	f.handleEvents(RewindRequested{Run: runUID})
	require.ErrorContains(t, f.takeReply().Err, "shard 1 lacks the initial states")
}

func TestCompletedRunThatLostStepsIsPaused(t *testing.T) {
	for clock, expectedReason := range map[world.Step]string{lastStep: "", 9: "resume it", 8: "outstep rewind"} {
		f := newFixture(t)
		f.entry.State, f.shards[0].clock, f.shards[1].clock = completed, lastStep, clock
		f.startCore()
		require.Equal(t, clock == lastStep, f.entry.State == completed)
		require.Contains(t, f.entry.Reason, expectedReason)
	}
}

// parseLineage reads a digit as a generation that began at that step, * as its records, and ~ as truncation.
func parseLineage(text string) *pb.Lineage {
	lineage := &pb.Lineage{}
	for _, symbol := range text {
		switch symbol {
		case '~':
			lineage.Truncated = true
		case '*':
			lineage.Generations[len(lineage.Generations)-1].HasRecords = true
		default:
			lineage.Generations = append(lineage.Generations, &pb.Generation{Id: uint64(symbol), MinStep: symbol - '0'})
		}
	}
	return lineage
}

func TestCheckLineages(t *testing.T) {
	const consistent = -1
	for lineages, expectedStep := range map[string]world.Step{
		" ":           consistent,
		"1*2* 12":     consistent,
		"1*23 1*":     consistent, // Interrupted loads.
		"1*2*4 1*3*4": consistent, // A rewind has joined two branches.
		"~3*4* 1*3*4": consistent,
		"1*4* 1*":     4,
		"1*5* 1*3":    3,
		"2* ":         2,
		"~5* 1*":      0,
	} {
		var shards []*pb.Progress
		for text := range strings.SplitSeq(lineages, " ") {
			shards = append(shards, &pb.Progress{MinStep: 9, Lineage: parseLineage(text)})
		}
		if found := CheckLineages(&pb.RunSpec{}, shards); expectedStep == consistent {
			require.Nil(t, found, lineages)
		} else {
			require.Equal(t, expectedStep, found.CommonStep, lineages)
		}
	}
}

func TestResumedFeedReleasesNothingBeforeItShowsItsGeneration(t *testing.T) {
	f := newRegionFixture(t)
	f.startCore(RegionPolicy{})
	f.openSession()
	report := &pb.CallReport{CallId: uint64(f.sent.Tasks[0].Call), Outcome: pb.Outcome_OUTCOME_SUCCEEDED}
	f.handleEvents(MessageReceived{1, &pb.WorkerMessage{Reports: []*pb.CallReport{report}}},
		OperationEnded{Operation: f.following, Err: errors.New("connection reset")})
	f.sent.Tasks, f.latestSteps[0].Step, f.latestSteps[1].Step = nil, 1, 1
	chunk := slices.Clone(f.latestSteps[:2])
	f.handleEvents(StepsReceived{Operation: f.following, Steps: chunk})
	require.Empty(t, f.sent.Tasks, "the records may belong to another branch")

	clear(chunk) // The driver reuses it.
	f.handleEvents(StepsReceived{Operation: f.following, Progress: f.getProgress()})
	require.Len(t, f.sent.Tasks, 1)
	require.Equal(t, world.AgentStep{Step: 2}, f.sent.Tasks[0].AgentStep)
}
