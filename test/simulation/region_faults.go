package simulation

import (
	"math"
	"slices"
	"time"

	"outstep/internal/pb"
	"outstep/internal/schedule/coordinator"
	"outstep/internal/world"
)

// This file has the workload and the faults of the seeds with regions.

// From firstRegionSeed, every run has regions. Odd seeds have idle steps, and every seventh has membership changes.
const firstRegionSeed = 4_000_000_000

type regionSettings struct {
	hasRegions   bool
	regionPolicy coordinator.RegionPolicy
	// maxRegionDelay bounds the time in which a region computes a report.
	maxRegionDelay time.Duration
}

var regionFaults = slices.Concat(faults, []fault{
	{"temporary speculation", (*Simulation).speculateTemporarily},
	{"stalled update", (*Simulation).stallUpdate},
})

// drawRegionSettings includes intervals below the model's latency, with which regions are revoked after a few steps.
func (s *Simulation) drawRegionSettings() {
	s.agentCount += 8
	s.regionSettings = regionSettings{
		hasRegions: true, maxRegionDelay: s.drawLogDuration(100*time.Microsecond, 200*time.Millisecond),
		regionPolicy: coordinator.RegionPolicy{
			MaxBackoffExponent: 8,
			MinAgentCount:      2 + s.random.IntN(4), MinStepRate: drawElement(s, []float64{0.1, 0.1, 20}),
			Interval:     s.drawLogDuration(5*time.Millisecond, 500*time.Millisecond),
			MaxCopyCount: drawElement(s, []float64{2, math.Inf(1), math.Inf(1)}),
		},
	}
	if s.drawBool(0.2) {
		// Only at the product's interval does a stalled run usually keep its regions until RegionTimeout.
		s.regionPolicy.Interval = time.Second
	}
}

// drawStreet makes the town a few halos long, unless it has the highest skew limit.
func (s *Simulation) drawStreet(spec *pb.RunSpec) {
	spec.Model.HedgeBudget, spec.Model.PredictionBudget = 0, 0
	spec.MaxSpeed, spec.Width, spec.Height = 1+s.random.Int64N(4), 30+s.random.Int64N(100), 2+s.random.Int64N(4)
	if s.drawBool(0.5) {
		spec.Width, spec.Height = spec.Height, spec.Width
	}
}

// moveAlongStreet moves at full speed, in opposite directions on adjacent rows. A random walk would cross no halo.
func moveAlongStreet(from world.Position, rules world.Rules) world.Position {
	if speed := int32(rules.MaxSpeed); rules.Width > rules.Height {
		from.X += speed * (from.Y%2*2 - 1)
	} else {
		from.Y += speed * (from.X%2*2 - 1)
	}
	return from
}

func (s *Simulation) injectRegionFaults() {
	if s.regionPolicy.Interval == time.Second && s.runUntilStage(indexDropped, 3*time.Second) != nil {
		s.stallUpdate(nil)
		s.runFor(s.earliestFaultTime - s.now)
	}
	if s.drawBool(0.4) {
		s.repeatLastStepChanges()
	}
	s.injectFaults(faultDuration, regionFaults, func() *server {
		if s.drawBool(0.2) {
			return s.interruptElection()
		}
		awaited := drawElement(s, regionStages)
		actor := s.runUntilStage(awaited, time.Second)
		if actor != nil {
			s.counts["fault after "+string(awaited)]++
			s.runFor(s.drawLogDuration(10*time.Microsecond, 20*time.Millisecond))
		}
		return actor
	})
}

// stallUpdate delays an update on its way to a server that still answers status requests.
// It may suspend the other faults, most of which would end the regions before RegionTimeout.
func (s *Simulation) stallUpdate(*server) bool {
	isUpdate := func(end *socket) bool {
		return slices.ContainsFunc(s.servers, func(server *server) bool {
			return server.regionHost != nil && server.regionHost.process == end.process
		})
	}
	if !s.runUntil(time.Second, func() bool { return slices.ContainsFunc(s.listOpenSockets(), isUpdate) }) {
		return false
	}
	stalled := s.sockets[slices.IndexFunc(s.sockets, isUpdate)]
	stalled.stalledUntil = s.now + s.drawDuration(time.Second, 2*coordinator.RegionTimeout)
	if s.drawBool(0.7) {
		s.earliestFaultTime = max(s.earliestFaultTime, min(stalled.stalledUntil, s.now+coordinator.RegionTimeout))
	}
	return true
}

// speculateTemporarily turns on hedging and prediction, which search the index, while that may be dropped.
func (s *Simulation) speculateTemporarily(*server) bool {
	s.schedule(s.drawOutage(), func() { s.setSpeculationBudgets(0) })
	return s.setSpeculationBudgets(0.5)
}

func (s *Simulation) setSpeculationBudgets(budget float64) bool {
	c, entry := s.drawLeader(0).getCoordinator(), s.history.findRun(firstRunName)
	if c == nil || !entry.IsActive() {
		return false
	}
	c.sendRequest(func(id coordinator.RequestID) coordinator.Event {
		return coordinator.UpdateRequested{Request: id, Run: world.RunUID(entry.Uid), Edit: func(edited *pb.Run) error {
			edited.Spec.Model.HedgeBudget, edited.Spec.Model.PredictionBudget = budget, budget
			edited.Spec.Model.HasNoSideEffects = s.hasMessageDelay && budget > 0
			return nil
		}}
	}, func(coordinator.Reply) {})
	return true
}
