package simulation

import (
	"bytes"
	"context"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"outstep/internal/analysis/lockstep"
	"outstep/internal/pb"
	"outstep/internal/schedule/coordinator"
	"outstep/internal/storage/consensus"
	"outstep/internal/storage/store"
	"outstep/internal/world"
)

// This file checks what is saved. calls.go checks what the model receives, and quorum.go where entries are saved.

// observeEntry requires every replica to apply the same entry at an index.
// A lost entry fails this check when its index is reused.
func (s *Simulation) observeEntry(shard int, entry *raftpb.Entry) appliedEntry {
	h, observed := s.history[shard], appliedEntry{term: entry.GetTerm(), checksum: xxhash.Sum64(entry.Data)}
	if entry.GetIndex() == h.getAppliedIndex()+1 {
		command := &pb.Command{}
		check(proto.Unmarshal(consensus.GetCommand(entry), command))
		observed.deletesRecords = command.GetRewindRun() != nil || command.GetDropRun() != 0
		s.checkCommit(shard, entry)
		h.entries = append(h.entries, observed)
		s.applyCommand(shard, observed.term, command)
	}
	expected := h.entries[entry.GetIndex()-1]
	if observed.term != expected.term || observed.checksum != expected.checksum {
		fail("lost entry: index %d of shard %d was applied as %+v and again as %+v",
			entry.GetIndex(), shard, expected, observed)
	}
	return expected
}

func (s *Simulation) observeLeader(shard int, term uint64) {
	if s.history[shard].ledTerms[term] {
		fail("two leaders: term %d of shard %d has been led before", term, shard)
	}
	s.history[shard].ledTerms[term] = true
}

func (s *Simulation) checkAcknowledged(shard int, firstIndex uint64, data []byte) {
	checksum, entries := xxhash.Sum64(data), s.history[shard].entries[firstIndex-1:]
	if !slices.ContainsFunc(entries, func(entry appliedEntry) bool { return entry.checksum == checksum }) {
		fail("false acknowledgment: shard %d has not applied the proposal", shard)
	}
}

// checkProgress applies to a replica that has applied every entry of the history.
func (r *replica) checkProgress() {
	for _, t := range r.towns {
		if run := r.history[r.shard].runs[t.uid]; run != nil && r.history[0].catalog[t.uid].IsActive() {
			actual := must(r.machine.GetProgress(t.uid))
			if actual.SavedSteps != run.countSavedSteps() || actual.IdleSteps != run.countIdleSteps() {
				fail("wrong progress: node %d has %d saved and %d idle steps in shard %d, expected %d and %d", r.node,
					actual.SavedSteps, actual.IdleSteps, r.shard, run.countSavedSteps(), run.countIdleSteps())
			}
		}
	}
}

// checkTask applies when the coordinator sends a task. It returns the request to expect, or nil.
func (s *Simulation) checkTask(task *coordinator.Task) *world.Request {
	if s.openTimes[task.Generation] <= s.getPartialRollbackTime() || !s.history[0].catalog[task.Run].IsVisible() {
		return nil
	}
	t, step := s.getTown(task.Run), s.getOracleStep(task)
	t.sentOpenTimes[task.Step] = max(t.sentOpenTimes[task.Step], s.openTimes[task.Generation])
	s.checkSkew(t, task.Step)
	if task.Guessed {
		s.checkCertainty(t, task.Step, 1)
	} else if !task.IsReplay {
		s.checkCertainty(t, task.Step, 0)
	}
	if s.hasInputs {
		s.checkTaskLimits(t, task, step.Agent)
	}
	derived := s.deriveHistory(t, task.Step-1)
	if state := getState(derived.records[step.Agent], step.Step-1); state == nil || state.IsRemoved {
		fail("call outside a life: step %d of agent %q of run %d was dispatched", step.Step, t.ids[step.Agent], t.uid)
	}
	if derived.classifyStep(step) == idleStep {
		fail("call of an idle step: step %d of agent %d of run %d was dispatched", task.Step, task.Agent, t.uid)
	}
	if task.Guessed && derived.classifyStep(step) != ordinaryStep {
		s.counts[wokenGuessEvent]++
	}
	if !task.Predicted {
		derived.checkInputIsSaved(step)
	}
	return derived.buildRequest(step)
}

func (s *Simulation) checkSkew(t *town, step world.Step) {
	if lowest := s.history.getLowestClock(t); step-lowest > world.Step(t.spec.MaxSkew) {
		fail("skew: step %d was computed while the lowest clock is %d", step, lowest)
	} else if s.lookahead > 0 && step-lowest > s.lookahead {
		fail("exceeded lookahead: step %d was computed while the lowest clock is %d", step, lowest)
	} else if s.lookahead > 1 && step-lowest == s.lookahead {
		s.counts[fullLookaheadEvent]++
	}
}

