package coordinator

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"outstep/internal/pb"
	"outstep/internal/schedule/catalog"
	"outstep/internal/world"
)

// An input must never be added at a step that can be saved without it. Only the coordinator appends to the list, and
// only while it has loaded the run, so every earlier generation is fenced and these rules suffice:
//
//  1. A step is closed once this load has sent a task for it, looked it up, or derived it as idle. The load's
//     scoreboard has derived every idle step on which a saved step relies, or the cut would be inconsistent.
//  2. An accepted input is in the load's table before it is proposed (inputtable.go). So its step is not derived, and
//     each later task for it makes the worker read the list, at a length that includes the input. If the proposal is
//     lost, that read never succeeds.
//  3. A call of an earlier generation is saved only after a recheck, which reads the list in the same way.
//
// Two more rules keep such a recheck from failing, which would repeat a call. A load counts the step after each saved
// clock as closed, and accepts nothing until its scoreboard has derived all that an earlier one can have.

// InputRequested adds an input to a run. The reply has its step, and the run's entry.
type InputRequested struct {
	Request RequestID
	Run     world.RunUID
	// Input is a valid pb.SendInputRequest.Input.
	Input *pb.ExternalInput
	// HasSavedRecord is set if the agent is known to have had a record before the request. The Core forgets removed
	// agents, so without this it refuses such an id as unknown.
	HasSavedRecord bool
}

type inputRequestKey struct {
	uid world.RunUID
	id  uint64
}

type inputRequest struct {
	InputRequested
	// isActive is set once no other attempt with its request id is. readCount of its reads are then unfinished.
	isActive    bool
	readCount   int
	isAbandoned bool
	// saved has the input that an earlier attempt has added, if any.
	saved []*pb.ExternalInput
	// In a run with births, the feeds of feedLoad must reach shards, or they could lack a birth or a removal that the
	// client has read.
	feedLoad *load
	shards   []*pb.Progress
}

type inputRequestState struct {
	// inputRequests have no reply yet, oldest first.
	inputRequests []*inputRequest
	// activeInputKeys lets one attempt of a request proceed at a time, until its proposal is applied.
	activeInputKeys map[inputRequestKey]bool
}

func (event InputRequested) applyTo(core *Core) {
	core.inputRequests = append(core.inputRequests, &inputRequest{InputRequested: event})
}

func (core *Core) abandonInputRequest(id RequestID) {
	for _, request := range core.inputRequests {
		request.isAbandoned = request.isAbandoned || request.Request == id
	}
}

// answerInputRequests follows each decision of the dispatcher.
func (core *Core) answerInputRequests() {
	core.inputRequests = slices.DeleteFunc(core.inputRequests, func(request *inputRequest) bool {
		defer request.Run.TagPanic()
		key, hasID := inputRequestKey{request.Run, request.Input.GetRequestId()}, request.Input.RequestId != nil
		reply := Reply{Request: request.Request, Run: core.catalog.Get(request.Run)}
		switch {
		case request.isAbandoned:
			reply.Err = catalog.NewRefusal(catalog.Unavailable, "the client has abandoned the request")
		case !request.isActive && (!hasID || !core.activeInputKeys[key]):
			core.startInputReads(request, key)
		}
		if request.isActive && request.readCount == 0 && reply.Err == nil {
			reply.InputStep, reply.Err = core.decideInput(request)
		}
		if reply.InputStep == 0 && reply.Err == nil {
			return false
		}
		core.sendReply(reply)
		if request.isActive && hasID {
			core.afterCommands(func() { delete(core.activeInputKeys, key) })
		}
		return true
	})
}

func (core *Core) startInputReads(request *inputRequest, key inputRequestKey) {
	request.isActive = true
	if request.Input.RequestId != nil {
		core.activeInputKeys[key], request.readCount = true, request.readCount+1
		lookup := Operation{Kind: ReadInputs, Run: request.Run, InputsRequest: &pb.ReadInputsRequest{
			RunUid: uint64(request.Run), Selection: &pb.ReadInputsRequest_RequestId{RequestId: key.id},
		}}
		core.repeatUntilAnswered(nil, lookup, func(result OperationEnded) { // Only a deleted run is absent.
			request.saved, request.readCount = result.Inputs.GetInputs(), request.readCount-1
		})
	}
	run := core.runs[request.Run]
	if run != nil && run.load.phase == phaseLoaded && run.load.values.hasBirths() && request.Input.GetAgent() != "" {
		request.feedLoad, request.readCount = run.load, request.readCount+1
		core.readLineages(nil, request.Run, func(shards []*pb.Progress) {
			request.shards, request.readCount = shards, request.readCount-1
		})
	}
}

