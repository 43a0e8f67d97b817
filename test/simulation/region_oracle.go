package simulation

import (
	"context"
	"log/slog"
	"slices"
	"strings"

	"outstep/internal/pb"
	"outstep/internal/schedule/coordinator"
	"outstep/internal/world"
)

// A revocation repairs a stalled region or a malformed report, so the other checks would notice neither.
// This file checks for both, and counts what the regions went through, from the core's messages and its log.

const (
	regionsCreated stage = "regions created"
	indexDropped   stage = "index dropped"
	regionsRevoked stage = "regions revoked"

	missingRegionEvent   = "update of a missing region"
	regionTimeoutEvent   = "region timeout"
	earlyRevocationEvent = "revocation before the index was dropped"
	rebuildEvent         = "index rebuilt"
	releaseEvent         = "release without an index"
	idleSaveEvent        = "idle save without an index"
	haloEntryEvent       = "entry into a halo"
	haloExitEvent        = "exit from a halo"
	crossingEvent        = "border crossing"
	failedUpdateCause    = "an update failed"
	silentServerCause    = "the server does not answer"
)

var regionStages = []stage{regionsCreated, indexDropped, regionsRevoked}

// delegation is what the driver has seen of a run's latest regions.
type delegation struct {
	regionCount int
	regions     []*observedRegion
	// targets has the step up to which a region has released or requested each agent.
	targets        []int32
	isIndexDropped bool
}

type observedRegion struct {
	id     uint64
	config *pb.RegionConfig
	// settledMap has the agents at the time of the latest update that left the region without work, or is nil.
	settledMap *pb.LiveMap
}

// regionLogObserver passes a core's log to its driver, and then to Handler.
type regionLogObserver struct {
	slog.Handler
	driver *coordinatorDriver
}

func (regionLogObserver) Enabled(context.Context, slog.Level) bool { return true }

func (observer regionLogObserver) Handle(ctx context.Context, record slog.Record) error {
	values := map[string]slog.Value{}
	for attribute := range record.Attrs {
		values[attribute.Key] = attribute.Value
	}
	switch c, runName := observer.driver, values["run"].String(); record.Message {
	case "run loaded":
		delete(c.delegations, runName)
	case string(regionsCreated):
		c.observeDelegation(runName, int(values["count"].Int64()))
	case string(regionsRevoked):
		c.observeRevocation(runName, values["cause"].String())
	}
	return observer.Handler.Handle(ctx, record)
}

func (c *coordinatorDriver) reachRegionStage(reached stage, node uint64) {
	c.counts[string(reached)]++
	c.reachStage(reached, c.getServer(node))
}

// observeDelegation infers a rebuild, because only a scoreboard with a whole index can delegate.
func (c *coordinatorDriver) observeDelegation(runName string, regionCount int) {
	if previous := c.delegations[runName]; previous != nil && previous.isIndexDropped {
		c.counts[rebuildEvent]++
	}
	c.delegations[runName] = &delegation{regionCount: regionCount, targets: make([]int32, c.agentCount)}
	c.reachRegionStage(regionsCreated, drawElement(c.Simulation, c.servers).id)
}

func (c *coordinatorDriver) observeRevocation(runName, cause string) {
	if strings.HasSuffix(cause, errUnavailable.Error()) {
		cause = failedUpdateCause
	} else if strings.HasSuffix(cause, silentServerCause) {
		cause = silentServerCause
	} else if strings.HasPrefix(cause, "node ") {
		fail("refused report: %s", cause)
	}
	c.counts["revocation: "+cause]++
	if !c.delegations[runName].isIndexDropped {
		c.counts[earlyRevocationEvent]++
	}
	c.reachRegionStage(regionsRevoked, c.node)
}

