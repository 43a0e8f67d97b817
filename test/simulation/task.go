package simulation

import (
	"cmp"
	"slices"
	"time"

	"outstep/internal/pb"
	"outstep/internal/schedule/coordinator"
	"outstep/internal/worker/calltable"
	"outstep/internal/world"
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

	request       world.Request
	requestDigest uint64
	// missingValues are the values of request that are still to be fetched.
	missingValues []valueReference
	// isRunning holds from BeginCall to FinishCall, and isSent once the model has the request.
	isRunning, isSent, isReleased, isReported bool
	// isRepeatable holds if the call gives no reason not to call its step again.
	isRepeatable bool
	// isCanceledAfterRollback is set when the coordinator sends the cancel, whether or not it is delivered.
	isCanceledAfterRollback bool
	// catalogEntries is the log of shard 0 at assignTime.
	catalogEntries []appliedEntry
	// usesRestoredReservation is set by observeCatalogRollback.
	usesRestoredReservation bool
}

type valueReference struct {
	key         *pb.ValueKey
	destination *[]byte
}

func newTask(receiver *session, assigned coordinator.Task) *task {
	w := receiver.worker
	t := &task{Task: assigned, worker: w, session: receiver, assignTime: w.now}
	t.isRepeatable, t.catalogEntries = t.isSpeculative(), w.history[0].entries
	t.handle = &calltable.Task{
		CallID: uint64(t.Call), Run: t.Run, AgentStep: t.AgentStep, Shard: t.Agent.GetShard(w.shardCount),
		Generation: t.Generation, Predicted: t.Predicted, Recheck: t.Recheck,
		PublicStep: t.State.Public.Step, PrivateStep: t.Private.Step,
		QueuedBytes: taskBytes, RequestBytes: taskBytes, Payload: t,
	}
	t.request = world.Request{Run: t.Description.Name, Step: t.Step, Neighbors: make([]world.Agent, len(t.Neighbors))}
	t.copyState(&t.request.Agent, t.Agent, t.State)
	t.copyValue(&t.request.Agent.Private, t.Agent, &t.Private, true)
	compareAgents := func(a, b world.Neighbor) int { return cmp.Compare(a.Agent, b.Agent) }
	for index, neighbor := range slices.SortedFunc(slices.Values(t.Neighbors), compareAgents) {
		t.copyState(&t.request.Neighbors[index], neighbor.Agent, neighbor.State)
	}
	return t
}

func (t *task) isSpeculative() bool {
	return t.KeyVariant == uint64(t.Call)
}

func (t *task) copyState(destination *world.Agent, agent world.AgentIndex, state world.State) {
	destination.ID, destination.Position = t.IDs[agent], state.Position
	t.copyValue(&destination.Public, agent, state.Public, false)
}

// copyValue sends some values by reference, as the coordinator does with large ones.
func (t *task) copyValue(destination *[]byte, agent world.AgentIndex, value *world.Value, isPrivate bool) {
	if !t.worker.drawBool(t.worker.referenceRate) {
		*destination = value.Bytes
		return
	}
	key := &pb.ValueKey{Agent: int32(agent), Step: int32(value.Step), Private: isPrivate}
	t.missingValues = append(t.missingValues, valueReference{key, destination})
}

func (t *task) loadInput() {
	switch w := t.worker; {
	case t.isReleased:
	case len(t.missingValues) == 0:
		if t.requestDigest = world.ComputeRequestDigest(&t.request); t.Recheck {
			w.observeRecheck(t)
			w.table.FinishRecheck(t.handle, t.requestDigest)
		} else {
			w.table.FinishLoad(t.handle, taskBytes)
		}
	case !t.Recheck && w.now > t.assignTime+fetchTimeout:
		w.table.FailLoad(t.handle, "no replica returned a value of the input")
	default:
		t.fetchValue(t.missingValues[0])
	}
}

func (t *task) fetchValue(missing valueReference) {
	w := t.worker
	var value []byte
	source := w.drawLeader(world.AgentIndex(missing.key.Agent).GetShard(w.shardCount))
	w.callReplica(source, func(r *replica, respond func(error)) {
		keys := []*pb.ValueKey{missing.key}
		respond(r.machine.FetchValues(t.Run, t.Generation, keys, func(response *pb.FetchValuesResponse) error {
			value = response.Values[0]
			return nil
		}))
	}, func(err error) {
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
	if w.getRemainingLease() < minLeaseToStartCall || !w.table.BeginCall(t.handle, t.requestDigest) {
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
		t.worker.table.FinishCall(t.handle, report, record)
	}
}

func (t *task) release() {
	if t.isReleased = true; t.isRunning {
		t.worker.updateLater(t.worker.drawBatchDelay(), func() { t.finishCall(pb.Outcome_OUTCOME_CANCELED, nil) })
	}
}
