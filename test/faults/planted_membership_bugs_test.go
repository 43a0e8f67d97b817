//go:build linux

package faults

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// caseBug may end its case before the history is checked, so it names the expected failure by a pattern.
type caseBug struct {
	binary          *binary
	fault           string
	layout          topology
	expectedPattern string
}

const stallPattern = `min_step did not advance|a server reports the run's status`

var membershipBugs = []caseBug{
	{
		plantBug("healing_without_delay", replaceCode("storage/placement", "liveness.go",
			"downtime >= c.config.HealingDelay", "downtime > 0")),
		"brief_outages", sixOnSix, `shard \d has moved`,
	},
	{
		plantBug("ignored_zones", replaceCode("storage/placement", "balance.go", "sourceZone == targetZone", "true")),
		"zone_outages", sixOnSix, stallPattern,
	},
	{
		plantBug("removal_before_moves", replaceCode("storage/placement", "change.go",
			"pb.ServerState_SERVER_STATE_DECOMMISSIONING", "pb.ServerState_SERVER_STATE_REMOVED")),
		"grow_and_retire", oneOnThree, stallPattern,
	},
	{
		plantBug("no_learned_addresses",
			replaceCode("rpc/routing", "learn.go", "tables.directory.ListLearned()", "nil")),
		"grow_and_retire", oneOnThree, stallPattern,
	},
	{
		plantBug("upgrade_to_default_replicas", replaceCode("storage/placement", "core.go",
			"return newInitialMap(layout,", "return newInitialMap(resolveLayout(old),"),
			replaceCode("storage/placement", "core.go", "layout := &pb.ClusterLayout{", "_ = &pb.ClusterLayout{")),
		"upgrade_stopped", fiveOnFive, "none has to move",
	},
	{
		plantBug("unchecked_cluster_id", replaceCode("rpc/transport", "cluster.go",
			"expectedID == FormatClusterID(identity.ClusterID)", "true")),
		"second_cluster", threeOnThree, `does not exist|not_found|404`,
	},
	{
		plantBug("workers_follow_any_cluster", replaceCode("rpc/discovery", "cluster.go",
			"return directory.countAnswers(directory.clusterID) == 0 &&", "return true ||")),
		"emptied_retired_servers", oneOnThree, stallPattern,
	},
	{
		plantBug("cluster_without_init", replaceCode("storage/replica", "controller.go",
			"awaitUpdateInterval(ctx, changed)", "awaitUpdateInterval(ctx, changed); c.createFirstMap(ctx)")),
		"emptied_three_of_five", threeOnThree, "serves a second cluster",
	},
	{
		plantBug("recovery_without_command", replaceCode("storage/consensus", "majority.go",
			"greatest.index == 0, q.isRecoverySource,", "true,")),
		"missing_volumes", oneOnThree, "continues without a majority",
	},
	{
		plantBug("old_copies_count", replaceCode("storage/consensus", "majority.go",
			"known.sequence <= id.Sequence", "true"),
			replaceCode("storage/consensus", "majority.go", "q.self.placement.isContradictedBy(greatest)", "false")),
		"newer_disks_return", fiveOnFive, "a shard waits for the newer disks",
	},
	{
		&binary{name: "no_suspension", mainPackage: faultyServerPackage, substitutions: []substitution{
			replaceCode("storage/consensus", "core.go", "c.updateSuspension()", "")}},
		"hung_leaders_in_turn", oneOnThree, stallPattern,
	},
	{
		&binary{name: "unbuffered_log", mainPackage: faultyServerPackage, substitutions: []substitution{
			replaceCode("logbuffer", "logbuffer.go", "log.SetOutput(buffer)", "")}},
		"hung_disk_is_healed", fiveOnFive, stallPattern + "|none has to move",
	},
	{
		&binary{name: "untimed_files", mainPackage: faultyServerPackage, substitutions: []substitution{
			replaceCode("storage/replica", "host.go", "timedFS{config.FS, &h.diskMonitor}", "config.FS")}},
		"hung_reads_or_store_files", threeOnThree, stallPattern + "|a peer reports the hung disk",
	},
	{
		plantBug("wait_for_crashed_workers",
			replaceCode("server/coordinatorserver", "presence.go", "reportCrashes(listCrashedWorkers(answers))", "")),
		"coordinator_and_worker_crash", oneOnThree, "saved_steps stayed at",
	},
}

func TestPlantedPlacementBugsAreCaught(t *testing.T) { requireFailingCases(t, membershipBugs) }

func requireFailingCases(t *testing.T, bugs []caseBug) {
	skipUnlessFullCheck(t)
	t.Parallel()
	var group caseGroup
	defer group.Wait()
	for _, bug := range bugs {
		group.startCase(t, bug.binary.name, func(t *testing.T) {
			injected := findFault(bug.fault).replaceBinary(bug.binary)
			_, recorder := recordFailures(t, getPlaza(bug.layout), injected.options, func(h *harness) {
				injected.inject(h)
				h.requirePromises()
			})
			require.True(t, recorder.hasFailed, "the case must fail")
			require.Regexp(t, bug.expectedPattern, recorder.output.String())
		})
	}
}
