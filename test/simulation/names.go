package simulation

import (
	"time"

	"outstep/internal/worker/calltable"
	"outstep/internal/world"
)

// This file has the responses that name a child which their request does not show.

const (
	unsavedNameEvent = "name of a child whose birth is not saved"
	passedNameEvent  = "passed check of names"
	failedNameEvent  = "failed check of names"
)

const nameCheckInterval = 100 * time.Millisecond

// lookUpChild answers as the shards do. A child that does not exist is undecided until its first step is complete.
func (h history) lookUpChild(t *town, id string) (exists, isDecided bool) {
	if agent, isKnown := t.agentsByID[id]; isKnown && len(h.getRecords(t.uid, agent)) > 0 {
		return true, true
	}
	firstStep, _ := world.ParseChildID(id)
	return false, h.getLowestClock(t) >= firstStep
}

// drawUnseenName returns "" or a name that a worker would not refuse at once. It prefers the latest children, whose
// births the coordinator may lack, and those that the step before may yet spawn.
func (t *task) drawUnseenName() string {
	w, town := t.worker, t.worker.getTown(t.Run)
	if !w.drawBool(w.unseenNameRate) {
		return ""
	}
	id := town.ids[len(town.ids)-1-w.random.IntN(min(len(town.ids), drawElement(w.Simulation, []int{2, 8, 100})))]
	if w.drawBool(0.2) {
		id = world.DeriveChildID(drawElement(w.Simulation, town.ids), t.Step-1, 0)
	}
	exists, isDecided := w.history.lookUpChild(town, id)
	if firstStep, isChild := world.ParseChildID(id); !isChild || firstStep >= t.Step || isDecided && !exists {
		return ""
	}
	if !exists {
		w.counts[unsavedNameEvent]++
	}
	t.namedChildren = append(t.namedChildren, world.NamedChild{ID: id, Exists: true})
	return id
}

// checkNames polls as a worker does.
func (w *worker) checkNames(call *task, check *calltable.NameCheck) {
	if !w.table.IsCheckCurrent(check) {
		return
	}
	isEqual := true
	for _, child := range check.Children {
		exists, isDecided := w.history.lookUpChild(w.getTown(call.Run), child.ID)
		if !isDecided {
			w.updateLater(nameCheckInterval, func() { w.checkNames(call, check) })
			return
		}
		isEqual = isEqual && exists
	}
	if isEqual {
		w.counts[passedNameEvent]++
	} else {
		w.counts[failedNameEvent]++
		call.isRepeatable = true
	}
	w.updateLater(w.drawBatchDelay(), func() { w.table.FinishNameCheck(check, isEqual) })
}

// checkSavedNames requires the saved birth of each child that the record sends to, other than its own children.
func (s *Simulation) checkSavedNames(t *town, saved *agentState) {
	for _, message := range saved.Send.ResolveIDs(t.getID) {
		firstStep, isChild := world.ParseChildID(message.To)
		if exists, _ := s.history.lookUpChild(t, message.To); isChild && firstStep < saved.Step && !exists {
			fail("invalid name: step %d of agent %q of run %d sends to %q", saved.Step, saved.ID, t.uid, message.To)
		}
	}
}
