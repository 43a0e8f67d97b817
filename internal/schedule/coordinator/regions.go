package coordinator

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"outstep/internal/schedule/scoreboard"
	"outstep/internal/world"
)

// Regions are soft state that only saves the coordinator CPU time. They release steps, but the dispatcher starts
// the calls and the coordinator saves the spans, so budgets, pauses and the skew limit stay exact. They learn only what
// this load has seen, so the proof in load.go covers them. Every failure has the same remedy: all regions of the
// run are revoked, and its own scoreboard continues. journal/regions.md has the measurements.

// RegionTimeout is the time after which the driver fails an UpdateRegion operation.
// A revocation costs a large run seconds, so a server that is only slow gets as long.
const RegionTimeout = 5 * time.Second

// RegionExpiry is the time without an update after which a server frees a region.
const RegionExpiry = RegionTimeout + 2*time.Second

const (
	// regionHeartbeatInterval needs no timer, since an idle feed repeats its progress.
	regionHeartbeatInterval = 500 * time.Millisecond
	// silentRegionTimeout replaces RegionTimeout while the server also answers no status request.
	silentRegionTimeout = time.Second
	// A few servers share minRegionCount regions, each of which uses about one core.
	minRegionCount, maxRegionCount = 4, 16
	// Regions are revoked after maxSlowIntervalCount consecutive intervals below 1/slowRateDivisor of MinStepRate.
	maxSlowIntervalCount, slowRateDivisor = 5, 5
	// Every balanceIntervalCount intervals, regions are drawn again if the busiest has maxImbalance times its due load.
	balanceIntervalCount, maxImbalance = 10, 1.5
)

// RegionPolicy says when a run's scoreboard is divided into regions.
type RegionPolicy struct {
	// MinAgentCount is the least population of a region. A run with less than twice as many has none.
	MinAgentCount int
	// A run gets regions once it has saved MinStepRate steps a second for one Interval.
	MinStepRate float64
	Interval    time.Duration
	// MaxCopyCount limits the mean number of regions that cover an agent.
	MaxCopyCount float64
	// The wait after a failure doubles up to 2^MaxBackoffExponent intervals.
	MaxBackoffExponent int
}

// Below 50,000 steps/s, the scoreboard leaves the loop mostly idle, and a region would only add a round trip.
var defaultRegionPolicy = RegionPolicy{
	MinAgentCount: 50_000, MinStepRate: 50_000, Interval: time.Second, MaxCopyCount: 1.5, MaxBackoffExponent: 8,
}

// regionState belongs to a run that is large enough for regions.
type regionState struct {
	// Both are nil unless the scoreboard is delegated.
	delegation *scoreboard.Delegation
	regions    []*region
	// The current interval began at intervalStartTime, when the run had intervalStepCount saved steps.
	intervalStartTime time.Duration
	intervalStepCount int64
	// intervalCount counts from the latest delegation or revocation.
	intervalCount, slowIntervalCount int
	failureCount                     int
	// failedNode is left out of the next delegation.
	failedNode uint64
}

type region struct {
	id, node uint64
	// update is 0 unless one is in flight.
	update     OperationID
	updateTime time.Duration
}

// listRegionNodes returns the servers that answer. The followers of shard 0, which
// keep standbys, are last. The coordinator's own server is listed only if there is no other.
func listRegionNodes(event DisksMeasured) []uint64 {
	var nodes, followers []uint64
	for _, node := range slices.Sorted(maps.Keys(event.Statuses)) {
		switch shards := event.Routing.GetShards(); {
		case node == event.Routing.GetNodeId() && len(event.Statuses) > 1:
		case len(shards) > 0 && slices.Contains(shards[0].GetReplicas(), node):
			followers = append(followers, node)
		default:
			nodes = append(nodes, node)
		}
	}
	return append(nodes, followers...)
}

// updateRegions precedes each decision of the dispatcher.
func (core *Core) updateRegions() {
	for _, run := range core.largeRuns {
		if run.load.phase != phaseLoaded || run.excludesRegions() {
			continue
		}
		// Hedging and prediction search the index, and serve runs that wait for the model.
		if model := run.description.GetSpec().GetModel(); model.GetHedgeBudget()+model.GetPredictionBudget() > 0 ||
			run.schedule.UsesGuesses() {
			core.revokeRegions(run, "the run speculates")
		} else if run.schedule.IsBudgetPauseDue() { // A scoreboard with regions is never settled.
			core.revokeRegions(run, "a budget blocks the run")
		} else if run.delegation != nil && run.delegation.IsOutdated() {
			core.revokeRegions(run, "they may lack the states that the first follows needs")
		} else if core.now >= run.intervalStartTime+core.regionPolicy.Interval {
			core.endRegionInterval(run)
		}
		if run.regions != nil {
			core.sendRegionUpdates(run)
		}
	}
}

// startRegionInterval returns the saved steps a second of the interval that it ends.
func (core *Core) startRegionInterval(run *activeRun) (stepRate float64) {
	stepCount := run.load.sumProgress().GetSavedSteps()
	stepRate = float64(stepCount-run.intervalStepCount) / (core.now - run.intervalStartTime).Seconds()
	run.intervalStartTime, run.intervalStepCount = core.now, stepCount
	return stepRate
}

