package simulation

import (
	"bytes"
	"slices"

	"outstep/internal/world"
)

// This file checks each request of the seeds with remote effects, and counts what their completed runs contain.

const (
	fullLookaheadEvent  = "step at the limit of the lookahead"
	deliveryEvent       = "delivered message"
	lateDeliveryEvent   = "message that waited for the end of a period"
	carriedMessageEvent = "inbox with a message of a fork's origin"
	backlogEvent        = "overflowing inbox"
	inboxReadEvent      = "inbox read from the shards"
	fastMoveEvent       = "fast move"
	followedEvent       = "neighbor only by follows"
	pendingTravelEvent  = "load before a declared fast move"
	reloadEvent         = "reload of one run"
)

// checkRequest applies once the request is loaded, and so also covers those whose responses are never saved.
func (t *task) checkRequest() {
	actual, expected, name := &t.request, t.expectedRequest, ""
	isEqualMessage := func(a, b world.InboxMessage) bool {
		return a.From == b.From && a.Step == b.Step && bytes.Equal(a.Body, b.Body)
	}
	if expected != nil && t.Guessed { // The coordinator may lack a message that is saved.
		expected.Inbox = actual.Inbox
	}
	switch {
	case expected == nil:
		return
	case !slices.EqualFunc(actual.Inbox, expected.Inbox, isEqualMessage):
		name = "wrong inbox"
	case !areEqualInputs(actual.Inputs, expected.Inputs):
		name = "wrong external inputs"
	case !bytes.Equal(actual.Totals, expected.Totals):
		name = "wrong totals"
	case actual.Params != expected.Params:
		name = "wrong params"
	case !t.Predicted && t.requestDigest != world.ComputeRequestDigest(expected):
		name = "wrong input"
	default:
		return
	}
	fail("%s: step %d of agent %d of run %d has the request %.600s, expected %.600s", name, t.Step, t.Agent, t.Run,
		world.AppendRequest(nil, actual), world.AppendRequest(nil, expected))
}

func (s *Simulation) countRemoteEvents(d *derivation, saved *agentState) {
	previous := d.records[saved.Agent][saved.Step-1]
	if !d.rules.Metric.IsWithin(previous.Position, saved.Position, d.rules.MaxSpeed) {
		s.counts[fastMoveEvent]++
	}
	if saved.IsSpan() {
		return
	}
	due := d.listDueMessages(saved.AgentStep)
	s.counts[deliveryEvent] += min(len(due), world.MaxInboxCount)
	if len(due) > world.MaxInboxCount {
		s.counts[backlogEvent]++
	}
	if len(due) > 0 && due[0].Step <= d.firstStep {
		s.counts[carriedMessageEvent]++
	}
	if len(due) > 0 && previous.IsSpan() && due[0].Step+d.messageDelay < saved.Step {
		s.counts[lateDeliveryEvent]++
	}
	s.counts[followedEvent] += len(d.findNeighbors(saved.Agent, previous.Step)) -
		len(d.findNearestStates(saved.Agent, previous.Step))
}

// listUnsavedFastMoves returns those that are declared, and at most stepCount steps above the lowest clock.
func (s *Simulation) listUnsavedFastMoves(t *town, stepCount world.Step) (moves []*agentState) {
	if s.travelRate == 0 || s.history.getLowestClock(t) < 0 {
		return nil
	}
	d := s.deriveHistory(t, s.history.getLowestClock(t)+stepCount)
	for agent, records := range d.records {
		for step := d.savedCounts[agent]; step < len(records); step++ {
			if !d.rules.Metric.IsWithin(records[step-1].Position, records[step].Position, d.rules.MaxSpeed) {
				moves = append(moves, records[step])
			}
		}
	}
	return moves
}
