package simulation

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"outstep/internal/pb"
	"outstep/internal/schedule/coordinator"
	"outstep/internal/world"
)

// This file checks external inputs, min_step_duration and a changed max_skew.

const (
	acceptedInputEvent, refusedInputEvent = "accepted input", "refused input"
	repeatedInputEvent                    = "repeated request for an input"
	lateInputEvent                        = "input that waited for the end of a period"
	childInputEvent                       = "input to a child"
	inputBacklogEvent                     = "call with too many due inputs"
	mirrorInputsEvent                     = "load that read inputs"
	standbyInputsEvent                    = "standby that read inputs"
	loweredSkewEvent, pacedStepEvent      = "step at a lowered max_skew", "step that waited for min_step_duration"

	inputWake stepKind = "wake by an input"
)

// townInputs is what the oracle knows about a run's inputs and limits, beyond the saved history.
type townInputs struct {
	scenarioInputs  []*pb.ExternalInput
	acknowledgedIDs map[uint64]bool
	// begunSteps has each agent's highest task of any kind, and sentSteps the highest that closes its step.
	begunSteps      map[string]world.Step
	sentSteps       map[string]sentStep
	firstTasks      map[world.Step]sentStep
	limitChangeTime time.Duration
}

type sentStep struct {
	step world.Step
	// openTime is that of the task's generation.
	time, openTime time.Duration
}

// inputQueue has every input to one agent. It counts deliveries, and so shares nothing with the product's cursors.
type inputQueue struct {
	inputs []world.ExternalInput
	// deliveredCounts is indexed by step, and counts the inputs that the calls up to that step have received.
	deliveredCounts []int
}

func setLimits(spec *pb.RunSpec, maxSkew int32, minStepDuration time.Duration) {
	previous := proto.CloneOf(spec)
	if spec.MaxSkew, spec.MinStepDuration = maxSkew, nil; minStepDuration > 0 {
		spec.MinStepDuration = durationpb.New(minStepDuration)
	}
	spec.KeepHighestMaxSkew(previous)
}

func (run *shardRun) getInputs() []*pb.ExternalInput {
	if run == nil {
		return nil
	}
	return run.inputs
}

func appendInputs(list []*pb.ExternalInput, put *pb.PutInputs) []*pb.ExternalInput {
	if int(put.FirstIndex) != len(list) {
		return list
	}
	return slices.Concat(list, put.Inputs)
}

// listInputs returns the saved list. During a coordinator's decision, it adds the inputs that this one has proposed.
func (s *Simulation) listInputs(t *town) []*pb.ExternalInput {
	list := s.history[0].runs[t.uid].getInputs()
	for _, put := range s.visibleProposals {
		if put.RunUid == uint64(t.uid) {
			list = appendInputs(list, put)
		}
	}
	return list
}

// listDueInputs requires the agent's state at the step before. The result may exceed world.MaxDueInputCount.
func (d *derivation) listDueInputs(step world.AgentStep) []world.ExternalInput {
	if len(d.inputs) == 0 {
		return nil
	}
	records, queue := d.records[step.Agent], d.inputQueues[step.Agent]
	if queue == nil {
		first := records[slices.IndexFunc(records, func(state *agentState) bool { return state != nil })]
		queue = &inputQueue{deliveredCounts: make([]int, first.Step+1)}
		for index, input := range d.inputs {
			isToAll := input.Agent == "" && (first.Step == d.firstStep || world.Step(input.Step) > first.Step)
			if isToAll || input.Agent == d.town.ids[step.Agent] {
				queue.inputs = append(queue.inputs, input.Convert())
				queue.inputs[len(queue.inputs)-1].Index = int32(index)
			}
		}
		slices.SortStableFunc(queue.inputs, func(a, b world.ExternalInput) int { return cmp.Compare(a.Step, b.Step) })
		d.inputQueues[step.Agent] = queue
	}
	countDue := func(step world.Step) int {
		count, _ := slices.BinarySearchFunc(queue.inputs, step+1, func(input world.ExternalInput, end world.Step) int {
			return cmp.Compare(input.Step, end)
		})
		return count
	}
	for next := world.Step(len(queue.deliveredCounts)); next < step.Step; next++ {
		count := queue.deliveredCounts[next-1]
		if !records[next].IsSpan() {
			count = min(count+world.MaxDueInputCount, countDue(next))
		}
		queue.deliveredCounts = append(queue.deliveredCounts, count)
	}
	return queue.inputs[queue.deliveredCounts[step.Step-1]:countDue(step.Step)]
}

