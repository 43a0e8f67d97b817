package dispatch

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"outstep/internal/pb"
	"outstep/internal/world"
)

const (
	billingAgentCount = 40
	billingStepCount  = 4
	billingCallCount  = billingAgentCount * billingStepCount
	tokensPerCall     = 7
)

// billingCase selects what happens to a run besides failovers, resets, drains, pauses and rejections.
type billingCase struct {
	seed   uint64
	budget usageMap
	// losesWorkers lets workers crash, stay away past every timeout, and deliver old announcements.
	losesWorkers                            bool
	hasBilledFailures, speculates, canceled bool
	// hasUnevenCosts also lets responses omit their usage, and resubmits the model.
	hasUnevenCosts, isExact bool
	// With sharesAccount, all workers are in one account of the ledger.
	sharesAccount bool
	// These break an assumption of the ledger, to show that the checks can fail.
	announcesNoCount, acknowledgesBeforeSaving, hidesRefunds bool
}

// billingCluster counts what the model receives while every message and save is delayed at random.
// A deposed coordinator keeps running, and only fails to save.
type billingCluster struct {
	billingCase
	random *rand.Rand
	now    time.Duration

	entry      *pb.Run
	progress   *pb.Progress
	savedSteps []world.AgentStep
	// The last coordinator is the leader.
	coordinators []*billingCoordinator
	workers      []*billingWorker

	billedCount int64
	costs       unevenCosts
	// trialCount counts the starts and resumes before any cost was known.
	trialCount int64
	hasEnded   bool
}

type billingCoordinator struct {
	*Dispatcher
	run      *Run
	sessions map[WorkerID]*billingSession
	// unsaved lists the ledgers that are proposed, and unacknowledged those that are saved.
	unsaved, unacknowledged []*pb.Ledger
}

type billingSession struct {
	coordinator             *billingCoordinator
	worker                  *billingWorker
	toWorker, toCoordinator []func()
}

type billingWorker struct {
	announcement *pb.Announcement // the latest
	session      *billingSession
	isDraining   bool
	callCount    int64
	calls        []*billingCall
}

type billingCall struct {
	Start
	// maxCost is max_usage_per_call in the settings of the task.
	maxCost float64
	// report is nil until the model has the request.
	report               *pb.CallReport
	isReported, canceled bool
}

func (worker *billingWorker) getID() WorkerID { return WorkerID(worker.announcement.WorkerId) }

func (cluster *billingCluster) getLeader() *billingCoordinator {
	return cluster.coordinators[len(cluster.coordinators)-1]
}

func (cluster *billingCluster) drawCoordinator() *billingCoordinator {
	return cluster.coordinators[max(0, len(cluster.coordinators)-1-cluster.random.IntN(4)/3)]
}

func (cluster *billingCluster) failOver() {
	_, board := buildRow(billingAgentCount, 60, nil)
	states := make([]world.State, billingAgentCount)
	for agent := range states {
		states[agent] = board.GetState(world.AgentIndex(agent))
	}
	added := &billingCoordinator{Dispatcher: New(cluster.random.Uint64()), sessions: map[WorkerID]*billingSession{}}
	added.run = added.AddRun(cluster.entry)
	added.run.Load(buildBoard(cluster.entry.Spec, states))
	cluster.coordinators = append(cluster.coordinators, added)
}

func (cluster *billingCluster) replaceWorker(index int) {
	if previous := cluster.workers[index]; previous != nil {
		cluster.endSession(previous)
	}
	cluster.workers[index] = &billingWorker{
		announcement: &pb.Announcement{WorkerId: cluster.random.Uint64(), SlotCount: 1 + 19*int32(cluster.seed%2)},
	}
	if cluster.sharesAccount {
		cluster.workers[index].announcement.WorkerId <<= 8
	}
}

func (cluster *billingCluster) endSession(worker *billingWorker) {
	if worker.session == nil {
		return
	}
	worker.session.coordinator.RemoveWorker(cluster.now, worker.getID())
	worker.session = nil
	worker.calls = slices.DeleteFunc(worker.calls, func(call *billingCall) bool {
		isDropped := call.report == nil || call.Predicted || call.canceled
		if isDropped && (call.report == nil || !call.report.MayBeBilled()) {
			worker.callCount--
		}
		return isDropped
	})
}

