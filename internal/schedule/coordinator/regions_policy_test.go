package coordinator

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/world"
)

func TestRegionsAreCreatedAtMinStepRate(t *testing.T) {
	f := newRegionFixture(t)
	f.startCore(rowPolicy)
	f.runInterval(rowAgentCount - 1)
	f.runInterval(rowAgentCount - 1)
	require.Empty(t, f.updates)
	f.runInterval(rowAgentCount)
	require.Nil(t, f.updates[0].Update.Config.Spec.Model)
	require.Equal(t, []uint64{2, 3, 2, 3}, f.takeCreatedNodes())
}

func TestRegionCountFollowsMinAgentCount(t *testing.T) {
	for minAgentCount, expectedCount := range map[int]int{1: minRegionCount, 10: 3, 16: 2, 17: 0} {
		f, policy := newRegionFixture(t), rowPolicy
		policy.MinAgentCount = minAgentCount
		f.startCore(policy)
		f.runInterval(rowAgentCount)
		require.Len(t, f.takeCreatedNodes(), expectedCount, "MinAgentCount %d", minAgentCount)
	}
}

func TestRegionsPreferServersWithoutShardZero(t *testing.T) {
	replicas := []uint64{1, 2, 3}
	require.Equal(t, []uint64{4, 6, 1, 3}, listRegionNodes(buildDisksMeasured(2, replicas, 1, 2, 3, 4, 6)))
	require.Equal(t, []uint64{2}, listRegionNodes(buildDisksMeasured(2, replicas, 2)))
}

func TestNoRegionsAreCreatedWithoutALiveServer(t *testing.T) {
	f := newRegionFixture(t)
	f.startCore(rowPolicy)
	f.handleEvents(buildDisksMeasured(1, nil))
	f.runInterval(rowAgentCount)
	require.False(t, f.hasRegions())
}

func TestNoRegionsAreCreatedForAPausedRun(t *testing.T) {
	f := newRegionFixture(t)
	f.storage.entry.State = paused
	f.startCore(rowPolicy)
	f.runInterval(rowAgentCount)
	require.Empty(t, f.updates)
}

func TestRegionsAreRevokedAfterConsecutiveSlowIntervals(t *testing.T) {
	const minStepCount = rowAgentCount/slowRateDivisor + 1
	f := startDelegatedRun(t)
	for _, lastStepCount := range []int{minStepCount, minStepCount - 1} {
		for range maxSlowIntervalCount - 1 {
			f.runInterval(minStepCount - 1)
			require.True(t, f.hasRegions())
		}
		f.runInterval(lastStepCount)
	}
	require.False(t, f.hasRegions())
	intervalCount, _ := f.runUntilCreation()
	require.Equal(t, 1, intervalCount, "a slow run causes no backoff")
}

func TestUnchangedRegionsGetHeartbeats(t *testing.T) {
	f := startDelegatedRun(t)
	f.updates = nil
	f.advanceTime(regionHeartbeatInterval - 1)
	require.Empty(t, f.updates)
	f.advanceTime(1)
	require.Len(t, f.updates, minRegionCount)
}

func TestFailedUpdateRevokesAllRegionsAndRepeatsNoCall(t *testing.T) {
	f := startDelegatedRun(t)
	f.openSession()
	f.silentNodes, f.updates = []uint64{3}, nil
	require.Equal(t, rowAgentCount, f.finishCalls())
	require.Len(t, f.sent.Tasks, rowAgentCount/2, "only the regions of node 2 release steps")
	var pendingIDs []OperationID
	for _, operation := range f.updates {
		if operation.Node == 3 {
			pendingIDs = append(pendingIDs, operation.ID)
		}
	}
	require.Len(t, pendingIDs, 2, "each region has at most one update in flight")

	f.failingNodes = []uint64{2}
	f.advanceTime(regionHeartbeatInterval)
	require.False(t, f.hasRegions())
	require.Subset(t, f.sent.CanceledOperations, pendingIDs)
	require.Equal(t, rowAgentCount, f.finishCalls())
}

func TestMalformedReportRevokesTheRegions(t *testing.T) {
	for name, report := range map[string]*pb.RegionReport{
		"truncated release":        {Releases: []int32{0, 1}, NeighborLists: [][]byte{nil}},
		"unknown agent":            {Releases: []int32{rowAgentCount, 1, 0}, NeighborLists: [][]byte{nil}},
		"save after the last step": {IdleSaves: []int32{0, 2001}},
	} {
		f := startDelegatedRun(t)
		f.silentNodes, f.updates = []uint64{2}, nil
		f.advanceTime(regionHeartbeatInterval)
		f.handleEvents(OperationEnded{Operation: f.updates[0].ID, Report: report})
		require.False(t, f.hasRegions(), name)
		f.openSession()
		require.Equal(t, rowAgentCount, f.finishCalls(), name)
	}
}