// decideInput returns neither a step nor an error if the request must wait.
func (core *Core) decideInput(request *inputRequest) (world.Step, error) {
	entry, run, input := core.catalog.Get(request.Run), core.runs[request.Run], request.Input
	switch {
	case !entry.IsVisible():
		return 0, catalog.ErrNotFound
	case len(request.saved) > 0:
		return answerRepeatedInput(request.saved[0], input)
	case run == nil:
		return 0, catalog.NewRefusal(catalog.WrongState, "run %q has ended, so it accepts no input", entry.GetName())
	case run.load.phase == phaseInconsistent:
		return 0, catalog.NewRefusal(catalog.WrongState, "%s", run.load.inconsistency.FormatReason(entry))
	case !core.isReadyForInput(run, request):
		return 0, nil
	}
	closedStep, err := run.findClosedInputStep(request)
	if err != nil {
		return 0, err
	}
	closedStep = max(closedStep, world.Step(entry.GetClosedInputStep()))
	step, lastStep := world.Step(input.GetStep()), world.Step(entry.GetSpec().GetSteps())
	if input.GetHasAssignedStep() {
		step = closedStep + 1
	}
	recipient := "all agents"
	if input.GetAgent() != "" {
		recipient = fmt.Sprintf("agent %q", input.GetAgent())
	}
	switch {
	case closedStep >= lastStep:
		err = fmt.Errorf("no step up to the last, %d, is still open for %s", lastStep, recipient)
	case step > lastStep:
		err = fmt.Errorf("step %d is above the run's last step, %d", step, lastStep)
	case step <= closedStep:
		err = fmt.Errorf("step %d is closed; the lowest one that is open for %s is %d", step, recipient, closedStep+1)
	case run.load.values.inputs.count == world.MaxInputCount:
		err = fmt.Errorf("the run has %d inputs, which is the limit", world.MaxInputCount)
	default:
		core.acceptInput(run, &pb.ExternalInput{
			Agent: input.GetAgent(), Step: int32(step), Body: input.GetBody(), RequestId: input.RequestId,
			HasAssignedStep: input.GetHasAssignedStep(),
		})
		return step, nil
	}
	return 0, catalog.NewRefusal(catalog.WrongState, "%v", err)
}

func answerRepeatedInput(saved, repeated *pb.ExternalInput) (world.Step, error) {
	hasEqualStep := saved.GetHasAssignedStep() == repeated.GetHasAssignedStep() &&
		(saved.GetHasAssignedStep() || saved.GetStep() == repeated.GetStep())
	if !hasEqualStep || saved.GetAgent() != repeated.GetAgent() || !bytes.Equal(saved.GetBody(), repeated.GetBody()) {
		return 0, catalog.NewRefusal(catalog.InvalidArgument,
			"request_id %d has already added an input with another agent, step or body", saved.GetRequestId())
	}
	return world.Step(saved.GetStep()), nil
}

func (core *Core) isReadyForInput(run *activeRun, request *inputRequest) bool {
	load := run.load
	if load.phase != phaseLoaded {
		return false
	}
	if !run.awaitsInput {
		run.awaitsInput, core.needsDecision = true, true
		core.updateStepCap(run) // It revokes any regions.
	}
	load.observeSettlement()
	for shard, progress := range request.shards {
		if load == request.feedLoad && load.feeds[shard].savedStepCount < progress.GetSavedSteps() {
			return false
		}
	}
	return load.hasSettled && core.haveWorkersAnnounced()
}

// findClosedInputStep returns the highest step that is closed for a recipient of the request.
func (run *activeRun) findClosedInputStep(request *inputRequest) (world.Step, error) {
	load, id := run.load, request.Input.GetAgent()
	if id == "" {
		return max(run.schedule.FindHighestStartedStep(), load.inherited.highestStep), nil
	}
	agent, isKnown := load.findAgent(id)
	switch {
	case isKnown && load.board.IsLiving(agent):
		return max(run.schedule.FindLastStartedStep(agent), load.inherited.getStep(agent)), nil
	case isKnown || request.HasSavedRecord:
		return 0, catalog.NewRefusal(catalog.WrongState, "agent %q was removed, so it accepts no input", id)
	}
	return 0, catalog.NewRefusal(catalog.NotFound, "the run has no agent %q", id)
}

