package simulation

import (
	"slices"
	"time"

	"outstep/internal/world"
)

// A load must find what the followers, travelers and messages of the saved steps depend on. After most rollbacks, the
// lineages or the range of clocks refuse the run before those checks, so these faults lose only a few steps.

const loadFaultDuration = 10 * time.Second

var arrivalRollback = fault{"rollback of an arrival", (*Simulation).rollBackArrival}

var loadFaults = []fault{
	{"short rollback of one shard", (*Simulation).rollBackFewSteps},
	arrivalRollback,
	{"failover", (*Simulation).crashCoordinator},
	{"change of params after a failover", (*Simulation).changeParamsAfterFailover},
	{"submission with a lagging replica", (*Simulation).submitWithLaggingReplica},
}

// injectRemoteFaults precedes the faults of the base kind.
func (s *Simulation) injectRemoteFaults() {
	if s.drawBool(0.5) {
		s.repeatParamChanges()
	}
	if !s.hasRegions && s.drawBool(0.15) {
		s.repeatLastStepChanges()
	}
	if s.hasMembershipChanges {
		return
	}
	if s.hasArrivalsOnSeveralShards() && s.lookahead > 2 { // Few seeds allow this fault, so all of them try it.
		s.injectLoadFaults([]fault{arrivalRollback})
	}
	if s.drawBool(0.5) {
		s.injectLoadFaults(s.drawSubset(loadFaults))
	}
}

func (s *Simulation) injectLoadFaults(enabled []fault) {
	for end := s.now + loadFaultDuration; s.now < end; {
		if s.runUntilSaved(s.random.IntN(s.shardCount), 1+s.random.Int64N(20)) {
			s.injectFault(drawElement(s, enabled), drawElement(s, s.servers))
		}
	}
}

// runUntilSaved reports whether the shard saved stepCount further steps within a timeout.
func (s *Simulation) runUntilSaved(shard int, stepCount int64) bool {
	expectedCount := s.history[shard].countSavedSteps() + stepCount
	return s.runUntil(2*time.Second, func() bool { return s.history[shard].countSavedSteps() >= expectedCount })
}

func (s *Simulation) rollBackFewSteps(*server) bool {
	if s.shardCount == 1 {
		return false
	}
	source, shard := s.takeSnapshot(), s.random.IntN(s.shardCount)
	s.runUntilSaved(shard, 1+s.random.Int64N(4))
	s.runFor(s.drawLogDuration(time.Millisecond, 500*time.Millisecond))
	s.rollBackShard(source, shard, 0)
	return true
}

func (s *Simulation) hasArrivalsOnSeveralShards() bool {
	return s.shardCount > 1 && s.travelRate > 0 && s.idleRate > 0
}

// rollBackArrival loses a fast move and the traveler's next call. Only its path then shows who may have read that call.
func (s *Simulation) rollBackArrival(*server) bool {
	if !s.hasArrivalsOnSeveralShards() || len(s.towns) == 0 {
		return false
	}
	t := s.towns[len(s.towns)-1]
	var arrivals []*agentState
	for deadline := s.now + 2*time.Second; len(arrivals) == 0; s.runFor(time.Millisecond) {
		if s.now >= deadline {
			return false
		}
		arrivals = slices.DeleteFunc(s.listUnsavedFastMoves(t, s.lookahead-2), func(move *agentState) bool {
			return move.period.lastStep+2 > s.history.getLowestClock(t)+s.lookahead
		})
	}
	source, arrival := s.takeSnapshot(), arrivals[0]
	s.runUntil(2*time.Second, func() bool {
		return len(s.history.getRecords(t.uid, arrival.Agent)) > int(arrival.period.lastStep)+1
	})
	s.runFor(s.drawLogDuration(10*time.Millisecond, time.Second))
	s.rollBackShard(source, arrival.Agent.GetShard(s.shardCount), 0)
	return true
}

func (s *Simulation) crashCoordinator(*server) bool {
	leader := s.findLeader(0)
	if leader == nil {
		return false
	}
	s.crashServer(leader.server, true)
	s.schedule(s.drawDuration(0, 300*time.Millisecond), func() { s.startServer(leader.server) })
	return true
}

// changeParamsAfterFailover also crashes the workers, so that only the load can tell which steps were sent.
func (s *Simulation) changeParamsAfterFailover(*server) bool {
	entry := s.history.findRun(firstRunName)
	if entry == nil || !s.crashCoordinator(nil) {
		return false
	}
	for _, w := range slices.Clone(s.workers) {
		s.replaceWorker(w)
	}
	if !s.runUntil(2*time.Second, func() bool { return s.findLeader(0).getCoordinator() != nil }) {
		return false
	}
	t := s.getTown(world.RunUID(entry.Uid))
	step := int32(s.history.getHighestClock(t)) + 1 + s.random.Int32N(2)
	s.findLeader(0).getCoordinator().requestParamChange(t, max(1, step), s.drawParams())
	return true
}
