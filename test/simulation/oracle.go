package simulation

import (
	"bytes"
	"context"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"outstep/internal/analysis/lockstep"
	"outstep/internal/pb"
	"outstep/internal/storage/raftlog"
	"outstep/internal/world"
)

// oracle remembers everything that any replica has applied. No fault erases it.
type oracle struct {
	// entries is indexed by shard, then by log index - 1.
	entries [][]appliedEntry
	// records is indexed by agent, then by step. It has the first write of each.
	records  [][][]byte
	ledTerms map[shardTerm]bool
}

type appliedEntry struct {
	term, checksum uint64
}

type shardTerm struct {
	shard int
	term  uint64
}

func newOracle(shardCount, agentCount int) *oracle {
	return &oracle{entries: make([][]appliedEntry, shardCount), records: make([][][]byte, agentCount), ledTerms: map[shardTerm]bool{}}
}

func cloneRows[T any](rows [][]T) [][]T {
	clone := make([][]T, len(rows))
	for i, row := range rows {
		clone[i] = slices.Clone(row)
	}
	return clone
}

func (o *oracle) clone() *oracle {
	return &oracle{entries: cloneRows(o.entries), records: cloneRows(o.records), ledTerms: maps.Clone(o.ledTerms)}
}

func (o *oracle) getAppliedIndex(shard int) uint64 {
	return uint64(len(o.entries[shard]))
}

// getLowestClock returns -1 until every agent is staged.
func (o *oracle) getLowestClock() world.Step {
	return world.Step(len(slices.MinFunc(o.records, func(a, b [][]byte) int { return len(a) - len(b) }))) - 1
}

// isCoveredBy reports whether a log is at least as up to date as the last applied entry.
func (o *oracle) isCoveredBy(shard int, log raftlog.Contents) bool {
	entries, terms := o.entries[shard], log.History.Terms
	return len(entries) > 0 && len(terms) > 0 &&
		terms[len(terms)-1] == entries[len(entries)-1].term && log.State.LastIndex >= uint64(len(entries))
}

// observeEntry requires every replica to apply the same entry at an index, and
// returns its checksum. A lost entry fails this check when its index is reused.
func (o *oracle) observeEntry(shard int, entry *raftpb.Entry) uint64 {
	observed := appliedEntry{term: entry.GetTerm(), checksum: xxhash.Sum64(entry.Data)}
	if entry.GetIndex() == o.getAppliedIndex(shard)+1 {
		o.entries[shard] = append(o.entries[shard], observed)
		o.applyCommand(entry.Data)
	}
	if expected := o.entries[shard][entry.GetIndex()-1]; observed != expected {
		fail("lost entry: index %d of shard %d was applied as %+v and again as %+v", entry.GetIndex(), shard, expected, observed)
	}
	return observed.checksum
}

func (o *oracle) applyCommand(data []byte) {
	command := &pb.Command{}
	check(proto.Unmarshal(data, command))
	for _, batch := range append(command.GetSaveRecords().GetBatches(), command.GetStageAgents().GetBatch()) {
		for encoded := batch.GetRecords(); len(encoded) > 0; {
			var record world.Record
			remaining := must(world.DecodeRecord(encoded, &record))
			if saved := &o.records[record.Agent]; int(record.Step) == len(*saved) {
				*saved = append(*saved, encoded[:len(encoded)-len(remaining)])
			}
			encoded = remaining
		}
	}
}

func (o *oracle) observeLeader(shard int, term uint64) {
	if o.ledTerms[shardTerm{shard, term}] {
		fail("two leaders: term %d of shard %d has been led before", term, shard)
	}
	o.ledTerms[shardTerm{shard, term}] = true
}

func (o *oracle) checkAcknowledged(shard int, firstIndex uint64, data []byte) {
	checksum := xxhash.Sum64(data)
	if !slices.ContainsFunc(o.entries[shard][firstIndex-1:], func(entry appliedEntry) bool { return entry.checksum == checksum }) {
		fail("false acknowledgment: shard %d has not applied the proposal", shard)
	}
}

// checkFinalState requires every replica to store exactly the first write of
// each step, and that history to be one that lockstep could have produced.
func (s *Simulation) checkFinalState() {
	verifier := lockstep.NewVerifier(lockstep.Config{Run: runName, Rules: s.town.spec.GetRules(), Concurrency: 1}, s.town.ids)
	for step := range lastStep + 1 {
		for agent, saved := range s.oracle.records {
			var record world.Record
			must(world.DecodeRecord(saved[step], &record))
			check(verifier.AddRecord(context.Background(), &record))
			for _, server := range s.servers {
				stored := server.process.replicas[record.Agent.GetShard(s.shardCount)].machine.readRecord(record.AgentStep)
				if stored == nil || !bytes.Equal(world.AppendRecord(nil, stored), saved[step]) {
					fail("changed record: node %d does not store the first write of step %d of agent %d", server.id, step, agent)
				}
			}
		}
	}
	check(verifier.Finish(lastStep))
}
