package simulation

import (
	"slices"
	"time"

	"outstep/internal/pb"
	"outstep/internal/schedule/coordinator"
	"outstep/internal/storage/store"
	"outstep/internal/worker/calltable"
	"outstep/internal/world"
	"outstep/internal/world/delta"
)

const (
	// taskBytes is what each task counts against a worker's memory limits.
	taskBytes    = 100
	fetchTimeout = 3 * time.Second
)

// task is the I/O of one call or recheck on a worker.
type task struct {
	coordinator.Task
	worker     *worker
	session    *session
	handle     *calltable.Task
	assignTime time.Duration
	oracleStep world.AgentStep

	request        world.Request
	requestDigest  uint64
	privateVersion delta.Version
	// missingValues are the values of request that are still to be fetched.
	missingValues []valueReference
	inboxRead     inboxRead
	// attributes is the stored form of those in request.
	attributes   world.Attributes
	inboxBacklog world.MessageKey
	receipt      world.InputReceipt
	// expectedRequest is nil if the oracle does not check the request.
	expectedRequest *world.Request
	responder       *pb.Responder
	namedChildren   []world.NamedChild
	// isRunning holds from BeginCall to FinishCall, and isSent once the model has the request.
	isRunning, isSent, isReleased, isCanceled bool
	// isRepeatable holds if the call gives no reason not to call its step again.
	isRepeatable bool
	// unknownWorkers is callLog.unknownWorkers at assignTime.
	unknownWorkers []*worker
}

type valueReference struct {
	store.ValueRequest
	destination *[]byte
}

func newTask(receiver *session, assigned coordinator.Task, expectedRequest *world.Request) *task {
	w := receiver.worker
	t := &task{Task: assigned, worker: w, session: receiver, assignTime: w.now, expectedRequest: expectedRequest}
	t.isRepeatable, t.unknownWorkers, t.oracleStep = t.isSpeculative(), w.unknownWorkers, w.getOracleStep(&assigned)
	t.handle = &calltable.Task{
		CallID: uint64(t.Call), Run: t.Run, AgentStep: t.AgentStep, Shard: t.Agent.GetShard(w.shardCount),
		Generation: t.Generation, Predicted: t.Predicted, Guessed: t.Guessed, Recheck: t.Recheck,
		PublicStep: t.State.Public.Step, PrivateStep: t.Private.Step, IsUrgent: t.IsUrgent,
		QueuedBytes: taskBytes, RequestBytes: taskBytes, Payload: t, Description: t.Description,
	}
	t.request = world.Request{Run: t.Description.Name, Step: t.Step, Neighbors: make([]world.Agent, len(t.Neighbors))}
	ids := t.InputIDs
	for index := 0; t.InputIDs == nil && index <= len(t.Neighbors); index++ {
		agent := t.Agent
		if index < len(t.Neighbors) {
			agent = t.Neighbors[index].Agent
		}
		ids = append(ids, t.IDs[agent])
	}
	t.copyState(&t.request.Agent, ids[len(t.Neighbors)], t.Agent, t.State)
	t.copyValue(&t.request.Agent.Private, t.Agent, &t.Private, true)
	for index, id := range slices.Sorted(slices.Values(ids[:len(t.Neighbors)])) {
		neighbor := t.Neighbors[slices.Index(ids, id)]
		t.copyState(&t.request.Neighbors[index], id, neighbor.Agent, neighbor.State)
	}
	t.copyRemoteInput()
	return t
}

func (t *task) isSpeculative() bool {
	return t.KeyVariant == uint64(t.Call) && !t.Guessed
}

func (t *task) copyState(destination *world.Agent, id string, agent world.AgentIndex, state world.State) {
	destination.ID, destination.Position = id, state.Position
	t.copyValue(&destination.Public, agent, state.Public, false)
}

// copyValue sends some values by reference, as the coordinator does with large ones.
func (t *task) copyValue(destination *[]byte, agent world.AgentIndex, value *world.Value, isPrivate bool) {
	if !t.worker.drawBool(t.worker.referenceRate) && value.Bytes != nil {
		*destination = value.Bytes
		return
	}
	key := store.ValueRequest{AgentStep: world.AgentStep{Agent: agent, Step: value.Step}, IsPrivate: isPrivate}
	t.missingValues = append(t.missingValues, valueReference{key, destination})
}

func (t *task) loadInput() {
	switch w := t.worker; {
	case t.isReleased:
	case len(t.missingValues) == 0 && t.inboxRead.remainingShardCount == 0 && t.InputCursor == nil:
		t.requestDigest = world.ComputeRequestDigest(&t.request)
		t.checkRequest()
		if t.Recheck {
			w.observeRecheck(t)
			w.table.FinishRecheck(t.handle, t.computeRecheckDigest())
		} else {
			w.table.FinishLoad(t.handle, taskBytes)
		}
	case !t.Recheck && w.now > t.assignTime+fetchTimeout:
		w.table.FailLoad(t.handle, "no replica returned a value of the input")
	case t.InputCursor != nil:
		t.fetchInputs()
	case len(t.missingValues) == 0:
		t.fetchMessages()
	default:
		t.fetchValue(t.missingValues[0])
	}
}

func (t *task) fetchValue(missing valueReference) {
	w := t.worker
	var chain store.ValueChain
	base := t.findBaseVersion()
	missing.KnownStep = base.Step
	w.callReplica(w.drawLeader(missing.Agent.GetShard(w.shardCount)), func(r *replica, respond func(error)) {
		requests := []store.ValueRequest{missing.ValueRequest}
		respond(r.machine.FetchValueChains(t.Run, t.Generation, requests, func(fetched store.ValueChain) error {
			chain = fetched
			return nil
		}))
	}, func(err error) {
		value := chain.Base
		if err == nil && missing.IsPrivate {
			value, err = t.resolvePrivate(base, chain)
		}
		delay := w.drawRetryDelay()
		if err == nil {
			*missing.destination, t.missingValues, delay = value, t.missingValues[1:], 0
		}
		w.updateLater(delay, t.loadInput)
	})
}

func (t *task) beginCall() {
	w := t.worker
	t.isRunning = true
	if t.SkipError != "" {
		t.skipStep()
		return
	}
	if w.getRemainingLease() < minLeaseToStartCall || !w.table.BeginCall(t.handle, t.computeRecheckDigest()) {
		t.finishCall(pb.Outcome_OUTCOME_CANCELED, nil)
		return
	}
	w.updateLater(w.drawLogDuration(10*time.Microsecond, w.maxConnectDelay), func() {
		if t.isReleased {
			return
		}
		t.isSent = true
		w.table.MarkSent(t.handle)
		latency, outcome, record := w.callModel(t)
		w.updateLater(latency, func() { t.finishCall(outcome, record) })
	})
}

func (t *task) finishCall(outcome pb.Outcome, record []byte) {
	if t.isRunning {
		t.isRunning = false
		report := &pb.CallReport{CallId: t.handle.CallID, Outcome: outcome, Unbilled: !t.isSent}
		t.worker.table.SetResponder(t.handle, t.responder)
		t.worker.table.SetNamedChildren(t.handle, t.namedChildren)
		t.worker.table.FinishCall(t.handle, report, record)
	}
}

func (t *task) release() {
	t.isReleased = true
	if t.isRunning {
		t.worker.updateLater(t.worker.drawBatchDelay(), func() { t.finishCall(pb.Outcome_OUTCOME_CANCELED, nil) })
	}
}
