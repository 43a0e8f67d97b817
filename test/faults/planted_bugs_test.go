//go:build linux

package faults

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/test/faults/history"
)

// plantedBug is the product with one bug, the case that exposes it, and the property that it must violate.
type plantedBug struct {
	binary   *binary
	fault    string
	setting  setting
	expected history.Property
}

func plantBug(name string, substitutions ...substitution) *binary {
	return &binary{name: name, mainPackage: productPackage, substitutions: substitutions}
}

func replaceCode(packageName, file, original, replacement string) substitution {
	return substitution{"outstep/internal/" + packageName, file, original, replacement}
}

// insertAfter returns a substitution that inserts code on a new line after anchor.
func insertAfter(packageName, file, anchor, code string) substitution {
	return replaceCode(packageName, file, anchor, anchor+"\n"+code+"\n")
}

// ignoreDigests lets wrong content reach the checks of the harness, which the product would otherwise refuse to serve.
var ignoreDigests = replaceCode("storage/store", "bucketreader.go", "bucket.stored != bucket.computed", "false")

// In overwritingBinary, every value is inline. Fetching an overwritten one would stop the run before its check.
var overwritingBinary = plantBug("overwritten_record",
	insertAfter("storage/store", "apply.go", "if !run.acceptRecord(record) {",
		"_ = update.writeRecord(run, record, encoded)"),
	ignoreDigests,
	replaceCode("world", "world.go", "MaxInlineBytes = ", "MaxInlineBytes = 2 * "))

var plantedBugs = []plantedBug{
	{
		&binary{name: "skipped_fsync", mainPackage: faultyServerPackage, substitutions: []substitution{
			replaceCode("storage/raftlog", "raftlog.go", "file.SyncData()", "error(nil)")}},
		"power_loss_everything", getPlaza(oneOnThree), history.Durability,
	},
	{
		// Past states are kept, because an input that needs a discarded one crashes the coordinator.
		plantBug("off_by_one_reach",
			replaceCode("schedule/scoreboard", "check.go", "if isOutOfReach {", "if isOutOfReach && false {"),
			replaceCode("schedule/scoreboard", "blocker.go", "lag*search.maxSpeed", "lag*search.maxSpeed-1")),
		"held_arrivals", getScriptedTown(oneOnThree), history.Lockstep,
	},
	{overwritingBinary, "late_results", getScriptedTown(oneOnThree), history.Durability},
	{overwritingBinary, "late_small_results", getScriptedTown(fiveOnFive), history.Durability},
	{overwritingBinary, "late_relayed_results", getScriptedTown(oneOnThree), history.Durability},
	{
		plantBug("vote_from_empty_disk",
			insertAfter("storage/consensus", "local.go", "drawRaftID() uint64 {", "if true { return r.nodeID }"),
			insertAfter("storage/consensus", "api.go", "isContradictedBy(last position) bool {",
				"if true { return false }"),
			insertAfter("storage/consensus", "admission.go", "validatePeer(peer *peer) pb.Admission {",
				"if true { return admissionGranted }")),
		"empty_disk_without_leader", getPlaza(oneOnThree), history.Durability,
	},
	{
		plantBug("quorum_recovery_without_all_peers", replaceCode("storage/consensus", "recovery.go",
			"|| !isAbandoned", "|| !isAbandoned && q.self.tick < 2*ticksPerSecond"),
			insertAfter("storage/consensus", "majority.go", "describeLoss(greatest position) string {",
				`if greatest.index > 0 { return "" }`)),
		"two_empty_disks_without_leader", getPlaza(topology{1, 5, 5}), history.Durability,
	},
	{
		plantBug("early_snapshot", insertAfter("server/httpapi", "records.go",
			"serveSnapshot(writer http.ResponseWriter, request *http.Request, run *pb.Run) error {", `
			if step, err := parseStep(run, "the step", request.PathValue("t")); err == nil {
				ids, err := handler.Cluster.GetAgentIDs(request.Context(), getUID(run))
				for agent, id := range ids {
					key := world.AgentStep{Agent: world.AgentIndex(agent), Step: step}
					if record, err := handler.Cluster.GetRecord(request.Context(), run, key, 0); err == nil {
						writer.Write(append(world.AppendRecordJSON(nil, id, record, ids), '\n'))
					}
				}
				return err
			}`)),
		"held_arrivals", getScriptedTown(oneOnThree), history.ExactReads,
	},
	{
		plantBug("no_recheck",
			replaceCode("worker/calltable", "recheck.go", "requestDigest != call.requestDigest", "false")),
		"rolled_back_neighbors", getPlaza(oneOnThree), history.Lockstep,
	},
	{
		plantBug("no_cut_check", insertAfter("schedule/coordinator", "mirror.go",
			"ids []string, shardCount int) *Inconsistency {", "if true { return nil }")),
		"rolled_back_shards", getPlaza(sixOnSix), history.Lockstep,
	},
	{
		plantBug("no_lineage_check",
			replaceCode("schedule/coordinator", "lineage.go", "generation.GetHasRecords()", "false")),
		"mixed_histories", getPlaza(sixOnSix), history.Lockstep,
	},
	{
		plantBug("no_reservation",
			replaceCode("schedule/dispatch", "spending.go", " && run.ledger.CountReservedCalls() != 0", ""),
			replaceCode("schedule/budget", "reservation.go", " || 2*reservedCount < size", "")),
		"call_budget_kill_everything", getPlaza(oneOnThree), history.Spending,
	},
	{
		plantBug("no_wake_by_max_neighbors",
			replaceCode("schedule/scoreboard", "idle.go", "MaxNeighbors == 0", "Width > 0")),
		"displaced_neighbors", getScriptedTown(oneOnThree), history.Lockstep,
	},
	{
		plantBug("predicted_idle_step",
			replaceCode("schedule/dispatch", "prediction.go", "run.board.IsIdle(agent)", "false")),
		"idle_none", getSpeculativePlaza(oneOnThree), history.IdleCalls,
	},
	{
		plantBug("unsaved_input", replaceCode("schedule/scoreboard", "check.go", "tile.requestInput(current)",
			`func() world.AgentIndex {
				if status.savedClock == current.step { return noAgent }
				return tile.requestInput(current)
			}()`),
			// The periodic save would precede most reads of the state.
			replaceCode("schedule/dispatch", "idle.go", "max(minIdleSaveInterval,", "max(time.Hour,")),
		"held_idle_inputs", getScriptedTown(oneOnThree), history.SavedInputs,
	},
	{
		// Deltas are off, because one from a wrong base stops the run before its history is checked.
		plantBug("unsaved_cached_private",
			replaceCode("worker", "privatecache.go", " && value.Digest == reference.Digest", ""),
			replaceCode("world/delta", "version.go", "!fits", "!fits || true")),
		"late_results", getScriptedTown(oneOnThree), history.Lockstep,
	},
}