func TestBackoffDoublesAndTheFailedNodeIsLeftOutOnce(t *testing.T) {
	f := startDelegatedRun(t)
	f.failingNodes = []uint64{2, 3}
	for failureCount := 1; failureCount <= rowPolicy.MaxBackoffExponent+1; failureCount++ {
		intervalCount, nodes := f.runUntilCreation()
		require.Equal(t, 1<<min(failureCount, rowPolicy.MaxBackoffExponent), intervalCount)
		node := uint64(2 + failureCount%2)
		require.Equal(t, []uint64{node, node, node, node}, nodes)
	}
}

func TestBackoffShrinksWhileRegionsWork(t *testing.T) {
	f := startDelegatedRun(t)
	require.Equal(t, 2, f.measureBackoff())
	require.Equal(t, 4, f.measureBackoff())
	for range 2 * balanceIntervalCount {
		f.runInterval(rowAgentCount)
	}
	require.Equal(t, 2, f.measureBackoff())
}

func TestOnlyServerIsUsedAgainAfterItsFailure(t *testing.T) {
	f := startDelegatedRun(t)
	f.handleEvents(buildDisksMeasured(1, nil, 1, 2))
	require.Equal(t, 2, f.measureBackoff())
}

// measureBackoff fails one update, and returns the number of intervals until the next regions.
func (f *regionFixture) measureBackoff() int {
	f.failingNodes = []uint64{2, 3}
	f.runInterval(rowAgentCount)
	f.failingNodes = nil
	intervalCount, _ := f.runUntilCreation()
	return 1 + intervalCount
}

func TestUnevenRegionsAreDrawnAgain(t *testing.T) {
	f := startDelegatedRun(t)
	firstBorder := f.updates[0].Update.Config.High
	// The last region gains an agent with each step. It follows 22 and then 32 agents, where 16 are due.
	f.speed = rowSpacing
	for range 2 * balanceIntervalCount {
		require.True(t, f.hasRegions())
		f.runInterval(rowAgentCount)
	}
	require.False(t, f.hasRegions())
	f.speed, f.updates = 0, nil
	f.runInterval(rowAgentCount)
	require.Equal(t, firstBorder+2*balanceIntervalCount*rowSpacing, f.updates[0].Update.Config.High)
}

func TestRunHasNoRegionsWhileItSpeculates(t *testing.T) {
	for _, model := range []*pb.Model{{HedgeBudget: 0.1}, {PredictionBudget: 0.1}} {
		f := startDelegatedRun(t)
		f.setModel(model)
		require.False(t, f.hasRegions(), model)
		f.runInterval(rowAgentCount)
		require.False(t, f.hasRegions(), model)
		f.setModel(&pb.Model{})
		f.runInterval(rowAgentCount)
		require.True(t, f.hasRegions(), model)
	}
}

// explainAgent returns the agent id and the phase of each step in the chain.
func (f *regionFixture) explainAgent(agent world.AgentIndex) (rows []string) {
	explanation, err := f.core.ExplainAgent(f.now, runUID, agent)
	require.NoError(f, err)
	for _, step := range explanation.Chain {
		rows = append(rows, step.AgentId+" "+step.Phase)
	}
	return rows
}

func TestExplanationNamesBlockersWithoutAnIndex(t *testing.T) {
	f := startDelegatedRun(t)
	for _, agent := range []world.AgentIndex{1, 2, 19, 20, 21, 20} {
		f.saveNextStep(agent)
	}
	for agent, expected := range map[world.AgentIndex][]string{
		0: {"00 ready"}, 1: {"01 blocked", "00 ready"}, 2: {"02 blocked", "03 ready"}, 20: {"20 throttled", "00 ready"},
	} {
		require.Equal(t, expected, f.explainAgent(agent))
	}
	require.True(t, f.hasRegions())
}

