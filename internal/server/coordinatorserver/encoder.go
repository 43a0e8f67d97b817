package coordinatorserver

import (
	"sync"

	"google.golang.org/protobuf/proto"

	"outstep/internal/cpucache"
	"outstep/internal/pb"
	"outstep/internal/rpc/inputcodec"
	"outstep/internal/schedule/coordinator"
	"outstep/internal/world"
)

// A message takes no further task once its inputs and settings have messageTargetBytes. Only a whole
// message renews a worker's lease, so a large one on a slow link would end the session.
const messageTargetBytes = 256 << 10

// Every new session gets its rechecks again, so a message of them that is too large for the link would never arrive.
const recheckTargetBytes = 16 << 10

// messageBuffer holds the tasks of one message. It is reused once the message is marshaled.
type messageBuffer struct {
	tasks []*pb.Task
	// inputs backs the Input.States of tasks.
	inputs []byte
}

// messageBufferPool is shared among sessions, so that no session retains a buffer of its largest message.
var messageBufferPool = sync.Pool{New: func() any { return new(messageBuffer) }}

// messageEncoder tracks what a session has already received.
type messageEncoder struct {
	// send must not retain its argument.
	send     func(*pb.CoordinatorMessage) error
	inputs   *inputcodec.Encoder
	sentRuns map[world.RunUID]*pb.RunSpec
	// generations has that of the latest task of each run, ended ones included.
	generations map[world.RunUID]uint64
}

func newMessageEncoder(send func(*pb.CoordinatorMessage) error) *messageEncoder {
	return &messageEncoder{send, inputcodec.NewEncoder(), map[world.RunUID]*pb.RunSpec{}, map[world.RunUID]uint64{}}
}

// sendTasks sends tasks in as many messages as they need. It adds the last of them to controls.
func (encoder *messageEncoder) sendTasks(tasks []coordinator.Task, controls *pb.CoordinatorMessage) error {
	buffer := messageBufferPool.Get().(*messageBuffer)
	defer messageBufferPool.Put(buffer)
	for {
		controls.Runs, controls.Tasks = encoder.encodeTasks(buffer, tasks)
		tasks = tasks[len(controls.Tasks):]
		if len(tasks) == 0 {
			break
		}
		// Every message replaces the worker's delays, so each must repeat them.
		err := encoder.send(&pb.CoordinatorMessage{
			Runs: controls.Runs, Tasks: controls.Tasks, MaxSaveDelayMicroseconds: controls.MaxSaveDelayMicroseconds,
			MessageIntervalMicroseconds: controls.MessageIntervalMicroseconds,
		})
		if err != nil {
			return err
		}
	}
	for _, uid := range controls.EndedRunUids {
		delete(encoder.sentRuns, world.RunUID(uid))
	}
	return encoder.send(controls)
}

// encodeTasks encodes the prefix of tasks that fits in one message. runs has the settings that the worker lacks for it.
func (encoder *messageEncoder) encodeTasks(
	buffer *messageBuffer, tasks []coordinator.Task,
) (runs []*pb.Run, encoded []*pb.Task) {
	index, settingsBytes, targetBytes := 0, 0, messageTargetBytes
	buffer.inputs = buffer.inputs[:0]
	for ; index < len(tasks) && len(buffer.inputs)+settingsBytes < targetBytes; index++ {
		preloadInputs(tasks, index)
		task := &tasks[index]
		if task.Recheck {
			targetBytes = recheckTargetBytes
		}
		if encoder.sentRuns[task.Run] != task.Description.GetSpec() {
			encoder.sentRuns[task.Run], runs = task.Description.GetSpec(), append(runs, task.Description)
			settingsBytes += proto.Size(task.Description)
		}
		if previous, exists := encoder.generations[task.Run]; !exists || previous != task.Generation {
			encoder.generations[task.Run] = task.Generation
			if exists {
				encoder.inputs = &inputcodec.Encoder{SkipsTable: encoder.inputs.SkipsTable}
			}
		}
		if index == len(buffer.tasks) {
			buffer.tasks = append(buffer.tasks, &pb.Task{Input: &pb.Input{}})
		}
		input, offset := buffer.tasks[index].Input, len(buffer.inputs)
		buffer.inputs = encoder.inputs.AppendInput(buffer.inputs, task.Run, task.IDs, task.Agent, getInput(task))
		input.States = buffer.inputs[offset:]
		*buffer.tasks[index] = pb.Task{
			CallId: uint64(task.Call), RunUid: uint64(task.Run), Agent: int32(task.Agent), Step: int32(task.Step),
			KeyVariant: task.KeyVariant, PreviousError: task.PreviousError, Predicted: task.Predicted,
			Guessed: task.Guessed,
			Recheck: task.Recheck, Generation: task.Generation, UrlIndex: task.URLIndex, Input: input,
			ModelAddress: task.ModelAddress,
			IsReplay:     task.IsReplay,
			ChangesSeed:  task.ChangesSeed,
			IsUrgent:     task.IsUrgent,
			SkipError:    task.SkipError,
			InputCursor:  task.InputCursor, MinInputCount: task.MinInputCount,
		}
	}
	return runs, buffer.tasks[:index]
}

func getInput(task *coordinator.Task) inputcodec.Input {
	return inputcodec.Input{
		State: task.State, Private: task.Private, Neighbors: task.Neighbors, Remote: task.Remote, IDs: task.InputIDs,
	}
}

func preloadInputs(tasks []coordinator.Task, index int) {
	cpucache.RunAhead(tasks, index, cpucache.Load,
		func(task *coordinator.Task) { cpucache.LoadSlice(task.Neighbors) },
		func(task *coordinator.Task) { inputcodec.PreloadHeaders(task.IDs, task.Agent, getInput(task)) },
		func(task *coordinator.Task) { inputcodec.PreloadBytes(task.IDs, task.Agent, getInput(task)) })
}
