package store

import (
	"google.golang.org/protobuf/proto"

	"outstep/internal/world"
)

// extendRun replaces the run, because readers use its layout without a lock. They repeat their requests.
func (update *update) extendRun(replaced *run, lastStep world.Step) error {
	if err := update.store.loadClocks(replaced); err != nil {
		return err
	}
	replaced.invalidate(ErrExtended)
	table := &replaced.pending.table
	if !table.hasLivingAgent() {
		table.lowest = lastStep // as in newClockTable
	}
	stored := replaced.buildStoredRun()
	stored.Definition = proto.CloneOf(stored.GetDefinition())
	stored.Definition.LastStep = int32(lastStep)
	run := newRun(update.store.config, stored, replaced.pending.lineage)
	run.setClocks(*table)
	run.pending.digests = replaced.pending.digests
	update.runs[run.uid].run = run
	return nil
}
