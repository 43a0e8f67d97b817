package dispatch

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/schedule/routing"
	"outstep/internal/world"
)

// Once all other agents wait for a failing step, no ordinary call can be its witness. So a step that has succeeded is
// sent again, with its true input and a new key, and its result is discarded.

// A gateway's cache answers replays even in an outage. So a replay is no witness if it is minCacheSpeedup
// times as fast as both its original and the mean call. Below minCachedLatency, noise causes that too.
// After such a replay, or one that is refused, the later ones have another seed, so that no gateway knows their body.
const minCacheSpeedup, minCachedLatency = 8, 100 * time.Millisecond

// The ledger has a kept input with more numbers than maxSmallStateCount only while a step fails,
// and none with more than maxSavedStateCount.
const maxSmallStateCount, maxSavedStateCount = 1 << 10, 1 << 17

// stepReplay is the state of one run's replays.
type stepReplay struct {
	// candidates are the inputs of Start.KeptInput. The first that succeed for two agents become inputs. These take
	// turns after a failed replay, since the service may reject every step of one agent.
	candidates, inputs []*pb.KeptInput
	// firstAttemptCount counts until there are two inputs.
	firstAttemptCount uint
	// endpoint, unless nil, needs a replay. acceptsCache is the retryState.hasReply of the step that waits for it.
	endpoint     *routing.Endpoint
	acceptsCache bool
	// call is the latest replay, or nil. No other starts before it has ended, or before nextTime.
	call *call
	// input is that of call. A reload may remove it from inputs.
	input    *pb.KeptInput
	nextTime time.Duration
	// These are from the step that asked for the latest replay. A reload may have removed it.
	agent      world.AgentIndex
	stepStatus int32
	// These grow while the replays fail, while a cache answers them, and while they request another model.
	failureDelay, cachedDelay, otherModelDelay time.Duration
	// inconclusiveCount replays have shown neither an outage nor a working model, since the latest call that did.
	inconclusiveCount int
	changesSeed       bool
	// recentLatency is a quickly decaying maximum over the successes, apart from replays.
	recentLatency time.Duration
}

func getKeptStep(input *pb.KeptInput) world.AgentStep {
	return world.AgentStep{Agent: world.AgentIndex(input.GetAgent()), Step: world.Step(input.GetStep())}
}

// addCandidate returns a Start.KeptInput at growing intervals, since the steps that fail are often adjacent.
func (run *Run) addCandidate(started *call) *pb.KeptInput {
	replay := &run.replay
	if len(replay.inputs) == 2 || started.kind != kindOrdinary || run.agents[started.Agent].retry != nil {
		return nil
	}
	if replay.firstAttemptCount++; bits.OnesCount(replay.firstAttemptCount) != 1 {
		return nil
	}
	replay.candidates = append(replay.candidates, &pb.KeptInput{Agent: int32(started.Agent), Step: int32(started.Step)})
	return replay.candidates[len(replay.candidates)-1]
}

// keepInput takes a step that has succeeded.
func (run *Run) keepInput(step world.AgentStep, latency time.Duration) {
	replay := &run.replay
	replay.recentLatency = max(1, latency, replay.recentLatency-replay.recentLatency/16)
	index := slices.IndexFunc(replay.candidates, func(input *pb.KeptInput) bool { return getKeptStep(input) == step })
	if index >= 0 && replay.needsInput(step.Agent) {
		run.addInput(replay.candidates[index], latency)
	}
}

// AddReusedInput takes a step that the origin's model answered in latency. The caller writes the step's input
// to the result, unless that is nil.
func (run *Run) AddReusedInput(step world.AgentStep, latency time.Duration) (input *pb.KeptInput) {
	if run.replay.needsInput(step.Agent) {
		input = &pb.KeptInput{Agent: int32(step.Agent), Step: int32(step.Step)}
		run.addInput(input, latency)
	}
	return input
}

func (replay *stepReplay) needsInput(agent world.AgentIndex) bool {
	return len(replay.inputs) == 0 || len(replay.inputs) == 1 && getKeptStep(replay.inputs[0]).Agent != agent
}

func (run *Run) addInput(input *pb.KeptInput, latency time.Duration) {
	run.activate()
	input.LatencyMicroseconds, run.replay.nextTime = latency.Microseconds(), 0
	if run.replay.inputs = append(run.replay.inputs, input); len(run.replay.inputs) == 2 {
		run.replay.candidates = nil
	} else {
		run.ledger.RequireSave()
	}
}

// getExpectedLatency returns the lowest of the known latencies, since the first calls may be slow.
func (run *Run) getExpectedLatency(input *pb.KeptInput) time.Duration {
	latency := time.Duration(input.GetLatencyMicroseconds()) * time.Microsecond
	for _, route := range run.routes.List() {
		if mean := time.Duration(route.GetMeanLatency()); mean > 0 && (mean < latency || latency == 0) {
			latency = mean
		}
	}
	return min(latency, cmp.Or(run.replay.recentLatency, latency))
}

func (run *Run) exportKeptInput() *pb.KeptInput {
	for _, input := range run.replay.inputs {
		size := len(input.GetStates())
		if size <= maxSmallStateCount || size <= maxSavedStateCount && len(run.retries.states) > 0 {
			input = proto.CloneOf(input)
			input.LatencyMicroseconds = run.getExpectedLatency(input).Microseconds()
			return input
		}
	}
	return nil
}

