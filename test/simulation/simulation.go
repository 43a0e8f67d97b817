package simulation

import (
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"time"

	"outstep/internal/schedule/coordinator"
	"outstep/internal/schedule/dispatch"
	"outstep/internal/storage/consensus"
	"outstep/internal/world"
	"outstep/internal/world/delta"
)

const (
	firstRunName  = "first"
	stepCount     = 40
	faultDuration = 20 * time.Second
	// recoveryTimeout bounds the time from the last fault to the completion of a run with stepCount calls an agent.
	recoveryTimeout = 2 * time.Minute
)

// Simulation is one cluster, with its workers, its runs and their operators.
type Simulation struct {
	scheduler
	network
	faultState
	rollbackState
	membershipState
	recoveryState
	modelSettings
	regionSettings
	remoteSettings
	birthSettings
	inputSettings
	callLog

	logger                        *slog.Logger
	shardCount, slotCount         int
	agentCount, firstRunStepCount int32
	limits                        consensus.Limits
	// servers is replaced, never modified. everyServer also has those that are lost or removed, in order of id.
	servers, everyServer []*server
	// everyWorker also has those that have exited.
	workers, everyWorker []*worker
	operators            []*operator
	// towns has an element for each submission, in order of UID.
	towns   []*town
	history history

	pathPolicy   coordinator.PathPolicy
	reportPolicy dispatch.ReportPolicy
	// executor, unless nil, replaces the one that each coordinator draws.
	executor      func(taskCount int, runTask func(index int))
	privateCaches map[privateCacheKey]delta.Version
	// referenceRate is the probability that a worker must fetch a value of an input.
	referenceRate float64
	// backgroundWriteRate is the probability that a leader proposes an extra entry at a tick.
	backgroundWriteRate float64
	// hasDiskFaults holds from firstDiskFaultSeed, and hasCorruption from firstCorruptionSeed.
	hasDiskFaults, hasCorruption bool
	// hasMissingKeys holds from firstMissingKeySeed.
	hasMissingKeys bool
	// hasMessageDelay holds from firstGuessSeed.
	hasMessageDelay bool
	// counts has the number of times that each kind of fault and recovery occurred.
	counts map[string]int

	decisionDigest decisionDigest
}

// Result describes an execution that violated nothing.
type Result struct {
	// Trace is a hash of every message and applied entry, and of their times.
	Trace uint64
	// DecisionDigest is a hash of the coordinators' decisions, and of their times.
	DecisionDigest uint64
	Counts         map[string]int
}

// Run simulates one seed. It returns the first violation of a promise as an
// error, and writes the events to log unless that is nil.
func Run(seed uint64, log io.Writer) (Result, error) {
	return runScript(seed, log, (*Simulation).injectSeedFaults)
}

func (s *Simulation) injectSeedFaults() {
	if s.hasInputs {
		s.startInputClients()
	}
	if s.hasRemoteEffects {
		s.injectRemoteFaults()
	}
	switch {
	case s.hasDiskFaults:
		s.injectDiskFaults()
	case s.hasMembershipChanges:
		s.injectMembershipFaults()
	case s.hasRegions:
		s.injectRegionFaults()
	default:
		s.injectFaults(faultDuration, faults, s.interruptElection)
	}
}

// runScript starts a cluster, runs script, ends all faults and requires the run to complete.
func runScript(seed uint64, log io.Writer, script func(*Simulation)) (result Result, err error) {
	s := newSimulation(seed, log)
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case violation:
			err = fmt.Errorf("seed %d at %v: %w", seed, s.now, cause.error)
		default:
			err = fmt.Errorf("seed %d at %v: panic: %v\n%s", seed, s.now, cause, debug.Stack())
		}
		for _, server := range s.servers {
			s.crashServer(server, false)
		}
	}()
	s.heal()
	for index := range uint64(2 + s.random.IntN(maxWorkerCount-1)) {
		s.startWorker(maxServerID + 1 + index)
	}
	s.startOperator(firstRunName, s.firstRunStepCount)
	script(s)
	s.heal()
	s.haveFaultsEnded = true
	s.waitForRecovery()
	s.checkEqualContent()
	for _, t := range s.towns {
		if s.history[0].catalog[t.uid].IsVisible() {
			s.checkFinalState(t)
		}
	}
	return Result{Trace: s.trace, DecisionDigest: uint64(s.decisionDigest), Counts: s.counts}, nil
}