func areEqualInputs(a, b []world.ExternalInput) bool {
	return slices.EqualFunc(a, b, func(a, b world.ExternalInput) bool {
		return a.InputKey == b.InputKey && bytes.Equal(a.Body, b.Body)
	})
}

// observeInputProposals precedes the tasks of output.
func (c *coordinatorDriver) observeInputProposals(output *coordinator.Output) {
	c.visibleProposals = c.proposedInputs
	for _, command := range output.Commands {
		if put := command.GetPutInputs(); put != nil {
			c.checkOpenStep(c.getTown(world.RunUID(put.RunUid)), put.Inputs[0])
			c.proposedInputs = append(c.proposedInputs, put)
			c.visibleProposals = c.proposedInputs
		}
	}
}

// checkOpenStep applies when a coordinator accepts an input. A rollback can erase every trace of a task, and a deposed
// coordinator cannot know its successor's, but neither can it save the input.
func (c *coordinatorDriver) checkOpenStep(t *town, input *pb.ExternalInput) {
	if c.history[0].entries[len(c.history[0].entries)-1].term != c.term {
		return
	}
	rollbackTime, step := slices.Max(c.rollbackTimes), world.Step(input.Step)
	for id, sent := range t.sentSteps {
		if (input.Agent == "" || id == input.Agent) && sent.step >= step && sent.openTime > rollbackTime {
			fail("input for a closed step: step %d of run %d has been sent", step, t.uid)
		}
	}
	if !input.HasAssignedStep || rollbackTime > 0 {
		return
	}
	// After a load, the step after the clock counts as closed.
	highestOpenStep := c.firstStep + 2
	if c.history.countLiving(t) == 0 { // Its empty steps are complete.
		highestOpenStep = world.Step(t.spec.Steps)
	}
	for agent, records := range c.deriveHistory(t, step).records {
		if input.Agent == "" || t.ids[agent] == input.Agent {
			highestOpenStep = max(highestOpenStep, world.Step(len(records))+1)
		}
	}
	if step > highestOpenStep {
		fail("late input: %v of run %d should have a step up to %d", input, t.uid, highestOpenStep)
	}
}

func (s *Simulation) applyInputs(put *pb.PutInputs) {
	t, run := s.getTown(world.RunUID(put.RunUid)), s.history[0].runs[world.RunUID(put.RunUid)]
	if run == nil || int(put.FirstIndex) != len(run.inputs) {
		return
	}
	if id := put.Inputs[0].RequestId; id != nil && findInput(run.inputs, *id) != nil {
		fail("repeated input: request %d has added a second input to run %d", *id, t.uid)
	}
	run.inputs = appendInputs(run.inputs, put)
}

func findInput(list []*pb.ExternalInput, requestID uint64) *pb.ExternalInput {
	for _, input := range list {
		if input.RequestId != nil && *input.RequestId == requestID {
			return input
		}
	}
	return nil
}

func (s *Simulation) checkAcknowledgedInput(t *town, request *pb.ExternalInput, step world.Step) {
	run, expected := s.history[0].runs[t.uid], proto.CloneOf(request)
	if expected.HasAssignedStep {
		expected.Step = int32(step)
	}
	saved := findInput(run.getInputs(), *request.RequestId)
	if run != nil && (!proto.Equal(saved, expected) || expected.Step != int32(step)) {
		fail("false acknowledgment: %v got step %d, but run %d has saved %v", request, step, t.uid, saved)
	}
	if t.acknowledgedIDs[*request.RequestId] {
		s.counts[repeatedInputEvent]++
	}
	t.acknowledgedIDs[*request.RequestId] = true
	s.counts[acceptedInputEvent]++
}

