package scrub

import (
	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/storage/replica"
	"outstep/internal/storage/store"
)

// HostStorage implements Storage on the replicas of a server.
type HostStorage struct{ *replica.Host[*store.Store] }

// GetAppliedIndexes has 0 for a replica that is catching up.
func (host HostStorage) GetAppliedIndexes() map[int32]uint64 {
	table, _ := host.GetRouting()
	indexes := map[int32]uint64{}
	for shard := range table.GetShards() {
		if local, isServing := host.GetHandle(shard).GetStateMachine(); isServing {
			indexes[int32(shard)] = local.GetAppliedIndex()
		} else if host.GetGroup(shard) != nil {
			indexes[int32(shard)] = 0
		}
	}
	return indexes
}

// VerifyFiles implements Storage.
func (host HostStorage) VerifyFiles(shard int32, cursor string, maxBytes int64) (string, int64, error) {
	if shard == NodeFiles {
		return "", 0, host.VerifyNodeFiles()
	}
	return host.GetHandle(int(shard)).VerifyFiles(cursor, maxBytes)
}

// VerifyContent implements Storage.
func (host HostStorage) VerifyContent(shard int32, cursor string, maxBytes int64) (string, int64, error) {
	return host.GetHandle(int(shard)).VerifyContent(cursor, maxBytes)
}

// GetDigestReports implements Storage.
func (host HostStorage) GetDigestReports() map[int32]*pb.DigestReport {
	reports := map[int32]*pb.DigestReport{}
	for shard := range host.GetAppliedIndexes() {
		if local, exists := host.GetHandle(int(shard)).GetLocalStateMachine(); exists {
			reports[shard] = local.GetDigestReport()
		}
	}
	return reports
}

// Propose implements Storage.
func (host HostStorage) Propose(shard int32, command *pb.Command) {
	handle := host.GetHandle(int(shard))
	data, err := proto.Marshal(command)
	if term, isLeader, _ := handle.GetLeadership(); isLeader && err == nil {
		handle.Propose(term, data, func(error) {})
	}
}
