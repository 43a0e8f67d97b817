package simulation

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"

	"outstep/internal/pb"
)

// checkEqualContent requires each replica to match its digests, and without relying on those, to equal its leader.
func (s *Simulation) checkEqualContent() {
	for _, r := range s.listReplicas() {
		if err := r.machine.verifyContent(); err != nil {
			fail("wrong digest: node %d in shard %d: %w", r.node, r.shard, err)
		}
		if leader := s.findLeader(r.shard); leader != nil && leader != r {
			expected, actual := leader.machine.readSharedKeys(r.machine), r.machine.readSharedKeys(leader.machine)
			for _, key := range slices.Sorted(maps.Keys(expected)) {
				if value, exists := actual[key]; !exists || value != expected[key] {
					fail("different content: nodes %d and %d differ in key %q of shard %d: %q and %q",
						leader.node, r.node, key, r.shard, expected[key], value)
				}
			}
			if len(actual) > len(expected) {
				fail("different content: node %d lacks keys that node %d has in shard %d", leader.node, r.node, r.shard)
			}
		}
	}
}

// readSharedKeys returns the entries that other must have too. At different indexes, those are the records, summaries
// and messages of the steps that both have finished in the same history of a run.
func (m *machine) readSharedKeys(other *machine) map[string]string {
	entries, isAtSameIndex := map[string]string{}, m.GetAppliedIndex() == other.GetAppliedIndex()
	for request := (&pb.PageRequest{Start: []byte("b"), End: []byte{0xff}}); !bytes.Equal(request.Start, request.End); {
		page := must(m.ReadPage(request))
		for index, key := range page.Keys {
			// The keys with h queue the local reclamation of space.
			if isAtSameIndex && key[0] != 'h' || !isAtSameIndex && m.isSharedStep(other, key) {
				entries[string(key)] = string(page.Values[index])
			}
		}
		request.Start = page.End
	}
	return entries
}

func (m *machine) isSharedStep(other *machine, key []byte) bool {
	stepOffset := map[byte]int{'r': 9, 's': 9, 'u': 17}[key[0]]
	if stepOffset == 0 {
		return false
	}
	request := &pb.PageRequest{Start: []byte("a"), End: []byte("b"), RunUid: binary.BigEndian.Uint64(key[1:])}
	own, peer := must(m.ReadPage(request)).Run, must(other.ReadPage(request)).Run
	if own == nil || peer == nil || own.RewindGeneration != peer.RewindGeneration {
		return false
	}
	return own.Progress.SavedSteps == peer.Progress.SavedSteps && own.Progress.SavedSteps > 0 ||
		int32(binary.BigEndian.Uint32(key[stepOffset:])) <= min(own.Progress.MinStep, peer.Progress.MinStep)
}