func newSimulation(seed uint64, log io.Writer) *Simulation {
	s := &Simulation{logger: slog.New(slog.DiscardHandler), counts: map[string]int{}}
	s.random = rand.New(rand.NewPCG(seed, seed))
	if log != nil {
		replaceTime := func(_ []string, attribute slog.Attr) slog.Attr {
			if attribute.Key == slog.TimeKey {
				return slog.Duration(slog.TimeKey, s.now)
			}
			return attribute
		}
		options := &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: replaceTime}
		s.logger = slog.New(slog.NewTextHandler(log, options))
	}
	if s.hasInputs = seed >= firstInputSeed; s.hasInputs {
		seed = getInputBaseSeed(seed)
	}
	if s.hasMessageDelay = seed >= firstGuessSeed; s.hasMessageDelay {
		seed = getGuessBaseSeed(seed)
	}
	if seed >= firstBirthSeed {
		seed = s.drawBirthSettings(seed)
	}
	if s.hasMissingKeys = seed >= firstMissingKeySeed; s.hasMissingKeys {
		seed = seed - firstMissingKeySeed + firstCorruptionSeed
		if s.hasRemoteEffects = s.drawBool(0.5); s.hasRemoteEffects {
			s.drawRemoteSettings()
		}
	}
	if seed >= firstRemoteSeed {
		seed, s.hasRemoteEffects = getBaseSeed(seed), true
		s.drawRemoteSettings()
	}
	// Limits of a few entries make truncation, checkpoints and flow control frequent.
	drawLimit := func() uint64 { return 512 << s.random.IntN(6) }
	s.limits = consensus.Limits{
		MessageBytes: 512, InflightBytes: drawLimit(), BacklogBytes: drawLimit(),
		CacheBytes: drawLimit(), UnflushedBytes: 8 * drawLimit(), RetainedBytes: drawLimit(), SegmentBytes: 3000,
	}
	s.shardCount, s.slotCount = drawElement(s, []int{1, 1, 2, 2, 2, 3}), drawElement(s, []int{1, 3, 3, 6})
	s.agentCount = 4 + s.random.Int32N(8)
	s.backgroundWriteRate = drawElement(s, []float64{0, 0.05, 0.3})
	s.referenceRate = drawElement(s, []float64{0, 0, 0.1})
	s.modelSettings = modelSettings{
		changeRate: drawElement(s, []float64{1, 1, 0.5, 0.1}), failureRate: drawElement(s, []float64{0, 0, 0.05}),
		minLatency: time.Millisecond, maxLatency: time.Second,
		maxConnectDelay: s.drawLogDuration(time.Millisecond, 200*time.Millisecond),
	}
	if s.slotCount == 1 {
		// A long queue makes the dispatcher prefetch.
		s.agentCount, s.maxLatency = 2*s.agentCount, s.maxLatency/4
	}
	s.firstRunStepCount = stepCount
	if hasIdleSteps(seed) || s.hasRemoteEffects && s.drawBool(0.4) {
		s.idleRate = drawElement(s, []float64{0.3, 0.6, 1})
		s.neverWakeRate, s.longestPeriodRate = drawElement(s, []float64{0, 0.3, 0.3, 0.9}), 0.01
		s.hasLargePrivate, s.responses, s.firstRunStepCount = s.drawBool(0.5), map[string]response{}, idleRunStepCount
		s.privateCaches = map[privateCacheKey]delta.Version{}
	}
	if seed >= firstCachingSeed && seed < firstMembershipSeed && (seed < firstIdleSeed || seed%10 == 0) {
		s.agentCount += 24
		s.cachedAgents = make([]world.AgentIndex, s.agentCount/3)
	}
	s.hasDiskFaults, s.hasCorruption = seed >= firstDiskFaultSeed, seed >= firstCorruptionSeed
	if seed >= firstRegionSeed && !s.hasDiskFaults {
		s.drawRegionSettings()
	}
	s.history, s.openTimes = newHistory(s.shardCount), map[uint64]time.Duration{}
	s.rollbackTimes, s.partialRollbackTimes = make([]time.Duration, s.shardCount), make([]time.Duration, s.shardCount)
	s.callLog = callLog{calls: map[callKey][]*task{}, lossTimes: map[runStep]time.Duration{}}
	s.restoredLastSteps = map[world.RunUID]world.Step{}
	s.lastActors, s.minReplicaCount = map[stage]*server{}, fixedServerCount
	if seed >= firstMembershipSeed && (seed < firstRegionSeed || seed%7 == 0 || s.hasDiskFaults) {
		s.drawCluster()
		return s
	}
	for range fixedServerCount {
		s.createServer()
	}
	s.repeat(administratorPollInterval, func() bool {
		s.clearRepairedLosses()
		s.recoverFixedCluster()
		return true
	})
	return s
}