func (original fault) replaceBinary(planted *binary) fault {
	if planted.mainPackage == faultyServerPackage {
		original.options.serverBinary = planted
	} else {
		original.options.binary = planted
	}
	return original
}

func TestPlantedBugsAreCaught(t *testing.T) {
	skipUnlessFullCheck(t)
	t.Parallel()
	var group caseGroup
	defer group.Wait()
	for _, bug := range plantedBugs {
		group.startCase(t, bug.binary.name+"-"+bug.fault, func(t *testing.T) {
			// The bug may also stall the case or crash a process. Only the check of the history counts.
			injected := findFault(bug.fault).replaceBinary(bug.binary)
			h, _ := recordFailures(t, bug.setting, injected.options, injected.inject)
			report, err := h.checkHistory()
			t.Log(report, "\nerror:", err)
			require.Contains(t, report.ViolationCounts, bug.expected)
		})
	}
}

func listBinaries() []*binary {
	binaries := []*binary{
		productBinary, faultyServerBinary, sweepBinary, firstReleaseBinary, clockJumpBinary,
	}
	for _, bug := range plantedBugs {
		binaries = append(binaries, bug.binary)
	}
	for _, bug := range slices.Concat(membershipBugs, corruptionBugs, remoteBugs) {
		binaries = append(binaries, bug.binary)
	}
	return binaries
}

func TestSubstitutionsMatchTheSources(t *testing.T) {
	for _, changed := range listBinaries() {
		require.NoError(t, changed.writeOverlay(filepath.Join(t.TempDir(), "overlay.json")), changed.name)
	}
}

// TestBinariesBuild is sequential, so that compilers do not compete with the parallel tests.
func TestBinariesBuild(t *testing.T) {
	skipUnlessFullCheck(t)
	for _, built := range listBinaries() {
		t.Run(built.name, func(t *testing.T) {
			t.Parallel()
			require.FileExists(t, built.getPath(t))
		})
	}
}