func (core *Core) endRegionInterval(run *activeRun) {
	stepRate := core.startRegionInterval(run)
	run.intervalCount++
	// A long copy itself slows the run. If that caused a revocation, the next delegation would repeat it forever.
	run.slowIntervalCount++
	isCopying := run.delegation != nil && run.delegation.IsCopying()
	if stepRate*slowRateDivisor >= core.regionPolicy.MinStepRate || isCopying {
		run.slowIntervalCount = 0
	}
	switch {
	case run.regions == nil:
		isDue := run.intervalCount >= 1<<min(run.failureCount, core.regionPolicy.MaxBackoffExponent)
		if isDue && stepRate >= core.regionPolicy.MinStepRate && !run.isPaused && run.load.board.HasIndex() {
			core.createRegions(run)
		}
	case run.slowIntervalCount >= maxSlowIntervalCount:
		// Some decisions wait for a settled scoreboard, so this also keeps a stopped run from waiting forever.
		core.revokeRegions(run, "the run is slow")
	case run.intervalCount%balanceIntervalCount == 0:
		run.failureCount = max(0, run.failureCount-1)
		alternative, _ := core.planRegions(run)
		if run.delegation.MeasureImbalance(alternative) > maxImbalance {
			core.revokeRegions(run, "their loads are uneven")
		}
	}
}

func (core *Core) planRegions(run *activeRun) (partition scoreboard.Partition, nodes []uint64) {
	nodes = core.regionNodes
	if len(nodes) > 1 {
		nodes = slices.DeleteFunc(slices.Clone(nodes), func(node uint64) bool { return node == run.failedNode })
	}
	policy := &core.regionPolicy
	regionCount := min(max(len(nodes), minRegionCount), maxRegionCount, len(run.load.ids)/policy.MinAgentCount)
	return run.load.board.PlanPartition(regionCount, policy.MaxCopyCount), nodes
}

func (core *Core) createRegions(run *activeRun) {
	partition, nodes := core.planRegions(run)
	if len(nodes) == 0 {
		return
	}
	run.delegation = run.load.board.Delegate(partition)
	for index := range partition.CountRegions() {
		run.regions = append(run.regions, &region{id: core.random.Uint64(), node: nodes[index%len(nodes)]})
	}
	run.intervalCount, run.failedNode, run.load.hasSettled = 0, 0, false
	run.load.reliedStep = world.MaxStep
	core.logger.Info("regions created", "run", run.description.GetName(), "count", len(run.regions))
}

func (core *Core) revokeRegions(run *activeRun, cause string) {
	if run.regions == nil {
		return
	}
	core.logger.Info("regions revoked", "run", run.description.GetName(), "cause", cause)
	for _, revoked := range run.regions {
		core.cancelOperation(revoked.update)
	}
	run.delegation.Revoke()
	run.load.reliedStep = run.load.board.GetHighestClock()
	run.delegation, run.regions, run.intervalCount = nil, nil, 0
	run.schedule.ObserveScoreboardWork()
}

func (core *Core) failRegion(run *activeRun, failed *region, cause string) {
	run.failureCount, run.failedNode = run.failureCount+1, failed.node
	core.revokeRegions(run, fmt.Sprintf("node %d: %s", failed.node, cause))
}

// sendRegionUpdates keeps at most one update in flight for each region, so the batches grow with the load.
func (core *Core) sendRegionUpdates(run *activeRun) {
	run.delegation.CopyAgents()
	// No slot waits for an update that this delays, so it needs no timer either.
	minInterval := core.dispatcher.GetSaveDelay()
	for index, target := range run.regions {
		elapsed := core.now - target.updateTime
		if target.update != 0 && elapsed >= silentRegionTimeout && !slices.Contains(core.regionNodes, target.node) {
			core.failRegion(run, target, "the server does not answer")
			return
		}
		if target.update == 0 &&
			(elapsed >= regionHeartbeatInterval || elapsed >= minInterval && run.delegation.HasUpdate(index)) {
			core.sendRegionUpdate(run, index)
		}
	}
}

func (core *Core) sendRegionUpdate(run *activeRun, index int) {
	target, update := run.regions[index], run.delegation.TakeUpdate(index)
	update.RegionId = target.id
	if update.Config != nil {
		update.Config.Spec = removeModel(run.description.GetSpec())
	}
	core.startOperation(&operation{
		load:      run.load,
		Operation: Operation{Kind: UpdateRegion, Run: run.uid, IDs: run.load.ids, Node: target.node, Update: update},
		onEnd: func(result OperationEnded) {
			target.update = 0
			if result.Err == nil {
				result.Err = run.delegation.ApplyReport(index, result.Report)
				run.schedule.ObserveScoreboardWork()
			}
			if result.Err != nil {
				core.failRegion(run, target, result.Err.Error())
			}
		},
	})
	target.update, target.updateTime = core.lastOperationID, core.now
}
