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
		{"early offloading", "offload.go", "current.finishTime <= dueTime", "dueTime > 0", "archive", service},
		{"unconfirmed history", "increment.go", "run, id); err != nil", "run, id); false", "archive", increments},
	})
}

func TestPlantedOffloadingBugsAreCaught(t *testing.T) {
	t.Parallel()
	requireBugsFailTheirTests(t, "storage/store/", "outstep/internal/storage/", []scriptedBug{
		{"deleted source", "offloadplan.go", "record.Step < end && !record.IsSpan()", "false",
			"store", "TestOffloading_KeepsOnlyTheSourcesAndNeverReportsTheArchiveAsDamage"},
		{"repair from offloaded steps", "offload.go", "own.GetVersion() != other.GetVersion()", "false",
			"store", "TestRepair_TakesNoKeysFromWhatWasOffloaded"},
	})
}
