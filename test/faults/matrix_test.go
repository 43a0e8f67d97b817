//go:build linux

package faults

import (
	"cmp"
	"os"
	"slices"
	"testing"
	"time"

	"outstep/test/faults/cluster"
	"outstep/test/faults/modelservice"
	"outstep/test/fixtures/longtest"
)

// fault injects a failure, requires progress wherever it is promised, and repairs the failure.
type fault struct {
	name    string
	inject  func(*harness)
	options options
}

// maxFailoverPause bounds the pause in saving after a fault of one server.
const maxFailoverPause = 5 * time.Second

// buildServerFaults returns one fault for the leader and one for a follower.
func buildServerFaults(name string, inject func(*harness, *cluster.Process), overrides options) []fault {
	overrides.maxSavingPause = cmp.Or(overrides.maxSavingPause, maxFailoverPause)
	return []fault{
		{name + "_leader", func(h *harness) { inject(h, h.findLeader()) }, overrides},
		{name + "_follower", func(h *harness) { inject(h, h.findFollower()) }, overrides},
	}
}

// generalFaults work in every setting. A fault's index selects its settings, so add new ones last.
var generalFaults = slices.Concat(processFaults, networkFaults, diskFaults, clientFaults, mixedFaults)

// targetedFault is a fault that needs particular settings.
type targetedFault struct {
	fault
	settings []setting
}

// The longest cases come first, so that they do not delay the end of the check.
var targetedFaults = slices.Concat(
	largeTownCases, mixedCases, backupCases, rollbackCases, budgetCases, networkCases, diskCases, standbyCases,
	logCases, archiveCases)

// listPlazas returns a setting without speculation for each layout.
func listPlazas(model modelKind, layouts ...topology) (settings []setting) {
	for _, layout := range layouts {
		settings = append(settings, setting{layout, modelservice.Plaza, model, false})
	}
	return settings
}

func getPlaza(layout topology) setting { return listPlazas(varyingModel, layout)[0] }

func getSpeculativePlaza(layout topology) setting {
	return setting{layout, modelservice.Plaza, varyingModel, true}
}

func findCase(cases []targetedFault, name string) fault {
	return cases[slices.IndexFunc(cases, func(row targetedFault) bool { return row.name == name })].fault
}

func findFault(name string) fault {
	candidates := slices.Clone(generalFaults)
	for _, targeted := range slices.Concat(membershipFaults, targetedFaults, listIdleCases(), scriptedCases,
		putBackCases, corruptionCases, listRemoteCases()) {
		candidates = append(candidates, targeted.fault)
	}
	return candidates[slices.IndexFunc(candidates, func(candidate fault) bool { return candidate.name == name })]
}

// listSettings returns 40 settings in the exhaustive check. The full check takes
// five that cover every topology and mode, both workloads and both kinds of response.
func listSettings(faultIndex int) []setting {
	// Any three cyclically consecutive entries have that coverage.
	candidates := []setting{
		{workload: modelservice.Plaza, model: stubModel},
		{workload: modelservice.Straggler, model: varyingModel},
		{workload: modelservice.Plaza, model: deterministicModel},
		{workload: modelservice.Straggler, model: deterministicModel},
		{workload: modelservice.Plaza, model: varyingModel},
	}
	isExhaustive := os.Getenv(fullCheckVariable) == "exhaustive"
	var settings []setting
	for layoutIndex, layout := range slices.Concat(topologies, []topology{fiveOnFive}) {
		for index, candidate := range candidates {
			isSelected := index == (faultIndex+layoutIndex)%len(candidates)
			if isExhaustive || isSelected {
				settings = append(settings, setting{layout, candidate.workload, candidate.model, false})
			}
			if isExhaustive || isSelected && layoutIndex == faultIndex%len(topologies) {
				settings = append(settings, setting{layout, candidate.workload, candidate.model, true})
			}
		}
	}
	return settings
}

func runFault(t *testing.T, injected fault, selected setting) {
	h := startHarness(t, selected, injected.options)
	injected.inject(h)
	h.requirePromises()
}

func TestSelectedFaults(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for name, selected := range map[string]setting{
		"kill_leader":               {oneOnThree, modelservice.Plaza, stubModel, false},
		"pause_worker":              {oneOnThree, modelservice.Straggler, varyingModel, false},
		"isolate_leader":            {threeOnThree, modelservice.Plaza, varyingModel, true},
		"power_loss_all":            {threeOnThree, modelservice.Straggler, varyingModel, false},
		"empty_disk_without_leader": {oneOnThree, modelservice.Plaza, varyingModel, false},

		"call_budget_kill_everything":   getPlaza(oneOnThree),
		"idle_power_loss_all":           getPlaza(threeOnThree),
		"rolled_back_neighbors":         getPlaza(oneOnThree),
		"restored_all_but_first_server": getPlaza(fiveOnFive),
	} {
		t.Run(name, func(t *testing.T) {
			injected := findFault(name)
			cmp.Or(injected.options.binary, productBinary).getPath(t) // No compiler competes with the parallel cases.
			// The model holds the straggler's first call for 10,000 CPU-bound calls of the other agents. That time
			// counts toward maxStall, so on two cores such a case cannot share them with another.
			if selected.workload != modelservice.Straggler {
				t.Parallel()
			}
			runFault(t, injected, selected)
		})
	}
}

// TestMatrix has one subtest for each combination, named as in 3on3-plaza-varying-conservative-kill_leader.
func TestMatrix(t *testing.T) {
	skipUnlessFullCheck(t)
	t.Parallel()
	matrix := slices.Concat(manyWorkerCases, reportCases, listRemoteCases(), targetedFaults, listIdleCases(),
		scriptedCases, pauseStepRollbackCases, unusableHistoryCases, putBackCases, splitCases, relayCases)
	for faultIndex, injected := range slices.Backward(generalFaults) { // The first ones are the shortest.
		matrix = append(matrix, targetedFault{injected, listSettings(faultIndex)})
	}
	if os.Getenv(fullCheckVariable) == "exhaustive" {
		matrix = append(matrix, listExhaustiveRemoteCases()...)
	}
	runCases(t, matrix)
}

func runCases(t *testing.T, cases []targetedFault) {
	var group caseGroup
	defer group.Wait()
	for _, row := range cases {
		for _, selected := range row.settings {
			group.startCase(t, selected.String()+"-"+row.name, func(t *testing.T) {
				runFault(t, row.fault, selected)
			})
		}
	}
}
