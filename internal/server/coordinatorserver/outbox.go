package coordinatorserver

import (
	"context"
	"sync"
	"time"

	"outstep/internal/contexts"
	"outstep/internal/pb"
	"outstep/internal/schedule/coordinator"
	"outstep/internal/schedule/dispatch"
	"outstep/internal/world"
)

// An outbox copies a list of up to maxCopiedNeighborCount, so that the loop reuses its buffer while that is cached.
const maxCopiedNeighborCount = 32

// maxRetainedNeighborCount keeps each session from holding the buffer that a crowd once needed.
const maxRetainedNeighborCount = 1 << 16

// neighborBufferPool recycles Task.Neighbors, which dominates allocation in a crowd (journal/optimizations.md).
var neighborBufferPool = sync.Pool{New: func() any { return new([]world.Neighbor) }}

func getNeighborBuffer() []world.Neighbor { return *neighborBufferPool.Get().(*[]world.Neighbor) }

func putNeighborBuffer(buffer []world.Neighbor) { neighborBufferPool.Put(new(buffer[:0])) }

// taskBatch is the tasks that an outbox has collected between two messages.
type taskBatch struct {
	tasks []coordinator.Task
	// neighbors backs the copied and the completed lists of tasks.
	neighbors []world.Neighbor
	// neighborCount covers all tasks.
	neighborCount int
}

func (batch *taskBatch) addTask(task *coordinator.Task) {
	batch.tasks = append(batch.tasks, *task)
	batch.neighborCount += task.CountNeighbors()
	if offset := len(batch.neighbors); !task.NeedsCompletion() && len(task.Neighbors) <= maxCopiedNeighborCount {
		batch.neighbors = append(batch.neighbors, task.Neighbors...)
		batch.tasks[len(batch.tasks)-1].Neighbors = batch.neighbors[offset:]
		putNeighborBuffer(task.Neighbors)
	}
}

func (batch *taskBatch) removeTasks() {
	for index := range batch.tasks {
		if task := &batch.tasks[index]; !task.NeedsCompletion() && len(task.Neighbors) > maxCopiedNeighborCount {
			putNeighborBuffer(task.Neighbors)
		}
	}
	clear(batch.tasks)
	clear(batch.neighbors)
	if cap(batch.neighbors) > maxRetainedNeighborCount {
		batch.neighbors = nil
	}
	*batch = taskBatch{tasks: batch.tasks[:0], neighbors: batch.neighbors[:0]}
}

// delays holds the times for which saves, tasks and reports may be collected.
type delays struct{ maxSaveDelay, taskInterval, reportInterval time.Duration }

// outbox queues a session's messages, so that a slow worker never blocks the
// loop. Its size is bounded by the worker's slot count, and by driver.distributeTasks.
type outbox struct {
	wake contexts.Signal
	// skipsTable returns inputcodec.Encoder.SkipsTable for the next message.
	skipsTable func() bool

	mutex  sync.Mutex
	queued taskBatch
	// onDequeue, unless nil, is called once when the sender takes queued.
	onDequeue func()
	// delays is that of the latest tasks.
	delays delays
	// controls holds the fields that the worker processes after the tasks.
	controls *pb.CoordinatorMessage
}

func newOutbox(skipsTable func() bool) *outbox {
	outbox := &outbox{wake: contexts.NewSignal(), skipsTable: skipsTable, controls: &pb.CoordinatorMessage{}}
	outbox.wake.Notify() // The first message tells the worker that it reached the coordinator.
	return outbox
}

func (outbox *outbox) update(change func()) {
	outbox.mutex.Lock()
	change()
	outbox.mutex.Unlock()
	outbox.wake.Notify()
}

func (outbox *outbox) addTasks(tasks []*coordinator.Task, delays delays) {
	outbox.update(func() {
		outbox.delays = delays
		for _, task := range tasks {
			outbox.queued.addTask(task)
		}
	})
}

// watchBacklog reports whether more than maxNeighborCount neighbors are queued, and then registers onDequeue.
func (outbox *outbox) watchBacklog(maxNeighborCount int, onDequeue func()) (isExceeded bool) {
	outbox.mutex.Lock()
	defer outbox.mutex.Unlock()
	if outbox.queued.neighborCount > maxNeighborCount {
		outbox.onDequeue = onDequeue
	}
	return outbox.onDequeue != nil
}

func (outbox *outbox) addConfirm(id dispatch.CallID) {
	outbox.update(func() { outbox.controls.ConfirmedCallIds = append(outbox.controls.ConfirmedCallIds, uint64(id)) })
}

func (outbox *outbox) addCancel(id dispatch.CallID) {
	outbox.update(func() { outbox.controls.CanceledCallIds = append(outbox.controls.CanceledCallIds, uint64(id)) })
}

func (outbox *outbox) addExtension(id dispatch.CallID) {
	outbox.update(func() { outbox.controls.ExtendedCallIds = append(outbox.controls.ExtendedCallIds, uint64(id)) })
}

// sendMessages sends what is queued until send, which must not retain its argument, fails or ctx is canceled.
func (outbox *outbox) sendMessages(ctx context.Context, send func(*pb.CoordinatorMessage) error) error {
	encoder, batch := newMessageEncoder(send), taskBatch{}
	for contexts.Receive(ctx, outbox.wake) {
		outbox.mutex.Lock()
		controls, delays, onDequeue := outbox.controls, outbox.delays, outbox.onDequeue
		outbox.onDequeue = nil
		batch, outbox.queued, outbox.controls = outbox.queued, batch, &pb.CoordinatorMessage{}
		select {
		case <-outbox.wake: // A pending signal refers to the items just taken, and would cause an empty message.
		default:
		}
		outbox.mutex.Unlock()
		if onDequeue != nil {
			onDequeue()
		}

		controls.MaxSaveDelayMicroseconds = uint32(delays.maxSaveDelay.Microseconds())
		controls.MessageIntervalMicroseconds = uint32(delays.reportInterval.Microseconds())
		batch.neighbors = coordinator.CompleteTasks(batch.tasks, batch.neighbors)
		encoder.inputs.SkipsTable = outbox.skipsTable()
		if err := encoder.sendTasks(batch.tasks, controls); err != nil {
			return err
		}
		batch.removeTasks()
		time.Sleep(delays.taskInterval)
	}
	return context.Cause(ctx)
}