// observeUpdate must directly follow the decision that made operation.
func (c *coordinatorDriver) observeUpdate(operation coordinator.Operation) (observeReport func(*pb.RegionReport)) {
	update, t := operation.Update, c.getTown(operation.Run)
	d := c.delegations[t.name]
	if update.Config != nil {
		d.regions = append(d.regions, &observedRegion{id: update.RegionId, config: update.Config})
	}
	index := slices.IndexFunc(d.regions, func(region *observedRegion) bool { return region.id == update.RegionId })
	sentMap, _ := c.core.GetLiveMap(t.uid, 0, len(t.ids)) // If the run has ended, the operation is canceled.
	return func(report *pb.RegionReport) {
		if report == nil {
			return
		}
		c.addTargets(d, report)
		if !update.HasAllAgents || report.HasWork {
			return
		}
		c.countMoves(d.regions[index], sentMap)
		d.regions[index].settledMap = sentMap
		if !d.isIndexDropped && d.areAllSettled(func(*pb.LiveMap) bool { return true }) {
			d.isIndexDropped = true
			c.reachRegionStage(indexDropped, operation.Node)
		}
		if d.areAllSettled(func(other *pb.LiveMap) bool { return slices.Equal(other.Clocks, sentMap.Clocks) }) {
			d.checkLowestAgents(sentMap.Clocks)
		}
	}
}

// areAllSettled reports whether every region has a settledMap for which isAccepted holds.
func (d *delegation) areAllSettled(isAccepted func(*pb.LiveMap) bool) bool {
	return len(d.regions) == d.regionCount && !slices.ContainsFunc(d.regions, func(region *observedRegion) bool {
		return region.settledMap == nil || !isAccepted(region.settledMap)
	})
}

func (c *coordinatorDriver) addTargets(d *delegation, report *pb.RegionReport) {
	addTarget := func(event string, agent, step int32) {
		d.targets[agent] = max(d.targets[agent], step)
		if d.isIndexDropped {
			c.counts[event]++
		}
	}
	for numbers := range slices.Chunk(report.Releases, 3) {
		addTarget(releaseEvent, numbers[0], numbers[1]+1)
	}
	for pair := range slices.Chunk(report.IdleSaves, 2) {
		addTarget(idleSaveEvent, pair[0], pair[1])
	}
}

// checkLowestAgents applies once every region has settled at clocks. Nothing can block an agent at the lowest one.
func (d *delegation) checkLowestAgents(clocks []int32) {
	lowest := slices.Min(clocks)
	for agent, clock := range clocks {
		if clock == lowest && clock < d.regions[0].config.LastStep && d.targets[agent] <= clock {
			fail("stalled regions: agent %d has the lowest clock, %d, but no region advances it", agent, clock)
		}
	}
}

func (c *coordinatorDriver) countMoves(region *observedRegion, current *pb.LiveMap) {
	rules := region.config.Spec.GetRules()
	haloWidth := rules.Radius + int64(rules.MaxSkew+2)*rules.MaxSpeed
	if rules.MaxNeighbors > 0 {
		haloWidth += max(rules.Radius, 2*rules.MaxSpeed)
	}
	for agent := range region.settledMap.GetClocks() {
		switch from, to := region.getDistance(region.settledMap, agent), region.getDistance(current, agent); {
		case from > haloWidth && to <= haloWidth:
			c.counts[haloEntryEvent]++
		case from <= haloWidth && to > haloWidth:
			c.counts[haloExitEvent]++
		case from > 0 && to == 0:
			c.counts[crossingEvent]++
		}
	}
}

// getDistance returns 0 for an agent in the region's strip.
func (region *observedRegion) getDistance(agents *pb.LiveMap, agent int) int64 {
	coordinate := int64([][]int32{agents.X, agents.Y}[region.config.Axis][agent])
	return max(0, region.config.Low-coordinate, coordinate+1-region.config.High)
}

// checkExplanations requires the steps to fall along a chain of blockers, which is found without an index at times.
func (c *coordinatorDriver) checkExplanations() {
	for _, t := range c.towns {
		agent := world.AgentIndex(c.random.Int32N(c.agentCount))
		explanation, _ := c.core.ExplainAgent(c.now-c.startTime, t.uid, agent) // A run that is not loaded has none.
		for chain := explanation.GetChain(); len(chain) > 1; chain = chain[1:] {
			if chain[1].Step >= chain[0].Step {
				fail("wrong explanation: %v waits for %v", chain[0], chain[1])
			}
		}
	}
}

// checkBatches catches a span that was requested twice and queued twice, and so adds no record the second time.
func checkBatches(command *pb.Command) {
	for _, batch := range command.GetSaveRecords().GetBatches() {
		if len(batch.Records) == 0 {
			fail("empty batch: the coordinator proposes no record for run %d", batch.RunUid)
		}
	}
}
