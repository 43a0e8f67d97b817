package shardserver

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
)

const (
	// proposalBudgetBytes bounds the accepted but unapplied commands of one server.
	proposalBudgetBytes = 64 << 20
	// proposalOverheadBytes is charged for each command, so that empty ones are bounded too.
	proposalOverheadBytes = 256
	// targetEntryBytes is the size at which a log entry takes no further command.
	targetEntryBytes = 512 << 10
	// maxPartialEntries is the number of unapplied entries at which commands wait
	// to fill an entry. Below it, a command is proposed as soon as it is due.
	maxPartialEntries = 8
	// maxCommandDelay bounds the delay that a client may allow.
	maxCommandDelay = 100 * time.Millisecond
)

// proposal is a command on its way into the log of one term.
type proposal struct {
	term    uint64
	command *pb.Command
	// cost is the command's size, and weight the share of the budget that it holds until done is called.
	cost, weight int64
	done         func(error)
}

// committer orders the commands of all streams of a shard, and merges consecutive
// SaveRecords commands into one log entry. Commands are merged only while they would wait
// behind earlier entries anyway, or while each of them allows a delay.
type committer struct {
	group       raftGroup
	budget      *semaphore.Weighted
	budgetBytes int64
	pacer       *pacer

	// mutex guards the fields below.
	mutex          sync.Mutex
	queue          []proposal
	queuedBytes    int64
	queuedWeight   int64
	unappliedCount int
	// isDue is set once the delay of a queued command has passed, and until the queue is empty.
	isDue bool
	// dueTimer sets isDue at dueTime, which is zero while the timer is stopped.
	dueTimer *time.Timer
	dueTime  time.Time
	// isProposing is true while a goroutine runs proposeQueued. There is at most one, which keeps the order.
	isProposing bool
}

func newCommitter(group raftGroup, budgetBytes int64) *committer {
	committer := &committer{
		group: group, budget: semaphore.NewWeighted(budgetBytes), budgetBytes: budgetBytes, pacer: newPacer(),
	}
	committer.dueTimer = time.AfterFunc(time.Hour, func() {
		committer.updateQueue(func() { committer.isDue = len(committer.queue) > 0 })
	})
	committer.dueTimer.Stop()
	return committer
}

// submitCommand blocks while the budget is exhausted. Unless it fails, done is
// called with the outcome of the command's entry, and must not block.
func (committer *committer) submitCommand(
	ctx context.Context, term uint64, command *pb.Command, maxDelay time.Duration, done func(error),
) error {
	cost := min(int64(proto.Size(command)+proposalOverheadBytes), committer.budgetBytes)
	weight := computeWeight(committer.group, cost, committer.budgetBytes)
	if err := committer.budget.Acquire(ctx, weight); err != nil {
		return err
	}
	committer.updateQueue(func() {
		committer.queue = append(committer.queue, proposal{term, command, cost, weight, done})
		committer.queuedBytes += cost
		committer.queuedWeight += weight
		committer.limitDelay(min(maxDelay, maxCommandDelay))
	})
	return nil
}

// updateQueue calls change under the mutex, and then proposes what has become due.
func (committer *committer) updateQueue(change func()) {
	committer.mutex.Lock()
	change()
	shouldPropose := committer.claimProposer()
	committer.mutex.Unlock()
	if shouldPropose {
		committer.proposeQueued()
	}
}

// limitDelay makes the queue due within maxDelay, and at once if it would soon exhaust the budget.
func (committer *committer) limitDelay(maxDelay time.Duration) {
	if committer.isDue || maxDelay <= 0 || 2*committer.queuedWeight >= committer.budgetBytes {
		committer.isDue = true
	} else if dueTime := time.Now().Add(maxDelay); committer.dueTime.IsZero() || dueTime.Before(committer.dueTime) {
		committer.dueTime = dueTime
		committer.dueTimer.Reset(maxDelay)
	}
}

// claimProposer reports whether the caller, which holds the mutex, must propose the next entry.
func (committer *committer) claimProposer() bool {
	if committer.isProposing || len(committer.queue) == 0 {
		return false
	}
	committer.isProposing = committer.isDue && committer.unappliedCount < maxPartialEntries ||
		committer.queuedBytes >= targetEntryBytes
	return committer.isProposing
}

func (committer *committer) proposeQueued() {
	committer.mutex.Lock()
	defer committer.mutex.Unlock()
	for more := true; more; more = committer.claimProposer() {
		proposals, weight := committer.dequeueEntry()
		committer.mutex.Unlock()
		committer.proposeEntry(proposals, weight)
		committer.mutex.Lock()
		committer.isProposing = false
	}
}

func (committer *committer) dequeueEntry() (proposals []proposal, weight int64) {
	first, count := committer.queue[0], 1
	cost := first.cost
	for weight = first.weight; count < len(committer.queue) && cost < targetEntryBytes; count++ {
		next := committer.queue[count]
		if next.term != first.term || first.command.GetSaveRecords() == nil || next.command.GetSaveRecords() == nil {
			break
		}
		cost, weight = cost+next.cost, weight+next.weight
	}
	proposals, committer.queue = committer.queue[:count], committer.queue[count:]
	committer.queuedBytes -= cost
	committer.queuedWeight -= weight
	committer.unappliedCount++
	if len(committer.queue) == 0 {
		committer.isDue, committer.dueTime = false, time.Time{}
		committer.dueTimer.Stop()
	}
	return proposals, weight
}

func (committer *committer) proposeEntry(proposals []proposal, weight int64) {
	proposalTime := time.Now()
	finishEntry := func(err error) {
		if now := time.Now(); err == nil {
			committer.pacer.recordLatency(now, now.Sub(proposalTime))
		}
		for _, proposal := range proposals {
			proposal.done(err)
		}
		clear(proposals) // The queue shares their backing array.
		committer.budget.Release(weight)
		committer.mutex.Lock()
		defer committer.mutex.Unlock()
		committer.unappliedCount--
		if committer.claimProposer() {
			go committer.proposeQueued() // The caller is the Raft goroutine.
		}
	}
	command := proposals[0].command
	if len(proposals) > 1 {
		var batches []*pb.RecordBatch
		for _, proposal := range proposals {
			batches = append(batches, proposal.command.GetSaveRecords().GetBatches()...)
		}
		command = makeSaveCommand(mergeBatches(batches))
	}
	data, err := proto.Marshal(command)
	if err != nil {
		finishEntry(err)
		return
	}
	for index := range proposals {
		proposals[index].command = nil // data is now the only copy.
	}
	committer.group.Propose(proposals[0].term, data, finishEntry)
}

func makeSaveCommand(batches []*pb.RecordBatch) *pb.Command {
	return &pb.Command{Kind: &pb.Command_SaveRecords{SaveRecords: &pb.SaveRecords{Batches: batches}}}
}
