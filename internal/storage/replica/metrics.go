package replica

import (
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"outstep/internal/storage/consensus"
)

var (
	durationBuckets = prometheus.ExponentialBuckets(0.000125, 2, 16)

	logWriteSeconds = promauto.NewHistogram(prometheus.HistogramOpts{
		Name: "outstep_raft_log_write_seconds", Help: "Time to write and sync one batch of the Raft log.",
		Buckets: durationBuckets,
	})
	applySeconds = promauto.NewHistogram(prometheus.HistogramOpts{
		Name: "outstep_raft_apply_seconds", Help: "Time to apply one batch of committed entries.",
		Buckets: durationBuckets,
	})
	checkpointCount = promauto.NewCounter(prometheus.CounterOpts{
		Name: "outstep_raft_checkpoints_fetched_total", Help: "Checkpoints that this server has copied from a peer.",
	})
	electionCount = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "outstep_raft_elections_won_total", Help: "Times that this server has become the leader of the shard.",
	}, []string{"shard"})
	leaderGauge = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "outstep_raft_is_leader", Help: "1 while this server leads the shard.",
	}, []string{"shard"})
)

func recordStatus(shard int, previous, current consensus.Status) {
	label := strconv.Itoa(shard)
	elections, isLeader := electionCount.WithLabelValues(label), leaderGauge.WithLabelValues(label)
	if !current.IsLeading {
		isLeader.Set(0)
	} else if !previous.IsLeading {
		isLeader.Set(1)
		elections.Inc()
	}
}
