package scoreboard

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// newLineBoard has an agent at each of the coordinates, a MaxSpeed of 1 and a MaxSkew of 10.
func newLineBoard(radius int64, workLimit int, coordinates ...int32) *Scoreboard {
	var states []world.State
	for _, x := range coordinates {
		states = append(states, world.State{Position: world.Position{X: x}, Public: &world.Value{}})
	}
	rules := world.Rules{Width: 1000, Height: 1, Radius: radius, MaxSpeed: 1, MaxSkew: 10}
	return New(Config{Rules: rules, LastStep: world.MaxStep, Execution: Execution{WorkLimit: workLimit}}, states)
}

func createRegions(board *Scoreboard, borders ...int64) []remoteRegion {
	board.Delegate(Partition{borders: borders, haloWidth: board.getHaloWidth()})
	return make([]remoteRegion, len(borders)+1)
}

func delegateUntilSettled(t *testing.T, board *Scoreboard, borders ...int64) (maxByteCount int) {
	return settleRegions(t, board, createRegions(board, borders...))
}

// settleRegions saves no step. It returns the size of the largest message.
func settleRegions(t *testing.T, board *Scoreboard, regions []remoteRegion) (maxByteCount int) {
	for isBusy := true; isBusy; {
		getDelegation(board).CopyAgents()
		isBusy = false
		for index := range regions {
			remote := &regions[index]
			isBusy = remote.deliverMessage(t, board, index) || isBusy
			maxByteCount = max(maxByteCount, proto.Size(remote.update), proto.Size(remote.report))
		}
	}
	require.Zero(t, board.indexedCount)
	return maxByteCount
}

func advanceInPlace(board *Scoreboard, agent world.AgentIndex, stepCount int) {
	for range stepCount {
		board.Advance(agent, board.GetState(agent))
	}
}

func TestAStepKeepsItsInputIfOnlyAnAbandonedRegionCouldReleaseIt(t *testing.T) {
	const caller, neighbor, sleeper = 1, 2, 3
	board := newLineBoard(0, 1, 500, 10, 10, 13)
	advanceInPlace(board, caller, 3)
	advanceInPlace(board, neighbor, 3)
	board.SetIdlePeriod(sleeper, world.IdlePeriod{LastStep: 100, Wake: world.WakeNever})
	board.DrainReady(nil)

	// The sleeper's saved state blocks the caller, but this region derives its idle steps.
	delegateUntilSettled(t, board)
	var ready []world.AgentIndex
	for board.HasWork() {
		ready = board.DrainReady(ready)
	}
	require.Contains(t, ready, world.AgentIndex(caller))
	getDelegation(board).Revoke()
	for !board.HasIndex() {
		board.DrainReady(nil)
	}
	require.Zero(t, board.GetClock(sleeper))

	delegateUntilSettled(t, board, 12)
	expected := []world.Neighbor{{Agent: neighbor, State: board.GetState(neighbor)}}
	require.Equal(t, expected, board.AppendNeighbors(nil, caller))
}

func TestAnAgentThatReentersARegionIsArchivedOnce(t *testing.T) {
	const resident, walker = 0, 1
	board := newLineBoard(1, 0, 99, 103)
	board.rules.MaxSkew = 2
	board.DrainReady(nil)
	regions := createRegions(board, 100)
	settleRegions(t, board, regions)
	// The walker stays two steps ahead, and returns from 105, outside the halo, within one segment of the archive.
	for index, x := range []int32{104, 105, 104, 103, 102, 101, 100, 101, 102} {
		if index >= 2 {
			advanceInPlace(board, resident, 1)
		}
		board.Advance(walker, world.State{Position: world.Position{X: x}, Public: board.GetState(walker).Public})
		settleRegions(t, board, regions)
		require.Equal(t, x < 105, regions[0].hasAgent(walker))
	}
	require.Len(t, board.AppendNeighbors(nil, resident), 1)
}

