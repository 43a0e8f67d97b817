package coordinator

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/dustin/go-humanize"

	"outstep/internal/contexts"
	"outstep/internal/pb"
)

const (
	diskPollInterval = 500 * time.Millisecond
	// maxDiskReserve leaves room for unflushed memtables, compactions and the calls
	// in flight. A small disk reserves a quarter of its size.
	maxDiskReserve = 1 << 30
)

// monitorDisks pauses every run while a majority of some shard's disks is nearly full.
func (coordinator *coordinator) monitorDisks() {
	for contexts.Sleep(coordinator.ctx, diskPollInterval) {
		uids := coordinator.listActiveRuns()
		if len(uids) == 0 {
			continue
		}
		routing, _ := coordinator.Host.GetRouting()
		if reason := findDiskShortage(routing, coordinator.readNodeStatuses()); reason != "" {
			for _, uid := range uids {
				// The run may have ended, and any other error ends the loop.
				_ = coordinator.pauseRun(uid, reason, nil)
			}
		}
	}
}

// readNodeStatuses omits the nodes that do not answer.
func (coordinator *coordinator) readNodeStatuses() map[uint64]*pb.NodeStatus {
	ctx, cancel := context.WithTimeout(coordinator.ctx, diskPollInterval)
	defer cancel()
	statuses := map[uint64]*pb.NodeStatus{}
	var mutex sync.Mutex
	var requests sync.WaitGroup
	for node := range coordinator.Peers.GetAddresses() {
		requests.Go(func() {
			if status, err := coordinator.Cluster.GetNodeStatus(ctx, node); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				statuses[node] = status
			}
		})
	}
	requests.Wait()
	return statuses
}

// findDiskShortage returns a pause reason if the loss of the nearly full disks
// would leave a shard without a majority. A node that does not answer counts as
// lost, since a full disk stops its server.
func findDiskShortage(routing *pb.Routing, statuses map[uint64]*pb.NodeStatus) string {
	for shard, route := range routing.GetShards() {
		var shortages []string
		healthyCount := 0
		for _, node := range route.GetReplicas() {
			switch status := statuses[node]; {
			case status == nil:
			case status.GetFreeDiskBytes() < min(maxDiskReserve, status.GetTotalDiskBytes()/4):
				shortages = append(shortages, fmt.Sprintf("node %d has %s free", node, humanize.IBytes(status.GetFreeDiskBytes())))
			default:
				healthyCount++
			}
		}
		if len(shortages) > 0 && healthyCount <= len(route.GetReplicas())/2 {
			return fmt.Sprintf("the disks of shard %d are nearly full (%s); free disk space, then resume the run",
				shard, strings.Join(shortages, ", "))
		}
	}
	return ""
}
