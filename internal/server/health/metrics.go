package health

import (
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"outstep/internal/rpc/api"
)

// BuildMetrics returns the gauges of one scrape, so the series of a removed server end by themselves.
func BuildMetrics(health *api.ClusterHealth) prometheus.Gatherer {
	registry := prometheus.NewRegistry()
	newGauges := func(name, help string, labels ...string) *prometheus.GaugeVec {
		options := prometheus.GaugeOpts{Name: "outstep_cluster_" + name, Help: help}
		return promauto.With(registry).NewGaugeVec(options, labels)
	}
	setGauge := func(name, help string, value int) { newGauges(name, help).WithLabelValues().Set(float64(value)) }
	setGauge("problems", "Reasons why the cluster is not healthy.", len(health.Problems))
	setGauge("tolerated_failures", "Further server failures that every shard survives; -1 if one has no majority.",
		health.ToleratedFailures)
	setGauge("moving_shards", "Shards whose replicas are moving to other servers.", health.CountMovingShards())
	upGauges := newGauges("server_up", "1 if some server hears this one and its disk does not hang.", "server")
	for _, server := range health.Servers {
		if server.State == api.ServerRemoved {
			continue
		}
		if gauge := upGauges.WithLabelValues(strconv.FormatUint(server.ID, 10)); server.IsUp {
			gauge.Set(1)
		}
	}
	return registry
}
