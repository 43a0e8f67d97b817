package coordinatorserver

import (
	"context"
	"maps"
	"sync"
	"time"

	"outstep/internal/contexts"
	"outstep/internal/pb"
	"outstep/internal/schedule/coordinator"
)

const (
	// statusPollInterval is the period at which the dispatcher adjusts its limit under overload.
	statusPollInterval = 200 * time.Millisecond
	statusTimeout      = 500 * time.Millisecond
)

func (driver *driver) monitorServers() {
	earlierStatuses := map[uint64]*pb.NodeStatus{}
	for isFirst := true; isFirst || contexts.Sleep(driver.ctx, statusPollInterval); isFirst = false {
		statuses := queryAllNodes(driver, statusTimeout, driver.cluster.GetNodeStatus)
		event := coordinator.DisksMeasured{Routing: driver.cluster.GetRouting(), Statuses: statuses}
		maps.Copy(earlierStatuses, statuses)
		event.EarlierStatuses = maps.Clone(earlierStatuses)
		driver.staging.measurement.Store(new(event)) // a copy, since the loop sets QueueDelay
		// Its read delays are those of the election, and do not indicate an overload.
		if isFirst {
			continue
		}
		postTime := time.Now()
		driver.postAction(func() {
			event.QueueDelay = time.Since(postTime)
			driver.core.Handle(driver.now, event)
		})
	}
}

// queryAllNodes omits the nodes that do not answer within timeout.
func queryAllNodes[Answer any](
	driver *driver, timeout time.Duration, query func(ctx context.Context, node uint64) (Answer, error),
) map[uint64]Answer {
	ctx, cancel := context.WithTimeout(driver.ctx, timeout)
	defer cancel()
	answers := map[uint64]Answer{}
	var mutex sync.Mutex
	var requests sync.WaitGroup
	for node := range driver.cluster.GetAddresses() {
		requests.Go(func() {
			if answer, err := query(ctx, node); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				answers[node] = answer
			}
		})
	}
	requests.Wait()
	return answers
}
