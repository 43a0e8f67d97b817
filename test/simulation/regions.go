package simulation

import (
	"time"

	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/schedule/coordinator"
	"outstep/internal/schedule/scoreboard"
)

// serverPollInterval is shorter than the product's, because a simulated coordinator often lasts less than a second.
const serverPollInterval = 200 * time.Millisecond

// regionHost does what package regionserver does, in virtual time.
type regionHost struct {
	*process
	regions map[uint64]*hostedRegion
}

type hostedRegion struct {
	*scoreboard.Region
	updateTime time.Duration
}

// applyUpdate returns nil if the host lacks the region.
func (h *regionHost) applyUpdate(update *pb.RegionUpdate) *pb.RegionReport {
	if config := update.Config; config != nil {
		rules, execution := config.Spec.GetRules(), drawExecution(h.random.Uint64())
		created := scoreboard.NewRegion(config, rules, int(config.Spec.AgentCount), execution)
		h.regions[update.RegionId] = &hostedRegion{created, h.now}
	}
	hosted := h.regions[update.RegionId]
	if hosted == nil || h.now >= hosted.updateTime+coordinator.RegionExpiry {
		h.counts[missingRegionEvent]++
		return nil
	}
	hosted.updateTime = h.now
	report, err := hosted.ApplyUpdate(update)
	if err != nil {
		fail("refused update: %v", err)
	}
	return report
}

// updateRegion calls onReport once, unless the driver crashes or cancels. Its argument is nil after a failure.
func (c *coordinatorDriver) updateRegion(
	operation coordinator.Operation, onReport func(*pb.RegionReport),
) (cancel func()) {
	host := c.getServer(operation.Node).regionHost
	if host == nil {
		return c.callReplica(nil, nil, func(error) { onReport(nil) })
	}
	client := c.dial(host.process)
	client.onFailure = func() { onReport(nil) }
	c.runLater(coordinator.RegionTimeout, func() {
		if !client.isClosed {
			c.counts[regionTimeoutEvent]++
			client.abort()
		}
	})
	client.send(func() {
		report := proto.CloneOf(host.applyUpdate(proto.CloneOf(operation.Update)))
		host.runLater(c.drawLogDuration(10*time.Microsecond, c.maxRegionDelay), func() {
			client.peer.send(func() {
				client.isClosed, client.peer.isClosed = true, true
				onReport(report)
			})
		})
	})
	return client.close
}

func (c *coordinatorDriver) startServerPolling() {
	c.repeat(serverPollInterval, func() bool {
		if c.isRunning() && !c.isStopped {
			c.reportLiveServers()
			c.checkExplanations()
		}
		return !c.isStopped
	})
}

// reportLiveServers tells the core where it can create regions. No simulated disk is ever full.
func (c *coordinatorDriver) reportLiveServers() {
	statuses := map[uint64]*pb.NodeStatus{}
	for _, server := range c.servers {
		if host := server.regionHost; host != nil && host.isRunning() && c.isConnected(c.node, server.id) {
			statuses[server.id] = &pb.NodeStatus{}
		}
	}
	c.postEvent(coordinator.DisksMeasured{Routing: &pb.Routing{NodeId: c.node}, Statuses: statuses})
}
