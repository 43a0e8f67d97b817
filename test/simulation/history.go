package simulation

import (
	"maps"
	"slices"
	"sort"

	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/storage/raftlog"
	"outstep/internal/world"
)

// history is what the cluster must hold, by shard: the result of each entry that any
// replica has applied. Only a fault that rolls back a whole shard takes anything back.
type history []*shardHistory

type shardHistory struct {
	// entries is indexed by log index - 1.
	entries  []appliedEntry
	ledTerms map[uint64]bool
	groupHistory
	// runs has nil for a dropped run.
	runs map[world.RunUID]*shardRun
	// The entries up to restoredIndex may have been written before a partial rollback.
	restoredIndex uint64

	// Only shard 0 has these. billedCounts omits the calls of a history that it has forgotten.
	catalog      map[world.RunUID]*pb.Run
	billedCounts map[world.RunUID]int64
	clusterMap   *pb.ClusterMap
}

// shardRun is one shard's part of a run.
type shardRun struct {
	// records is indexed by agent, then by step. It has the first write of each, resolved, and nil below
	// firstStep.
	records                               [][]*agentState
	firstStep                             world.Step
	generation, reopeningNumber, openTerm uint64
	// inputs is replaced, never modified.
	inputs []*pb.ExternalInput
}

// agentState is a resolved record of one step, with the period that the model declared in or before it, or nil.
type agentState struct {
	world.Record
	period *idlePeriod
	// messagesByRecipient is nil until groupMessages has decoded Send.
	messagesByRecipient map[string][]world.InboxMessage
}

type appliedEntry struct {
	term, checksum uint64
	deletesRecords bool
}

func newHistory(shardCount int) (empty history) {
	for range shardCount {
		empty = append(empty, &shardHistory{
			ledTerms: map[uint64]bool{}, groupHistory: newGroupHistory(), runs: map[world.RunUID]*shardRun{},
			catalog: map[world.RunUID]*pb.Run{}, billedCounts: map[world.RunUID]int64{},
		})
	}
	return empty
}

func (h history) clone() (cloned history) {
	for _, shard := range h {
		cloned = append(cloned, shard.clone())
	}
	return cloned
}

func (h *shardHistory) clone() *shardHistory {
	cloned := &shardHistory{
		entries: slices.Clip(h.entries), ledTerms: maps.Clone(h.ledTerms), runs: maps.Clone(h.runs),
		restoredIndex: h.restoredIndex, catalog: maps.Clone(h.catalog), billedCounts: maps.Clone(h.billedCounts),
		groupHistory: h.groupHistory.clone(), clusterMap: h.clusterMap,
	}
	for uid, run := range h.runs {
		if run != nil {
			cloned.runs[uid] = run.copyUpTo(world.MaxStep)
		}
	}
	return cloned
}

func (run *shardRun) copyUpTo(lastStep world.Step) *shardRun {
	copied := *run
	copied.records = nil
	for _, records := range run.records {
		if int(lastStep) < len(records) && lastStep >= run.firstStep && records[lastStep] == nil {
			records = nil // The agent is born later.
		}
		copied.records = append(copied.records, slices.Clip(records[:min(len(records), int(lastStep)+1)]))
	}
	return &copied
}

func (h *shardHistory) getAppliedIndex() uint64 {
	return uint64(len(h.entries))
}

func (h *shardHistory) countSavedSteps() (count int64) {
	for _, run := range h.runs {
		if run != nil {
			count += run.countSavedSteps()
		}
	}
	return count
}

// isCoveredBy reports whether a log is at least as up to date as the last applied entry.
func (h *shardHistory) isCoveredBy(log raftlog.Contents) bool {
	terms := log.History.Terms
	return len(h.entries) > 0 && len(terms) > 0 &&
		terms[len(terms)-1] == h.entries[len(h.entries)-1].term && log.State.LastIndex >= h.getAppliedIndex()
}

func (h history) getRecords(uid world.RunUID, agent world.AgentIndex) []*agentState {
	return h[agent.GetShard(len(h))].runs[uid].getRecords(agent)
}

func (run *shardRun) getRecords(agent world.AgentIndex) []*agentState {
	if run != nil && int(agent) < len(run.records) {
		return run.records[agent]
	}
	return nil
}

