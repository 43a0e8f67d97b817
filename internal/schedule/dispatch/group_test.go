package dispatch

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/world"
)

func (fixture *fixture) addGroupRun(group string, priority, agentCount int32, model *pb.Model) *Run {
	spec, board := buildRow(agentCount, 1000, model)
	spec.Group, spec.Priority = group, priority
	return startRun(fixture.Dispatcher, spec, board)
}

func TestGroupsGetTheirWeightsWhateverTheirNumberOfRuns(t *testing.T) {
	fixture, model := newFixture(t, 300, 300), &pb.Model{CallsPerEndpoint: 1000}
	fixture.SetGroup(&pb.Group{Name: "heavy", Weight: 3})
	fixture.SetGroup(&pb.Group{Name: "light", Weight: 0.5})
	for index, group := range []string{"heavy", "light", ""} {
		runCount := []int{2, 30, 10}[index]
		for range runCount {
			fixture.addGroupRun(group, 0, 1000/int32(runCount), model)
		}
	}
	small := fixture.addGroupRun("small", 0, 60, model)
	running, totals := fixture.cycleCalls(fixture.takeStarts(0), 1200), map[string]float64{}
	for range 1000 {
		running = fixture.cycleCalls(running, 1)
		for name, group := range fixture.queue.groupsByName {
			totals[name] += float64(group.runningCount) / 1000
		}
	}
	require.Len(t, running, 600)
	require.InDelta(t, 60, small.callCounts.running, 3, "the others get the rest of its share")
	for name, expected := range map[string]float64{"heavy": 360, "light": 60, "default": 120} {
		require.InEpsilon(t, expected, totals[name], 0.05, name)
	}
}

func TestHigherPriorityTakesEachFreeSlotOfItsGroupOnly(t *testing.T) {
	fixture, model := newFixture(t, 100), &pb.Model{CallsPerEndpoint: 1000}
	for range 20 {
		fixture.addGroupRun("", 0, 50, model)
	}
	other := fixture.addGroupRun("other", -5, 500, model)
	running := fixture.cycleCalls(fixture.takeStarts(0), 300)
	urgent := fixture.addGroupRun("", 10, 500, model)
	running = fixture.cycleCalls(running, 300)
	require.InDelta(t, 50, urgent.callCounts.running, 3)
	require.Equal(t, 100, urgent.callCounts.running+other.callCounts.running)
	require.Empty(t, fixture.Cancels)

	urgent.SetPriority(-1)
	fixture.cycleCalls(running, 300)
	require.Zero(t, urgent.callCounts.running)
}

// groupCluster has runs that share a budget, and a log of ledgers of which a failover keeps a random prefix.
type groupCluster struct {
	*fixture
	random   *rand.Rand
	group    *pb.Group
	entries  []*pb.Run
	progress []*pb.Progress
	log      []loggedLedger
	running  []Start
	// billedCount counts the calls that the model has received, of which each costs tokensPerCall.
	billedCount int
}

type loggedLedger struct {
	uid    world.RunUID
	ledger *pb.Ledger
}

func (cluster *groupCluster) replaceDispatcher(losesWorker bool) {
	cluster.Dispatcher, cluster.log = New(cluster.random.Uint64()), nil
	cluster.SetGroup(cluster.group)
	for index, entry := range cluster.entries {
		_, board := buildRow(entry.Spec.AgentCount, 1000, nil)
		run := cluster.AddRun(entry)
		run.Load(board)
		run.SetProgress(cluster.progress[index])
		setWindows(run, 1e6)
	}
	cluster.running = nil // The calls have ended unreported, and stay in the workers' counts.
	for id := WorkerID(1); id <= 3; id++ {
		if id == 3 && losesWorker {
			cluster.addWorker(WorkerID(4+cluster.random.IntN(1000)), 10)
		} else {
			cluster.addWorker(id, 10)
		}
	}
	for _, run := range cluster.runs {
		run.Start()
	}
}

