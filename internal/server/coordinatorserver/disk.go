package coordinatorserver

import (
	"context"
	"sync"
	"time"

	"outstep/internal/contexts"
	"outstep/internal/pb"
	"outstep/internal/schedule/coordinator"
)

const diskPollInterval = 500 * time.Millisecond

func (driver *driver) monitorDisks() {
	for contexts.Sleep(driver.ctx, diskPollInterval) {
		statuses := driver.readNodeStatuses()
		driver.postEvent(coordinator.DisksMeasured{Routing: driver.cluster.GetRouting(), Statuses: statuses})
	}
}

// readNodeStatuses omits the nodes that do not answer.
func (driver *driver) readNodeStatuses() map[uint64]*pb.NodeStatus {
	ctx, cancel := context.WithTimeout(driver.ctx, diskPollInterval)
	defer cancel()
	statuses := map[uint64]*pb.NodeStatus{}
	var mutex sync.Mutex
	var requests sync.WaitGroup
	for node := range driver.cluster.GetAddresses() {
		requests.Go(func() {
			if status, err := driver.cluster.GetNodeStatus(ctx, node); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				statuses[node] = status
			}
		})
	}
	requests.Wait()
	return statuses
}
