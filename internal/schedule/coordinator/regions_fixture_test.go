package coordinator

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/schedule/scoreboard"
	"outstep/internal/world"
)

// The agents stand in a row, one move apart. Their calls fit in the initial window of an endpoint.
const rowAgentCount, rowSpacing = 32, 1000

// rowPolicy gives four regions to a run that saves one step of every agent in an interval.
var rowPolicy = RegionPolicy{
	MinAgentCount: 8, MinStepRate: rowAgentCount, Interval: time.Second, MaxCopyCount: 4, MaxBackoffExponent: 8,
}

// regionFixture drives a Core with one shard and real regions. All I/O completes at once.
type regionFixture struct {
	*testing.T
	core *Core
	now  time.Duration
	// storage applies the commands. Its first shard has the generation.
	storage *fixture
	// latestSteps is indexed by agent. nextAgent is the next one that runInterval advances.
	latestSteps []SavedStep
	nextAgent   world.AgentIndex
	// speed is the distance that each saved step moves its agent along the row.
	speed     int32
	following OperationID

	regions map[uint64]*scoreboard.Region
	// Updates fail on failingNodes, and never end on silentNodes.
	failingNodes, silentNodes []uint64
	updates, lookups          []Operation
	sent                      Output
}

func newRegionFixture(t *testing.T) *regionFixture {
	f := &regionFixture{T: t, storage: newFixture(t), regions: map[uint64]*scoreboard.Region{}}
	f.storage.entry.Spec = &pb.RunSpec{
		Steps: 2000, AgentCount: rowAgentCount, Width: 100 * rowSpacing, Height: 1, Radius: 1, MaxSpeed: rowSpacing,
		MaxSkew: 2, Model: &pb.Model{},
	}
	for agent := range world.AgentIndex(rowAgentCount) {
		position := world.Position{X: int32(agent) * rowSpacing}
		f.latestSteps = append(f.latestSteps, SavedStep{AgentStep: world.AgentStep{Agent: agent}, Position: position})
	}
	return f
}

// startDelegatedRun returns a run whose agents are at step 1, and whose scoreboard has dropped its index.
func startDelegatedRun(t *testing.T) *regionFixture {
	f := newRegionFixture(t)
	f.startCore(rowPolicy)
	f.runInterval(rowAgentCount)
	require.True(t, f.hasRegions())
	return f
}

func buildDisksMeasured(coordinatorNode uint64, replicas []uint64, liveNodes ...uint64) DisksMeasured {
	event := DisksMeasured{
		Routing:  &pb.Routing{NodeId: coordinatorNode, Shards: []*pb.ShardRoute{{Replicas: replicas}}},
		Statuses: map[uint64]*pb.NodeStatus{},
	}
	for _, node := range liveNodes {
		event.Statuses[node] = &pb.NodeStatus{}
	}
	return event
}

// startCore starts the coordinator on node 1 of 3.
func (f *regionFixture) startCore(policy RegionPolicy) {
	f.core = New(Config{
		ShardCount: 1, Runs: []*pb.Run{f.storage.entry}, Logger: slog.New(slog.DiscardHandler), RegionPolicy: policy,
	})
	f.handleEvents(buildDisksMeasured(1, nil, 1, 2, 3))
}

func (f *regionFixture) handleEvents(events ...Event) {
	for _, event := range events {
		f.core.Handle(f.now, event)
	}
	output := f.core.Decide(f.now)
	require.NoError(f, output.Rollbacks)
	f.sent.Tasks, f.sent.Barrier = append(f.sent.Tasks, output.Tasks...), max(f.sent.Barrier, output.Barrier)
	f.sent.CanceledOperations = append(f.sent.CanceledOperations, output.CanceledOperations...)
	var results []Event
	for _, command := range output.Commands {
		f.storage.applyCommand(&f.storage.shards[0], command)
		results = append(results, CommandApplied{})
	}
	for _, operation := range output.Operations {
		results = append(results, f.performOperation(operation))
	}
	if len(results) > 0 {
		f.handleEvents(results...)
	}
}

