//go:build linux

package faults

import (
	"testing"

	"outstep/test/faults/history"
)

var remoteBugs = []caseBug{
	{
		&binary{name: "cache_without_old_messages", mainPackage: faultyServerPackage, substitutions: []substitution{
			replaceCode("schedule/coordinator", "remote.go", "table.agents[agent].firstHeldStep = firstStep", "")}},
		"remote_crashes", threeOnThree, string(history.Delivery),
	},
	{
		plantBug("messages_of_half_staged_fork",
			replaceCode("server/shardserver", "messages.go", "return store.ErrNotSaved", "return nil")),
		"remote_fork_with_lagging_follower", oneOnThree, `undelivered messages have \d+ of \d+ bytes`,
	},
	{
		plantBug("dropped_backlog", replaceCode("schedule/coordinator", "remote.go",
			"box.cursor = saved.InboxBacklog", "")),
		"remote_message_flood", oneOnThree, string(history.Delivery),
	},
	{
		plantBug("message_wait_ended_by_neighbors", replaceCode("schedule/scoreboard", "idle.go",
			"return status.wake != world.WakeOnChange", "return status.wake == world.WakeNever")),
		"remote_silences", oneOnThree, string(history.IdleCalls),
	},
	{
		plantBug("rewind_without_index", ignoreDigests,
			replaceCode("storage/store", "rewind.go", "append(messageRanges,", "append(messageRanges[:0],")),
		"remote_rewind", fiveOnFive, string(history.Delivery),
	},
	{
		plantBug("rewind_without_closed_step", replaceCode("schedule/coordinator", "rewind.go",
			"catalog.CloseSteps(entry, load.sumProgress().GetMaxStep())", "")),
		"remote_rewind", fiveOnFive, `the params of step \d+ must not change`,
	},
	{
		plantBug("salvage_without_index",
			replaceCode("storage/store", "salvage.go", "range bucketPrefixes {", "range bucketPrefixes[:2] {")),
		"remote_bit_flips_in_all_replicas", oneOnThree, `inbox .* on server|` + divergencePattern,
	},
}

func TestPlantedRemoteBugsAreCaught(t *testing.T) { requireFailingCases(t, remoteBugs) }
