package simulation

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/storage/datadir"
	"outstep/internal/storage/raftlog"
)

// listLogFiles returns the paths of the files that are not empty, in order.
func listLogFiles(fs *vfs.MemFS) (paths []string) {
	for _, name := range slices.Sorted(slices.Values(must(fs.List(logPath)))) {
		if path := fs.PathJoin(logPath, name); must(fs.Stat(path)).Size() > 0 {
			paths = append(paths, path)
		}
	}
	return paths
}

// drawLogOffset favors the last bytes before the trailing zeros of content, which is not empty.
func (s *Simulation) drawLogOffset(content []byte) int {
	usedBytes := max(len(bytes.TrimRight(content, "\x00")), 1)
	return usedBytes - 1 - s.random.IntN(drawElement(s, []int{min(usedBytes, 200), usedBytes}))
}

// checkPromisesAreKept requires that after a power loss the log in fs has the state saved, or no Raft id.
func (r *replica) checkPromisesAreKept(fs *vfs.MemFS, saved *pb.ReplicaState) {
	log := must(raftlog.Open(copySyncedFiles(fs), logPath, int64(r.limits.SegmentBytes)))
	defer log.Close()
	if state := log.GetState(); state.RaftId != 0 && !proto.Equal(state, saved) {
		fail("forgotten promise: node %d would lose a write to shard %d, and keep its Raft id", r.node, r.shard)
	}
}

func (s *Simulation) flipLogBit(r *replica) bool {
	s.recordLogLoss()
	path := drawElement(s, listLogFiles(r.fs))
	content := must(datadir.ReadUncached(r.fs, path))
	offset, file := s.drawLogOffset(content), must(r.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified))
	must(file.WriteAt([]byte{content[offset] ^ 1<<s.random.IntN(8)}, int64(offset)))
	check(file.Sync())
	check(file.Close())
	r.checkPromisesAreKept(r.fs, r.log.GetState())
	for cursor, _, _ := r.log.VerifySegment(""); cursor != ""; {
		cursor, _, _ = r.log.VerifySegment(cursor) // The log records what this finds.
	}
	return true
}

// damageLogFiles truncates, zeroes, removes or restores random files in the log of a replica that has crashed.
func (s *Simulation) damageLogFiles(r *replica) {
	s.recordLogLoss()
	fs, rate := r.server.disk.shards[r.shard], drawElement(s, []float64{0.3, 0.6, 1})
	for _, path := range listLogFiles(fs) {
		if !s.drawBool(rate) {
			continue
		}
		content := must(datadir.ReadUncached(fs, path))
		switch s.random.IntN(4) {
		case 0:
			content = content[:s.drawLogOffset(content)]
		case 1:
			clear(content[s.drawLogOffset(content):])
		case 2:
			content = s.drawOlderSegment(r, path)
		default:
			content = nil
		}
		check(fs.Remove(path))
		if content != nil {
			check(datadir.ReplaceFile(fs, path, content))
		}
	}
	check(datadir.SyncDirectory(fs, logPath))
	r.checkPromisesAreKept(fs, r.log.GetState())
}

// drawOlderSegment returns nil if it finds none. A restored END file is revealed by metadata that files in memory lack,
// and has the effect of restoreCopy.
func (s *Simulation) drawOlderSegment(r *replica, path string) (content []byte) {
	if images := s.backups[r.node]; len(images) > 0 && path != logPath+"/END" {
		if fs := drawElement(s, images).shards[r.shard]; fs != nil {
			content, _ = datadir.ReadUncached(fs, path)
		}
	}
	return content
}

// damageOneLog may also stop the servers that know what the log has lost.
func (s *Simulation) damageOneLog(target *server) bool {
	r := target.getReplica(s.random.IntN(s.shardCount))
	if r == nil || !s.haveIntactVoters(hasQuorum, target) {
		return false
	}
	drawElement(s, []func(*server) bool{s.crashOne, s.crashAll})(target)
	s.damageLogFiles(r)
	return true
}

// damageAllLogs loses no applied entry, because the target's record store has them all.
func (s *Simulation) damageAllLogs(target *server) bool {
	holder := target.getReplica(s.random.IntN(s.shardCount))
	if holder == nil || !holder.status.IsReady || holder.isDamaged() || holder.fetched != nil ||
		holder.machine.GetAppliedIndex() != s.history[holder.shard].getAppliedIndex() || !s.canFoundWithout(nil) {
		return false
	}
	check(holder.machine.Flush())
	replicas := slices.DeleteFunc(s.listReplicas(), func(r *replica) bool { return r.shard != holder.shard })
	s.crashAll(nil)
	for _, r := range replicas {
		s.damageLogFiles(r)
	}
	s.removeLogsWithUnrecoverableEntries(holder.shard)
	clear(s.backups[:]) // As in wipeOthers.
	return true
}

// removeLogsWithUnrecoverableEntries is the manual's remedy for an unapplied entry that no stopped server can read.
func (s *Simulation) removeLogsWithUnrecoverableEntries(shard int) {
	isReadable, damagedEntries := map[entryID]bool{}, map[*server][]entryID{}
	for _, server := range s.servers {
		s.visitLog(server, shard, func(log *raftlog.Log) {
			contents := log.GetContents()
			for index := s.history[shard].getAppliedIndex() + 1; index <= contents.State.LastIndex; index++ {
				id := entryID{index, contents.History.FindTerm(index)}
				if _, err := log.ReadEntries(index, index+1); err == nil {
					isReadable[id] = true
				} else {
					damagedEntries[server] = append(damagedEntries[server], id)
				}
			}
		})
	}
	for _, server := range s.servers {
		if slices.ContainsFunc(damagedEntries[server], func(id entryID) bool { return !isReadable[id] }) {
			s.counts["log removed by the operator"]++
			check(server.disk.shards[shard].RemoveAll(logPath))
			s.removeLogsWithUnrecoverableEntries(shard)
			return
		}
	}
}
