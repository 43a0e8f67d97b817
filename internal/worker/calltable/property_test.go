package calltable

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/world"
)

const testShardCount = 2

// trackedCall is what the coordinator and the model service know about a call.
type trackedCall struct {
	task *Task
	// confirmedGeneration is the generation in which the input proved true, or 0.
	confirmedGeneration uint64
	recheckedGeneration uint64

	begun, started, billed, succeeded bool
	reported, saved                   bool
	// abandoned is set once the coordinator no longer expects the result.
	abandoned bool
}

// randomDriver plays the driver, the coordinator, the model and the shards, and delays each event at random.
type randomDriver struct {
	t      *testing.T
	seed   uint64
	random *rand.Rand
	table  *Table
	calls  []*trackedCall // indexed by call id
	// generation differs in each session. The first barrierCallCount calls precede the latest barrier.
	generation       uint64
	barrierCallCount int
	pendingEvents    []func()
	batchesReports   bool
}

func (driver *randomDriver) require(condition bool, message string) {
	if !condition {
		driver.t.Helper()
		driver.t.Fatalf("seed %d: %s", driver.seed, message)
	}
}

func (driver *randomDriver) drawOneIn(count int) bool { return driver.random.IntN(count) == 0 }

func (driver *randomDriver) scheduleEvent(event func()) {
	driver.pendingEvents = append(driver.pendingEvents, event)
}

func (driver *randomDriver) deliverEvent() {
	if len(driver.pendingEvents) > 0 {
		index := driver.random.IntN(len(driver.pendingEvents))
		event := driver.pendingEvents[index]
		driver.pendingEvents = slices.Delete(driver.pendingEvents, index, index+1)
		event()
	}
}

func (driver *randomDriver) performActions() {
	for _, action := range driver.table.TakeActions(nil) {
		switch action.Kind {
		case ActionLoad:
			driver.scheduleEvent(func() { driver.loadInput(action.Task) })
		case ActionCall:
			driver.scheduleEvent(func() { driver.beginCall(driver.calls[action.Task.CallID]) })
		case ActionSave:
			driver.scheduleEvent(func() { driver.sendRecords(driver.table.TakeRecords(action.Shard, 1<<20)) })
		case ActionSavePaced:
			driver.scheduleEvent(func() { driver.sendRecords(driver.table.TakePacedRecords(action.Shard, 1<<20)) })
		case ActionSendMessage:
			driver.scheduleEvent(driver.sendMessage)
		}
	}
}

func (driver *randomDriver) newTask(id uint64) *Task {
	return &Task{
		CallID: id, Run: world.RunUID(id % 2), Generation: driver.generation, Shard: driver.random.IntN(testShardCount),
		QueuedBytes: driver.random.IntN(8), RequestBytes: driver.random.IntN(12),
		HasBatchedReport: driver.batchesReports, IsUrgent: id%3 == 0,
	}
}

func (driver *randomDriver) addTask() {
	task := driver.newTask(uint64(len(driver.calls)))
	call := &trackedCall{task: task}
	task.Predicted = driver.drawOneIn(4)
	if !task.Predicted {
		call.confirmedGeneration = driver.generation
	}
	driver.calls = append(driver.calls, call)
	driver.table.AddTask(task)
	if task.Predicted {
		driver.scheduleEvent(func() {
			if task.Generation == driver.generation {
				call.confirmedGeneration = driver.generation
			}
			driver.table.ApplyControls(&pb.CoordinatorMessage{ConfirmedCallIds: []uint64{task.CallID}})
		})
	}
}