func TestExplanationEndsAtNoIdleAgentThatARegionMayHaveAdvanced(t *testing.T) {
	const waiter, sleeper = 0, 1
	f := newRegionFixture(t)
	f.storage.entry.Spec.MaxSkew = 3
	f.startCore(rowPolicy)
	f.runInterval(rowAgentCount)
	f.silentNodes = []uint64{2, 3}
	f.latestSteps[sleeper].Idle = world.IdlePeriod{SourceStep: 2, LastStep: 100, Wake: world.WakeOnChange}
	for _, agent := range []world.AgentIndex{waiter, sleeper, 2, 3, 4, waiter} {
		f.saveNextStep(agent)
	}
	require.Equal(t, []string{"00 unknown"}, f.explainAgent(waiter))
	require.True(t, f.hasRegions())
	for range maxSlowIntervalCount + 1 {
		f.runInterval(0)
	}
	require.Equal(t, []string{"00 ready"}, f.explainAgent(waiter), "the regions of a stalled run are revoked")
}

func TestCallBudgetIsExactAndPausesADelegatedRun(t *testing.T) {
	const budget = 3*rowAgentCount + 5
	f := newRegionFixture(t)
	f.storage.entry.Spec.Model.Budget = map[string]float64{pb.CallsUsage: budget}
	f.startCore(rowPolicy)
	f.openSession()
	callCount := f.finishCalls()
	f.runInterval(0)
	callCount += f.finishCalls()
	require.True(t, f.hasRegions())
	for len(f.sent.Tasks) > 0 {
		callCount += f.finishCalls()
	}
	f.runInterval(0) // The pause must not wait for maxSlowIntervalCount intervals.
	f.handleEvents(MessageReceived{1, &pb.WorkerMessage{Barrier: f.sent.Barrier}})
	require.Equal(t, budget, callCount+len(f.sent.Tasks))
	require.Equal(t, paused, f.storage.entry.State)
	require.Contains(t, f.storage.entry.Reason, "budget")
}

func TestRegionsStopAtThePauseStepAndPassItAfterAResume(t *testing.T) {
	f := startDelegatedRun(t)
	f.openSession()
	f.handleEvents(PauseStepRequested{Run: runUID, Step: 3})
	f.finishCalls()
	f.runInterval(0)
	require.True(t, f.hasRegions())
	require.Equal(t, rowAgentCount, f.finishCalls())
	f.handleEvents(MessageReceived{1, &pb.WorkerMessage{Barrier: f.sent.Barrier}})
	require.Empty(t, f.sent.Tasks)
	require.Equal(t, "paused at step 3 on request", f.storage.entry.Reason)

	f.handleEvents(StateRequested{Run: runUID, State: running})
	require.Equal(t, rowAgentCount, f.finishCalls())
}

// Both the regions and the rebuilt index release the ready steps again.
func TestRepeatedReleaseCausesNoSecondLookup(t *testing.T) {
	for _, isAnsweredFirst := range []bool{false, true} {
		f := newRegionFixture(t)
		fork := f.storage.entry
		origin := &pb.Run{Uid: runUID + 1, Name: "origin", State: running, Spec: proto.CloneOf(fork.Spec)}
		fork.Spec.ReusedRun, fork.ReusedUid = origin.Name, origin.Uid
		f.startCore(rowPolicy)
		f.core.catalog.Put(origin)
		for agent := range world.AgentIndex(rowAgentCount) {
			f.saveNextStep(agent)
		}
		lookupCount := 0
		if isAnsweredFirst {
			lookupCount = f.answerWithMisses()
		}
		f.runInterval(0)
		require.True(t, f.hasRegions())
		f.failingNodes = []uint64{2}
		f.advanceTime(regionHeartbeatInterval)
		require.Equal(t, rowAgentCount, lookupCount+f.answerWithMisses())
		f.openSession()
		require.Len(t, f.sent.Tasks, rowAgentCount)
	}
}

// answerWithMisses returns the number of steps that were looked up.
func (f *regionFixture) answerWithMisses() (lookupCount int) {
	for ; len(f.lookups) > 0; f.lookups = f.lookups[1:] {
		answers := slices.Repeat([]Answer{{IsFinal: true}}, len(f.lookups[0].Batch.Lookups))
		lookupCount += len(answers)
		f.handleEvents(OperationEnded{Operation: f.lookups[0].ID, Lookups: LookupResult{Answers: answers}})
	}
	return lookupCount
}

func TestSlowRegionIsRevokedEarlyOnlyIfItsServerIsSilent(t *testing.T) {
	f := startDelegatedRun(t)
	f.silentNodes = []uint64{2}
	f.advanceTime(regionHeartbeatInterval)
	f.advanceTime(silentRegionTimeout)
	require.True(t, f.hasRegions())
	f.handleEvents(buildDisksMeasured(1, nil, 1, 3))
	require.False(t, f.hasRegions())
}
