package simulation

import (
	"slices"
	"time"

	"outstep/internal/storage/raftlog"
)

// snapshot is an image of all disks at one instant, with the history that they hold.
type snapshot struct {
	time    time.Duration
	servers []*server
	plan    membershipPlan
	// disks is indexed by node id.
	disks   map[uint64]disk
	history history
}

type rollbackState struct {
	// snapshots is in order of time, and includes those of abandoned branches.
	snapshots []*snapshot
	// These are indexed by shard, and 0 without a rollback. A partial one left some shard as it was.
	rollbackTimes, partialRollbackTimes []time.Duration
	// openTimes has the time at which each generation was first opened.
	openTimes map[uint64]time.Duration
}

func (s *Simulation) takeSnapshot() *snapshot {
	taken := &snapshot{
		time: s.now, servers: s.servers, plan: s.plan, disks: map[uint64]disk{}, history: s.history.clone(),
	}
	for _, server := range s.servers {
		taken.disks[server.id] = server.disk.copySynced()
	}
	s.snapshots = append(s.snapshots, taken)
	return taken
}

// drawSnapshot prefers recent ones, with which the workers still hold calls of the right steps.
func (s *Simulation) drawSnapshot() *snapshot {
	if s.drawBool(0.4) {
		s.takeSnapshot()
		s.runFor(s.drawLogDuration(time.Millisecond, time.Second))
	}
	if len(s.snapshots) == 0 {
		return s.takeSnapshot()
	}
	index := len(s.snapshots) - 1
	for index > 0 && s.drawBool(0.6) {
		index--
	}
	return s.snapshots[index]
}

func (s *Simulation) getPartialRollbackTime() time.Duration {
	return slices.Max(s.partialRollbackTimes)
}

// mayMissRollback reports whether a shard may save a record of generation although its input was rolled back. Nothing
// tells it that another shard has lost steps, and entries in its own restored log were decided before the rollback.
func (s *Simulation) mayMissRollback(shard int, generation uint64) bool {
	for other, rollbackTime := range s.partialRollbackTimes {
		if other != shard && s.openTimes[generation] <= rollbackTime {
			return true
		}
	}
	return s.history[shard].getAppliedIndex() <= s.history[shard].restoredIndex
}

func (s *Simulation) observeOpening(shard int, generation uint64) {
	if openTime, isKnown := s.openTimes[generation]; !isKnown {
		s.openTimes[generation] = s.now
	} else if s.rollbackTimes[0] < openTime && openTime <= s.rollbackTimes[shard] {
		s.counts["reopening after a rollback"]++
	}
}

// restoreShard replaces the files and the history of a shard whose replicas are stopped.
func (s *Simulation) restoreShard(source *snapshot, shard int, isCopy bool) (lastIndex uint64) {
	for _, server := range s.servers {
		server.disk.shards[shard] = nil
	}
	for _, server := range source.servers {
		server.disk.shards[shard] = copySyncedFiles(source.disks[server.id].shards[shard])
		s.visitLog(server, shard, func(log *raftlog.Log) {
			lastIndex = max(lastIndex, log.GetContents().State.LastIndex)
			if isCopy {
				check(log.RetireRaftID())
			}
		})
	}
	s.restoreHistory(source, shard)
	clear(s.backups[:])
	return lastIndex
}

func (s *Simulation) restoreHistory(source *snapshot, shard int) {
	restored := source.history[shard].clone()
	s.logger.Info("rollback", "shard", shard,
		"from", s.history[shard].getAppliedIndex(), "to", restored.getAppliedIndex())
	for _, t := range s.towns {
		s.observeLoss(shard, t.uid, s.history[shard].runs[t.uid], restored.runs[t.uid])
	}
	s.history[shard], s.rollbackTimes[shard] = restored, s.now
	if shard == 0 {
		s.unknownWorkers = slices.Clone(s.everyWorker)
		s.observeRestoredCatalog()
	}
}

