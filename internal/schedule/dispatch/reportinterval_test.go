package dispatch

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/schedule/admission"
	"outstep/internal/schedule/numeric"
	"outstep/internal/world"
)

const (
	sweepSlotCount = minBatchingWorkerCount * minBatchingSlotsPerWorker
	// sweepLatency gives twice minBatchingCallsPerSecond.
	sweepLatency = 100 * time.Millisecond
)

// sweepFixture has four runs whose queues are long enough for a report interval.
type sweepFixture struct {
	*fixture
	// unreported has the tasks that the workers hold, oldest first.
	unreported []Start
}

func newSweepFixture(t *testing.T, workerCount int, latency time.Duration) *sweepFixture {
	sweep := &sweepFixture{fixture: newFixture(t, slices.Repeat([]int32{minBatchingSlotsPerWorker}, workerCount)...)}
	for range 4 {
		sweep.addLargeRun(&pb.Model{})
	}
	sweep.unreported = sweep.takeStarts(0)
	for range 3 {
		sweep.finishRunningCalls(latency)
	}
	return sweep
}

func (sweep *sweepFixture) addLargeRun(model *pb.Model) *Run {
	return sweep.addRun(minReadyStepsPerSlot*sweepSlotCount/2, 120, model)
}

// finishRunningCalls reports the calls that occupy a slot after latency, and returns the new tasks.
func (sweep *sweepFixture) finishRunningCalls(latency time.Duration) []Start {
	sweep.unreported = append(sweep.unreported, sweep.takeStarts(latency)...)
	counts, waiting := map[WorkerID]int{}, []Start{}
	for _, start := range sweep.unreported {
		counts[start.Worker]++
		if counts[start.Worker] <= minBatchingSlotsPerWorker {
			sweep.saveSteps(start)
		} else {
			waiting = append(waiting, start)
		}
	}
	starts := sweep.takeStarts(0)
	sweep.unreported = slices.Concat(waiting, starts)
	return starts
}

func countChanges[Key comparable](starts []Start, getKey func(Start) Key) (count int) {
	for index := 1; index < len(starts); index++ {
		if getKey(starts[index]) != getKey(starts[index-1]) {
			count++
		}
	}
	return count
}

func TestReportInterval_ComesWithWaitingTasksInFairBursts(t *testing.T) {
	sweep := newSweepFixture(t, minBatchingWorkerCount, sweepLatency)
	require.InEpsilon(t, sweepLatency/reportIntervalsPerLatency, sweep.GetStatistics().ReportInterval, 0.5)
	require.Equal(t, maxSaveDelay, sweep.GetSaveDelay())
	starts := sweep.finishRunningCalls(sweepLatency)
	require.Len(t, sweep.unreported, sweepSlotCount+minBatchingWorkerCount*(minBatchingSlotsPerWorker/2+1))
	burstLength := sweepSlotCount / len(sweep.runs) / 4
	for _, run := range sweep.runs {
		require.InDelta(t, len(sweep.unreported)/len(sweep.runs), run.callCounts.running, float64(burstLength))
	}
	require.LessOrEqual(t, countChanges(starts, func(start Start) world.RunUID { return start.Run }),
		len(starts)/burstLength+1)
	require.Less(t, countChanges(starts, func(start Start) WorkerID { return start.Worker }), len(starts)*2/3)
}

func TestReportInterval_RequiresManyWorkersAndAHighRate(t *testing.T) {
	for _, sweep := range []*sweepFixture{
		newSweepFixture(t, minBatchingWorkerCount-1, sweepLatency),
		newSweepFixture(t, minBatchingWorkerCount, 3*sweepLatency),
	} {
		require.Zero(t, sweep.GetStatistics().ReportInterval)
		require.Len(t, sweep.unreported, sweep.GetStatistics().SlotCount, "several runs prefetch no task")
	}
}

func TestReportInterval_ContinuesAtTheLowRateOfOverloadedServers(t *testing.T) {
	sweep := newSweepFixture(t, minBatchingWorkerCount, 3*sweepLatency)
	require.Zero(t, sweep.GetStatistics().ReportInterval)
	sweep.statistics.StartRateLimit = minBatchingCallsPerSecond / 2
	sweep.finishRunningCalls(3 * sweepLatency)
	require.Positive(t, sweep.GetStatistics().ReportInterval)
}

func TestReportInterval_EndsForARunThatNeedsFreeSlots(t *testing.T) {
	for name, addRun := range map[string]func(*sweepFixture) *Run{
		"short queue": func(sweep *sweepFixture) *Run { return sweep.addIsolatedAgents(10, &pb.Model{}) },
		"limit": func(sweep *sweepFixture) *Run {
			return sweep.addLargeRun(&pb.Model{MaxConcurrentCalls: 10})
		},
	} {
		sweep := newSweepFixture(t, minBatchingWorkerCount, sweepLatency)
		added := addRun(sweep)
		sweep.finishRunningCalls(2 * sweepLatency)
		require.Zero(t, sweep.GetStatistics().ReportInterval, name)
		require.Equal(t, 10, added.callCounts.running, name)
		require.Len(t, sweep.unreported, sweepSlotCount, name)
	}
}

func TestReportInterval_ContinuesDuringTheLastStepOfARun(t *testing.T) {
	sweep := newSweepFixture(t, minBatchingWorkerCount, sweepLatency)
	spec, _ := buildRow(10, 1000, &pb.Model{})
	spec.Steps = 1
	states := make([]world.State, 10)
	for agent := range states {
		states[agent] = world.State{Position: world.Position{X: int32(agent) * 1000}, Public: &world.Value{}}
	}
	added := startRun(sweep.Dispatcher, spec, buildBoard(spec, states))
	sweep.finishRunningCalls(sweepLatency)
	require.Positive(t, sweep.GetStatistics().ReportInterval)
	require.Equal(t, 10, added.callCounts.running)
}

