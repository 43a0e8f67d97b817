//go:build linux

package faults

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/test/faults/history"
	"outstep/test/faults/modelservice"
)

// plantedBug is a server with one bug, the fault that exposes it, and the property that it must violate.
type plantedBug struct {
	server   *binary
	fault    string
	expected history.Property
}

func plantBug(name string, substitutions ...substitution) *binary {
	return &binary{name: name, mainPackage: faultyServerPackage, substitutions: substitutions}
}

// insertAfter returns a substitution that inserts code on a new line after anchor.
func insertAfter(packageName, file, anchor, code string) substitution {
	return substitution{"outstep/internal/" + packageName, file, anchor, anchor + "\n" + code + "\n"}
}

var plantedBugs = []plantedBug{
	{
		plantBug("skipped_fsync", substitution{"outstep/internal/storage/raftlog", "raftlog.go", "active.file.SyncData()", "error(nil)"}),
		"power_loss_everything", history.Durability,
	},
	{
		plantBug("off_by_one_reach", substitution{"outstep/internal/schedule/scoreboard", "blocker.go",
			"lag*search.maxSpeed", "lag*search.maxSpeed-1"}),
		"none", history.Lockstep,
	},
	{
		plantBug("overwritten_record", insertAfter("storage/store", "apply.go", "if !run.acceptRecord(record) {",
			"_ = update.writeRecord(run.uid, record, encoded)")),
		"pause_worker", history.Durability,
	},
	{
		plantBug("vote_from_empty_disk",
			insertAfter("storage/consensus", "core.go", "state := config.Log.State", "state.IsVoter = true"),
			insertAfter("storage/consensus", "session.go", "judgePeer(peer *peer) pb.PeerVerdict {", "if true { return verdictAdmitted }")),
		"empty_disk_without_leader", history.Durability,
	},
	{
		plantBug("early_snapshot", insertAfter("server/httpapi", "records.go",
			"serveSnapshot(writer http.ResponseWriter, request *http.Request, run *pb.Run) error {", `
			if step, err := parseStep(run, "the step", request.PathValue("t")); err == nil {
				ids, err := handler.Cluster.GetAgentIDs(request.Context(), getUID(run))
				for agent, id := range ids {
					key := world.AgentStep{Agent: world.AgentIndex(agent), Step: step}
					if record, err := handler.Cluster.GetRecord(request.Context(), run, key, 0); err == nil {
						writer.Write(append(world.AppendRecordJSON(nil, id, record), '\n'))
					}
				}
				return err
			}`)),
		"none", history.ExactReads,
	},
}

func TestPlantedBugsAreCaught(t *testing.T) {
	skipUnlessFullCheck(t)
	t.Parallel()
	for _, bug := range plantedBugs {
		t.Run(bug.server.name, func(t *testing.T) {
			t.Parallel()
			injected := findFault(bug.fault)
			injected.options.serverBinary = bug.server
			h := startHarness(t, setting{topologies[0], modelservice.Plaza, varyingModel, false}, injected.options)
			injected.inject(h)
			report, err := h.checkHistory()
			t.Log(report, "\nerror:", err)
			require.Contains(t, report.ViolationCounts, bug.expected)
		})
	}
}

// TestBinariesBuild is sequential, so that compilers do not compete with the parallel tests.
func TestBinariesBuild(t *testing.T) {
	skipUnlessFullCheck(t)
	binaries := []*binary{productBinary, faultyServerBinary, clockJumpBinary}
	for _, bug := range plantedBugs {
		binaries = append(binaries, bug.server)
	}
	for _, built := range binaries {
		t.Run(built.name, func(t *testing.T) {
			t.Parallel()
			require.FileExists(t, built.getPath(t))
		})
	}
}