func (cluster *billingCluster) beginSession(worker *billingWorker, coordinator *billingCoordinator) {
	previous := worker.announcement
	worker.announcement = &pb.Announcement{
		WorkerId: previous.WorkerId, SlotCount: previous.SlotCount, SessionNumber: previous.SessionNumber + 1,
	}
	if !cluster.announcesNoCount {
		worker.announcement.CallCounts = map[uint64]int64{1: worker.callCount}
	}
	for _, call := range worker.calls {
		worker.announcement.Calls = append(worker.announcement.Calls, announceCall(call.Start, call.isReported))
	}
	worker.session = &billingSession{coordinator: coordinator, worker: worker}
	coordinator.sessions[worker.getID()] = worker.session
	coordinator.AddWorker(cluster.now, worker.announcement)
}

// deliverOldAnnouncement lets a new leader hear first from a session that the worker left before it got any task.
func (cluster *billingCluster) deliverOldAnnouncement(worker *billingWorker) {
	cluster.failOver()
	cluster.getLeader().AddWorker(cluster.now, &pb.Announcement{WorkerId: worker.announcement.WorkerId, SlotCount: 1})
	cluster.getLeader().RemoveWorker(cluster.now, worker.getID())
}

func (cluster *billingCluster) areWorkersConnected() bool {
	return !slices.ContainsFunc(cluster.workers, func(worker *billingWorker) bool {
		return worker.session == nil || worker.session.coordinator != cluster.getLeader()
	})
}

func (cluster *billingCluster) stepCoordinator(coordinator *billingCoordinator) {
	run := coordinator.run
	for _, step := range cluster.savedSteps[run.savedStepCount:] {
		run.Advance(step.Agent, run.GetState(step.Agent))
	}
	run.SetProgress(cluster.progress)
	mayRun := cluster.areWorkersConnected() || cluster.losesWorkers && cluster.random.IntN(3) == 0
	if !run.isRunning() && !cluster.hasEnded && mayRun && coordinator == cluster.getLeader() {
		run.Start()
		run.Resume()
		if len(cluster.savedSteps) == 0 {
			cluster.trialCount++
		}
	}
	decisions := coordinator.Decide(cluster.now)
	requeueLostCalls(coordinator.Dispatcher, decisions)
	for _, start := range decisions.Starts {
		if session := coordinator.sessions[start.Worker]; !start.Recheck {
			call := &billingCall{Start: start, maxCost: run.model.GetMaxUsagePerCall()["tokens"]}
			session.toWorker = append(session.toWorker, func() {
				session.worker.callCount++
				session.worker.calls = append(session.worker.calls, call)
			})
		}
	}
	coordinator.sendControls(decisions.Confirms, func(call *billingCall) { call.Predicted = false })
	coordinator.sendControls(decisions.Cancels, func(call *billingCall) { call.canceled = true })
	for range decisions.LedgerSaves {
		cluster.proposeLedger(coordinator)
	}
	if coordinator == cluster.getLeader() && (len(decisions.Pauses) > 0 || run.getRemainingStepCount() == 0) {
		cluster.hasEnded = true
	}
}

func (coordinator *billingCoordinator) sendControls(assignments []Assignment, apply func(*billingCall)) {
	for _, assignment := range assignments {
		session := coordinator.sessions[assignment.Worker]
		session.toWorker = append(session.toWorker, func() {
			for _, call := range session.worker.calls {
				if call.Assignment == assignment {
					apply(call)
				}
			}
		})
	}
}

func (cluster *billingCluster) proposeLedger(coordinator *billingCoordinator) {
	ledger := coordinator.run.PrepareLedger()
	coordinator.unsaved = append(coordinator.unsaved, ledger)
	if cluster.acknowledgesBeforeSaving {
		coordinator.run.HandleLedgerSaved(ledger)
	}
}

func (cluster *billingCluster) stepCatalog() {
	if leader := cluster.getLeader(); len(leader.unsaved) > 0 {
		cluster.entry.Ledger, leader.unsaved = leader.unsaved[0], leader.unsaved[1:]
		leader.unacknowledged = append(leader.unacknowledged, cluster.entry.Ledger)
	} else if len(leader.unacknowledged) > 0 {
		leader.run.HandleLedgerSaved(leader.unacknowledged[0])
		leader.unacknowledged = leader.unacknowledged[1:]
	}
}

func (cluster *billingCluster) stepWorker(index int) {
	worker := cluster.workers[index]
	session := worker.session
	if session == nil {
		cluster.beginSession(worker, cluster.drawCoordinator())
		return
	}
	for _, queue := range []*[]func(){&session.toWorker, &session.toCoordinator} {
		for len(*queue) > 0 && cluster.random.IntN(4) > 0 {
			(*queue)[0]()
			*queue = (*queue)[1:]
		}
	}
	if session.coordinator != cluster.getLeader() {
		if cluster.random.IntN(8) == 0 {
			cluster.endSession(worker)
		}
	} else if worker.isDraining {
		session.coordinator.DrainWorker(worker.getID())
		if session.coordinator.IsWorkerIdle(worker.getID()) {
			cluster.replaceWorker(index)
		}
	}
}