// checkSavedRecord requires a step to follow from the saved history at this moment. The first
// such step after a partial rollback continues the run, so then every saved step must pass.
func (s *Simulation) checkSavedRecord(shard int, batch *pb.RecordBatch, saved *agentState) {
	t := s.getTown(world.RunUID(batch.RunUid))
	if s.mayMissRollback(shard, batch.Generation) || !s.history[0].catalog[t.uid].IsVisible() {
		return
	}
	s.checkPauseStep(t.uid, saved.Step, "saved")
	if saved.IsSkipped() {
		s.checkSkippedStep(t, saved)
	}
	derived := s.deriveHistory(t, saved.Step-1)
	derived.checkState(saved, "")
	s.checkServiceVersion(t, &saved.Record)
	s.checkSavedNames(t, saved)
	s.checkCertainty(t, saved.Step, 0)
	if saved.IsSpan() {
		s.checkSkew(t, saved.Step)
	} else {
		derived.checkInputIsSaved(saved.AgentStep)
	}
	if rollbackTime := s.getPartialRollbackTime(); t.checkTime < rollbackTime &&
		rollbackTime < s.openTimes[batch.Generation] {
		t.checkTime, derived = s.now, s.deriveHistory(t, world.Step(t.spec.Steps))
		for _, earlier := range derived.listSavedStates() {
			derived.checkState(earlier, "continued from an inconsistent cut: ")
		}
	}
}

func (s *Simulation) getLockstepConfig(t *town) lockstep.Config {
	config := lockstep.NewConfig(t.name, s.history[0].catalog[t.uid].Spec)
	config.Concurrency, config.CarriedMessages = 1, t.carriedMessages
	config.Inputs = s.convertInputs(t)
	return config
}

func (s *Simulation) checkCatalogEntry(entry *pb.Run) {
	s.checkCallCount(entry, entry.CountCalls(nil))
	s.checkClocksAtPauseStep(entry)
	if entry.IsVisible() {
		s.getTown(world.RunUID(entry.Uid)).wasVisible = true
	}
	isEnded := entry.State == pb.RunState_RUN_STATE_CANCELED || entry.State == pb.RunState_RUN_STATE_DELETING
	if isEnded && !s.getTown(world.RunUID(entry.Uid)).requestedStates[entry.State] {
		fail("false deletion: nobody requested state %v for run %d", entry.State, entry.Uid)
	}
	if strings.Contains(entry.Reason, " lost ") {
		s.counts["refused run"]++
		if s.getPartialRollbackTime() == 0 {
			fail("false refusal: no shard was rolled back alone, but the run is paused: %s", entry.Reason)
		}
	}
}

// checkDeletion is needed because the operator submits a missing run again, which would hide its loss.
// A command for another shard may have been decided under a catalog that was rolled back since.
func (s *Simulation) checkDeletion(shard int, uid world.RunUID) {
	if entry := s.history[0].catalog[uid]; entry.IsVisible() && (shard == 0 || s.rollbackTimes[0] == 0) {
		fail("false deletion: shard %d drops run %d in state %v", shard, uid, entry.State)
	}
}

// checkFinalState requires every replica to store exactly the first write of each step
// of a completed run, and that history to be one that lockstep could have produced.
func (s *Simulation) checkFinalState(t *town) {
	lastStep := world.Step(s.history[0].catalog[t.uid].Spec.Steps)
	s.checkLastStep(t, int32(lastStep))
	if lowest := s.history.getLowestClock(t); lowest < lastStep {
		fail("false completion: the lowest clock of run %d is %d of %d", t.uid, lowest, lastStep)
	}
	derived := s.deriveHistory(t, lastStep)
	for _, saved := range derived.listSavedStates() {
		derived.checkState(saved, "")
		s.checkServiceVersion(t, &saved.Record)
		s.counts[string(derived.classifyStep(saved.AgentStep))]++
		if s.hasRemoteEffects {
			s.countRemoteEvents(derived, saved)
		}
	}
	if s.hasInputs {
		s.checkFinalInputs(derived)
	}
	if s.hasBirths {
		s.checkFinalPopulation(t, lastStep)
		return
	}
	verifier, expected := lockstep.NewVerifier(s.getLockstepConfig(t), t.ids), make([][]byte, s.shardCount)
	for step := s.firstStep; step <= lastStep; step++ {
		for agent := range world.AgentIndex(len(t.ids)) {
			record, shard := &s.history.getRecords(t.uid, agent)[step].Record, agent.GetShard(s.shardCount)
			check(verifier.AddRecord(context.Background(), record))
			expected[shard] = world.AppendRecord(expected[shard], record)
		}
	}
	check(verifier.Finish(lastStep))
	for _, r := range s.listReplicas() {
		var stored []byte
		request := store.ScanRequest{FirstStep: s.firstStep, LastStep: lastStep}
		check(r.machine.Scan(t.uid, request, func(batch *pb.RecordBatch) error {
			stored = append(stored, batch.Records...)
			return nil
		}))
		if !bytes.Equal(stored, expected[r.shard]) {
			fail("changed record: node %d does not store the first writes of run %d in shard %d",
				r.node, t.uid, r.shard)
		}
	}
}
