package coordinatorserver

import (
	"log/slog"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/rpc/inputcodec"
	"outstep/internal/schedule/coordinator"
	"outstep/internal/schedule/scoreboard"
	"outstep/internal/world"
)

// The agents stand in distant groups, whose inputs are empty, short, and longer than maxCopiedNeighborCount.
var groupSizes = []int{1, 3, maxCopiedNeighborCount + 2, 2}

const groupSpacing = 100_000

// delegatedRun drives a Core with one shard and real regions. All I/O completes at once.
type delegatedRun struct {
	*testing.T
	core   *coordinator.Core
	outbox *outbox
	now    time.Duration
	// groups is indexed by agent.
	groups    []int
	following coordinator.OperationID
	// generation and savedStepCount are the shard's.
	generation     uint64
	savedStepCount int64
	regions        map[uint64]*scoreboard.Region

	unsentTasks                    []coordinator.Task
	sentTaskCount, listedTaskCount int
	takenBuffers                   [][]world.Neighbor
}

func startDelegatedRun(t *testing.T, outbox *outbox) *delegatedRun {
	run := &delegatedRun{T: t, outbox: outbox, regions: map[uint64]*scoreboard.Region{}}
	for group, size := range groupSizes {
		for range size {
			run.groups = append(run.groups, group)
		}
	}
	run.core = coordinator.New(coordinator.Config{
		ShardCount: 1, Logger: slog.New(slog.DiscardHandler), GetNeighborBuffer: getNeighborBuffer,
		RegionPolicy: coordinator.RegionPolicy{
			MinAgentCount: 1, MinStepRate: 1, Interval: time.Second, MaxCopyCount: 4,
		},
		Runs: []*pb.Run{{Uid: 1, Name: "demo", State: pb.RunState_RUN_STATE_RUNNING, Spec: &pb.RunSpec{
			Steps: 1000, AgentCount: int32(len(run.groups)), Width: 10 * groupSpacing, Height: 1001, Radius: 1,
			MaxSpeed: 1, MaxSkew: 2, Model: &pb.Model{},
		}}},
	})
	run.handleEvents(
		coordinator.DisksMeasured{Routing: &pb.Routing{NodeId: 1}, Statuses: map[uint64]*pb.NodeStatus{1: {}, 2: {}}},
		coordinator.SessionOpened{Session: 1, Message: &pb.WorkerMessage{
			Announcement: &pb.Announcement{WorkerId: 1, SlotCount: 100},
		}})
	return run
}

// buildStep returns a state whose Y is its step, and whose public value names its agent and step.
func (run *delegatedRun) buildStep(step world.AgentStep) coordinator.SavedStep {
	public := strconv.Itoa(int(step.Step)*len(run.groups) + int(step.Agent))
	return coordinator.SavedStep{
		AgentStep: step, Public: world.Value{Step: step.Step, Bytes: []byte(public)},
		Position: world.Position{X: int32(run.groups[step.Agent] * groupSpacing), Y: int32(step.Step)},
	}
}

func (run *delegatedRun) getProgress() *pb.Progress {
	return &pb.Progress{Generation: run.generation, SavedSteps: run.savedStepCount}
}

func (run *delegatedRun) handleEvents(events ...coordinator.Event) {
	for ; len(events) > 0; events = events[1:] {
		run.core.Handle(run.now, events[0])
		output := run.core.Decide(run.now)
		require.NoError(run, output.Rollbacks)
		run.unsentTasks = append(run.unsentTasks, output.Tasks...)
		for range output.Commands {
			events = append(events, coordinator.CommandApplied{})
		}
		for _, operation := range output.Operations {
			events = append(events, run.performOperation(operation))
		}
	}
}