func TestAmongManyRunsOnlyTheSumOfTheQueuesMustBeLong(t *testing.T) {
	sweep := &sweepFixture{fixture: newFixture(t, slices.Repeat([]int32{4}, minBatchingWorkerCount)...)}
	sweep.addRuns(minManyRunCount, 3*sweepSlotCount/minManyRunCount, &pb.Model{})
	sweep.addIsolatedAgents(1, &pb.Model{})
	sweep.unreported = sweep.takeStarts(0)
	for range 3 {
		sweep.finishRunningCalls(sweepLatency)
	}
	require.Positive(t, sweep.GetStatistics().ReportInterval)
}

func newManyRunFixture(t *testing.T) *sweepFixture {
	sweep := &sweepFixture{fixture: newFixture(t, slices.Repeat([]int32{4}, minBatchingWorkerCount)...)}
	sweep.addRuns(minManyRunCount, 3*sweepSlotCount/minManyRunCount, &pb.Model{})
	sweep.unreported = sweep.takeStarts(0)
	for range 2 * minLatencySamplesPerCall {
		sweep.finishRunningCalls(sweepLatency)
	}
	return sweep
}

func TestReportInterval_IgnoresTheFirstCallsOfANewRun(t *testing.T) {
	sweep := newManyRunFixture(t)
	added := sweep.addIsolatedAgents(20, &pb.Model{})
	for range 20 {
		added.speculation.meanLatency.AddSample(float64(sweepLatency/10), latencyWindow)
	}
	sweep.takeStarts(sweepLatency)
	require.InEpsilon(t, sweepLatency/reportIntervalsPerLatency, sweep.GetStatistics().ReportInterval, 0.3)

	added.speculation.meanLatency.SampleCount = latencyWindow
	require.Equal(t, sweepLatency/10/reportIntervalsPerLatency, sweep.selectReportInterval())
}

func TestReportInterval_UsesTheMeanOfManyRunsUntilALatencyHasSettled(t *testing.T) {
	sweep := newManyRunFixture(t)
	for _, run := range sweep.runs {
		run.speculation.meanLatency = numeric.RunningMean{Value: float64(sweepLatency), SampleCount: 1}
	}
	sweep.runs[0].speculation.meanLatency.Value /= 100
	require.InEpsilon(t, sweepLatency/reportIntervalsPerLatency, sweep.selectReportInterval(), 0.1)
}

func TestReportInterval_NeedsNoQueueAtARateThatWouldSaturateTheCoordinator(t *testing.T) {
	for latency, isCollected := range map[time.Duration]bool{sweepLatency: false, sweepLatency / 2: true} {
		fixture := newFixture(t, slices.Repeat([]int32{minBatchingSlotsPerWorker}, minBatchingWorkerCount)...)
		runs := fixture.addRuns(minManyRunCount, sweepSlotCount/minManyRunCount, &pb.Model{})
		require.Len(t, fixture.takeStarts(0), sweepSlotCount)
		for _, run := range runs {
			run.speculation.meanLatency.AddSample(float64(latency), latencyWindow)
		}
		require.Equal(t, isCollected, fixture.selectReportInterval() > 0)
	}
}

func TestTasksOfASmallRunWithAHigherPriorityOvertakeTheWaitingOnes(t *testing.T) {
	for agentCount, isUrgent := range map[int32]bool{20: true, sweepSlotCount / 2: false} {
		sweep := newManyRunFixture(t)
		added := sweep.addGroupRun("", 10, agentCount, &pb.Model{})
		otherGroupRun := sweep.addGroupRun("other", 10, 1, &pb.Model{})
		for range 4 {
			sweep.finishRunningCalls(sweepLatency)
		}
		sweep.markUrgentRuns()
		require.Equal(t, isUrgent, added.isUrgent)
		require.False(t, otherGroupRun.isUrgent, "a priority applies only within its group")
		index := slices.IndexFunc(sweep.unreported, func(start Start) bool {
			held := sweep.findCall(start.Worker, start.Call)
			return held.run == added && !held.isWaiting && held.worker.waiting[1].run != added
		})
		sweep.saveSteps(sweep.unreported[index])
		next := sweep.takeOneStart(sweepLatency)
		require.Equal(t, added.uid, next.Run)
		require.Equal(t, isUrgent, next.IsUrgent)
		require.Equal(t, isUrgent, sweep.workers[next.Worker].waiting[0].id == next.Call)
	}
}

func TestReportInterval_EndsForLimitedLoopbackEndpointsOnlyIfMostAre(t *testing.T) {
	const machineCount = 4
	sweep := &sweepFixture{fixture: newFixture(t)}
	for id := range minBatchingWorkerCount {
		sweep.AddWorker(sweep.now,
			&pb.Announcement{WorkerId: uint64(id), SlotCount: 4, Machine: fmt.Sprint(id % machineCount)})
	}
	model := &pb.Model{Urls: []string{"http://localhost:1"}}
	run := sweep.addRuns(minManyRunCount, 3*sweepSlotCount/minManyRunCount, model)[0]
	setWindows(run, 1e6)
	sweep.unreported = sweep.takeStarts(0)
	for range 3 {
		sweep.finishRunningCalls(sweepLatency)
	}
	for index, route := range run.routes.List() {
		route.UpdateController(func(controller admission.Controller) { controller.(*admission.Adaptive).SetWindow(8) })
		require.Equal(t, index < machineCount/2, sweep.selectReportInterval() > 0, index)
	}
}
