//go:build linux

package faults

import (
	"fmt"
	"net/http"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/rpc/api"
	"outstep/internal/server"
	"outstep/internal/server/archive"
	"outstep/test/faults/cluster"
	"outstep/test/faults/history"
)

var archiveTuning = server.Tuning{Archive: archive.Tuning{Interval: time.Second}}

var archiveCases = []targetedFault{{
	fault{"loss_of_all_servers_with_an_archive", loseAllServers,
		options{hasArchive: true, tuning: archiveTuning}},
	listPlazas(cachingModel, threeOnThree),
}}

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