// sendTasks keeps few tasks in flight, so most of a large group's reach the outbox after some neighbors have advanced.
func (run *delegatedRun) sendTasks() {
	const maxCallCount = 8
	for ; len(run.unsentTasks) > 0 && run.sentTaskCount < int(run.savedStepCount)+maxCallCount; run.sentTaskCount++ {
		task := &run.unsentTasks[0]
		run.unsentTasks = run.unsentTasks[1:]
		if task.NeedsCompletion() {
			run.listedTaskCount++
		}
		run.outbox.addTasks([]*coordinator.Task{task}, delays{})
	}
	// Another run's task may take any pooled buffer, and write to it at any later time.
	if buffer := getNeighborBuffer(); cap(buffer) > 0 {
		run.takenBuffers = append(run.takenBuffers, buffer[:1])
	}
	for _, buffer := range run.takenBuffers {
		buffer[0].Position.Y = 0
	}
}

func (run *delegatedRun) performOperation(operation coordinator.Operation) coordinator.Event {
	result := coordinator.OperationEnded{Operation: operation.ID, Progress: run.getProgress()}
	switch operation.Kind {
	case coordinator.ReadIDs:
		result.IDs = make([]string, len(run.groups))
	case coordinator.Load:
		var steps []coordinator.SavedStep
		for agent := range run.groups {
			steps = append(steps, run.buildStep(world.AgentStep{Agent: world.AgentIndex(agent)}))
		}
		result.Mirror, run.generation = coordinator.NewMirror(operation.Mirror), operation.Mirror.Generation
		require.NoError(run, result.Mirror.ApplySteps(0, steps, run.getProgress()))
		result.Err = result.Mirror.Finish(operation)
	case coordinator.Follow:
		run.following = operation.ID
		return coordinator.StepsReceived{Operation: operation.ID, Progress: result.Progress}
	case coordinator.UpdateRegion:
		id := operation.Update.RegionId
		if config := operation.Update.Config; config != nil {
			rules := config.Spec.GetRules()
			run.regions[id] = scoreboard.NewRegion(config, rules, len(run.groups), scoreboard.Execution{})
		}
		result.Report, result.Err = run.regions[id].ApplyUpdate(operation.Update)
	}
	require.NoError(run, result.Err)
	return result
}

// finishCall checks the input of task, and saves its step.
func (run *delegatedRun) finishCall(task *pb.Task, input inputcodec.Decoded) {
	require.Len(run, input.Neighbors, groupSizes[run.groups[task.Agent]]-1)
	for _, neighbor := range input.Neighbors {
		require.NotEqualValues(run, task.Agent, neighbor.Agent)
		require.Equal(run, input.State.Position, neighbor.Position)
		expected := run.buildStep(world.AgentStep{Agent: neighbor.Agent, Step: world.Step(task.Step - 1)})
		require.Equal(run, expected.Public, neighbor.Public)
	}
	run.now += 10 * time.Millisecond
	run.savedStepCount++
	report := &pb.CallReport{CallId: task.CallId, Outcome: pb.Outcome_OUTCOME_SUCCEEDED}
	steps := []coordinator.SavedStep{
		run.buildStep(world.AgentStep{Agent: world.AgentIndex(task.Agent), Step: world.Step(task.Step)}),
	}
	run.handleEvents(
		coordinator.MessageReceived{Session: 1, Message: &pb.WorkerMessage{Reports: []*pb.CallReport{report}}},
		coordinator.StepsReceived{Operation: run.following, Steps: steps, Progress: run.getProgress()})
}

// The test's goroutine is the loop. It saves new public values while the outbox's goroutine looks up earlier ones.
func TestOutbox_CompletesTheInputsOfRegionsWhileTheirNeighborsAdvance(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callCount = 1000
		outbox, messages := startOutbox(t)
		run, decoder := startDelegatedRun(t, outbox), inputcodec.NewDecoder()
		for startTime := time.Now(); run.savedStepCount < callCount; {
			run.sendTasks()
			for _, task := range (<-messages).Tasks {
				input, err := decoder.Decode(task.Input)
				require.NoError(t, err)
				run.finishCall(task, input)
			}
			require.Zero(t, time.Since(startTime), "the run stalled until a heartbeat")
		}
		require.Greater(t, run.listedTaskCount, callCount/2)
	})
}