func TestOnlyIdleStepsNearABorderAreSavedAtOnce(t *testing.T) {
	board := newLineBoard(2, 0, 0, 79, 80)
	for agent := world.AgentIndex(1); agent <= 2; agent++ {
		advanceInPlace(board, agent, 1)
	}
	board.DrainReady(nil)
	regions := createRegions(board, 98)
	for agent := world.AgentIndex(1); agent <= 2; agent++ {
		advanceInPlace(board, agent, 1)
		board.SetIdlePeriod(agent, world.IdlePeriod{SourceStep: 2, LastStep: 100, Wake: world.WakeNever})
	}
	settleRegions(t, board, regions)
	require.Equal(t, []world.AgentStep{{Agent: 2, Step: 10}}, board.DrainIdleSteps(nil))
}

func TestLongPathsAreCopiedInSmallUpdates(t *testing.T) {
	board := newLineBoard(0, DefaultWorkLimit, make([]int32, 200)...)
	path := make(world.Path, 2*world.MaxIdleSteps)
	for agent := world.AgentIndex(1); int(agent) < len(board.agents); agent++ {
		advanceInPlace(board, agent, 1) // Agent 0 blocks the idle steps.
		board.SetIdlePeriod(agent, world.IdlePeriod{SourceStep: 1, LastStep: 1 + world.MaxIdleSteps, Path: path})
	}
	board.DrainReady(nil)
	require.Less(t, delegateUntilSettled(t, board), 2<<20)
}

func TestACrowdIsReleasedInSmallReports(t *testing.T) {
	const agentCount = 1500
	board := newLineBoard(0, DefaultWorkLimit, make([]int32, agentCount)...)
	board.DrainReady(nil)
	require.Less(t, delegateUntilSettled(t, board), 3<<20)
	require.Equal(t, agentCount*(agentCount-1)*bytesPerNeighbor, board.listedBytes)
}

func TestNeighborListsMustBeWholeAndNameExistingAgents(t *testing.T) {
	list := encodeNeighbors([]world.Neighbor{{Agent: 2, State: world.State{Public: &world.Value{}}}})
	report := &pb.RegionReport{NeighborLists: [][]byte{nil, list}}
	require.NoError(t, ValidateNeighborLists(report, 3))
	require.Error(t, ValidateNeighborLists(report, 2))
	report.NeighborLists[1] = list[:bytesPerNeighbor-1]
	require.Error(t, ValidateNeighborLists(report, 3))
}

func TestAReportCannotExceedTheSkewLimitOrAnIdlePeriod(t *testing.T) {
	for name, report := range map[string]*pb.RegionReport{
		"throttled call":        {Releases: []int32{1, 10, 0}, NeighborLists: [][]byte{nil}},
		"throttled span":        {IdleSaves: []int32{2, 11}},
		"span without a period": {IdleSaves: []int32{0, 1}},
		"missing list":          {Releases: []int32{0, 0, 0}},
	} {
		board := newLineBoard(0, 0, 0, 100, 200)
		advanceInPlace(board, 1, 10)
		advanceInPlace(board, 2, 10)
		board.SetIdlePeriod(2, world.IdlePeriod{SourceStep: 10, LastStep: 100})
		board.DrainReady(nil)
		delegateUntilSettled(t, board)
		require.Error(t, getDelegation(board).ApplyReport(0, report), name)
	}
}

func TestGetBlockerFollowsAChainWithoutAnIndex(t *testing.T) {
	board := newLineBoard(10, 0, 0, 10, 20, 30, 900)
	for agent, clock := range []int{0, 1, 2, 3, 10} {
		advanceInPlace(board, world.AgentIndex(agent), clock)
	}
	board.DrainReady(nil)
	delegateUntilSettled(t, board)
	listChain := func(agent world.AgentIndex) []world.AgentIndex {
		return slices.Collect(func(yield func(world.AgentIndex) bool) {
			for ok := true; ok && yield(agent); {
				agent, _, ok = board.GetBlocker(agent)
			}
		})
	}
	require.Equal(t, []world.AgentIndex{3, 2, 1, 0}, listChain(3))
	require.Equal(t, []world.AgentIndex{4, 0}, listChain(4))

	board.GetBlocker(3)
	advanceInPlace(board, 0, 1)
	require.Equal(t, []world.AgentIndex{2, 1}, listChain(2), "the previous chain is outdated")
}

