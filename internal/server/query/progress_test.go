package query

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/world"
	"outstep/test/fixtures/fakeshards"
)

type stepKind int

const (
	calledStep stepKind = iota
	idleStep
	reusedStep
	stepKindCount
)

// advancingRun is a node whose shards answer in a random order, and save random steps before and after each answer.
type advancingRun struct {
	*fakeshards.Node
	spec *pb.RunSpec

	mutex  sync.Mutex
	random *rand.Rand
	// Each shard draws its own delays, so that the goroutine schedule does not affect a test case.
	delays [fakeshards.ShardCount]*rand.Rand
	// kinds has each agent's steps after the first.
	kinds [][]stepKind
	// cutCount is the number of answers that omitted saved steps.
	readCount, cutCount int
}

func newAdvancingRun(node *fakeshards.Node, seed uint64) *advancingRun {
	random := rand.New(rand.NewPCG(seed, 0))
	// Fewer than 3 agents leave a shard empty.
	spec := &pb.RunSpec{
		AgentCount: 1 + random.Int32N(7), MaxSkew: 1 + random.Int32N(4),
		FirstStep: 100 * random.Int32N(2), Steps: world.MaxStep, Lookahead: int32(seed % 4),
	}
	run := &advancingRun{Node: node, spec: spec, random: random, kinds: make([][]stepKind, spec.GetAgentCount())}
	for shard := range run.delays {
		run.delays[shard] = rand.New(rand.NewPCG(seed, uint64(1+shard)))
	}
	return run
}

// saveSteps obeys only the skew limit.
func (run *advancingRun) saveSteps() {
	for range run.random.IntN(1 << run.random.IntN(7)) {
		lowest := slices.MinFunc(run.kinds, func(a, b []stepKind) int { return len(a) - len(b) })
		kinds := &run.kinds[run.random.IntN(len(run.kinds))]
		if len(*kinds)-len(lowest) < int(run.spec.GetRules().GetSkewLimit()) {
			*kinds = append(*kinds, stepKind(run.random.IntN(int(stepKindCount))))
		}
	}
}

func (run *advancingRun) countShardSteps(shard int, highestStep int32) *pb.Progress {
	firstStep := run.spec.GetFirstStep()
	progress := &pb.Progress{MinStep: run.spec.GetSteps(), MaxStep: firstStep}
	var counts [stepKindCount]int64
	for agent := shard; agent < len(run.kinds); agent += fakeshards.ShardCount {
		clock := min(firstStep+int32(len(run.kinds[agent])), highestStep)
		progress.MinStep, progress.MaxStep = min(progress.MinStep, clock), max(progress.MaxStep, clock)
		for _, kind := range run.kinds[agent][:clock-firstStep] {
			counts[kind]++
			progress.SavedSteps++
		}
	}
	progress.IdleSteps, progress.ReusedSteps = counts[idleStep], counts[reusedStep]
	return progress
}

// countSteps reads all shards at one instant.
func (run *advancingRun) countSteps(highestStep int32) *pb.Progress {
	shards := make([]*pb.Progress, fakeshards.ShardCount)
	for shard := range shards {
		shards[shard] = run.countShardSteps(shard, highestStep)
	}
	return pb.SumProgress(shards)
}

func (run *advancingRun) GetProgress(_ context.Context, request *pb.GetProgressRequest) (*pb.Progress, error) {
	shard := int(request.GetRun().GetShard())
	time.Sleep(time.Duration(run.delays[shard].Int64N(int64(fallbackDelay))))
	run.mutex.Lock()
	defer run.mutex.Unlock()
	run.saveSteps()
	defer run.saveSteps()
	progress := run.countShardSteps(shard, cmp.Or(request.GetHighestStep(), world.MaxStep))
	run.readCount++
	if progress.GetSavedSteps() < run.countShardSteps(shard, world.MaxStep).GetSavedSteps() {
		run.cutCount++
	}
	return progress, nil
}

// requireBetween compares both clocks, and the count of each kind of step.
func requireBetween(t *testing.T, seed uint64, lower, actual, upper *pb.Progress) {
	t.Helper()
	listCounters := func(progress *pb.Progress) []int64 {
		return []int64{
			int64(progress.GetMinStep()), int64(progress.GetMaxStep()),
			progress.CountRecordedCalls(), progress.GetIdleSteps(), progress.GetReusedSteps(),
		}
	}
	for index, counter := range listCounters(actual) {
		require.True(t, listCounters(lower)[index] <= counter && counter <= listCounters(upper)[index],
			"seed %d: {%v} is not between {%v} and {%v}", seed, actual, lower, upper)
	}
}

func TestProgressIsConsistentUnderAnyInterleavingOfReadsAndSaves(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fixture) {
		cutCount, maxReadCount := 0, 0
		for seed := range uint64(1000) {
			run := newAdvancingRun(&f.local, seed)
			f.readers.Store(uint64(1), run)
			for range 4 {
				before, previousReadCount := run.countSteps(world.MaxStep), run.readCount
				progress, err := f.GetProgress(t.Context(), &pb.Run{Uid: testUID, Spec: run.spec})
				require.NoError(t, err)
				minStep, maxStep := progress.GetMinStep(), progress.GetMaxStep()
				requireBetween(t, seed, before, progress, run.countSteps(world.MaxStep))
				requireBetween(t, seed, run.countSteps(minStep), progress, run.countSteps(maxStep))
				require.LessOrEqual(t, world.Step(maxStep-minStep), run.spec.GetRules().GetSkewLimit(), "seed %d", seed)
				maxReadCount = max(maxReadCount, run.readCount-previousReadCount)
			}
			cutCount += run.cutCount
		}
		require.Equal(t, 2*fakeshards.ShardCount, maxReadCount)
		require.Positive(t, cutCount)
	})
}

func TestProgressShowsARealSkewAboveTheLimit(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, f *fixture) {
		f.run.Spec.MaxSkew = 64
		for skew, roundCount := range map[int32]int64{64: 1, 65: 2} {
			f.state.Clocks[1].Store(testClock + skew)
			progress, err := f.GetProgress(t.Context(), f.run)
			require.NoError(t, err)
			require.Equal(t, skew, progress.GetMaxStep()-progress.GetMinStep())
			require.Equal(t, roundCount*fakeshards.ShardCount, f.local.MessageCount.Swap(0))
		}
	})
}