// rollBackCluster discards what was saved since source, and must keep all that was saved before.
// The cluster gets back the servers that it had then.
func (s *Simulation) rollBackCluster(source *snapshot, isCopy bool) {
	for _, added := range s.listOtherServers(source.servers...) {
		s.removeServer(added, false)
	}
	s.servers, s.plan = source.servers, source.plan
	s.crashAll(nil)
	for _, server := range s.servers {
		server.disk.record = source.disks[server.id].record
	}
	for shard := range s.shardCount {
		s.restoreShard(source, shard, isCopy)
	}
}

// rollBackShard restarts only that shard's replicas, which stay silent for outage.
func (s *Simulation) rollBackShard(source *snapshot, shard int, outage time.Duration) {
	running := slices.DeleteFunc(slices.Clone(s.servers), func(server *server) bool { return server.replicas == nil })
	for _, server := range running {
		if r := server.replicas[shard]; r != nil {
			r.crash(s.drawBool(0.5))
			server.replicas[shard] = nil
		}
	}
	lastIndex := s.restoreShard(source, shard, s.drawBool(0.5))
	s.history[shard].restoredIndex, s.partialRollbackTimes[shard] = lastIndex, s.now
	for _, server := range running {
		if server.disk.shards[shard] != nil || !s.hasMembershipChanges {
			s.startReplica(server, shard)
			server.replicas[shard].pauseFor(outage)
		}
	}
}

func (s *Simulation) restoreAll(*server) bool {
	s.rollBackCluster(s.drawSnapshot(), true)
	if s.drawBool(0.3) {
		for _, w := range slices.Clone(s.workers) {
			s.replaceWorker(w)
		}
	}
	return true
}

func (s *Simulation) rollBackAllSilently(*server) bool {
	s.rollBackCluster(s.drawSnapshot(), false)
	return true
}

func (s *Simulation) rollBackOneShard(target *server) bool {
	if s.shardCount == 1 {
		return false
	}
	source, shard := s.drawSnapshot(), s.random.IntN(s.shardCount)
	if shard > 0 && s.drawBool(0.5) {
		source = s.takeSnapshot() // Only a shard that has lost no reported step is reopened, which is otherwise rare.
	}
	if s.hasMembershipChanges && !s.mayRestoreUnderCurrentMap(source, shard) {
		return false
	}
	s.rollBackShard(source, shard, s.drawOutage())
	s.interruptRepair(target)
	return true
}

// mayRestoreUnderCurrentMap requires a shard that existed in source, on this branch, and on members that will stay.
func (s *Simulation) mayRestoreUnderCurrentMap(source *snapshot, shard int) bool {
	return source.time > slices.Max(s.rollbackTimes) && len(source.history[shard].ledTerms) > 0 &&
		!slices.ContainsFunc(source.servers, func(server *server) bool {
			return source.disks[server.id].shards[shard] != nil &&
				(server.disk.record.GetMap() == nil || server.wasDecommissioned)
		})
}

// mixBranches restores the cluster, lets it recompute about as many steps as it lost, and puts back one old shard.
func (s *Simulation) mixBranches(target *server) bool {
	if s.shardCount == 1 || len(s.towns) == 0 {
		return false
	}
	source, latest := s.drawSnapshot(), s.towns[len(s.towns)-1]
	abandoned := s.takeSnapshot()
	s.rollBackCluster(source, s.drawBool(0.5))
	s.heal()
	s.runUntil(5*time.Second, func() bool {
		return s.history.getLowestClock(latest) >= abandoned.history.getLowestClock(latest)
	})
	s.rollBackShard(abandoned, s.random.IntN(s.shardCount), s.drawOutage())
	s.interruptRepair(target)
	return true
}

// interruptRepair may crash servers right after a partial rollback, and in the middle of its rewind.
func (s *Simulation) interruptRepair(target *server) {
	if s.drawBool(0.3) {
		s.crashAll(nil)
	}
	rewoundCount := s.counts["rewound shard"]
	if s.drawBool(0.5) && s.runUntil(3*time.Second, func() bool { return s.counts["rewound shard"] > rewoundCount }) {
		s.counts["interrupted rewind"]++
		s.runFor(s.drawLogDuration(10*time.Microsecond, 10*time.Millisecond))
		drawElement(s, []func(*server) bool{s.crashOne, s.crashAll, s.pauseOne})(target)
	}
}
