package replica

import (
	"crypto/rand"
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/storage/consensus"
)

// BenchmarkReplication commits incompressible entries on three hosts in one
// process, with a trivial state machine. CPU time is the total of the three.
func BenchmarkReplication(b *testing.B) {
	for _, load := range []struct{ entrySize, inflightCount int }{{300, 1}, {300, 1024}, {30_000, 8}, {256 << 10, 32}} {
		b.Run(fmt.Sprintf("bytes=%d/inflight=%d", load.entrySize, load.inflightCount), func(b *testing.B) {
			c := createCluster(b, 3, 1)
			for _, node := range c.nodes {
				node.config.Limits = consensus.Limits{}
			}
			c.startAll()
			c.requireConverged()
			leader, term := c.waitForLeader(0)
			data := make([]byte, load.entrySize)
			_, _ = rand.Read(data)
			slots := make(chan struct{}, load.inflightCount)
			var latencies []time.Duration
			startCPU, startBytes := readUsage(b)
			b.SetBytes(int64(len(data)))
			for b.Loop() {
				slots <- struct{}{}
				startTime := time.Now()
				c.nodes[leader].host.GetGroup(0).Propose(term, data, func(err error) {
					if err == nil {
						latencies = append(latencies, time.Since(startTime))
					}
					<-slots
				})
			}
			for range load.inflightCount {
				slots <- struct{}{}
			}
			require.Equal(b, b.N, len(latencies), "acknowledged proposals")
			endCPU, endBytes := readUsage(b)
			slices.Sort(latencies)
			b.ReportMetric(float64((endCPU-startCPU).Microseconds())/float64(b.N), "cpu-µs/op")
			b.ReportMetric(float64(endBytes-startBytes)/float64(3*b.N*len(data)), "write-amplification")
			b.ReportMetric(latencies[b.N/2].Seconds()*1000, "p50-ms")
			b.ReportMetric(latencies[b.N*99/100].Seconds()*1000, "p99-ms")
		})
	}
}

func readUsage(b *testing.B) (cpu time.Duration, writtenBytes int64) {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), usage.Oublock * 512
}
