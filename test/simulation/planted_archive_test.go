package simulation

import "testing"

// The archiver has goroutines, so a model of the cluster and a faulty bucket test it in virtual time.
func TestPlantedArchiveBugsAreCaught(t *testing.T) {
	t.Parallel()
	const service = "TestService_KeepsItsPromisesThroughFailoversAndBucketFaults"
	const increments = "TestIncrements_KeepOneHistoryThroughFailuresRollbacksAndRewinds"
	requireBugsFailTheirTests(t, "server/archive/", "outstep/internal/server/", []scriptedBug{
		{"no read-back", "layout.go", "!bytes.Equal(stored, content)", "stored == nil", "archive", service},
		{"early drop", "runstate.go", "state.isFinal && state.deletion != nil", "state.deletion != nil",
			"archive", service},
		{"age that restarts", "archiver.go", "listTime: syncTime,", "listTime: time.Now(),", "archive", service},
		{
			"deleted run that hides its successor", "increment.go",
			"min(startTime, increment.deletion.GetRequestTime())", "startTime", "archive", service,
		},
		{"unconfirmed history", "increment.go", "run, id); err != nil", "run, id); false", "archive", increments},
	})
}
