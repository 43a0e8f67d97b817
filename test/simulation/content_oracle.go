package simulation

import (
	"outstep/internal/pb"
	"outstep/internal/storage/store"
)

// checkEqualContent compares the replicas of each shard as a scrub does. A difference means that a fault has changed
// a replica's content, or that a scrub would rebuild a correct replica.
func (s *Simulation) checkEqualContent() {
	const maxBytes = 16 << 10
	for _, r := range s.listReplicas() {
		leader := s.findLeader(r.shard)
		for cursor := new(pb.ContentCursor); cursor != nil && leader != nil && leader != r; {
			expected := must(leader.machine.ComputeChecksum(cursor, maxBytes))
			actual := must(r.machine.ComputeChecksum(cursor, maxBytes))
			if store.AreComparable(expected, actual) && expected.Checksum != actual.Checksum {
				fail("different content: nodes %d and %d differ in shard %d from key %q",
					leader.node, r.node, r.shard, cursor.Key)
			}
			cursor = expected.Next
		}
	}
}
