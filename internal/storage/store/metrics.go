package store

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	applySeconds = promauto.NewHistogram(prometheus.HistogramOpts{
		Name: "outstep_store_apply_seconds", Help: "Time to apply one batch of log entries to a record store.",
		Buckets: prometheus.ExponentialBuckets(1e-4, 4, 9),
	})
	writeStalls = promauto.NewCounter(prometheus.CounterOpts{
		Name: "outstep_store_write_stalls_total",
		Help: "Writes to a record store that had to wait for a flush or compaction.",
	})
)