// getLowestClock returns -1 until every agent is staged, and world.MaxStep if none is living.
func (h history) getLowestClock(t *town) world.Step {
	lowest := world.Step(world.MaxStep)
	for agent := range world.AgentIndex(len(t.ids)) {
		if records := h.getRecords(t.uid, agent); !isRemoved(records) &&
			(len(records) > 0 || int(agent) < len(t.initialRecords)) {
			lowest = min(lowest, world.Step(len(records)-1))
		}
	}
	return lowest
}

// findRun returns the visible catalog entry with name, or nil.
func (h history) findRun(name string) *pb.Run {
	for _, entry := range h[0].catalog {
		if entry.IsVisible() && entry.Name == name {
			return entry
		}
	}
	return nil
}

// applyCommand follows the comments of command.proto, and shares no code with the store.
func (s *Simulation) applyCommand(shard int, term uint64, command *pb.Command) {
	h := s.history[shard]
	switch kind := command.Kind.(type) {
	case *pb.Command_CreateRun:
		if _, isKnown := h.runs[world.RunUID(kind.CreateRun.RunUid)]; !isKnown {
			h.runs[world.RunUID(kind.CreateRun.RunUid)] = &shardRun{
				firstStep: s.firstStep, records: make([][]*agentState, s.agentCount),
			}
		}
	case *pb.Command_StageAgents:
		if run := h.runs[world.RunUID(kind.StageAgents.Batch.RunUid)]; run != nil {
			periods := s.getTown(world.RunUID(kind.StageAgents.Batch.RunUid)).initialPeriods
			setPeriod := func(saved *agentState) { saved.period = periods[saved.Agent] }
			s.appendRecords(run, kind.StageAgents.Batch, setPeriod)
		}
	case *pb.Command_SaveRecords:
		for _, batch := range kind.SaveRecords.Batches {
			run := h.runs[world.RunUID(batch.RunUid)]
			if run != nil && run.generation == batch.Generation && run.openTerm == term {
				s.appendRecords(run, batch, func(saved *agentState) { s.checkSavedRecord(shard, batch, saved) })
			}
		}
	case *pb.Command_OpenRun:
		open, run := kind.OpenRun, h.runs[world.RunUID(kind.OpenRun.RunUid)]
		if run != nil && run.acceptsOpening(shard, open) {
			run.generation, run.reopeningNumber = open.Generation.Id, open.Generation.ReopeningNumber
			run.openTerm = term
			s.observeOpening(shard, run.generation)
		}
	case *pb.Command_RewindRun:
		rewind, uid := kind.RewindRun, world.RunUID(kind.RewindRun.RunUid)
		if run := h.runs[uid]; run != nil && run.generation == rewind.PreviousGeneration {
			s.counts["rewound shard"]++
			if s.getPartialRollbackTime() == 0 {
				fail("false rewind: no shard was rolled back alone, but shard %d discards steps of run %d", shard, uid)
			}
			rewound := run.copyUpTo(world.Step(rewind.Generation.MinStep))
			rewound.generation, rewound.reopeningNumber, rewound.openTerm = rewind.Generation.Id, 0, 0
			h.runs[uid] = rewound
			s.observeLoss(shard, uid, run, rewound)
		}
	case *pb.Command_DropRun:
		s.checkDeletion(shard, world.RunUID(kind.DropRun))
		h.runs[world.RunUID(kind.DropRun)] = nil
		delete(h.catalog, world.RunUID(kind.DropRun))
	case *pb.Command_PutRun:
		s.checkParamChanges(h.catalog[world.RunUID(kind.PutRun.Uid)], kind.PutRun)
		s.checkVersionChange(h.catalog[world.RunUID(kind.PutRun.Uid)], kind.PutRun)
		h.catalog[world.RunUID(kind.PutRun.Uid)] = kind.PutRun
		s.checkCatalogEntry(kind.PutRun)
	case *pb.Command_PutInputs:
		s.applyInputs(kind.PutInputs)
	case *pb.Command_PutRoster:
		s.observeRoster(kind.PutRoster)
	case *pb.Command_PutClusterMap:
		s.checkClusterMap(h.clusterMap, kind.PutClusterMap)
		h.clusterMap = kind.PutClusterMap
	case *pb.Command_PutLedger:
		entry := proto.CloneOf(h.catalog[world.RunUID(kind.PutLedger.RunUid)])
		entry.Ledger, h.catalog[world.RunUID(entry.Uid)] = kind.PutLedger.Ledger, entry
		s.checkCallCount(entry, entry.CountCalls(nil))
	}
}