// callModel decides the fate of a request at its arrival.
func (cluster *billingCluster) callModel() *pb.CallReport {
	draw := cluster.random.IntN(20)
	if draw == 0 {
		return &pb.CallReport{Outcome: pb.Outcome_OUTCOME_REJECTED}
	}
	cluster.billedCount++
	report := &pb.CallReport{Usage: usageMap{"tokens": tokensPerCall}}
	if draw == 1 && cluster.hasBilledFailures {
		report.Outcome = pb.Outcome_OUTCOME_INVALID
	} else if draw < 6 && cluster.hasBilledFailures {
		report.Outcome, report.Usage = pb.Outcome_OUTCOME_FAILED, nil
	}
	return report
}

// stepCall takes a call to its next stage, and reports whether it has ended.
func (cluster *billingCluster) stepCall(worker *billingWorker, call *billingCall) bool {
	switch session := worker.session; {
	case session == nil:
	case call.report == nil && call.canceled:
		call.report = &pb.CallReport{Outcome: pb.Outcome_OUTCOME_CANCELED, Unbilled: true}
	case call.report == nil:
		call.report = cluster.callModel()
		if cluster.hasUnevenCosts && call.report.MayBeBilled() {
			cluster.chargeUnevenCost(call)
		}
	case !call.isReported:
		if !call.report.MayBeBilled() && cluster.hidesRefunds {
			call.report.Outcome = pb.Outcome_OUTCOME_FAILED
		} else if !call.report.MayBeBilled() {
			worker.callCount--
		}
		call.isReported, call.report.CallId = true, uint64(call.Call)
		session.toCoordinator = append(session.toCoordinator, func() {
			session.coordinator.FinishCall(cluster.now, worker.getID(), call.report)
		})
		return call.report.Outcome != pb.Outcome_OUTCOME_SUCCEEDED
	case call.canceled || slices.Contains(cluster.savedSteps, call.AgentStep):
		return true
	case !call.Predicted:
		cluster.savedSteps = append(cluster.savedSteps, call.AgentStep)
		cluster.progress = addRecord(cluster.progress, call.report.Usage)
		cluster.costs.unsavedExcess -= max(0, call.report.Usage["tokens"]-minUnevenCost)
	}
	return false
}

func (cluster *billingCluster) injectFault(index int) {
	worker, leader := cluster.workers[index], cluster.getLeader()
	switch draw := cluster.random.IntN(7); {
	case draw == 0:
		cluster.failOver()
	case draw == 1:
		cluster.endSession(worker)
	case draw == 2:
		worker.isDraining = true
	case draw == 3:
		leader.run.Pause()
		cluster.proposeLedger(leader)
		cluster.hasEnded = cluster.canceled
	case !cluster.losesWorkers:
	case draw == 4:
		cluster.deliverOldAnnouncement(worker)
	case draw == 5:
		cluster.failOver()
		fallthrough
	default:
		cluster.replaceWorker(index)
	}
}

func (cluster *billingCluster) step() {
	if cluster.losesWorkers || cluster.areWorkersConnected() {
		cluster.now += 5 * time.Millisecond
	}
	index := cluster.random.IntN(len(cluster.workers))
	switch draw, worker := cluster.random.IntN(100), cluster.workers[index]; {
	case draw < 2 && !cluster.hasEnded:
		cluster.injectFault(index)
	case draw == 2 && cluster.hasUnevenCosts && cluster.random.IntN(4) == 0:
		cluster.resubmitModel()
	case draw < 20:
		cluster.stepCoordinator(cluster.drawCoordinator())
	case draw < 30:
		cluster.stepCatalog()
	case draw < 55:
		cluster.stepWorker(index)
	case len(worker.calls) > 0:
		if callIndex := cluster.random.IntN(len(worker.calls)); cluster.stepCall(worker, worker.calls[callIndex]) {
			worker.calls = slices.Delete(worker.calls, callIndex, callIndex+1)
		}
	}
}

