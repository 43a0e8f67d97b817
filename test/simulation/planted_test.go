package simulation

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var plantBugs = flag.Bool("plant-bugs", false, "run TestPlantedBugsAreCaught, which compiles the simulation once for each bug")

// plantedBugs are replacements in the product's source, relative to internal/.
var plantedBugs = []struct{ name, file, original, replacement string }{
	{"skipped fsync", "storage/raftlog/raftlog.go", "active.file.SyncData()", "error(nil)"},
	{"acknowledgment before fsync", "storage/consensus/storage.go", "if len(c.writes) > 0 {\n\t\twrite =", "if len(c.writes) > 0 && message.GetTo() == c.config.NodeID {\n\t\twrite ="},
	{"vote from an empty disk", "storage/consensus/core.go", "if state.IsVoter {", "if true {"},
	{"vote before catching up", "storage/consensus/recovery.go", "isKnown && !last.isBefore(target)", "isKnown && target == target"},
	{"recovery without the peers' terms", "storage/consensus/recovery.go", "max(c.term, first.Term, second.Term)", "c.term"},
	{"stale match index after a restart", "storage/consensus/session.go", "if c.isLeader() {\n\t\t// Raft assumes", "if false {\n\t\t// Raft assumes"},
	{"messages of an earlier boot", "storage/consensus/messages.go", "message.FromBoot == peer.boot && message.ToBoot == c.config.BootID && ", ""},
	{"truncation above the durable index", "storage/consensus/storage.go", "index := min(c.flushedIndex,", "index := min(c.appliedIndex,"},
	{"read before apply", "storage/consensus/reads.go", "c.reads[count].index <= c.appliedIndex", "c.reads[count].index <= c.commit"},
	{"acknowledgment of a dropped proposal", "storage/consensus/proposals.go", "range c.proposals {\n\t\tproposal.Done(ErrNotLeader)", "range c.proposals {\n\t\tproposal.Done(nil)"},
	{"lost acknowledgment of a checkpoint", "storage/consensus/messages.go", "message = &pb.RaftMessage{Type: int32(raftpb.MsgApp), Term: message.Term}", "return"},
	{"no rollback detection", "storage/consensus/session.go", "status.BaseSequence < peer.requiredSequence", "false"},
	{"off-by-one reach", "schedule/scoreboard/blocker.go", "int64(search.clock-step) *", "int64(search.clock-step-1) *"},
	{"off-by-one skew", "schedule/scoreboard/scoreboard.go", "board.lowestClock >= board.rules.MaxSkew", "board.lowestClock > board.rules.MaxSkew"},
	{"overwritten record", "storage/store/apply.go", "if !run.acceptRecord(record) {", "if !run.acceptRecord(record) && false {"},
	{"lease of a lost worker is kept", "schedule/dispatch/worker.go", "if lost.attached {", "if false {"},
}

func TestPlantedBugsAreCaught(t *testing.T) {
	if !*plantBugs {
		t.Skip("takes minutes; enable with -plant-bugs")
	}
	violationPattern := regexp.MustCompile(`seed \d+ at .*`)
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			path := must(filepath.Abs(filepath.Join("../../internal", bug.file)))
			source := string(must(os.ReadFile(path)))
			require.Equal(t, 1, strings.Count(source, bug.original), "occurrences of %q in %s", bug.original, bug.file)
			mutantPath, overlayPath := filepath.Join(t.TempDir(), "mutant.go"), filepath.Join(t.TempDir(), "overlay.json")
			require.NoError(t, os.WriteFile(mutantPath, []byte(strings.Replace(source, bug.original, bug.replacement, 1)), 0o600))
			require.NoError(t, os.WriteFile(overlayPath, must(json.Marshal(map[string]map[string]string{"Replace": {path: mutantPath}})), 0o600))

			output, err := exec.Command("go", "test", "-vet=off", "-overlay", overlayPath, "-failfast", "-skip", "WithinTimeout").CombinedOutput()
			require.Error(t, err, "no seed caught the bug")
			require.Regexp(t, violationPattern, string(output))
			t.Log(violationPattern.FindString(string(output)))
		})
	}
}
