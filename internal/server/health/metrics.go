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
	setGauge("archive_age_seconds", "The age of the oldest saved step that the archive may lack; 0 without one.",
		int(health.ArchiveAgeSeconds))
	corruptCount, conflictCount := 0, 0
	for _, shard := range health.Shards {
		corruptCount += len(shard.CorruptReplicas)
		if shard.Conflict != "" {
			conflictCount++
		}
	}
	setGauge("corrupt_replicas", "Replicas that are corrupt and not yet repaired.", corruptCount)
	setGauge("conflicting_shards", "Shards whose replicas differ without an intact majority.", conflictCount)
	setGauge("scrub_timestamp_seconds", "The earliest end of the last scrubs of all replicas; 0 if one has had none.",
		int(max(health.GetScrubTime().Unix(), 0)))
	corruptionCounters := promauto.With(registry).NewCounterVec(prometheus.CounterOpts{
		Name: "outstep_cluster_corruptions_total", Help: "Times that the server has found corruption.",
	}, []string{"server"})
	upGauges := newGauges("server_up", "1 if some server hears this one and its disk does not hang.", "server")
	for _, server := range health.Servers {
		if server.State == api.ServerRemoved {
			continue
		}
		label := strconv.FormatUint(server.ID, 10)
		if gauge := upGauges.WithLabelValues(label); server.IsUp {
			gauge.Set(1)
		}
		// The count of another server drops to 0 while it is not heard, which would look like a restart.
		if server.ID == health.ServerID {
			corruptionCounters.WithLabelValues(label).Add(float64(server.CorruptionCount))
		}
	}
	return registry
}
