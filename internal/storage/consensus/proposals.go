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
}

type proposalState struct {
	// proposals holds the unfinished proposals of this term in order. The first
	// submittedCount are in the log, at the indexes up to lastSubmittedIndex.
	proposals          []Proposal
	submittedCount     int
	lastSubmittedIndex uint64
}

// Propose queues a proposal. The caller bounds the size of its unfinished proposals.
func (c *Core) Propose(proposal Proposal) {
	if !c.isLeader() || proposal.Term != c.term {
		proposal.Done(ErrNotLeader)
		return
	}
	c.proposals = append(c.proposals, proposal)
}

// submitProposals passes the queued proposals to Raft as one batch. They stay
// queued during a handover, so that none is lost if it is aborted.
func (c *Core) submitProposals() {
	queued := c.proposals[c.submittedCount:]
	size := c.log.getSize(c.appliedIndex, c.log.lastIndex)
	if len(queued) == 0 || size >= c.config.Limits.InflightBytes {
		return
	}
	var entries []*raftpb.Entry
	for i := 0; i < len(queued) && size < c.config.Limits.InflightBytes; i++ {
		entries = append(entries, &raftpb.Entry{Data: queued[i].Data})
		size += uint64(len(queued[i].Data)) + entryOverhead
	}
	if c.node.Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: &c.config.NodeID, Entries: entries}) != nil {
		return
	}
	for i := range entries {
		queued[i].Data = nil
	}
	c.submittedCount += len(entries)
	c.lastSubmittedIndex = c.log.lastIndex + uint64(len(entries))
}

func (c *Core) completeProposals() {
	unappliedCount := int(c.lastSubmittedIndex - min(c.lastSubmittedIndex, c.appliedIndex))
	count := max(0, c.submittedCount-unappliedCount)
	for _, proposal := range c.proposals[:count] {
		proposal.Done(nil)
	}
	c.proposals = dropFront(c.proposals, count)
	c.submittedCount -= count
}

func (c *Core) failProposals() {
	for _, proposal := range c.proposals {
		proposal.Done(ErrNotLeader)
	}
	c.proposalState = proposalState{}
}