// discardLostInputs follows a load. A rewind or a rollback may have deleted the values that an inherited input names.
func (run *Run) discardLostInputs() {
	run.replay.inputs = slices.DeleteFunc(run.replay.inputs, func(input *pb.KeptInput) bool {
		step := getKeptStep(input)
		return !run.acceptAnnouncedAgent(step.Agent) || step.Step > run.board.GetHighestClock()
	})
}

// InputRead asks for the input of a saved call: of Agent if PrefersAgent, and otherwise preferably of another agent.
// The ledger of an earlier release has none, and the kept ones may request another model than the failing step.
type InputRead struct {
	Run          world.RunUID
	Agent        world.AgentIndex
	PrefersAgent bool
}

// SetKeptInput makes input that of the next replay, unless it is nil.
func (run *Run) SetKeptInput(input *pb.KeptInput) {
	if replay := &run.replay; input != nil && len(replay.inputs) == 0 {
		run.addInput(input, time.Duration(input.GetLatencyMicroseconds())*time.Microsecond)
	} else if input != nil {
		replay.inputs, replay.candidates = []*pb.KeptInput{input, replay.inputs[0]}, nil
	}
}

// checkReplayModel replaces the input of a successful replay that can be the witness of no failing step.
func (run *Run) checkReplayModel(now time.Duration, modelDigest uint64) {
	replay, pending := &run.replay, &run.dispatcher.pending
	for retry := range run.retries.states {
		if retry.modelDigest == 0 || retry.modelDigest == modelDigest {
			replay.otherModelDelay, replay.inconclusiveCount = 0, 0
			return
		}
	}
	replay.inconclusiveCount++
	replay.otherModelDelay = min(2*replay.otherModelDelay+witnessCheckInterval, maxRateLimitDuration)
	replay.nextTime = now + replay.otherModelDelay
	slices.Reverse(replay.inputs)
	if !slices.ContainsFunc(replay.inputs, func(input *pb.KeptInput) bool {
		return getKeptStep(input).Agent == replay.agent
	}) {
		pending.InputReads = append(pending.InputReads, InputRead{run.uid, replay.agent, true})
	}
}

// requestReplay does nothing while no replay is possible.
func (run *Run) requestReplay(now time.Duration, retry *retryState) {
	if pending := &run.dispatcher.pending; len(run.replay.inputs) == 0 && now >= run.replay.nextTime {
		pending.InputReads = append(pending.InputReads, InputRead{run.uid, retry.step.Agent, false})
		run.replay.nextTime = now + maxRateLimitDuration
	}
	if replay := &run.replay; len(replay.inputs) > 0 && now >= replay.nextTime &&
		(replay.call == nil || replay.call.state == callEnded) {
		replay.endpoint, replay.acceptsCache, replay.agent = retry.own.endpoint, retry.hasReply, retry.step.Agent
		replay.stepStatus = retry.httpStatus
	}
}

// startReplay starts a call that is canceled from the outset, and that its worker treats as an unconfirmed prediction.
func (run *Run) startReplay(now time.Duration) {
	if run.replay.endpoint == nil {
		return
	}
	route, ok := run.routes.FindRoute(run.replay.endpoint)
	if !ok || len(run.retries.states) == 0 || len(run.replay.inputs) == 0 {
		run.replay.endpoint = nil
	} else if run.hasCapacity() && now >= run.limiter.GetNextStartTime() && route.CanStartCall(now, false) {
		target := routing.Placement{Route: route, Worker: route.TakeWorker(false)}
		started, start := run.startCall(now, getKeptStep(run.replay.inputs[0]), kindReplay, target)
		start.KeptInput = run.replay.inputs[0]
		// A gateway could answer the step's own idempotency key from its cache.
		start.IsReplay, start.Predicted, start.KeyVariant = true, true, uint64(started.id)
		start.ChangesSeed = run.replay.changesSeed
		run.replay.endpoint, run.replay.call, run.replay.input = nil, started, start.KeptInput
	}
}

// finishReplay returns the outcome that the breakers should see.
func (run *Run) finishReplay(now time.Duration, ended *call, report *pb.CallReport) pb.Outcome {
	replay, outcome := &run.replay, report.GetOutcome()
	if outcome != pb.Outcome_OUTCOME_SUCCEEDED {
		replay.failureDelay = min(4*replay.failureDelay+2*initialBackoff, maxBackoff/2)
		replay.nextTime = now + replay.failureDelay
		slices.Reverse(replay.inputs)
		// An outage would have failed it like the step.
		status := report.GetHttpStatus()
		if status != replay.stepStatus && minErrorStatus <= status && status < minServerErrorStatus {
			return replay.countInconclusiveResult()
		}
		replay.inconclusiveCount = 0
		return outcome
	}
	replay.failureDelay = 0
	run.dispatcher.pending.Cancels = append(run.dispatcher.pending.Cancels, ended.getAssignment())
	latency := run.getExpectedLatency(replay.input)
	if !replay.acceptsCache && latency > max(minCachedLatency, minCacheSpeedup*(now-ended.startTime)) {
		replay.cachedDelay = min(2*replay.cachedDelay+initialBackoff, maxRateLimitDuration)
		replay.nextTime = now + replay.cachedDelay
		return replay.countInconclusiveResult()
	}
	replay.cachedDelay = 0
	if len(run.retries.states) > 0 {
		run.checkReplayModel(now, report.GetModelDigest())
	}
	return outcome
}

func (replay *stepReplay) countInconclusiveResult() pb.Outcome {
	replay.inconclusiveCount++
	replay.changesSeed = true
	return pb.Outcome_OUTCOME_CANCELED
}
