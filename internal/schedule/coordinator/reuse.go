package coordinator

import (
	"cmp"
	"slices"
	"time"

	"outstep/internal/pb"
	"outstep/internal/world"
	"outstep/internal/world/provenance"
)

// A fork with reuse looks up each ready step in its origin before it may become a call. A hit is saved as a
// self-contained record, like a span; a miss is released to the dispatcher. Nothing else refers to the origin, and a
// lookup is soft state, so a failover only repeats it, and the loss of the origin only turns hits into misses.

const (
	maxLookupsPerBatch   = 8192
	maxNeighborsPerBatch = 1 << 20
	// No lookup starts while a shard has more than maxUnsavedBatches to save.
	maxUnsavedBatches = 16
	// originLoadTimeout bounds the wait for an origin's load, which never ends if its records are damaged.
	originLoadTimeout = 30 * time.Second
)

// Lookup is a ready step of a fork, with its input. Every state in it is saved.
type Lookup struct {
	world.AgentStep
	State   world.State
	Private world.Value
	// Neighbors is in any order.
	Neighbors []world.Neighbor
	// Remote may be nil.
	Remote *world.RemoteInput
	// IDs is Task.InputIDs.
	IDs []string
	// InputCursor is that of pb.Task.
	InputCursor *pb.InputCursor
}

// LookupBatch is the immutable argument of a LookUp operation. A load has at most one at a time.
type LookupBatch struct {
	Fork, Origin *pb.Run
	// IsOriginPaused is set if the origin is paused, and a load has found its saved steps to be a consistent cut.
	IsOriginPaused bool
	// IDs is indexed by the fork's initial agents.
	IDs []string
	// LowestClock is below the step of every lookup, also in later batches.
	LowestClock world.Step
	// Generation and InputCount are those of the fork's load.
	Generation uint64
	InputCount int32
	// Lookups is ordered by step.
	Lookups []Lookup
	// Cache is that of the load's previous LookupResult, or nil.
	Cache any
}

// LookupResult answers a LookupBatch.
type LookupResult struct {
	// Answers has one element for each lookup, or none after an error.
	Answers []Answer
	// StepLimit, unless 0, is the highest step that can be answered until the lowest clock rises.
	StepLimit world.Step
	// Cache is opaque to the Core, which saves every record of Answers unless the load ends.
	Cache any
}

// Answer is the outcome of one lookup. The zero value means that the lookup must be repeated.
type Answer struct {
	IsFinal bool
	// Record is the fork's encoded record, followed by those of its children, or nil if the step needs a call.
	Record []byte
	// Latency is that of the origin's record.
	Latency time.Duration
}

// reuseState belongs to a run's final load, since only a loaded run has ready steps.
type reuseState struct {
	// changeCount is that of the catalog when origin was read.
	changeCount int
	// The reusable steps were derived from these two entries. origin is nil if it does not exist.
	description, origin *pb.Run
	ranges              []provenance.StepRange
	// probe is zero, or a step that has been released to learn the service version.
	probe              world.AgentStep
	replacedProbeCount int
	isLookingUp        bool
	failureCount       int
	// originLoadDeadline is 0 unless the origin is loading. It needs no timer, since an idle feed repeats its progress.
	originLoadDeadline time.Duration
	// latest is the result, without answers, of the batch whose LowestClock was latestClock.
	latest      LookupResult
	latestClock world.Step
}

// bindOrigin ties a new fork to the run that now has its origin's name, so it never reuses a later run of that name.
func (core *Core) bindOrigin(entry *pb.Run) {
	if name := entry.GetSpec().GetReusedRun(); name != "" && entry.GetReusedUid() == 0 {
		entry.ReusedUid = core.catalog.FindVisible(name).GetSubmissionUID()
		provenance.InheritServedModels(entry, core.catalog.FindVisible(name))
	}
}

// updateReusableSteps precedes each decision of the dispatcher.
func (core *Core) updateReusableSteps() {
	for _, run := range core.reusingRuns {
		if run.reuse.changeCount == core.catalog.CountChanges() && run.description == run.reuse.description {
			continue
		}
		state, spec := run.reuse, run.description.GetSpec()
		state.changeCount = core.catalog.CountChanges()
		origin := core.catalog.FindVisible(spec.GetReusedRun())
		if origin.GetSubmissionUID() != core.catalog.Get(run.uid).GetReusedUid() {
			origin = nil
		}
		if origin == state.origin && run.description == state.description {
			continue
		}
		state.origin, state.ranges = origin, nil
		if origin != nil && spec.CanHaveEqualRequests(origin.GetSpec()) {
			state.ranges = provenance.ListSameModelRanges(spec, origin)
		}
		if count := len(state.ranges); count > 0 {
			first, last := state.ranges[0], state.ranges[count-1]
			run.schedule.SetReusableSteps(world.Step(first.FirstStep), world.Step(last.LastStep))
		} else {
			run.schedule.SetReusableSteps(0, 0)
		}
		run.setProbing(len(state.ranges) > 0 && provenance.NeedsProbe(run.description, origin))
		state.description = run.description
	}
}

