//go:build linux

package faults

import (
	"cmp"
	"flag"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/rpc/api"
	"outstep/internal/server"
	"outstep/internal/server/archive"
	"outstep/internal/world"
	"outstep/test/faults/cluster"
	"outstep/test/faults/history"
)

var archiveTuning = server.Tuning{Archive: archive.Tuning{Interval: time.Second}}

var archiveCases = []targetedFault{{
	fault{"loss_of_all_servers_with_an_archive", loseAllServers,
		options{hasArchive: true, tuning: archiveTuning}},
	listPlazas(cachingModel, threeOnThree),
}}

// addOffloading returns the fault in an idle town whose steps leave the disks before, during and after it.
func addOffloading(original fault) fault {
	changed := addIdlePeriods(original)
	changed.name = "offloading_" + changed.name
	changed.options.hasArchive, changed.options.offloadsSteps = true, true
	changed.options.tuning.Archive = archiveTuning.Archive
	changed.options.agentCount, changed.options.latency = cmp.Or(original.options.agentCount, 60), 10*time.Millisecond
	changed.inject = func(h *harness) {
		h.waitForOffload()
		original.inject(h)
		h.WaitUntilReady()
		h.waitForOffload()
	}
	return changed
}

// waitForOffload returns once further steps have left the disks.
func (h *harness) waitForOffload() {
	step := max(h.waitForStatus().MinStep-world.MaxSkew, world.SpanBlockSteps-1)
	require.NoError(h.t, h.observer.WaitForStep(step+world.MaxSkew+world.SpanBlockSteps+1))
	h.WaitUntil(fmt.Sprint("step ", step, " is offloaded"), func() bool {
		var status struct {
			OffloadedStep int `json:"offloaded_step"`
		}
		statusCode, body := h.GetActiveServers()[0].FetchPath("/v1/runs/" + runID)
		return statusCode == http.StatusOK && history.DecodeJSON(body, &status) == nil && status.OffloadedStep >= step
	})
}

var offloadsEveryCase = flag.Bool("offload-all", false, "make TestOffloading repeat the general and corruption cases")

func TestOffloading(t *testing.T) {
	skipUnlessFullCheck(t)
	t.Parallel()
	cases := []targetedFault{
		{fault{"random_faults", injectRandomFaults, withFaultyDisks}, listPlazas(varyingModel, threeOnThree)},
	}
	if *offloadsEveryCase {
		// These cases look for a file or a record after it has left the disks.
		excluded := []string{"bit_flip_without_reads", "divergent_copy", "missing_record_then_new_servers"}
		cases = slices.DeleteFunc(slices.Concat(cases, corruptionCases, diskCases, logCases),
			func(row targetedFault) bool { return slices.Contains(excluded, row.name) })
		for index, injected := range generalFaults {
			cases = append(cases, targetedFault{injected, listPlazas(varyingModel, topologies[index%len(topologies)])})
		}
	}
	for index := range cases {
		cases[index] = targetedFault{addOffloading(cases[index].fault), cases[index].settings[:1]}
	}
	runCases(t, cases)
}

// waitUntilArchived returns a status whose steps the archive claims to have.
func (h *harness) waitUntilArchived() history.Status {
	status, startTime := h.waitForStatus(), time.Now()
	h.WaitUntil("the archive has caught up", func() bool {
		var health api.ClusterHealth
		elapsed := time.Since(startTime)
		statusCode, body := h.Servers[0].FetchPath("/v1/cluster/health")
		return statusCode == http.StatusOK && history.DecodeJSON(body, &health) == nil &&
			health.ArchiveAgeSeconds < elapsed.Seconds()
	})
	return status
}

// loseAllServers replaces the cluster in mid-run, after a failover, by one with another layout and only the archive.
func loseAllServers(h *harness) {
	h.waitUntilArchived()
	killServer(h, h.findLeader())
	h.WaitUntilReady()
	archived := h.waitUntilArchived()
	h.requireProgress()
	cluster.Kill(h.GetOthers()...)
	h.observer.StopReaders()
	h.allowDuplicates()
	h.recorder.RecordRollback(archived.MinStep)
	h.topology = oneOnThree
	h.startCluster()
	h.startRun("--all", fmt.Sprint("--archive=", h.archiveURL))
	require.GreaterOrEqual(h.t, h.waitForStatus().SavedSteps, archived.SavedSteps)
	h.controlRun("resume")
}
