package httpapi

import (
	"context"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"outstep/internal/pb"
	"outstep/internal/rpc"
	"outstep/internal/server/health"
	"outstep/internal/server/runmetrics"
)

// runMetricsTimeout is well below Prometheus's default of 10 s, so that an outage leaves the other metrics readable.
const runMetricsTimeout = 2 * time.Second

func (handler *handler) serveMetrics(writer http.ResponseWriter, request *http.Request) error {
	ctx, registry := request.Context(), prometheus.NewRegistry()
	newGauge := func(name, help string) prometheus.Gauge {
		return promauto.With(registry).NewGauge(prometheus.GaugeOpts{Name: name, Help: help})
	}
	gatherers := prometheus.Gatherers{prometheus.DefaultGatherer, registry}
	if assessment, err := handler.assessCluster(ctx); err == nil {
		gatherers = append(gatherers, health.BuildMetrics(assessment))
	}
	nodeCtx, cancel := context.WithTimeout(ctx, softStateTimeout)
	defer cancel()
	if node, err := handler.Cluster.GetNodeStatus(nodeCtx, handler.Cluster.GetRouting().GetNodeId()); err == nil {
		newGauge("outstep_disk_free_bytes", "Free space under --data-dir.").Set(float64(node.GetFreeDiskBytes()))
		newGauge("outstep_disk_size_bytes", "Total space under --data-dir.").Set(float64(node.GetTotalDiskBytes()))
	}
	if request.URL.Query().Get("runs") != "false" {
		isComplete := newGauge("outstep_runs_readable", "1 if the shards and the coordinator answered this scrape.")
		if handler.registerRunMetrics(ctx, registry) == nil {
			isComplete.Set(1)
		}
	}
	promhttp.HandlerFor(gatherers, promhttp.HandlerOpts{}).ServeHTTP(writer, request)
	return nil
}

// registerRunMetrics registers whatever it can read, and returns the first error.
func (handler *handler) registerRunMetrics(ctx context.Context, registry *prometheus.Registry) error {
	ctx, cancel := context.WithTimeout(ctx, runMetricsTimeout)
	defer cancel()
	entries, err := handler.listVisibleRuns(ctx)
	if err != nil {
		return err
	}
	var runs []*runmetrics.Run
	for _, entry := range entries {
		runs = append(runs, &runmetrics.Run{Entry: entry, State: stateNames[entry.GetState()]})
	}
	selected := runmetrics.SelectRuns(runs)
	var group errgroup.Group
	group.SetLimit(listConcurrency)
	for _, run := range selected {
		group.Go(func() error { return handler.readRunMetrics(ctx, run) })
	}
	err = group.Wait()
	registry.MustRegister(runmetrics.NewCollector(runs, selected))
	return err
}

func (handler *handler) readRunMetrics(ctx context.Context, run *runmetrics.Run) (activityErr error) {
	if run.Entry.IsActive() {
		run.Activity, activityErr = callCoordinator(ctx, handler, rpc.CoordinatorServiceClient.GetActivity,
			&pb.GetActivityRequest{RunUid: run.Entry.GetUid(), IncludeCallMetrics: true}, softStateTimeout)
	}
	progress, inconsistency, err := handler.Cluster.GetCheckedProgress(ctx, run.Entry)
	if status.Code(err) == codes.NotFound {
		return nil // deleted since it was listed
	} else if err != nil {
		return err
	}
	run.Status = buildStatus(run.Entry, progress, inconsistency, run.Activity)
	run.State = run.Status.State
	return activityErr
}
