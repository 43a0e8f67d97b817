package coordinator

import (
	"cmp"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/world"
)

const (
	runUID   = 7
	lastStep = 10
)

// fakeShard stores one agent, whose index is the shard's. All agents see each other.
type fakeShard struct {
	clock      world.Step
	generation uint64
	isSealed   bool
	// reopenings is what PutReopenings has listed.
	reopenings      []*pb.Reopening
	reopeningNumber uint64
	// Each read of the lineage takes the first of these, until one is left.
	lineages []*pb.Lineage
	// While isSilent, the feed delivers nothing.
	isSilent  bool
	following Operation
	// idle is declared by the initial record. Each step that it covers is a span.
	idle              world.IdlePeriod
	spanProposalCount int
}

// fixture drives a Core whose I/O completes at once.
type fixture struct {
	*testing.T
	core   *Core
	now    time.Duration
	shards [2]fakeShard
	entry  *pb.Run
	roster *pb.Roster
	// While holdsCommands, commands for shard 0 collect in heldCommands.
	holdsCommands bool
	heldCommands  []*pb.Command
	// While holdsReopenings, the proposals of PutReopenings collect in heldReopenings.
	holdsReopenings bool
	heldReopenings  []Operation
	loading         Operation
	// lookingUp is the latest LookUp, which only the test ends.
	lookingUp Operation
	// standby, unless nil, answers the next Load.
	standby           *Mirror
	standbyStepCount  int64
	failedRuns        map[world.RunUID]string
	containsPanics    bool
	getNeighborBuffer func() []world.Neighbor
	// sent accumulates the outputs.
	sent Output
}

func newFixture(t *testing.T) *fixture {
	return &fixture{T: t, entry: &pb.Run{Uid: runUID, Name: "demo", State: running, Spec: &pb.RunSpec{
		Steps: lastStep, AgentCount: 2, Width: 4, Height: 4, Radius: 4, MaxSkew: world.MaxSkew, Model: &pb.Model{},
	}}}
}

// startCore replaces the coordinator.
func (f *fixture) startCore() {
	f.now, f.sent = 0, Output{}
	f.core = New(Config{
		Seed: f.shards[0].generation, ShardCount: len(f.shards), Runs: []*pb.Run{f.entry}, Roster: f.roster,
		Logger: slog.New(slog.DiscardHandler), StandbyStepCount: f.standbyStepCount, FailedRuns: f.failedRuns,
		ContainsPanics: f.containsPanics, GetNeighborBuffer: f.getNeighborBuffer,
	})
	f.handleEvents()
}

func (f *fixture) handleEvents(events ...Event) {
	for isFirst := true; isFirst || len(events) > 0; isFirst = false {
		for _, event := range events {
			f.core.Handle(f.now, event)
		}
		output := f.core.Decide(f.now)
		f.sent = Output{
			Tasks: append(f.sent.Tasks, output.Tasks...), Cancels: append(f.sent.Cancels, output.Cancels...),
			Replies: append(f.sent.Replies, output.Replies...), Barrier: max(f.sent.Barrier, output.Barrier),
			EndedSessions: append(f.sent.EndedSessions, output.EndedSessions...),
			Rollbacks:     cmp.Or(output.Rollbacks, f.sent.Rollbacks),
		}
		events = nil
		for f.heldCommands = append(f.heldCommands, output.Commands...); !f.holdsCommands && len(f.heldCommands) > 0; {
			f.applyCommand(&f.shards[0], f.heldCommands[0])
			events, f.heldCommands = append(events, CommandApplied{}), f.heldCommands[1:]
		}
		for _, operation := range output.Operations {
			events = append(events, f.performOperation(operation))
		}
	}
}

func (f *fixture) advanceTime(duration time.Duration) {
	f.now += duration
	f.handleEvents()
}

func (f *fixture) applyCommand(shard *fakeShard, command *pb.Command) {
	switch kind := command.GetKind().(type) {
	case *pb.Command_PutRun:
		f.entry = kind.PutRun
	case *pb.Command_PutLedger:
		f.entry = proto.CloneOf(f.entry)
		f.entry.Ledger = kind.PutLedger.Ledger
	case *pb.Command_PutRoster:
		f.roster = kind.PutRoster
	case *pb.Command_OpenRun:
		if kind.OpenRun.PreviousGeneration == shard.generation && kind.OpenRun.MinSavedSteps <= int64(shard.clock) {
			shard.generation, shard.isSealed = kind.OpenRun.Generation.Id, false
			shard.reopeningNumber = kind.OpenRun.Generation.ReopeningNumber
		}
	case *pb.Command_PutReopenings:
		shard.reopenings = kind.PutReopenings.Reopenings
	case *pb.Command_RewindRun:
		shard.generation, shard.clock = kind.RewindRun.Generation.Id, world.Step(kind.RewindRun.Generation.MinStep)
	case *pb.Command_DropRun:
		shard.clock = -1
	case *pb.Command_SaveRecords:
		f.saveSpans(shard, kind.SaveRecords.Batches[0])
	}
}