func (run *shardRun) acceptsOpening(shard int, open *pb.OpenRun) bool {
	if run.generation != open.PreviousGeneration || run.countSavedSteps() < open.MinSavedSteps {
		return false
	}
	isLost := func(listed *pb.Reopening) bool {
		return int(listed.Shard) == shard && listed.Number > run.reopeningNumber
	}
	isNewNumber := open.Generation.ReopeningNumber > run.reopeningNumber
	return open.Generation.Id != run.generation ||
		isNewNumber && !slices.ContainsFunc(open.Generation.Reopenings, isLost)
}

// appendRecords saves each record that begins at its agent's next step, and passes each of its steps to onSaved.
func (s *Simulation) appendRecords(run *shardRun, batch *pb.RecordBatch, onSaved func(*agentState)) {
	isParentSaved := false
	for encoded := batch.Records; len(encoded) > 0; {
		var record world.Record
		encoded = must(world.DecodeRecord(encoded, &record))
		isParentSaved = isParentSaved && record.IsBirth()
		if s.hasBirths && !s.admitRecord(run, s.getTown(world.RunUID(batch.RunUid)), &record, isParentSaved) {
			continue
		}
		saved := &run.records[record.Agent]
		if len(*saved) == 0 && record.Step == run.firstStep {
			*saved = make([]*agentState, run.firstStep)
		}
		if int(record.Step) != len(*saved) {
			continue
		}
		isParentSaved = true
		for _, state := range splitRecord(record) {
			*saved = append(*saved, state)
			if answer := s.responses[string(state.Output)]; state.IsSpan() {
				previous := (*saved)[state.Step-1]
				state.period = previous.period
				state.Public.Bytes = (*saved)[state.Public.Step].Public.Bytes
				state.Attributes, state.InboxBacklog = previous.Attributes, previous.InboxBacklog
				state.Inputs = previous.Inputs
			} else {
				state.period = answer.period
				if answer.private != nil {
					state.Private.Bytes, state.PrivateDelta = answer.private, world.Delta{}
				}
			}
			state.Private.Bytes = (*saved)[state.Private.Step].Private.Bytes
			if !state.IsBirth() {
				onSaved(state)
			}
		}
	}
}

// splitRecord returns one state for each step of record.
func splitRecord(record world.Record) (states []*agentState) {
	if !record.IsSpan() {
		return []*agentState{{Record: record}}
	}
	path, lastStep := record.Idle.Path, record.GetLastStep()
	for record.IdleStepCount, record.Idle.Path = 1, nil; record.Step <= lastStep; record.Step++ {
		states = append(states, &agentState{Record: record})
		record.Position, path = path.Follow(record.Position, 1)
	}
	return states
}

func (run *shardRun) countIdleSteps() (count int64) {
	for _, records := range run.records {
		for _, record := range records {
			if record != nil {
				count += int64(record.IdleStepCount)
			}
		}
	}
	return count
}

func (run *shardRun) countSavedSteps() (count int64) {
	for _, records := range run.records {
		firstStep := sort.Search(len(records), func(step int) bool { return records[step] != nil })
		count += int64(max(0, len(records)-1-firstStep))
	}
	return count
}

// countForgottenRuns counts the runs that a rolled-back shard 0 lists as staging although another shard has opened
// them. That shard may have the only copy of saved steps, so the coordinator must not drop them.
func (s *Simulation) countForgottenRuns() (count int) {
	for uid, entry := range s.history[0].catalog {
		hasOpened := func(shard *shardHistory) bool { return shard.runs[uid] != nil && shard.runs[uid].generation != 0 }
		if entry.GetState() == pb.RunState_RUN_STATE_STAGING && s.getTown(uid).wasVisible &&
			slices.ContainsFunc(s.history[1:], hasOpened) {
			count++
		}
	}
	return count
}