func hasIdleSteps(seed uint64) bool {
	switch {
	case seed >= firstRegionSeed && seed < firstDiskFaultSeed:
		return seed%2 == 1
	case seed >= firstMembershipSeed:
		return seed%4 == 0
	}
	return seed >= firstIdleSeed
}

// runUntil reports whether isDone held within timeout.
func (s *Simulation) runUntil(timeout time.Duration, isDone func() bool) bool {
	for deadline := s.now + timeout; !isDone(); s.runNextEvent() {
		if s.now >= deadline {
			return false
		}
	}
	return true
}

func (s *Simulation) runFor(duration time.Duration) {
	s.runUntil(duration, func() bool { return false })
}

// waitForRecovery requires the cluster to finish its work within recoveryTimeout. Only a run that saves more than
// stepCount calls an agent meanwhile gets more time, in proportion, so every run must reach the same rate of calls.
// Idle steps and repeated calls add no time.
func (s *Simulation) waitForRecovery() {
	startTime, initialCallCount := s.now, s.countSavedCalls(firstRunName)
	isDone := func() bool { return s.findUnfinishedWork() == "" }
	for timeout := recoveryTimeout; !s.runUntil(startTime+timeout-s.now, isDone); {
		callCount := s.countSavedCalls(firstRunName) - initialCallCount
		scaledTimeout := recoveryTimeout * time.Duration(callCount) / time.Duration(stepCount*s.agentCount)
		if scaledTimeout <= timeout {
			s.logClocks()
			fail("no progress: %s, %v after the last fault", s.findUnfinishedWork(), timeout)
		}
		timeout = scaledTimeout
	}
}

func (s *Simulation) countSavedCalls(runName string) (count int64) {
	uid := world.RunUID(s.history.findRun(runName).GetUid())
	for _, shard := range s.history {
		if run := shard.runs[uid]; run != nil {
			count += run.countSavedSteps() - run.countIdleSteps()
		}
	}
	return count
}

// findUnfinishedWork returns "" once the cluster has nothing left to do.
func (s *Simulation) findUnfinishedWork() string {
	switch c := s.findLeader(0).getCoordinator(); {
	case c == nil:
		return "there is no coordinator"
	case len(c.replies) > 0:
		return "a request has no reply"
	case !s.areRunsComplete():
		return "a run is not complete"
	case len(s.history[0].catalog)-s.countForgottenRuns() > len(s.operators):
		return "a staged or deleted run remains"
	case slices.ContainsFunc(s.workers, func(w *worker) bool { return w.isDraining }):
		return "a worker is still draining"
	case s.findUnfinishedChange() != "":
		return s.findUnfinishedChange()
	case !s.areReplicasCurrent():
		return "a replica is behind"
	case !c.isIdle():
		return "the coordinator has a pending decision, operation or command"
	}
	return ""
}

func (s *Simulation) areRunsComplete() bool {
	return !slices.ContainsFunc(s.operators, func(o *operator) bool { return !o.isDone() })
}

func (s *Simulation) logClocks() {
	for _, t := range s.towns {
		var clocks []int
		for agent := range world.AgentIndex(len(t.ids)) {
			clocks = append(clocks, len(s.history.getRecords(t.uid, agent))-1)
		}
		s.logger.Info("clocks", "uid", t.uid, "state", s.history[0].catalog[t.uid].GetState(), "clocks", clocks)
	}
}

// violation is the panic value that ends a simulation.
type violation struct{ error }

func fail(format string, arguments ...any) {
	check(fmt.Errorf(format, arguments...))
}

func check(err error) {
	if err != nil {
		panic(violation{err})
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}