func (cluster *groupCluster) step() (pauses []Pause) {
	cluster.now += time.Millisecond
	decisions := cluster.Decide(cluster.now)
	for _, start := range decisions.Starts {
		cluster.getCallCounts(start.Worker)[uint64(start.Run)]++
		cluster.running = append(cluster.running, start)
		cluster.billedCount++
	}
	for _, uid := range decisions.LedgerSaves {
		cluster.log = append(cluster.log, loggedLedger{uid, cluster.findRun(uid).PrepareLedger()})
	}
	for len(cluster.log) > 0 && cluster.random.IntN(3) > 0 {
		saved := cluster.log[0]
		cluster.log, cluster.entries[saved.uid-1].Ledger = cluster.log[1:], saved.ledger
		cluster.findRun(saved.uid).HandleLedgerSaved(saved.ledger)
		if limit := cluster.group.Budget[pb.CallsUsage]; limit > 0 {
			var storedCount int64
			for _, entry := range cluster.entries {
				storedCount += entry.CountCalls(nil)
			}
			require.LessOrEqual(cluster.t, float64(storedCount), limit)
		}
	}
	if count := len(cluster.running); count > 0 {
		index := cluster.random.IntN(count)
		ended := cluster.running[index]
		cluster.running = slices.Delete(cluster.running, index, index+1)
		cluster.saveStepsWithUsage(usageMap{"tokens": tokensPerCall}, ended)
		cluster.progress[ended.Run-1] = cluster.findRun(ended.Run).ledger.GetProgress()
	}
	return decisions.Pauses
}

// spendGroupBudget returns the billed calls once every run has paused.
func spendGroupBudget(t *testing.T, seed uint64, budget usageMap, model *pb.Model, losesWorkers bool) int {
	cluster := &groupCluster{
		fixture: newFixture(t), random: rand.New(rand.NewPCG(seed, 0)), group: &pb.Group{Name: "team", Budget: budget},
	}
	for uid := range uint64(8) {
		spec, _ := buildRow(1+3*int32(uid), 1000, model)
		spec.Group = "team"
		cluster.entries = append(cluster.entries, &pb.Run{Uid: uid + 1, Spec: spec})
		cluster.progress = append(cluster.progress, nil)
	}
	cluster.replaceDispatcher(false)
	for stepCount := 0; cluster.unpausedCount > 0; stepCount++ {
		require.Less(t, stepCount, 20_000, "seed %d has stalled after %d calls", seed, cluster.billedCount)
		if cluster.random.IntN(150) == 0 && cluster.unpausedCount == len(cluster.runs) {
			cluster.replaceDispatcher(losesWorkers)
		}
		for _, pause := range cluster.step() {
			require.Contains(t, pause.Cause, `the budget of group "team"`)
		}
	}
	return cluster.billedCount
}

func TestGroupBudgetsHoldThroughFailovers(t *testing.T) {
	tokens := usageMap{"tokens": 600 * tokensPerCall}
	exact := &pb.Model{MaxUsagePerCall: usageMap{"tokens": tokensPerCall}}
	for seed := range uint64(20) {
		require.Equal(t, 600, spendGroupBudget(t, seed, usageMap{pb.CallsUsage: 600}, nil, false))
		require.LessOrEqual(t, spendGroupBudget(t, seed, usageMap{pb.CallsUsage: 600}, nil, true), 600)
		require.Equal(t, 600, spendGroupBudget(t, seed, tokens, exact, false))
		require.LessOrEqual(t, spendGroupBudget(t, seed, tokens, exact, true), 600)
		require.InDelta(t, 600, spendGroupBudget(t, seed, tokens, &pb.Model{}, false), pb.MaxExcessCalls)
	}
}

func TestGroupBudgetForANameThatNoResponseHasPausesTheRun(t *testing.T) {
	fixture := newFixture(t, 8)
	fixture.SetGroup(&pb.Group{Name: "team", Budget: usageMap{"tokns": 1e9}})
	fixture.addGroupRun("team", 0, 8, &pb.Model{})
	for starts := fixture.takeStarts(0); len(starts) > 0; starts = fixture.takeStarts(time.Second) {
		fixture.saveStepsWithUsage(usageMap{"tokens": 1}, starts...)
	}
	require.Len(t, fixture.Pauses, 1)
	require.Contains(t, fixture.Pauses[0].Cause, "cannot be enforced")
}

func TestDemandedSlotsCoverReadyStepsWithinTheLimitsEvenWithoutWorkers(t *testing.T) {
	fixture := newFixture(t)
	fixture.addIsolatedAgents(40, &pb.Model{})
	fixture.addIsolatedAgents(40, &pb.Model{MaxConcurrentCalls: 5})
	fixture.addIsolatedAgents(40, &pb.Model{}).Pause()
	fixture.takeStarts(time.Second)
	require.Equal(t, 45, fixture.GetStatistics().DemandedSlotCount)
	fixture.addWorker(1, 10)
	fixture.takeStarts(time.Second)
	require.Equal(t, 45, fixture.GetStatistics().DemandedSlotCount)
}