func (f *regionFixture) performOperation(operation Operation) Event {
	result := OperationEnded{Operation: operation.ID, Progress: f.getProgress()}
	switch operation.Kind {
	case Propose:
		f.storage.applyCommand(&f.storage.shards[0], operation.Command)
	case ReadIDs:
		for agent := range rowAgentCount {
			result.IDs = append(result.IDs, fmt.Sprintf("%02d", agent))
		}
	case Load:
		result.Mirror = NewMirror(operation.Mirror)
		require.NoError(f, result.Mirror.ApplySteps(0, slices.Clone(f.latestSteps), result.Progress))
		require.True(f, result.Mirror.IsCaughtUp(operation.Mirror.Generation))
		require.NoError(f, result.Mirror.Finish(operation))
	case Follow:
		f.following = operation.ID
		return StepsReceived{Operation: operation.ID, Progress: result.Progress}
	case LookUp:
		f.lookups = append(f.lookups, operation)
		return OperationEnded{}
	case UpdateRegion:
		f.updates = append(f.updates, operation)
		if slices.Contains(f.silentNodes, operation.Node) {
			return OperationEnded{}
		}
		result.Report, result.Err = f.updateRegion(operation.Node, operation.Update)
	}
	return result
}

func (f *regionFixture) updateRegion(node uint64, update *pb.RegionUpdate) (*pb.RegionReport, error) {
	if slices.Contains(f.failingNodes, node) {
		return nil, errors.New("connection refused")
	}
	if config := update.Config; config != nil {
		rules := config.Spec.GetRules()
		f.regions[update.RegionId] = scoreboard.NewRegion(config, rules, rowAgentCount, scoreboard.Execution{})
	}
	report, err := f.regions[update.RegionId].ApplyUpdate(update)
	require.NoError(f, err)
	return report, nil
}

func (f *regionFixture) getProgress() *pb.Progress {
	shard := &f.storage.shards[0]
	progress := &pb.Progress{
		MinStep: int32(world.MaxStep), Generation: shard.generation, ReopeningNumber: shard.reopeningNumber,
	}
	for _, latest := range f.latestSteps {
		step := int32(latest.Step)
		progress.MinStep, progress.MaxStep = min(progress.MinStep, step), max(progress.MaxStep, step)
		progress.SavedSteps += int64(step)
	}
	return progress
}

func (f *regionFixture) saveNextStep(agent world.AgentIndex) {
	latest := &f.latestSteps[agent]
	latest.Step, latest.Position.X = latest.Step+1, latest.Position.X+f.speed
	f.handleEvents(StepsReceived{Operation: f.following, Steps: []SavedStep{*latest}, Progress: f.getProgress()})
}

func (f *regionFixture) advanceTime(duration time.Duration) {
	f.now += duration
	f.handleEvents()
}

// runInterval saves stepCount steps, of the agents in turn, and then ends the policy's interval.
func (f *regionFixture) runInterval(stepCount int) {
	for range stepCount {
		f.saveNextStep(f.nextAgent)
		f.nextAgent = (f.nextAgent + 1) % rowAgentCount
	}
	f.advanceTime(rowPolicy.Interval)
}

func (f *regionFixture) hasRegions() bool { return f.core.runs[runUID].regions != nil }

// takeCreatedNodes returns the node of each region that was created since its last call.
func (f *regionFixture) takeCreatedNodes() (nodes []uint64) {
	for _, operation := range f.updates {
		if operation.Update.Config != nil {
			nodes = append(nodes, operation.Node)
		}
	}
	f.updates = nil
	return nodes
}

// runUntilCreation runs at the full rate until regions are created.
func (f *regionFixture) runUntilCreation() (intervalCount int, nodes []uint64) {
	for f.updates = nil; nodes == nil; intervalCount++ {
		require.Less(f, intervalCount, 1<<rowPolicy.MaxBackoffExponent, "no regions are created")
		f.runInterval(rowAgentCount)
		nodes = f.takeCreatedNodes()
	}
	return intervalCount, nodes
}

func (f *regionFixture) openSession() {
	announcement := &pb.Announcement{WorkerId: 1, SlotCount: 2 * rowAgentCount}
	f.handleEvents(SessionOpened{1, &pb.WorkerMessage{Announcement: announcement}})
}

// finishCalls answers and saves the tasks that were sent before it began, and returns their number.
func (f *regionFixture) finishCalls() int {
	tasks := f.sent.Tasks
	f.sent.Tasks = nil
	for _, task := range tasks {
		require.Equal(f, f.latestSteps[task.Agent].Step+1, task.Step, "step of a task of agent %d", task.Agent)
		report := &pb.CallReport{CallId: uint64(task.Call), Outcome: pb.Outcome_OUTCOME_SUCCEEDED}
		f.handleEvents(MessageReceived{1, &pb.WorkerMessage{Reports: []*pb.CallReport{report}}})
		f.saveNextStep(task.Agent)
	}
	return len(tasks)
}

func (f *regionFixture) setModel(model *pb.Model) {
	f.handleEvents(UpdateRequested{Run: runUID, Edit: func(entry *pb.Run) error {
		entry.Spec.Model = model
		return nil
	}})
}
