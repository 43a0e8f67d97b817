package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
)

func TestUsageOfAnAbandonedResultIsCountedOnce(t *testing.T) {
	usage := usageMap{"tokens": 7}
	saveRecord := func(run *Run) {
		run.Advance(0, run.GetState(0))
		run.SetProgress(addRecord(run.ledger.GetProgress(), usage))
	}
	abandonments := map[string]func(*fixture, *Run, Start){
		"lost worker": func(fixture *fixture, _ *Run, first Start) {
			fixture.sendReport(first, &pb.CallReport{Usage: usage})
		},
		"stalled call": func(fixture *fixture, run *Run, first Start) {
			run.repeatCall(fixture.now, fixture.findCall(first.Worker, first.Call), "")
			fixture.sendReport(first, &pb.CallReport{Usage: usage})
		},
	}
	startRepetition := func(fixture *fixture) Start {
		fixture.addWorker(2, 1)
		return fixture.takeOneStart(0)
	}
	endings := map[string]func(*fixture, *Run, Start) (responseCount float64){
		"record commits late": func(_ *fixture, run *Run, _ Start) float64 {
			saveRecord(run)
			return 1
		},
		"worker returns": func(fixture *fixture, run *Run, first Start) float64 {
			fixture.announceResults(1, first)
			fixture.takeStarts(0)
			saveRecord(run)
			return 1
		},
		"repetition is not sent": func(fixture *fixture, run *Run, _ Start) float64 {
			second := startRepetition(fixture)
			saveRecord(run)
			fixture.sendReport(second, &pb.CallReport{Outcome: pb.Outcome_OUTCOME_CANCELED, Unbilled: true})
			return 1
		},
		"repetition is reported after the record": func(fixture *fixture, run *Run, _ Start) float64 {
			second := startRepetition(fixture)
			saveRecord(run)
			fixture.sendReport(second, &pb.CallReport{Usage: usage})
			return 2
		},
		"repetition is saved": func(fixture *fixture, _ *Run, _ Start) float64 {
			fixture.saveStepsWithUsage(usage, startRepetition(fixture))
			return 2
		},
	}
	for cause, abandonCall := range abandonments {
		for ending, finishStep := range endings {
			t.Run(cause+", "+ending, func(t *testing.T) {
				fixture := newFixture(t, 1)
				run := fixture.addIsolatedAgents(1, nil)
				first := fixture.takeOneStart(0)
				abandonCall(fixture, run, first)
				fixture.ExpireWorker(fixture.now, 1)
				fixture.takeStarts(time.Second)
				responseCount := finishStep(fixture, run, first)
				require.Equal(t, usageMap{pb.CallsUsage: responseCount, "tokens": 7 * responseCount},
					run.ledger.GetEntry().ComputeUsage(run.ledger.GetProgress()))
				require.Zero(t, run.ledger.GetEntry().CountUnmeasuredCalls(run.ledger.GetProgress()))
			})
		}
	}
}

func TestReportedResultExplainsARecordBeforeADisconnectedCallDoes(t *testing.T) {
	for savedIndex := range 2 {
		fixture := newFixture(t, 1)
		run := fixture.addIsolatedAgents(1, nil)
		starts := []Start{fixture.takeOneStart(0)}
		fixture.ExpireWorker(fixture.now, 1)
		fixture.addWorker(2, 1)
		starts = append(starts, fixture.takeOneStart(time.Second))
		fixture.addWorker(1, 1, starts[0])
		fixture.takeStarts(0)
		fixture.RemoveWorker(fixture.now, starts[1-savedIndex].Worker)
		fixture.saveStepsWithUsage(usageMap{"tokens": 7}, starts[savedIndex])
		require.Equal(t, usageMap{pb.CallsUsage: 2, "tokens": 7},
			run.ledger.GetEntry().ComputeUsage(run.ledger.GetProgress()))
	}
}