// checkTaskLimits applies to each task of checkTask. A step that has begun may be repeated under any limit.
func (s *Simulation) checkTaskLimits(t *town, task *coordinator.Task, agent world.AgentIndex) {
	sent, spec := sentStep{task.Step, s.now, s.openTimes[task.Generation]}, task.Description.Spec
	id, rollbackTime := t.ids[agent], slices.Max(s.rollbackTimes)
	isHighest := task.Step > t.sentSteps[id].step || t.sentSteps[id].openTime <= rollbackTime
	if isHighest && !task.Recheck && !task.Predicted { // A failover discards a prediction.
		t.sentSteps[id] = sent
	}
	hasBegun := task.Recheck || task.Step <= t.begunSteps[id]
	if t.begunSteps[id] = max(t.begunSteps[id], task.Step); hasBegun {
		if _, isKnown := t.firstTasks[task.Step]; !isKnown {
			t.firstTasks[task.Step] = sentStep{} // It began at an unknown time.
		}
		return
	}
	if skew := int32(task.Step - s.history.getLowestClock(t)); skew > spec.MaxSkew {
		fail("skew: step %d of run %d is %d ahead, but max_skew is %d", task.Step, t.uid, skew, spec.MaxSkew)
	} else if skew == spec.MaxSkew && skew < spec.HighestMaxSkew {
		s.counts[loweredSkewEvent]++
	}
	if _, isKnown := t.firstTasks[task.Step]; isKnown {
		return
	}
	if task.Step <= s.history.getHighestClock(t) {
		t.firstTasks[task.Step] = sentStep{}
		return
	}
	t.firstTasks[task.Step] = sent
	// An idle step begins when it is derived, which no output shows.
	earlier, duration := t.firstTasks[task.Step-1], spec.MinStepDuration.AsDuration()
	if s.idleRate > 0 || duration == 0 || earlier.time <= max(t.limitChangeTime, rollbackTime) {
		return
	} else if s.now < earlier.time+duration {
		fail("early step: step %d of run %d began %v after the one before", task.Step, t.uid, s.now-earlier.time)
	} else if s.now < earlier.time+duration+10*time.Millisecond {
		s.counts[pacedStepEvent]++
	}
}

func (s *Simulation) convertInputs(t *town) (converted []world.ExternalInput) {
	for index, input := range s.listInputs(t) {
		converted = append(converted, input.Convert())
		converted[index].Index = int32(index)
	}
	return converted
}

// checkFinalInputs requires every replica of shard 0 to store the list.
func (s *Simulation) checkFinalInputs(d *derivation) {
	for _, saved := range d.listSavedStates() {
		if due := d.listDueInputs(saved.AgentStep); len(due) > world.MaxDueInputCount && !saved.IsSpan() {
			s.counts[inputBacklogEvent]++
		} else if len(due) > 0 && saved.IsSpan() {
			s.counts[lateInputEvent]++
		} else if len(due) > 0 && int32(saved.Agent) >= s.agentCount {
			s.counts[childInputEvent]++
		}
	}
	for _, r := range s.listReplicas() {
		var stored []world.ExternalInput
		for isTruncated := r.shard == 0; isTruncated; {
			selection := &pb.ReadInputsRequest_FirstIndex{FirstIndex: int32(len(stored))}
			page := must(r.machine.ReadInputs(&pb.ReadInputsRequest{RunUid: uint64(d.town.uid), Selection: selection}))
			for _, input := range page.Inputs {
				stored = append(stored, input.Convert())
			}
			isTruncated = page.IsTruncated
		}
		if r.shard == 0 && !areEqualInputs(stored, s.convertInputs(d.town)) {
			fail("changed inputs: node %d does not store the list of run %d", r.node, d.town.uid)
		}
	}
}
