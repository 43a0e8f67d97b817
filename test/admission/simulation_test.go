package admission_test

import (
	"container/heap"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"outstep/internal/analysis/backend"
	"outstep/internal/pb"
	"outstep/internal/schedule/dispatch"
	"outstep/internal/schedule/numeric"
	"outstep/internal/schedule/scoreboard"
	"outstep/internal/world"
)

const (
	// A request takes between one and two requestDelay to reach its endpoint, so a burst arrives out of order.
	requestDelay   = 200 * time.Microsecond
	instantLatency = time.Millisecond
	// firstWindowSize calls of each endpoint start before anything is known about it.
	firstWindowSize      = 32
	meanOutputTokenCount = 50
)

// history is the result of a simulation. It excludes instant responses and the broken run.
type history struct {
	successTimes []time.Duration
	// loadFailureCount counts the rejections and errors that load caused.
	loadFailureCount int
	// repeatCount counts the calls after the first window that timed out or were canceled within one normal phase.
	repeatCount int
	// abandonedCount counts all accepted calls that timed out or were canceled.
	abandonedCount int
	// retryAfterEnds has, for each phase, the time at which its last Retry-After ends.
	retryAfterEnds []time.Duration
	backend.Counters
}

type call struct {
	dispatch.Start
	request  backend.Call
	sendTime time.Duration
	// extensionTime is the latest restart of the timeout, or 0.
	extensionTime time.Duration
	// phaseIndex is that of sendTime.
	phaseIndex                              int
	isAccepted, isInFirstWindow, isFinished bool
	refusal                                 refusal
}

type worker struct {
	freeSlotCount int
	waiting       []*call
}

type run struct {
	*dispatch.Run
	// sizes has the latency of each agent's next step in units of the mean: 0 before it is drawn, and -1 if instant.
	sizes []float64
}

type simulation struct {
	*service
	history
	dispatcher *dispatch.Dispatcher
	runs       []run // by uid - 1
	workers    []worker
	calls      map[dispatch.CallID]*call
	// sizeRandom serves only the sizes of steps, so that all controllers get the same sequence.
	sizeRandom *rand.Rand

	now                       time.Duration
	phaseIndex, acceptedCount int
	events                    eventHeap
	// sent has the starts and restarts of timeouts, in order of their time.
	sent     []event
	answered []*call
}

// simulateScenario runs the whole timeline on a dispatcher without runs or workers.
func simulateScenario(test *scenario, dispatcher *dispatch.Dispatcher) *history {
	simulation := &simulation{
		service: newService(test), dispatcher: dispatcher, calls: map[dispatch.CallID]*call{},
		sizeRandom: rand.New(rand.NewPCG(test.seed, 2)),
		history:    history{retryAfterEnds: make([]time.Duration, len(test.phases))},
	}
	var urls []string
	for index := range simulation.endpoints {
		urls = append(urls, fmt.Sprintf("http://endpoint-%d.invalid", index))
	}
	for range test.runCount {
		simulation.addRun(urls)
	}
	if test.brokenRun != "" {
		simulation.addRun([]string{"http://broken.invalid"})
	}
	for index := range test.workerCount {
		slotCount := (test.slotCount + index) / test.workerCount
		dispatcher.AddWorker(0, &pb.Announcement{WorkerId: uint64(index), SlotCount: int32(slotCount)})
		simulation.workers = append(simulation.workers, worker{freeSlotCount: slotCount})
	}
	for index, phase := range test.phases {
		simulation.phaseIndex = index
		for endTime := simulation.now + phase.duration; simulation.now < endTime; {
			simulation.executeDecisions()
			simulation.advanceTime(min(endTime, simulation.getDeadline()))
		}
	}
	for _, endpoint := range simulation.endpoints {
		simulation.Add(endpoint.Counters)
	}
	return &simulation.history
}

// addRun adds agents that stand in a row and never reach their last step.
func (simulation *simulation) addRun(urls []string) {
	spec := &pb.RunSpec{
		Steps: 1_000_000, AgentCount: int32(simulation.agentCount), Width: 1 << 26, Height: 1, Radius: 100, MaxSkew: 64,
		Model: &pb.Model{
			Kind: pb.ModelKind_MODEL_KIND_HTTP, Urls: urls,
			Timeout: durationpb.New(simulation.timeout), RetryTimeout: durationpb.New(backend.Never),
		},
	}
	spacing, states := int32(1000), make([]world.State, spec.AgentCount)
	if simulation.isConnected {
		spacing = 80
	}
	for agent := range spec.AgentCount {
		states[agent] = world.State{Position: world.Position{X: agent * spacing}, Public: &world.Value{}}
	}
	added := simulation.dispatcher.AddRun(&pb.Run{Uid: uint64(len(simulation.runs) + 1), Spec: spec})
	added.Load(scoreboard.New(scoreboard.Config{Rules: spec.GetRules(), LastStep: world.Step(spec.Steps)}, states))
	added.Start()
	simulation.runs = append(simulation.runs, run{added, make([]float64, spec.AgentCount)})
}