func (driver *randomDriver) loadInput(task *Task) {
	call := driver.calls[task.CallID]
	isCurrentRecheck := task.Recheck && task.Generation == driver.generation
	switch {
	case driver.drawOneIn(10):
		call.abandoned = call.abandoned || isCurrentRecheck
		driver.table.FailLoad(task, "no value")
	case !task.Recheck:
		driver.table.FinishLoad(task, task.RequestBytes/2)
	case driver.drawOneIn(4):
		call.abandoned = call.abandoned || isCurrentRecheck
		driver.table.FinishRecheck(task, ^task.CallID)
	default:
		if isCurrentRecheck {
			call.confirmedGeneration = task.Generation
		}
		driver.table.FinishRecheck(task, task.CallID)
	}
}

func (driver *randomDriver) beginCall(call *trackedCall) {
	table, task := driver.table, call.task
	call.begun = table.BeginCall(task, task.CallID)
	if !call.begun {
		table.FinishCall(task, &pb.CallReport{CallId: task.CallID, Outcome: pb.Outcome_OUTCOME_CANCELED}, nil)
		return
	}
	driver.require(task.Generation == driver.generation && !call.abandoned, "an aborted task began its call")
	runningCount, _ := table.CountUnfinished()
	driver.require(runningCount <= table.limits.SlotCount, "more running calls than slots")
	call.billed = true
	driver.scheduleEvent(func() { table.MarkConnected(task) })
	driver.scheduleEvent(func() {
		call.started = true
		table.MarkStarted(task)
		driver.scheduleEvent(func() { table.MarkSent(task) }) // A response can precede the end of its request.
		driver.scheduleEvent(func() {
			report, record := &pb.CallReport{CallId: task.CallID}, binary.LittleEndian.AppendUint64(nil, task.CallID)
			call.succeeded = !driver.drawOneIn(5)
			if !call.succeeded {
				report.Outcome, record = pb.Outcome_OUTCOME_FAILED, nil
			}
			table.FinishCall(task, report, record)
		})
	})
}

func (driver *randomDriver) sendRecords(records []Record) {
	for _, record := range records {
		call := driver.calls[binary.LittleEndian.Uint64(record.Bytes)]
		driver.require(record.Generation == driver.generation, "a record has an earlier session's generation")
		driver.require(record.Generation == call.confirmedGeneration, "a record's input has not proved true")
		driver.require(!call.abandoned, "the record of an aborted call was sent")
		driver.scheduleEvent(func() {
			if driver.drawOneIn(3) {
				driver.table.ResendRecords([]Record{record})
				return
			}
			call.saved = call.saved || record.Generation == driver.generation
			driver.table.SetPacedRuns(record.GetShard(), []uint64{call.task.CallID / 2 % 3})
			driver.table.MarkSaved([]Record{record})
		})
	}
}

func (driver *randomDriver) sendMessage() {
	message := driver.table.TakeMessage()
	for _, report := range message.Reports {
		call := driver.calls[report.CallId]
		driver.require(!call.reported, "a call was reported twice, or without being announced")
		driver.require(call.billed == report.MayBeBilled(), "a report is wrong about billing")
		call.reported = true
	}
	for _, id := range message.DiscardedCallIds {
		driver.require(driver.calls[id].abandoned || !driver.calls[id].succeeded, "a valid result was discarded")
	}
	for _, id := range message.ReturnedRecheckIds {
		driver.sendRecheck(id)
	}
	if message.Barrier != 0 {
		for _, call := range driver.calls[:driver.barrierCallCount] {
			driver.require(call.started || call.reported, "a barrier was echoed while a call could still start")
		}
		driver.barrierCallCount = 0
	}
}

func (driver *randomDriver) sendControls() {
	message := &pb.CoordinatorMessage{}
	if driver.drawOneIn(2) {
		message.Barrier, driver.barrierCallCount = uint64(1+len(driver.calls)), len(driver.calls)
		driver.scheduleEvent(func() { driver.table.ExpireBarrier(message.Barrier) })
	}
	if driver.drawOneIn(4) {
		message.EndedRunUids = []uint64{1}
	}
	for id, call := range driver.calls {
		if driver.drawOneIn(8) {
			call.abandoned, message.CanceledCallIds = true, append(message.CanceledCallIds, uint64(id))
		}
		call.abandoned = call.abandoned || slices.Contains(message.EndedRunUids, uint64(call.task.Run))
	}
	driver.table.ApplyControls(message)
}

