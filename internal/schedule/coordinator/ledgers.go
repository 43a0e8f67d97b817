package coordinator

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// The ledgers of all runs share a few worker lists, which the roster stores. Invariant: the latest proposed roster has
// the list of the latest proposed ledger of each active run. Commands are applied in order, so the saved one does too.

type ledgerState struct {
	// workerLists is indexed by id. It may have lists that no ledger uses any longer.
	workerLists map[uint64]*pb.WorkerList
	// dueLedgers wait while isSavingLedgers. Saving one batch at a time bounds the rate of new worker lists.
	dueLedgers      []world.RunUID
	isSavingLedgers bool
}

func newLedgerState(previous *pb.Roster) ledgerState {
	state := ledgerState{workerLists: map[uint64]*pb.WorkerList{}}
	for _, list := range previous.GetWorkerLists() {
		state.workerLists[list.GetId()] = list
	}
	return state
}

// attachWorkerList returns entry, or a copy whose ledger has its worker list.
func (core *Core) attachWorkerList(entry *pb.Run) *pb.Run {
	list := core.workerLists[entry.GetLedger().GetWorkerListId()]
	if list == nil {
		return entry
	}
	ledger := proto.CloneOf(entry.GetLedger())
	ledger.WorkerList = list
	return replaceLedger(entry, ledger)
}

// replaceLedger returns a copy of entry that shares its other fields.
func replaceLedger(entry *pb.Run, ledger *pb.Ledger) *pb.Run {
	copied := &pb.Run{}
	entry.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		copied.ProtoReflect().Set(field, value)
		return true
	})
	copied.Ledger = ledger
	return copied
}

// prepareLedger returns the run's next ledger without its worker list, which it proposes first if that is new.
func (core *Core) prepareLedger(run *activeRun) *pb.Ledger {
	ledger := run.schedule.PrepareLedger()
	list := ledger.GetWorkerList()
	ledger.WorkerList = nil
	if list != nil && core.workerLists[list.GetId()] == nil {
		used := map[uint64]*pb.WorkerList{list.GetId(): list}
		for uid := range core.runs {
			if other := core.workerLists[core.catalog.Get(uid).GetLedger().GetWorkerListId()]; other != nil {
				used[other.GetId()] = other
			}
		}
		core.workerLists = used
		core.proposeRoster()
	}
	return ledger
}

func (state *ledgerState) listWorkerLists() (lists []*pb.WorkerList) {
	for _, id := range slices.Sorted(maps.Keys(state.workerLists)) {
		lists = append(lists, state.workerLists[id])
	}
	return lists
}

// saveLedgers omits the rest of each entry, because the settings may be large.
func (core *Core) saveLedgers(requested []world.RunUID) {
	core.dueLedgers = append(core.dueLedgers, requested...)
	if core.isSavingLedgers || len(core.dueLedgers) == 0 {
		return
	}
	for _, uid := range core.dueLedgers {
		if run := core.runs[uid]; run != nil {
			ledger := core.prepareLedger(run)
			core.catalog.PutLedger(replaceLedger(core.catalog.Get(uid), ledger))
			put := &pb.PutLedger{RunUid: uint64(uid), Ledger: ledger}
			core.proposeCommand(&pb.Command{Kind: &pb.Command_PutLedger{PutLedger: put}})
			core.afterCommands(func() { run.schedule.HandleLedgerSaved(ledger) })
		}
	}
	core.dueLedgers, core.isSavingLedgers = core.dueLedgers[:0], true
	core.afterCommands(func() { core.isSavingLedgers = false })
}