// startLookups follows each decision of the dispatcher.
func (core *Core) startLookups() {
	hasBacklog := func(feed feed) bool { return len(feed.spans.batches) > maxUnsavedBatches }
	for _, run := range core.reusingRuns {
		if run.load.phase != phaseLoaded || run.reuse.isLookingUp || slices.ContainsFunc(run.load.feeds, hasBacklog) {
			continue
		}
		if run.isUpdating {
			continue
		}
		if run.description.GetProvenance().GetIsProbing() {
			core.needsDecision = run.startProbe() || core.needsDecision
			continue
		}
		// Until the origin is loaded, its generation may change, and its steps above min_step are unchecked.
		origin := core.runs[world.RunUID(run.reuse.origin.GetUid())]
		if origin == nil || origin.load.phase >= phaseLoaded {
			run.reuse.originLoadDeadline = 0
		} else if run.reuse.originLoadDeadline == 0 {
			run.reuse.originLoadDeadline = core.now + originLoadTimeout
		}
		if core.now < run.reuse.originLoadDeadline {
			continue
		}
		if lookups := core.takeLookups(run); len(lookups) > 0 && !run.isAborted() {
			core.startLookupBatch(run, lookups, origin != nil && origin.isPaused && origin.load.phase == phaseLoaded)
		} else if run.isPaused {
			run.reuse.latest = LookupResult{} // Frees the cache.
		}
	}
}

func (core *Core) takeLookups(run *activeRun) (lookups []Lookup) {
	defer core.containPanic(run)
	lastStep, neighborCount := world.Step(world.MaxStep), 0
	if run.reuse.latestClock == run.schedule.GetLowestClock() {
		lastStep = cmp.Or(run.reuse.latest.StepLimit, lastStep)
	}
	run.schedule.TakeLookups(lastStep, func(step world.AgentStep) bool {
		neighbors := run.schedule.AppendNeighbors(nil, step.Agent)
		lookups = append(lookups, Lookup{
			step, run.schedule.GetState(step.Agent), run.load.values.agents[step.Agent].private, neighbors,
			run.load.values.remote.buildInput(step, new([]world.RemoteInput), 1),
			run.load.values.listInputIDs(step.Agent, neighbors), run.load.buildInputCursor(step),
		})
		neighborCount += len(neighbors)
		return len(lookups) < maxLookupsPerBatch && neighborCount < maxNeighborsPerBatch
	})
	return lookups
}

func (core *Core) startLookupBatch(run *activeRun, lookups []Lookup, isOriginPaused bool) {
	state := run.reuse
	batch := &LookupBatch{
		Fork: core.catalog.Get(run.uid), Origin: state.origin, IDs: run.load.ids, IsOriginPaused: isOriginPaused,
		LowestClock: run.schedule.GetLowestClock(), Lookups: lookups, Cache: state.latest.Cache,
		Generation: run.load.generation.GetId(), InputCount: run.load.values.inputs.count,
	}
	state.isLookingUp = true
	core.startOperation(&operation{
		load:      run.load,
		Operation: Operation{Kind: LookUp, Run: run.uid, Batch: batch, FailureCount: state.failureCount},
		onEnd: func(ended OperationEnded) {
			state.failureCount++
			if ended.Err == nil {
				state.failureCount = 0
			}
			// The batch may have read responses to a model or params that the origin has changed to meanwhile.
			isDifferent := func(own, other string) bool { return own != other }
			origin := core.catalog.Get(world.RunUID(batch.Origin.GetUid()))
			if origin == nil || len(origin.GetModelChanges()) != len(batch.Origin.GetModelChanges()) ||
				origin.GetSpec().FindFirstParamsStep(batch.Origin.GetSpec(), isDifferent) > 0 {
				ended.Lookups = LookupResult{}
			}
			state.isLookingUp, state.latest, state.latestClock = false, ended.Lookups, batch.LowestClock
			state.latest.Answers = nil
			core.checkHits(run, origin, lookups, ended.Lookups.Answers)
			core.applyAnswers(run, lookups, ended.Lookups.Answers)
		},
	})
}

func (core *Core) applyAnswers(run *activeRun, lookups []Lookup, answers []Answer) {
	for index := range lookups {
		switch step := lookups[index].AgentStep; {
		case answers == nil || !answers[index].IsFinal:
			run.schedule.RequeueLookup(step.Agent)
		case answers[index].Record == nil:
			run.schedule.ReleaseWithheldStep(step.Agent)
		default:
			run.keepReusedInput(&lookups[index], answers[index].Latency)
			batch := run.load.feeds[step.Agent.GetShard(core.shardCount)].spans.getOpenBatch()
			batch.records, batch.lastStep = append(batch.records, answers[index].Record...), step
		}
	}
	core.proposeNewBatches(run)
}
