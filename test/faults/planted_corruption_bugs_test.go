//go:build linux

package faults

import "testing"

var corruptionBugs = []caseBug{
	{
		// Background passes do not repeat, because on a slow machine one could repair the leader before it is copied.
		plantBug("unverified_checkpoint",
			replaceCode("storage/replica", "checkpoint.go", "current.state.VerifyCheckpointFile(path)", "error(nil)"),
			replaceCode("storage/replica", "checkpoint.go",
				"g.machines.getCurrent().VerifyCheckpointFile", "func(string) error { return nil }"),
			replaceCode("storage/replica", "checkpoint.go", "g.machines.markUnverified(fetched)", "error(nil)"),
			replaceCode("server/scrub", "pacing.go", "interval := minPassInterval", "interval := maxPassInterval")),
		"bit_flip_then_new_followers", oneOnThree, "has copied the flipped bit",
	},
	{
		plantBug("scrub_without_blob_files",
			replaceCode("storage/store", "verify.go", "verify = verifyBlobFile", "return nil")),
		"bit_flip_without_reads", oneOnThree, `the flipped bit is gone from \S+\.blob`,
	},
	{
		plantBug("ignored_digest_mismatch", ignoreDigests),
		"divergent_replica", oneOnThree, "was found to differ",
	},
}

func TestPlantedCorruptionBugsAreCaught(t *testing.T) { requireFailingCases(t, corruptionBugs) }