func (core *Core) acceptInput(run *activeRun, input *pb.ExternalInput) {
	table := &run.load.values.inputs
	core.proposeCommand(&pb.Command{Kind: &pb.Command_PutInputs{PutInputs: &pb.PutInputs{
		RunUid: uint64(run.uid), FirstIndex: table.count, Inputs: []*pb.ExternalInput{input},
		MinStep: int32(run.schedule.GetLowestSavedClock()),
	}}})
	table.addAcceptedInput(run.load.getInputTarget(), input)
	core.updateStepCap(run)
}

// inheritedSteps bounds the calls that earlier loads may have begun. A call needs its agent's previous step saved, so
// that is one step for each agent. The zero value covers none.
type inheritedSteps struct {
	// clocks is Mirror.knownClocks, which counts from lowestClock.
	clocks                   [][]byte
	lowestClock, highestStep world.Step
}

// inheritSteps must be called at the end of a load, before the first decision.
func (run *activeRun) inheritSteps(mirror *Mirror) {
	if board := mirror.board; run.wasLoaded || !run.hasNoEarlierCalls {
		highestStep := min(world.Step(run.load.sumProgress().GetMaxStep())+1, board.GetLastStep())
		run.load.inherited = inheritedSteps{mirror.knownClocks, board.GetLowestSavedClock(), highestStep}
	}
	run.wasLoaded, run.load.reliedStep = true, mirror.board.GetHighestClock()
	run.load.hasSettled = hasOwnStepCap(run.load.spec) // See Mirror.Finish.
}

// getStep may return the step of an earlier agent with the index, which is at most the first step of the current one.
func (steps *inheritedSteps) getStep(agent world.AgentIndex) world.Step {
	if steps.clocks == nil {
		return 0
	}
	clocks, rank := steps.clocks[agent.GetShard(len(steps.clocks))], int(agent)/len(steps.clocks)
	if rank >= len(clocks) {
		return 0
	}
	return min(steps.lowestClock+world.Step(clocks[rank])+1, steps.highestStep)
}

// checkInputs extends the Mirror's inconsistency. A record that has received a lost input can be saved between the
// load's CheckLineages and its fence.
func (mirror *Mirror) checkInputs() *Inconsistency {
	shards := map[int]*pb.Progress{}
	for shard := range mirror.shards {
		shards[shard] = mirror.shards[shard].progress
	}
	found := &Inconsistency{CommonStep: mirror.board.GetLowestSavedClock()}
	if found.addLostInputs(mirror.config.Spec, shards); found.Cause == "" {
		return mirror.inconsistency
	} else if mirror.inconsistency != nil {
		found.CommonStep = min(found.CommonStep, mirror.inconsistency.CommonStep)
	}
	return found
}

// addLostInputs finds records that depend on inputs which shard 0 does not have. Each of those was accepted for a step
// above the lowest clock of its time, and shard 0 has three lower bounds of that. A generation without records may
// have begun after the loss, and so can only lower the bound.
func (found *Inconsistency) addLostInputs(spec *pb.RunSpec, shards map[int]*pb.Progress) {
	first, hasLoss := shards[0], false
	for _, progress := range shards {
		hasLoss = hasLoss || first != nil && progress.GetInputs().GetRequiredCount() > first.GetInputs().GetCount()
	}
	if !hasLoss {
		return
	}
	step := max(spec.GetFirstStep(), first.GetMaxStep()-int32(spec.GetRules().GetSkewLimit()))
	for _, generation := range slices.Backward(first.GetLineage().GetGenerations()) {
		if generation.GetHasRecords() {
			if step = max(step, generation.GetMinStep()); first.GetInputs().GetGeneration() == generation.GetId() {
				step = max(step, first.GetInputs().GetMinStep())
			}
			break
		}
		found.CommonStep = min(found.CommonStep, world.Step(generation.GetMinStep()))
	}
	found.CommonStep = min(found.CommonStep, world.Step(step))
	found.Cause = cmp.Or(found.Cause, "a saved step has received an input that shard 0 no longer has")
}