func (driver *randomDriver) sendRecheck(id uint64) {
	recheck := driver.newTask(id)
	recheck.Recheck = true
	driver.scheduleEvent(func() {
		if recheck.Generation == driver.generation {
			driver.table.AddTask(recheck)
		}
	})
}

func (driver *randomDriver) replaceSession() {
	driver.table.EndSession()
	driver.generation, driver.barrierCallCount = driver.generation+1, 0
	announcement := driver.table.BuildAnnouncement()
	driver.require(announcement.SessionNumber == driver.generation-1, "session_number did not increase")
	for _, announced := range announcement.Calls {
		call := driver.calls[announced.CallId]
		driver.require(call.reported == announced.Finished, "an announcement is wrong about a report")
		call.recheckedGeneration = driver.generation
		driver.sendRecheck(announced.CallId)
	}
	for _, call := range driver.calls {
		if call.recheckedGeneration != driver.generation {
			call.reported, call.abandoned = true, call.abandoned || !call.begun || call.confirmedGeneration == 0
		}
		if call.billed {
			announcement.CallCounts[uint64(call.task.Run)]--
		}
	}
	driver.require(announcement.CallCounts[0] == 0 && announcement.CallCounts[1] == 0, "call_counts is wrong")
}

func (driver *randomDriver) runEvents() {
	for range 400 {
		switch draw := driver.random.IntN(1000); {
		case draw < 1:
			driver.table.Drain()
		case draw < 15:
			driver.replaceSession()
		case draw < 30:
			driver.sendControls()
		case draw < 80:
			for range 1 + driver.random.IntN(6) {
				driver.addTask()
			}
		default:
			driver.deliverEvent()
		}
		driver.performActions()
	}
	for len(driver.pendingEvents) > 0 {
		driver.deliverEvent()
		driver.performActions()
	}
}

// Whatever the order of events, only results whose input proved true in the current session are sent, every
// other paid result that the coordinator expects is saved, and no report, barrier, slot or byte is lost.
func TestTable_RandomEvents(t *testing.T) {
	t.Run("immediate reports", func(t *testing.T) { checkRandomEvents(t, false) })
	t.Run("batched reports", func(t *testing.T) { checkRandomEvents(t, true) })
}

func checkRandomEvents(t *testing.T, batchesReports bool) {
	limits := Limits{SlotCount: 4, RequestBytes: 10, QueuedBytes: 10, UnacknowledgedBytes: 8}
	recheckedCount := 0
	for seed := range uint64(2000) {
		table := New(limits)
		driver := &randomDriver{t: t, seed: seed, random: rand.New(rand.NewPCG(seed, 0)), table: table, generation: 1}
		driver.batchesReports = batchesReports
		driver.runEvents()
		for _, call := range driver.calls {
			driver.require(call.reported, "a call was never reported")
			driver.require(call.saved || call.abandoned || !call.succeeded, "a paid result was lost")
			if call.saved && call.recheckedGeneration != 0 {
				recheckedCount++
			}
		}
		driver.require(driver.barrierCallCount == 0, "a barrier was never echoed")
		driver.require(len(table.calls) == 0 && len(table.lanes) == 0, "a call or lane was never removed")
		driver.require(table.freeSlotCount == limits.SlotCount, "a slot was never freed")
		driver.require(table.queuedBytes == 0 && table.requestBytes == 0, "input bytes were never freed")
		for _, shard := range table.shards {
			driver.require(shard.unacknowledgedBytes == 0 && shard.paced.unacknowledgedBytes == 0 &&
				shard.withheldBytes == 0 && shard.paced.withheldBytes == 0, "record bytes were never freed")
		}
	}
	require.Greater(t, recheckedCount, 1000, "too few results were saved after a recheck")
}
