package consensus

import "go.etcd.io/raft/v3/raftpb"

// Proposal is a request to append an entry.
type Proposal struct {
	// Term is the term in which the proposer saw this replica lead.
	Term uint64
	Data []byte
	// Done is called once: with nil after the entry is applied, or with ErrNotLeader.
	// It must not call the Core. If a proposal fails, so do all later ones of its term.
	Done func(error)

	// index is set once the entry is in the log.
	index uint64
}

// proposalQueue batches a leader's proposals and reports their results.
type proposalQueue struct {
	self    *localReplica
	applier *applier

	// proposals holds the unfinished proposals of this term in order. The first submittedCount are in the log.
	proposals      []Proposal
	submittedCount int
}

func (q *proposalQueue) add(proposal Proposal) {
	if !q.self.isLeader() || proposal.Term != q.self.term {
		proposal.Done(ErrNotLeader)
		return
	}
	q.proposals = append(q.proposals, proposal)
}

// submitQueued passes the queued proposals to Raft as one batch. They stay
// queued during a handover, so that none is lost if it is aborted.
func (q *proposalQueue) submitQueued() {
	queued, lastIndex := q.proposals[q.submittedCount:], q.self.log.lastIndex
	size := q.applier.getUnappliedBytes(lastIndex)
	var entries []*raftpb.Entry
	for i := 0; i < len(queued) && size < q.self.limits.InflightBytes; i++ {
		entries = append(entries, &raftpb.Entry{Data: queued[i].Data})
		size += uint64(len(queued[i].Data)) + entryOverhead
	}
	if len(entries) == 0 || !q.self.proposeEntries(entries...) {
		return
	}
	for i := range entries {
		queued[i].Data, queued[i].index = nil, lastIndex+1+uint64(i)
	}
	q.submittedCount += len(entries)
}

func (q *proposalQueue) completeApplied() {
	count := 0
	for ; count < q.submittedCount && q.proposals[count].index <= q.applier.appliedIndex; count++ {
		q.proposals[count].Done(nil)
	}
	q.proposals = dropFront(q.proposals, count)
	q.submittedCount -= count
}

func (q *proposalQueue) failAll() {
	for _, proposal := range q.proposals {
		proposal.Done(ErrNotLeader)
	}
	q.proposals, q.submittedCount = nil, 0
}