// executeDecisions resumes a paused run at once, unless it is the broken one.
func (simulation *simulation) executeDecisions() {
	for hasEvents := true; hasEvents; {
		decisions := simulation.dispatcher.Decide(simulation.now)
		for _, start := range decisions.Starts {
			assigned, worker := &call{Start: start}, &simulation.workers[start.Worker]
			simulation.calls[start.Call], worker.waiting = assigned, append(worker.waiting, assigned)
			simulation.startWaitingCall(worker)
		}
		for _, cancel := range decisions.Cancels {
			if canceled := simulation.calls[cancel.Call]; canceled != nil {
				simulation.finishCall(canceled, pb.Outcome_OUTCOME_CANCELED)
			}
		}
		for _, extension := range decisions.Extensions {
			if extended := simulation.calls[extension.Call]; extended != nil && extended.sendTime > 0 {
				extended.extensionTime = simulation.now
				simulation.sent = append(simulation.sent, event{simulation.now, extended})
			}
		}
		for _, uid := range decisions.LedgerSaves {
			simulation.runs[uid-1].HandleLedgerSaved(simulation.runs[uid-1].PrepareLedger())
		}
		for _, pause := range decisions.Pauses {
			if !simulation.isBroken(pause.Run) {
				simulation.runs[pause.Run-1].Resume()
			}
		}
		hasEvents = len(decisions.Cancels)+len(decisions.LedgerSaves)+len(decisions.Pauses) > 0
	}
}

func (simulation *simulation) isBroken(uid world.RunUID) bool { return int(uid) > simulation.runCount }

func (simulation *simulation) getDeadline() time.Duration {
	deadline := simulation.endpoints.GetDeadline()
	if decisionTime, ok := simulation.dispatcher.GetDeadline(); ok {
		deadline = min(deadline, max(decisionTime, simulation.now))
	}
	if len(simulation.events) > 0 {
		deadline = min(deadline, simulation.events[0].time)
	}
	if len(simulation.sent) > 0 {
		deadline = min(deadline, simulation.sent[0].time+simulation.timeout)
	}
	return deadline
}

func (simulation *simulation) advanceTime(now time.Duration) {
	simulation.now, simulation.answered = now, simulation.answered[:0]
	simulation.endpoints.AdvanceTime(now, func(request *backend.Call) {
		simulation.answered = append(simulation.answered, request.Owner.(*call))
	})
	for _, answered := range simulation.answered {
		simulation.deliverResponse(answered)
	}
	for ; len(simulation.sent) > 0; simulation.sent = simulation.sent[1:] {
		if oldest := simulation.sent[0]; !oldest.call.isFinished && oldest.time >= oldest.call.extensionTime {
			if oldest.time+simulation.timeout > now {
				break
			}
			simulation.finishCall(oldest.call, pb.Outcome_OUTCOME_FAILED)
		}
	}
	for len(simulation.events) > 0 && simulation.events[0].time <= now {
		due := simulation.events[0]
		heap.Pop(&simulation.events)
		switch {
		case due.call.isFinished:
		case due.call.sendTime == 0:
			simulation.sendRequest(due.call)
		default:
			simulation.deliverResponse(due.call)
		}
	}
}

func (simulation *simulation) scheduleEvent(delay time.Duration, subject *call) {
	simulation.events = append(simulation.events, event{simulation.now + delay, subject})
	heap.Fix(&simulation.events, len(simulation.events)-1)
}

func (simulation *simulation) startWaitingCall(worker *worker) {
	if worker.freeSlotCount > 0 && len(worker.waiting) > 0 {
		jitter := time.Duration(simulation.random.Int64N(int64(requestDelay)))
		simulation.scheduleEvent(requestDelay+jitter, worker.waiting[0])
		worker.waiting = slices.Delete(worker.waiting, 0, 1)
		worker.freeSlotCount--
	}
}

// drawSize gives all attempts at a step the same size.
func (simulation *simulation) drawSize(sent *call) float64 {
	size := &simulation.runs[sent.Run-1].sizes[sent.Agent]
	switch {
	case *size != 0:
	case int(sent.Step) <= simulation.instantStepCount || simulation.sizeRandom.Float64() < simulation.instantShare:
		*size = -1
	default:
		*size = simulation.distribution.drawValue(simulation.sizeRandom)
	}
	return *size
}

func (simulation *simulation) sendRequest(sent *call) {
	sent.sendTime, sent.phaseIndex = simulation.now, simulation.phaseIndex
	simulation.sent = append(simulation.sent, event{simulation.now, sent})
	state := simulation.phases[simulation.phaseIndex].selectFor(int(sent.URLIndex))
	if simulation.isBroken(sent.Run) {
		sent.refusal.mode = simulation.brokenRun
	} else {
		sent.refusal = simulation.drawFailure(state)
	}
	if sent.refusal.mode == "" {
		size := simulation.drawSize(sent)
		if size < 0 {
			simulation.scheduleEvent(instantLatency, sent)
			return
		}
		sent.request = backend.Call{
			PrefixKey: uint64(sent.Run)<<32 | uint64(sent.Agent), Latency: numeric.ConvertSeconds(size),
			NeighborCount: 2, OutputTokenCount: int(size*meanOutputTokenCount + 0.5), Owner: sent,
		}
		sent.refusal = simulation.submitCall(simulation.now, int(sent.URLIndex), state, &sent.request)
	}
	if sent.refusal.mode == "" {
		simulation.acceptedCount++
		sent.isAccepted = true
		sent.isInFirstWindow = simulation.acceptedCount <= firstWindowSize*len(simulation.endpoints)
	} else if sent.refusal.mode != failureHang {
		simulation.scheduleEvent(simulation.failureDelay, sent)
	}
}

