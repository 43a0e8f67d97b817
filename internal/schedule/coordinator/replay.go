package coordinator

import (
	"bytes"
	"slices"
	"time"

	"outstep/internal/pb"
	"outstep/internal/schedule/dispatch"
	"outstep/internal/world"
)

// numbersPerKeptState is that of pb.KeptInput.States.
const numbersPerKeptState = 4

// keepInput writes the task's input to its KeptInput.
func (task *Task) keepInput() {
	kept, neighbors := task.KeptInput, task.Neighbors
	if task.NeedsCompletion() {
		neighbors = task.list.AppendNeighbors(nil, task.publics.findValue)
	}
	kept.PrivateStep, kept.Ids, kept.InputCursor = int32(task.Private.Step), task.InputIDs, task.InputCursor
	for _, seen := range slices.Concat([]world.Neighbor{{Agent: task.Agent, State: task.State}}, neighbors) {
		kept.States = append(kept.States, int32(seen.Agent), seen.Position.X, seen.Position.Y, int32(seen.Public.Step))
	}
	remote := task.Remote
	if remote == nil {
		return
	}
	kept.Remote = &pb.KeptRemoteInput{
		Attributes: bytes.Clone(remote.Attributes), HasLookahead: remote.HasLookahead,
		Totals: bytes.Clone(remote.Totals), TotalsStep: int32(remote.TotalsStep),
	}
	if remote.IsInboxOmitted || len(remote.Inbox) > 0 {
		kept.Remote.InboxCursor = pb.NewMailboxKey(task.Agent, remote.InboxCursor)
	}
}

// keepReusedInput takes a hit. A fork whose only call is that of a step that always fails needs a replay too.
func (run *activeRun) keepReusedInput(lookup *Lookup, latency time.Duration) {
	if kept := run.schedule.AddReusedInput(lookup.AgentStep, latency); kept != nil {
		task := Task{
			Start: dispatch.Start{AgentStep: lookup.AgentStep, KeptInput: kept}, IDs: run.load.ids,
			State: lookup.State, Private: lookup.Private, Neighbors: slices.Clone(lookup.Neighbors),
			Remote: lookup.Remote, InputIDs: lookup.IDs, InputCursor: lookup.InputCursor,
		}
		task.keepInput()
	}
}

// readKeptInputs omits runs with births, whose every ledger has had an input. The dispatcher repeats a failed read.
func (core *Core) readKeptInputs(reads []dispatch.InputRead) {
	for _, read := range reads {
		if run, entry := core.runs[read.Run], core.catalog.Get(read.Run); run != nil && !entry.GetSpec().HasBirths() {
			core.startOperation(&operation{
				load: run.load, Operation: Operation{Kind: ReadInput, Run: run.uid, Entry: entry, Input: read},
				onEnd: func(ended OperationEnded) { run.schedule.SetKeptInput(ended.Input) },
			})
		}
	}
}

func (core *Core) buildReplay(run *activeRun, start *dispatch.Start) Task {
	kept := start.KeptInput
	task := Task{
		Start: *start, Session: core.workerSessions[start.Worker].id, Description: run.description,
		Generation: run.load.generation.GetId(), IDs: run.load.ids,
		Private: world.Value{Step: world.Step(kept.GetPrivateStep())}, InputCursor: kept.GetInputCursor(),
	}
	if len(kept.GetIds()) > 0 {
		task.IDs, task.InputIDs = nil, kept.GetIds()
	}
	for numbers := range slices.Chunk(kept.GetStates(), numbersPerKeptState) {
		state := world.State{
			Position: world.Position{X: numbers[1], Y: numbers[2]}, Public: &world.Value{Step: world.Step(numbers[3])},
		}
		if task.State.Public == nil {
			task.State = state
		} else {
			task.Neighbors = append(task.Neighbors, world.Neighbor{Agent: world.AgentIndex(numbers[0]), State: state})
		}
	}
	if remote := kept.GetRemote(); remote != nil {
		task.Remote = &world.RemoteInput{
			Attributes: remote.GetAttributes(), HasLookahead: remote.GetHasLookahead(),
			Totals: remote.GetTotals(), TotalsStep: world.Step(remote.GetTotalsStep()),
			IsInboxOmitted: remote.GetInboxCursor() != nil, InboxCursor: remote.GetInboxCursor().GetMessageKey(),
		}
	}
	return task
}