func (f *fixture) saveSpans(shard *fakeShard, batch *pb.RecordBatch) {
	shard.spanProposalCount++
	spans, err := AppendSteps(nil, batch.Records)
	require.NoError(f, err)
	for _, span := range spans {
		if !shard.isSealed && batch.Generation == shard.generation && span.Step == shard.clock+1 {
			shard.clock = span.getLastStep()
		}
	}
}

func (shard *fakeShard) getProgress() *pb.Progress {
	return &pb.Progress{
		MinStep: int32(shard.clock), MaxStep: int32(shard.clock), SavedSteps: int64(shard.clock),
		Generation: shard.generation, Sealed: shard.isSealed, ReopeningNumber: shard.reopeningNumber,
	}
}

func (f *fixture) performOperation(operation Operation) Event {
	if operation.Kind == Load {
		f.loading = operation
		return f.loadMirror()
	}
	if operation.Kind == LookUp {
		f.lookingUp = operation
		return OperationEnded{}
	}
	if f.holdsReopenings && operation.Command.GetPutReopenings() != nil {
		f.heldReopenings = append(f.heldReopenings, operation)
		return OperationEnded{}
	}
	shard := &f.shards[operation.Shard]
	f.applyCommand(shard, operation.Command)
	if operation.Kind != Follow {
		progress := shard.getProgress()
		if operation.Kind == ReadLineage && len(shard.lineages) > 0 {
			progress.Lineage, shard.lineages = shard.lineages[0], shard.lineages[min(1, len(shard.lineages)-1):]
			shard.generation = progress.Lineage.Generations[len(progress.Lineage.Generations)-1].Id
			progress.Generation = shard.generation
		}
		return OperationEnded{Operation: operation.ID, IDs: []string{"ada", "bo"}, Progress: progress}
	}
	shard.following = operation
	return f.readFeed(operation.Shard)
}

// loadMirror returns an event without effect while a shard is silent after its initial state.
func (f *fixture) loadMirror() Event {
	mirror := cmp.Or(f.standby, NewMirror(f.loading.Mirror))
	f.standby = nil
	for index := range f.shards {
		f.shards[index].following.FirstStep = mirror.GetFirstStep()
		message := f.readFeed(index).(StepsReceived)
		if f.shards[index].isSilent {
			message.Steps = []SavedStep{{AgentStep: world.AgentStep{Agent: world.AgentIndex(index)}}}
		}
		if err := mirror.ApplySteps(index, message.Steps, message.Progress); err != nil {
			return OperationEnded{Operation: f.loading.ID, Err: err}
		}
	}
	if !mirror.IsCaughtUp(f.loading.Mirror.Generation) {
		return OperationEnded{}
	}
	return OperationEnded{Operation: f.loading.ID, Mirror: mirror, Err: mirror.Finish(f.loading)}
}

// readFeed repeats the known steps, as a new stream does.
func (f *fixture) readFeed(index int) Event {
	shard := &f.shards[index]
	event := StepsReceived{Operation: shard.following.ID}
	if shard.isSilent {
		return event
	}
	for step := shard.following.FirstStep; step <= shard.clock; step++ {
		saved := SavedStep{AgentStep: world.AgentStep{Agent: world.AgentIndex(index), Step: step}}
		if step <= shard.idle.LastStep {
			saved.Idle, saved.IdleStepCount = shard.idle, min(step, 1)
		}
		event.Steps = append(event.Steps, saved)
	}
	event.Progress = shard.getProgress()
	return event
}

// openSession uses the worker's id as the session's.
func (f *fixture) openSession(worker uint64, calls ...*pb.AnnouncedCall) {
	announcement := &pb.Announcement{WorkerId: worker, SlotCount: 4, Calls: calls}
	f.handleEvents(SessionOpened{SessionID(worker), &pb.WorkerMessage{Announcement: announcement}})
}

// reconnectWorker opens a later session of worker 1.
func (f *fixture) reconnectWorker(session SessionID) {
	announcement := &pb.Announcement{WorkerId: 1, SlotCount: 4, SessionNumber: uint64(session)}
	f.handleEvents(SessionOpened{session, &pb.WorkerMessage{Announcement: announcement}})
}

func (f *fixture) echoBarrier(session SessionID) {
	f.handleEvents(MessageReceived{session, &pb.WorkerMessage{Barrier: f.sent.Barrier}})
}

func (f *fixture) requestState(state pb.RunState) {
	f.handleEvents(StateRequested{Run: runUID, State: state})
}

func (f *fixture) takeReply() Reply {
	f.Helper()
	require.Len(f, f.sent.Replies, 1)
	reply := f.sent.Replies[0]
	f.sent.Replies = nil
	return reply
}

func (f *fixture) listCalledSteps() (steps []world.AgentStep) {
	for _, task := range f.sent.Tasks {
		if !task.Recheck {
			steps = append(steps, task.AgentStep)
		}
	}
	slices.SortFunc(steps, func(a, b world.AgentStep) int { return int(a.Agent - b.Agent) })
	return steps
}