func (simulation *simulation) deliverResponse(answered *call) {
	outcome := pb.Outcome_OUTCOME_SUCCEEDED
	switch answered.refusal.mode {
	case failureRefused:
		outcome = pb.Outcome_OUTCOME_UNREACHABLE
	case failureRejected:
		outcome = pb.Outcome_OUTCOME_REJECTED
	case failureError:
		outcome = pb.Outcome_OUTCOME_FAILED
	}
	simulation.finishCall(answered, outcome)
}

// finishCall reports an unfinished call, and saves its step at once if it has succeeded.
func (simulation *simulation) finishCall(ended *call, outcome pb.Outcome) {
	ended.isFinished = true
	delete(simulation.calls, ended.Call)
	if ended.isAccepted {
		simulation.closeCall(int(ended.URLIndex), &ended.request)
	}
	worker := &simulation.workers[ended.Worker]
	if index := slices.Index(worker.waiting, ended); index >= 0 {
		worker.waiting = slices.Delete(worker.waiting, index, index+1)
	} else {
		worker.freeSlotCount++
	}
	simulation.recordOutcome(ended, outcome)
	simulation.dispatcher.FinishCall(simulation.now, ended.Worker, simulation.buildReport(ended, outcome))
	if run := simulation.runs[ended.Run-1]; outcome == pb.Outcome_OUTCOME_SUCCEEDED {
		run.sizes[ended.Agent] = 0
		run.Advance(ended.Agent, run.GetState(ended.Agent))
	} else {
		// A worker returns its waiting tasks when a call fails.
		for outcome != pb.Outcome_OUTCOME_CANCELED && len(worker.waiting) > 0 {
			simulation.finishCall(worker.waiting[0], pb.Outcome_OUTCOME_CANCELED)
		}
	}
	simulation.startWaitingCall(worker)
}

func (simulation *simulation) buildReport(ended *call, outcome pb.Outcome) *pb.CallReport {
	report := &pb.CallReport{CallId: uint64(ended.Call), Outcome: outcome, Unbilled: ended.sendTime == 0}
	switch {
	case outcome == pb.Outcome_OUTCOME_SUCCEEDED:
		report.LatencyMicroseconds = (simulation.now - ended.sendTime).Microseconds()
		if ended.isAccepted {
			report.Usage = simulation.endpoints[ended.URLIndex].GetUsage(&ended.request)
		}
	case outcome == pb.Outcome_OUTCOME_REJECTED:
		report.HttpStatus = 429
		if ended.refusal.retryAfter > 0 {
			report.RetryAfter = durationpb.New(ended.refusal.retryAfter)
		}
	case outcome == pb.Outcome_OUTCOME_FAILED && ended.refusal.mode == failureError:
		report.HttpStatus = 500
	}
	return report
}

func (simulation *simulation) recordOutcome(ended *call, outcome pb.Outcome) {
	index := simulation.phaseIndex
	if outcome == pb.Outcome_OUTCOME_REJECTED {
		endTime := &simulation.retryAfterEnds[ended.phaseIndex]
		*endTime = max(*endTime, simulation.now+ended.refusal.retryAfter)
	}
	if ended.isAccepted && outcome != pb.Outcome_OUTCOME_SUCCEEDED {
		simulation.abandonedCount++
	}
	switch {
	case ended.refusal.isCausedByLoad:
		simulation.loadFailureCount++
	case !ended.isAccepted:
	case outcome == pb.Outcome_OUTCOME_SUCCEEDED:
		simulation.successTimes = append(simulation.successTimes, simulation.now)
	case !ended.isInFirstWindow && ended.phaseIndex == index && simulation.phases[index].condition == condition{}:
		simulation.repeatCount++
	}
}

// event is the arrival of a request at its endpoint, or of a response that did not come from the model.
type event struct {
	time time.Duration
	call *call
}

// eventHeap is used without Push and the result of Pop, which would allocate.
type eventHeap []event

func (events *eventHeap) Len() int           { return len(*events) }
func (events *eventHeap) Less(i, j int) bool { return (*events)[i].time < (*events)[j].time }
func (events *eventHeap) Swap(i, j int)      { (*events)[i], (*events)[j] = (*events)[j], (*events)[i] }
func (events *eventHeap) Push(value any)     { *events = append(*events, value.(event)) }

func (events *eventHeap) Pop() any {
	*events = (*events)[:len(*events)-1]
	return nil
}
