package coordinatorserver

import (
	"context"
	"sync"
	"time"

	"outstep/internal/contexts"
	"outstep/internal/pb"
	"outstep/internal/rpc/inputcodec"
	"outstep/internal/schedule/coordinator"
	"outstep/internal/schedule/dispatch"
	"outstep/internal/world"
)

// A message takes no further task once its inputs have messageTargetBytes. Only a whole
// message renews a worker's lease, so a large one on a slow link would end the session.
const messageTargetBytes = 256 << 10

// heartbeatInterval without a message to a worker is followed by an empty one.
const heartbeatInterval = 450 * time.Millisecond

// preloadedTaskCount inputs fit in the first-level CPU cache.
const preloadedTaskCount = 8

// neighborBufferPool recycles Task.Neighbors, which dominates allocation in a crowd (journal/optimizations.md).
var neighborBufferPool = sync.Pool{New: func() any { return new([]world.Neighbor) }}

func getNeighborBuffer() []world.Neighbor { return *neighborBufferPool.Get().(*[]world.Neighbor) }

// outbox queues a session's messages, so that a slow worker never blocks the
// loop. Its size is bounded by the worker's slot count.
type outbox struct {
	wake contexts.Signal

	mutex        sync.Mutex
	tasks        []coordinator.Task
	maxSaveDelay time.Duration
	// controls holds the fields that the worker processes after the tasks.
	controls *pb.CoordinatorMessage
}

func newOutbox() *outbox {
	outbox := &outbox{wake: contexts.NewSignal(), controls: &pb.CoordinatorMessage{}}
	outbox.wake.Notify() // The first message tells the worker that it reached the coordinator.
	return outbox
}

func (outbox *outbox) update(change func()) {
	outbox.mutex.Lock()
	change()
	outbox.mutex.Unlock()
	outbox.wake.Notify()
}

func (outbox *outbox) addTask(task *coordinator.Task, maxSaveDelay time.Duration) {
	outbox.update(func() { outbox.tasks, outbox.maxSaveDelay = append(outbox.tasks, *task), maxSaveDelay })
}

func (outbox *outbox) addConfirm(id dispatch.CallID) {
	outbox.update(func() { outbox.controls.ConfirmedCallIds = append(outbox.controls.ConfirmedCallIds, uint64(id)) })
}

func (outbox *outbox) addCancel(id dispatch.CallID) {
	outbox.update(func() { outbox.controls.CanceledCallIds = append(outbox.controls.CanceledCallIds, uint64(id)) })
}

func (outbox *outbox) addBroadcast(endedRuns []world.RunUID, barrier uint64) {
	outbox.update(func() {
		for _, uid := range endedRuns {
			outbox.controls.EndedRunUids = append(outbox.controls.EndedRunUids, uint64(uid))
		}
		outbox.controls.Barrier = max(outbox.controls.Barrier, barrier)
	})
}

// sendMessages sends what is queued until send fails or ctx is canceled.
func (outbox *outbox) sendMessages(ctx context.Context, send func(*pb.CoordinatorMessage) error) error {
	encoder := taskEncoder{inputs: inputcodec.NewEncoder(), sentRuns: map[world.RunUID]*pb.RunSpec{}}
	var tasks []coordinator.Task
	heartbeat := time.AfterFunc(heartbeatInterval, outbox.wake.Notify)
	defer heartbeat.Stop()
	for contexts.Receive(ctx, outbox.wake) {
		outbox.mutex.Lock()
		last := outbox.controls
		last.MaxSaveDelayMicroseconds = uint32(outbox.maxSaveDelay.Microseconds())
		tasks, outbox.tasks, outbox.controls = outbox.tasks, tasks[:0], &pb.CoordinatorMessage{}
		select {
		case <-outbox.wake: // It announces what was just taken, and would cause an empty message.
		default:
		}
		outbox.mutex.Unlock()

		inputBytes := 0
		last.Tasks = make([]*pb.Task, 0, len(tasks))
		for index := range tasks {
			task := &tasks[index]
			if index%preloadedTaskCount == 0 {
				preloadInputs(tasks[index:min(index+preloadedTaskCount, len(tasks))])
			}
			if inputBytes >= messageTargetBytes {
				if err := send(&pb.CoordinatorMessage{Runs: last.Runs, Tasks: last.Tasks}); err != nil {
					return err
				}
				last.Runs, last.Tasks, inputBytes = nil, nil, 0
			}
			encoder.appendTask(last, task)
			neighborBufferPool.Put(new(task.Neighbors[:0]))
			inputBytes += len(last.Tasks[len(last.Tasks)-1].GetInput().GetStates())
		}
		clear(tasks)
		for _, uid := range last.EndedRunUids {
			delete(encoder.sentRuns, world.RunUID(uid))
		}
		if err := send(last); err != nil {
			return err
		}
		heartbeat.Reset(heartbeatInterval)
	}
	return context.Cause(ctx)
}

func getInput(task *coordinator.Task) inputcodec.Input {
	return inputcodec.Input{State: task.State, Private: task.Private, Neighbors: task.Neighbors}
}

func preloadInputs(tasks []coordinator.Task) {
	for index := range tasks {
		inputcodec.Preload(tasks[index].IDs, tasks[index].Agent, getInput(&tasks[index]))
	}
}

// taskEncoder remembers what a session has already received.
type taskEncoder struct {
	inputs   *inputcodec.Encoder
	sentRuns map[world.RunUID]*pb.RunSpec
}

func (encoder *taskEncoder) appendTask(message *pb.CoordinatorMessage, task *coordinator.Task) {
	if encoder.sentRuns[task.Run] != task.Description.GetSpec() {
		encoder.sentRuns[task.Run] = task.Description.GetSpec()
		message.Runs = append(message.Runs, task.Description)
	}
	message.Tasks = append(message.Tasks, &pb.Task{
		CallId: uint64(task.Call), RunUid: uint64(task.Run), Agent: int32(task.Agent), Step: int32(task.Step),
		KeyVariant: task.KeyVariant, PreviousError: task.PreviousError, Predicted: task.Predicted,
		Recheck: task.Recheck, Generation: task.Generation, UrlIndex: task.URLIndex,
		Input: encoder.inputs.Encode(task.Run, task.IDs, task.AgentStep, getInput(task)),
	})
}
