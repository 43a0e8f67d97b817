package simulation

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"outstep/internal/storage/datadir"
	"outstep/internal/storage/raftlog"
)

// From firstCorruptionSeed, corruptionFaults join the diskFaults.
const firstCorruptionSeed = 6_000_000_000

// The bytes of a Raft log depend only on the seed, so its bits are really flipped. Those of a record store depend on
// Pebble's background jobs, so its damage is simulated by the two outcomes that the protocol can see.
var corruptionFaults = []fault{
	{"bit flip in a log", buildCorruption((*Simulation).flipLogBit)},
	{"lost record store", buildCorruption((*Simulation).loseStore)},
	{"damaged record store", (*Simulation).damageStore},
	{"damaged end of a log", (*Simulation).damageOneLog},
	{"damaged ends of all logs", (*Simulation).damageAllLogs},
	{"restored files of a shard", (*Simulation).restoreShardFiles},
	{"rollback among other faults", (*Simulation).rollBackAmongFaults},
}

// lossMarker is a file in the directory of a record store that is beyond repair.
const lossMarker = "/LOST"

// buildCorruption returns a fault that may cost a replica as much as an empty disk does. Half of the time the server
// then crashes, and must find the damage when it starts.
func buildCorruption(corrupt func(*Simulation, *replica) bool) func(*Simulation, *server) bool {
	return func(s *Simulation, target *server) bool {
		r := target.getReplica(s.random.IntN(s.shardCount))
		if r == nil || !s.haveIntactVoters(hasQuorum, target) || !corrupt(s, r) {
			return false
		}
		return s.drawBool(0.5) || s.crashOne(target)
	}
}

func (s *Simulation) loseStore(r *replica) bool {
	check(datadir.ReplaceFile(r.fs, r.machine.directory+lossMarker, nil))
	r.haltMachine()
	return true
}

// damageStore stands for damage that is repaired in place, and may therefore affect all replicas at once.
func (s *Simulation) damageStore(target *server) bool {
	r := target.getReplica(s.random.IntN(s.shardCount))
	if r != nil {
		r.machine.repairTime = s.now + s.drawLogDuration(100*time.Millisecond, 5*time.Second)
	}
	return r != nil
}

func isDamaged(log *raftlog.Log) bool {
	_, cause := log.GetDamage()
	return cause != nil
}

func hasLossMarker(fs vfs.FS, directory string) bool { return hasFile(fs, directory+lossMarker) }

// hasLostData reports whether a running or stopped server needs its peers to complete its replica of shard.
func (s *Simulation) hasLostData(server *server, shard int) (hasLost bool) {
	if !s.hasCorruption {
		return false
	}
	s.visitLog(server, shard, func(log *raftlog.Log) {
		fs, directory := server.disk.shards[shard], getStatePath(log.GetState().StateNumber)
		hasLost = isDamaged(log) || hasLossMarker(fs, directory) || hasFile(fs, directory+missingKeyMarker)
	})
	r := server.getReplica(shard)
	return hasLost || r != nil && r.machine.isHalted || s.isRolledBack(server, shard)
}
