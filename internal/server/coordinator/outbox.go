package coordinator

import (
	"context"
	"sync"
	"sync/atomic"

	"outstep/internal/pb"
	"outstep/internal/rpc/inputcodec"
	"outstep/internal/schedule/dispatch"
	"outstep/internal/world"
)

// maxMessageEntries ends a message once its tasks and their neighbors reach this
// count. An entry carries about world.MaxInlineBytes at most.
const maxMessageEntries = 16 << 10

// task is a call with its input. It refers only to immutable data, so the
// session's goroutine encodes it while the loop goes on.
type task struct {
	dispatch.Start
	run   *pb.Run
	ids   []string
	input inputcodec.Input
}

// taskPool recycles the neighbor slices, which dominate allocation in a crowd.
var taskPool = sync.Pool{New: func() any { return new(task) }}

// outbox queues a session's messages, so that a slow worker never blocks the
// loop. Its size is bounded by the worker's slot count.
type outbox struct {
	wake    chan struct{}
	hasSent atomic.Bool // since the last addHeartbeat

	mutex sync.Mutex
	tasks []*task
	// controls holds the fields that the worker processes after the tasks.
	controls *pb.CoordinatorMessage
}

func newOutbox() *outbox {
	outbox := &outbox{wake: make(chan struct{}, 1), controls: &pb.CoordinatorMessage{}}
	notify(outbox.wake) // The first message tells the worker that it reached the coordinator.
	return outbox
}

func (outbox *outbox) update(change func()) {
	outbox.mutex.Lock()
	change()
	outbox.mutex.Unlock()
	notify(outbox.wake)
}

func (outbox *outbox) addTask(task *task) {
	outbox.update(func() { outbox.tasks = append(outbox.tasks, task) })
}

func (outbox *outbox) addConfirm(id dispatch.CallID) {
	outbox.update(func() { outbox.controls.ConfirmedCallIds = append(outbox.controls.ConfirmedCallIds, uint64(id)) })
}

func (outbox *outbox) addCancel(id dispatch.CallID) {
	outbox.update(func() { outbox.controls.CanceledCallIds = append(outbox.controls.CanceledCallIds, uint64(id)) })
}

func (outbox *outbox) addEndedRun(uid world.RunUID) {
	outbox.update(func() { outbox.controls.EndedRunUids = append(outbox.controls.EndedRunUids, uint64(uid)) })
}

func (outbox *outbox) addBarrier(number uint64) {
	outbox.update(func() { outbox.controls.Barrier = number })
}

func (outbox *outbox) addHeartbeat() {
	if !outbox.hasSent.Swap(false) {
		notify(outbox.wake)
	}
}

// sendMessages sends what is queued until send fails or ctx is canceled.
func (outbox *outbox) sendMessages(ctx context.Context, send func(*pb.CoordinatorMessage) error) error {
	encoder := taskEncoder{inputs: inputcodec.NewEncoder(), sentRuns: map[world.RunUID]*pb.RunSpec{}}
	var tasks []*task
	for {
		if err := waitForSignal(ctx, outbox.wake); err != nil {
			return err
		}
		outbox.mutex.Lock()
		last := outbox.controls
		tasks, outbox.tasks, outbox.controls = outbox.tasks, tasks[:0], &pb.CoordinatorMessage{}
		select {
		case <-outbox.wake: // It announces what was just taken, and would cause an empty message.
		default:
		}
		outbox.mutex.Unlock()

		entryCount := 0
		for _, task := range tasks {
			if entryCount >= maxMessageEntries {
				if err := send(&pb.CoordinatorMessage{Runs: last.Runs, Tasks: last.Tasks}); err != nil {
					return err
				}
				last.Runs, last.Tasks, entryCount = nil, nil, 0
			}
			entryCount += 1 + len(task.input.Neighbors)
			encoder.appendTask(last, task)
			taskPool.Put(task)
		}
		clear(tasks)
		for _, uid := range last.EndedRunUids {
			delete(encoder.sentRuns, world.RunUID(uid))
		}
		if err := send(last); err != nil {
			return err
		}
		outbox.hasSent.Store(true)
	}
}

// taskEncoder remembers what a session has already received.
type taskEncoder struct {
	inputs   *inputcodec.Encoder
	sentRuns map[world.RunUID]*pb.RunSpec
}

func (encoder *taskEncoder) appendTask(message *pb.CoordinatorMessage, task *task) {
	if encoder.sentRuns[task.Run] != task.run.GetSpec() {
		encoder.sentRuns[task.Run] = task.run.GetSpec()
		message.Runs = append(message.Runs, task.run)
	}
	message.Tasks = append(message.Tasks, &pb.Task{
		CallId: uint64(task.Call), RunUid: uint64(task.Run), Agent: int32(task.Agent), Step: int32(task.Step),
		KeyVariant: task.KeyVariant, PreviousError: task.PreviousError, Predicted: task.Predicted, Recheck: task.Recheck,
		Input: encoder.inputs.Encode(task.Run, task.ids, task.AgentStep, task.input),
	})
}
