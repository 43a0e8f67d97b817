package simulation

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"outstep/internal/pb"
	"outstep/internal/storage/raftlog"
)

const logPath = "/log"

// disk is a data directory.
type disk struct {
	// shards has a file system for each stored shard, and nil for the others. So one shard can be
	// rolled back alone, as it can in a cluster in which it has its own servers.
	shards []*vfs.MemFS
	// record is the immutable content of the NODE file, or nil.
	record *pb.NodeRecord
	// rolledBackRaftIDs is nil, or has the Raft id of each shard's log after rollBackAmongFaults.
	rolledBackRaftIDs []uint64
}

func (s *Simulation) newDisk() disk {
	return disk{shards: make([]*vfs.MemFS, s.shardCount)}
}

// copySynced returns the disk as it would be after a power loss.
func (d disk) copySynced() disk {
	copied := disk{record: d.record, rolledBackRaftIDs: d.rolledBackRaftIDs}
	for _, fs := range d.shards {
		copied.shards = append(copied.shards, copySyncedFiles(fs))
	}
	return copied
}

func copySyncedFiles(fs *vfs.MemFS) *vfs.MemFS {
	if fs == nil {
		return nil
	}
	return fs.CrashClone(vfs.CrashCloneCfg{})
}

func (s *Simulation) openLog(server *server, shard int) *raftlog.Log {
	return must(raftlog.Open(server.disk.shards[shard], logPath, int64(s.limits.SegmentBytes)))
}

// visitLog passes the durable log of a shard to visit, if the running or stopped server has one.
func (s *Simulation) visitLog(server *server, shard int, visit func(*raftlog.Log)) {
	if r := server.getReplica(shard); r != nil {
		visit(r.log)
	} else if server.disk.shards[shard] != nil {
		log := s.openLog(server, shard)
		visit(log)
		check(log.Close())
	}
}

// readLog returns an empty log if the server has none.
func (s *Simulation) readLog(server *server, shard int) raftlog.Contents {
	contents := raftlog.Contents{State: &pb.ReplicaState{}, History: &pb.LogHistory{}}
	s.visitLog(server, shard, func(log *raftlog.Log) { contents = log.GetContents() })
	return contents
}

// markAsCopy does to a stopped server's disk what a host does when its marker file has changed.
func (s *Simulation) markAsCopy(server *server) {
	for shard := range s.shardCount {
		s.visitLog(server, shard, func(log *raftlog.Log) { check(log.RetireRaftID()) })
	}
}

func getStatePath(stateNumber uint64) string {
	return fmt.Sprintf("/state-%d", stateNumber)
}