func TestGetBlockerNamesNoLaggardBeyondMaxNeighborsWithoutAnIndex(t *testing.T) {
	const waiter, nearLaggard, neighbor = 0, 1, 2
	board := newLineBoard(100, 0, 0, 3, 5, 90)
	board.rules.MaxNeighbors = 1
	advanceInPlace(board, waiter, 2)
	advanceInPlace(board, nearLaggard, 1)
	advanceInPlace(board, neighbor, 2)
	board.DrainReady(nil)
	delegateUntilSettled(t, board)
	blocker, _, _ := board.GetBlocker(waiter)
	require.EqualValues(t, nearLaggard, blocker)
}

func TestGetBlockerNamesNoIdleAgentThatItsRegionHasAdvanced(t *testing.T) {
	const sleeper, waiter, laggard = 0, 1, 2
	board := newLineBoard(10, 0, 0, 12, 22)
	advanceInPlace(board, waiter, 3)
	advanceInPlace(board, laggard, 2)
	board.DrainReady(nil)
	regions := createRegions(board)
	advanceInPlace(board, sleeper, 1)
	board.SetIdlePeriod(sleeper, world.IdlePeriod{SourceStep: 1, LastStep: 100})
	settleRegions(t, board, regions)
	require.Contains(t, board.DrainIdleSteps(nil), world.AgentStep{Agent: sleeper, Step: 5})
	blocker, _, _ := board.GetBlocker(waiter)
	require.EqualValues(t, laggard, blocker)
}

// Its projected clock is at the skew limit, and its saved one is the lowest, so it could name itself.
func TestAgentWhoseNextStepNeverWakesHasNoBlockerWithoutAnIndex(t *testing.T) {
	rules := world.Rules{Width: 1, Height: 1, MaxSkew: 2}
	board := New(Config{Rules: rules, LastStep: 100}, []world.State{{Public: &world.Value{}}})
	board.SetIdlePeriod(0, world.IdlePeriod{LastStep: 50, Wake: world.WakeNever})
	_, _, ok := board.findUnindexedBlocker(0)
	require.False(t, ok)
}

func TestGetBlockerFollowsPathsThatNeverWakeWithoutAnIndex(t *testing.T) {
	rules := world.Rules{Width: 1000, Height: 1, Radius: 5, MaxSpeed: 1, MaxSkew: 8, Lookahead: 8}
	var states []world.State
	for _, x := range []int32{0, 1, 900} {
		states = append(states, world.State{Position: world.Position{X: x}, Public: &world.Value{}})
	}
	board := New(Config{Rules: rules, LastStep: 100}, states)
	// Agent 1 sleeps beside agent 0. Agent 2 arrives there at step 1, in a period that began before a fork.
	board.SetIdlePeriod(1, world.IdlePeriod{LastStep: 50, Wake: world.WakeNever})
	board.SetIdlePeriod(2, world.IdlePeriod{
		LastStep: 1, ElapsedStepCount: 8, Wake: world.WakeNever,
		Path: world.Path{}.AppendMove(states[2].Position, states[0].Position),
	})
	advanceInPlace(board, 0, 2)
	blocker, throttled, ok := board.findUnindexedBlocker(0)
	require.True(t, ok && !throttled)
	require.EqualValues(t, 2, blocker)
	require.Equal(t, WaitCauseTraveler, board.GetWaitCause(0, blocker, throttled))
}

func TestChecksDoNotAccumulateWhileARegionIsLate(t *testing.T) {
	const agentCount, stepCount = 4, 9
	board := newLineBoard(0, 1, 0, 300, 600, 900)
	board.DrainReady(nil)
	createRegions(board, 100)
	for range stepCount {
		for agent := world.AgentIndex(1); agent < agentCount; agent++ { // Agent 0 belongs to the late region.
			advanceInPlace(board, agent, 1)
		}
		board.DrainReady(nil)
		require.LessOrEqual(t, board.unchecked.count, 3*agentCount)
	}
	getDelegation(board).Revoke()
	var ready []world.AgentIndex
	for board.HasWork() {
		ready = board.DrainReady(ready)
	}
	require.Subset(t, ready, []world.AgentIndex{1, 2, 3})
}
