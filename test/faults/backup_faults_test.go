//go:build linux

package faults

import (
	"fmt"
	"path/filepath"
	"sync/atomic"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"outstep/test/faults/cluster"
	"outstep/test/faults/history"
	"outstep/test/faults/modelservice"
)

var backupCases = []targetedFault{
	{buildBackupFault("failover", fiveOnFive, func(h *harness) { killServer(h, h.findLeader()) }),
		[]setting{{oneOnThree, modelservice.Straggler, varyingModel, false}}},
	{buildBackupFault("power_loss", threeOnThree, failOverAndCutPower), listPlazas(cachingModel, sixOnSix)},
	{buildBackupFault("overlapping_faults", oneOnThree, overlapMinorityFaults),
		append(listPlazas(cachingModel, fiveOnFive), getSpeculativePlaza(threeOnThree))},
}

type backup struct {
	path string
	// before is a status that was served before the command began.
	before   history.Status
	duration history.Time
}

// buildBackupFault checks the run in the cluster that suffered the fault, and
// then moves the harness to a cluster with another layout and the restored run.
func buildBackupFault(name string, layout topology, inject func(*harness)) fault {
	return fault{fmt.Sprintf("backup_during_%s_into_%v", name, layout), func(h *harness) {
		taken := backUpDuring(h, inject)
		h.requirePromises()
		cluster.Kill(h.GetOthers()...)
		h.recorder.RecordRollback(taken.before.MinStep)
		h.topology = layout
		h.startCluster()
		h.startRun(taken.path)
		require.GreaterOrEqual(h.t, h.waitForStatus().SavedSteps, taken.before.SavedSteps)
		h.controlRun("resume")
	}, options{serverBinary: faultyServerBinary, outputBytes: 1024}}
}

// backUpDuring takes one backup after another until inject returns, and requires that
// all succeed. It returns the slowest, which is the one that the fault disturbed most.
func backUpDuring(h *harness, inject func(*harness)) (slowest backup) {
	var isDone atomic.Bool
	var group errgroup.Group
	group.Go(func() error {
		for index := 0; !isDone.Load(); index++ {
			taken := backup{path: filepath.Join(h.directory, fmt.Sprintf("run-%d.backup", index)),
				before: h.getStatus()}
			start := h.recorder.GetTime()
			if err := h.observer.RunCommand(h.t.Context(), "backup", runID, "--output", taken.path); err != nil {
				return err
			}
			taken.duration = h.recorder.GetTime() - start
			if taken.duration > slowest.duration {
				slowest = taken
			}
		}
		return nil
	})
	inject(h)
	isDone.Store(true)
	require.NoError(h.t, group.Wait())
	return slowest
}