func (cluster *billingCluster) checkBounds() error {
	if slices.ContainsFunc(cluster.getLeader().runs, needsActivation) {
		return errors.New("a run that needs decisions is missing from activeRuns")
	}
	limit := cmp.Or(cluster.budget[pb.CallsUsage], math.Inf(1))
	if tokens := cluster.budget["tokens"]; cluster.hasUnevenCosts {
		if bound := tokens + cluster.computeMaxExcess(); cluster.costs.total > bound {
			return fmt.Errorf("%v billed tokens exceed the bound %v", cluster.costs.total, bound)
		}
	} else if tokens > 0 {
		limit = max(tokens/tokensPerCall+1, float64(minTrialCalls*cluster.trialCount))
	}
	if count := cluster.entry.CountCalls(cluster.progress); cluster.billedCount > count {
		return fmt.Errorf("undercount: %d calls are stored and %d billed", count, cluster.billedCount)
	}
	for _, coordinator := range cluster.coordinators {
		live := coordinator.run.GetStatistics()
		if live.LedgerVersion >= cluster.entry.Ledger.GetVersion() && cluster.billedCount > live.CallCount {
			return fmt.Errorf("undercount: %d calls are reported and %d billed", live.CallCount, cluster.billedCount)
		}
	}
	if float64(cluster.billedCount) > limit {
		return fmt.Errorf("%d billed calls exceed the budget %v", cluster.billedCount, cluster.budget)
	}
	return nil
}

func (cluster *billingCluster) isQuiescent() bool {
	leader := cluster.getLeader()
	return cluster.hasEnded && cluster.areWorkersConnected() && leader.run.callCounts.running == 0 &&
		len(leader.unsaved)+len(leader.unacknowledged) == 0
}

// checkBilling returns the first violation in one execution.
func checkBilling(testCase billingCase) error {
	cluster := &billingCluster{
		billingCase: testCase, random: rand.New(rand.NewPCG(testCase.seed, 0)), workers: make([]*billingWorker, 3),
	}
	model := &pb.Model{Budget: testCase.budget}
	if testCase.hasUnevenCosts {
		model = cluster.buildUnevenModel(maxUnevenCost)
	} else if testCase.speculates {
		model.HedgeBudget, model.PredictionBudget = 1, 1
	}
	spec, _ := buildRow(billingAgentCount, 60, model)
	spec.Steps, cluster.entry = billingStepCount, &pb.Run{Uid: 1, Spec: spec}
	cluster.failOver()
	for index := range cluster.workers {
		cluster.replaceWorker(index)
	}
	for eventCount := 0; !cluster.isQuiescent(); eventCount++ {
		cluster.step()
		if eventCount > 1_000_000 {
			return fmt.Errorf("stalled after %d steps", len(cluster.savedSteps))
		}
		if err := cluster.checkBounds(); err != nil {
			return err
		}
	}

	cluster.entry.Ledger = cluster.getLeader().run.PrepareLedger()
	if count := cluster.entry.CountCalls(cluster.progress); !testCase.losesWorkers && count != cluster.billedCount {
		return fmt.Errorf("inexact: %d calls are stored and %d billed", count, cluster.billedCount)
	}
	mustComplete := !testCase.losesWorkers && !testCase.hasBilledFailures && !testCase.canceled &&
		testCase.budget[pb.CallsUsage] >= billingCallCount
	if mustComplete && len(cluster.savedSteps) < billingCallCount {
		return fmt.Errorf("paused after %d steps although the budget suffices", len(cluster.savedSteps))
	}
	return cluster.checkBounds()
}

func TestCountsAndBudgetsMatchWhatTheModelReceives(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		require.NoError(t, checkBilling(billingCase{
			seed: rapid.Uint64().Draw(t, "seed"),
			budget: rapid.SampledFrom([]usageMap{
				nil, {pb.CallsUsage: billingCallCount}, {pb.CallsUsage: billingCallCount + 5},
				{pb.CallsUsage: 90.5}, {"tokens": 600},
			}).Draw(t, "budget"),
			losesWorkers:      rapid.Bool().Draw(t, "loses_workers"),
			hasBilledFailures: rapid.Bool().Draw(t, "has_billed_failures"),
			speculates:        rapid.Bool().Draw(t, "speculates"),
			canceled:          rapid.IntRange(0, 4).Draw(t, "cancellation") == 3,
			sharesAccount:     rapid.Bool().Draw(t, "shares_account"),
		}))
	})
}

func TestBillingChecksDetectBrokenAssumptions(t *testing.T) {
	for _, planted := range []struct {
		billingCase
		violation string
	}{
		{billingCase{announcesNoCount: true}, "undercount"},
		{billingCase{acknowledgesBeforeSaving: true}, "undercount"},
		{billingCase{hidesRefunds: true}, "inexact"},
	} {
		require.ErrorContains(t, checkBilling(planted.billingCase), planted.violation)
	}
}
