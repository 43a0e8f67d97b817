// Package regionserver holds the regions that a coordinator has delegated to this server.
package regionserver

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"outstep/internal/forkjoin"
	"outstep/internal/pb"
	"outstep/internal/rpc"
	"outstep/internal/schedule/coordinator"
	"outstep/internal/schedule/scoreboard"
	"outstep/internal/world"
)

var (
	regionCount = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "outstep_regions", Help: "Regions that this server schedules.",
	})
	busySeconds = promauto.NewCounter(prometheus.CounterOpts{
		Name: "outstep_region_busy_seconds_total", Help: "Time spent on updates, summed over the regions.",
	})
)

var execution = scoreboard.Execution{Executor: forkjoin.Run, WorkLimit: scoreboard.DefaultWorkLimit}

// Service implements rpc.RegionServiceServer. The zero value is ready for use.
type Service struct {
	rpc.UnimplementedRegionServiceServer
	// regions maps a region's id to its *hostedRegion.
	regions sync.Map
}

type hostedRegion struct {
	mutex  sync.Mutex
	region *scoreboard.Region
	expiry *time.Timer
}

// UpdateRegion creates the region if update has its configuration.
func (service *Service) UpdateRegion(_ context.Context, update *pb.RegionUpdate) (*pb.RegionReport, error) {
	id := update.GetRegionId()
	if config := update.GetConfig(); config != nil {
		if err := service.createRegion(id, config); err != nil {
			return nil, err
		}
	}
	value, exists := service.regions.Load(id)
	if !exists {
		return nil, status.Errorf(codes.Aborted, "the server has no region %x", id)
	}
	hosted := value.(*hostedRegion)
	hosted.mutex.Lock()
	defer hosted.mutex.Unlock()
	hosted.expiry.Reset(coordinator.RegionExpiry)
	startTime := time.Now()
	report, err := hosted.applyUpdate(update)
	busySeconds.Add(time.Since(startTime).Seconds())
	if err != nil {
		service.deleteRegion(id)
		return nil, status.Error(codes.Aborted, err.Error())
	}
	return report, nil
}

func (service *Service) createRegion(id uint64, config *pb.RegionConfig) error {
	agentCount := int(config.GetSpec().GetAgentCount())
	if agentCount < 1 || agentCount > world.MaxAgentCount {
		return status.Errorf(codes.InvalidArgument,
			"agent_count is %d, expected 1 to %d", agentCount, world.MaxAgentCount)
	}
	created := &hostedRegion{
		region: scoreboard.NewRegion(config, config.GetSpec().GetRules(), agentCount, execution),
		expiry: time.AfterFunc(coordinator.RegionExpiry, func() { service.deleteRegion(id) }),
	}
	if _, exists := service.regions.LoadOrStore(id, created); !exists {
		regionCount.Inc()
	}
	return nil
}

func (service *Service) deleteRegion(id uint64) {
	if _, exists := service.regions.LoadAndDelete(id); exists {
		regionCount.Dec()
	}
}
