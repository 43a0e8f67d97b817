package coordinator

import (
	"errors"
	"slices"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// requestState matches the results of I/O with the code that continues after them.
type requestState struct {
	// commandCallbacks has one list for each unapplied command, oldest first.
	commandCallbacks [][]func()
	operations       map[OperationID]*operation
	lastOperationID  OperationID
}

type operation struct {
	Operation
	// load, unless nil, cancels the operation when it ends.
	load    *load
	onSteps func(StepsReceived)
	onEnd   func(OperationEnded)
}

func (core *Core) proposeCommand(command *pb.Command) {
	core.output.Commands = append(core.output.Commands, command)
	core.commandCallbacks = append(core.commandCallbacks, nil)
}

// afterCommands calls callback once every command proposed so far has been applied.
func (core *Core) afterCommands(callback func()) {
	if last := len(core.commandCallbacks) - 1; last >= 0 {
		core.commandCallbacks[last] = append(core.commandCallbacks[last], callback)
	} else {
		callback()
	}
}

func (CommandApplied) applyTo(core *Core) {
	callbacks := core.commandCallbacks[0]
	core.commandCallbacks[0], core.commandCallbacks = nil, core.commandCallbacks[1:]
	for _, callback := range callbacks {
		callback()
	}
}

// sendReply waits for the commands, because the catalog in memory is ahead of shard 0 until then.
func (core *Core) sendReply(reply Reply) {
	core.afterCommands(func() { core.output.Replies = append(core.output.Replies, reply) })
}

func (core *Core) startOperation(started *operation) {
	core.lastOperationID++
	started.ID = core.lastOperationID
	core.operations[started.ID] = started
	if owner := started.load; owner != nil {
		if ids := owner.operationIDs; len(ids) == cap(ids) {
			ids = slices.DeleteFunc(ids, func(id OperationID) bool { return core.operations[id] == nil })
			owner.operationIDs = slices.Grow(ids, len(ids))
		}
		owner.operationIDs = append(owner.operationIDs, started.ID)
	}
	core.output.Operations = append(core.output.Operations, started.Operation)
}

func (core *Core) retryOperation(failed *operation) {
	failed.FailureCount++
	core.startOperation(failed)
}

// repeatUntilAnswered passes the first result without an error, with ErrAbsent or of a panicked Load to onAnswer.
func (core *Core) repeatUntilAnswered(owner *load, request Operation, onAnswer func(OperationEnded)) {
	repeated := &operation{Operation: request, load: owner}
	repeated.onEnd = func(result OperationEnded) {
		_, isPanic := errors.AsType[*world.RunPanic](result.Err)
		if result.Err == nil || errors.Is(result.Err, ErrAbsent) || isPanic && request.Kind == Load {
			onAnswer(result)
		} else {
			core.retryOperation(repeated)
		}
	}
	core.startOperation(repeated)
}

func (core *Core) cancelOperation(id OperationID) {
	if core.operations[id] != nil {
		delete(core.operations, id)
		core.output.CanceledOperations = append(core.output.CanceledOperations, id)
	}
}

func (core *Core) cancelOperationsOf(owner *load) {
	for _, id := range owner.operationIDs {
		core.cancelOperation(id)
	}
	owner.operationIDs = nil
}

func (event StepsReceived) applyTo(core *Core) {
	if core.collectsEvents() {
		core.collectedSteps = append(core.collectedSteps, event)
	} else {
		core.deliverSteps(event)
		event.release()
	}
}

func (event StepsReceived) release() {
	if event.Release != nil {
		event.Release()
	}
}

func (core *Core) deliverSteps(event StepsReceived) {
	if following := core.operations[event.Operation]; following != nil {
		defer core.containPanic(core.runs[following.Run])
		following.onSteps(event)
	}
}

func (event OperationEnded) applyTo(core *Core) {
	if ended := core.operations[event.Operation]; ended != nil {
		defer ended.Run.TagPanic()
		if run := core.runs[ended.Run]; run != nil && run.load == ended.load {
			defer core.containPanic(run)
		}
		delete(core.operations, event.Operation)
		ended.onEnd(event)
	}
}

// newCountdown returns a function whose count-th call calls onZero. For a count of 0, it calls onZero now.
func newCountdown(count int, onZero func()) func() {
	if count == 0 {
		onZero()
	}
	return func() {
		count--
		if count == 0 {
			onZero()
		}
	}
}

// readLineages passes each shard's progress to onRead, or nil for a shard that lacks the run.
func (core *Core) readLineages(owner *load, uid world.RunUID, onRead func(shards []*pb.Progress)) {
	shards := make([]*pb.Progress, core.shardCount)
	countDown := newCountdown(len(shards), func() { onRead(shards) })
	for shard := range shards {
		request := Operation{Kind: ReadLineage, Shard: shard, Run: uid}
		if owner != nil {
			request.FailureCount = owner.failureCount
		}
		core.repeatUntilAnswered(owner, request, func(result OperationEnded) {
			shards[shard] = result.Progress
			countDown()
		})
	}
}

// proposeToOtherShards applies an idempotent command to every shard but shard 0.
func (core *Core) proposeToOtherShards(owner *load, buildCommand func(shard int) *pb.Command, onApplied func()) {
	countDown := newCountdown(core.shardCount-1, onApplied)
	for shard := 1; shard < core.shardCount; shard++ {
		request := Operation{Kind: Propose, Shard: shard, Command: buildCommand(shard)}
		core.repeatUntilAnswered(owner, request, func(OperationEnded) { countDown() })
	}
}

// proposeToAllShards begins with shard 0, which only accepts commands of the current term.
// So a deposed coordinator begins nothing on the other shards.
func (core *Core) proposeToAllShards(owner *load, buildCommand func(shard int) *pb.Command, onApplied func()) {
	core.proposeCommand(buildCommand(0))
	core.afterCommands(func() {
		if owner.phase != phaseEnded {
			core.proposeToOtherShards(owner, buildCommand, onApplied)
		}
	})
}
