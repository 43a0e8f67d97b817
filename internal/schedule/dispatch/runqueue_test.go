package dispatch

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/world"
)

func (fixture *fixture) addRuns(runCount int, agentCount int32, model *pb.Model) (runs []*Run) {
	for range runCount {
		runs = append(runs, fixture.addIsolatedAgents(agentCount, model))
	}
	return runs
}

// cycleCalls ends the oldest of running, once a millisecond, and returns the calls that then run.
func (fixture *fixture) cycleCalls(running []Start, count int) []Start {
	for range count {
		fixture.saveSteps(running[0])
		running = append(running[1:], fixture.takeStarts(time.Millisecond)...)
		require.False(fixture.t, slices.ContainsFunc(fixture.runs, needsActivation))
	}
	return running
}

func TestManyRunsGetEqualSharesAlthoughFewDecisionsAreFullPasses(t *testing.T) {
	fixture := newFixture(t, 100, 100)
	runs := fixture.addRuns(100, 20, &pb.Model{CallsPerEndpoint: 1000})
	running, fullPassCount := fixture.cycleCalls(fixture.takeStarts(0), 400), 0
	for range 1000 {
		previousTime := fixture.nextFullPassTime
		running = fixture.cycleCalls(running, 1)
		if fixture.nextFullPassTime != previousTime {
			fullPassCount++
		}
	}
	require.LessOrEqual(t, fullPassCount, 20)
	for _, run := range runs {
		require.Equal(t, 2, run.callCounts.running)
	}
}

func TestFullEndpointDelaysNoRunOfAnotherEndpoint(t *testing.T) {
	fixture := newFixture(t, 100)
	fixture.addRuns(50, 4, &pb.Model{Urls: []string{"http://full"}, CallsPerEndpoint: 10})
	other := fixture.addIsolatedAgents(200, &pb.Model{Urls: []string{"http://other"}, CallsPerEndpoint: 1000})
	fixture.cycleCalls(fixture.takeStarts(0), 500)
	require.Equal(t, 90, other.callCounts.running)
}

func TestRateLimitedRunAmongManyStartsAtItsDeadline(t *testing.T) {
	fixture := newFixture(t, 100)
	fixture.addRuns(20, 1, &pb.Model{})
	fixture.takeStarts(0)
	fixture.addIsolatedAgents(50, &pb.Model{Urls: []string{"http://limited"}, MaxCallsPerSecond: 50})
	require.Len(t, fixture.takeStarts(85*time.Millisecond), 5)
}

func TestLedgerDoesNotGrowWithTheWorkers(t *testing.T) {
	fixture := newFixture(t, slices.Repeat([]int32{1}, 1000)...)
	runs := fixture.addRuns(2, 500, &pb.Model{CallsPerEndpoint: 1000})
	require.Len(t, fixture.takeStarts(time.Second), 1000)
	first, second := runs[0].PrepareLedger(), runs[1].PrepareLedger()
	require.Same(t, first.WorkerList, second.WorkerList)
	first.WorkerList = nil
	require.Less(t, proto.Size(first), 200)
}

func TestPanicInAnyPartOfADecisionNamesItsRun(t *testing.T) {
	for name, breakRun := range map[string]func(*fixture, *Run, Start){
		"start": func(fixture *fixture, run *Run, _ Start) {
			fixture.addWorker(2, 100)
			run.agents = run.agents[:1]
			fixture.takeStarts(0)
		},
		"report": func(fixture *fixture, run *Run, start Start) {
			run.ledger = nil
			fixture.sendReport(start, &pb.CallReport{})
		},
		"ledger": func(_ *fixture, run *Run, _ Start) {
			run.ledger = nil
			run.PrepareLedger()
		},
		"timer": func(fixture *fixture, run *Run, _ Start) {
			run.retries.backoffTimers.schedule(0, nil)
			fixture.takeStarts(0)
		},
	} {
		fixture := newFixture(t, 4)
		run, starts := fixture.addRuns(2, 10, &pb.Model{})[1], fixture.takeStarts(0)
		own := starts[slices.IndexFunc(starts, func(start Start) bool { return start.Run == run.uid })]
		var cause any
		func() {
			defer func() { cause = recover() }()
			breakRun(fixture, run, own)
		}()
		require.IsType(t, &world.RunPanic{}, cause, name)
		require.Equal(t, run.uid, cause.(*world.RunPanic).Run, name)
	}
}
