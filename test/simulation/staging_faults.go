package simulation

import (
	"fmt"
	"time"

	"outstep/internal/pb"
	"outstep/internal/server/shardserver"
	"outstep/internal/world"
)

// partialStagingEvent is a replica that has a fork's initial records, but not its carried messages.
const partialStagingEvent = "refused read of a partly staged fork"

// submitWithLaggingReplica lets the target apply a submission's commands long after the run has become visible.
func (s *Simulation) submitWithLaggingReplica(target *server) bool {
	const maxRunCount = 3
	if len(s.operators) >= maxRunCount {
		return false
	}
	drawElement(s, []func(*server) bool{s.slowDisk, s.partition, s.pauseOne})(target)
	s.startOperator(fmt.Sprint("lagging-", len(s.operators)), shortStepCount)
	s.runFor(s.drawDuration(0, time.Second))
	return true
}

// checkCarriedMessages requires all carried messages on a replica that would serve them without a read barrier.
func (r *replica) checkCarriedMessages() {
	for _, t := range r.towns {
		if len(t.carriedMessages) == 0 {
			continue
		}
		if progress, err := r.machine.GetProgress(t.uid); err != nil || progress.SavedSteps > 0 {
			continue // The checks of inboxes cover a run that has begun.
		}
		request := &pb.ReadMessagesRequest{Run: &pb.ShardRun{RunUid: uint64(t.uid)}, LastStep: t.spec.FirstStep}
		for agent := range world.AgentIndex(len(t.ids)) {
			request.Cursors = append(request.Cursors, pb.NewMailboxKey(agent, world.MessageKey{}))
		}
		page, err := r.machine.ReadMessages(request)
		expectedCount := min(len(t.listCarriedMessages(r.shard, r.shardCount)), pb.MessagePageSize)
		if err != nil || len(page.Messages) == expectedCount {
			continue
		}
		if shardserver.CheckMessagesStaged(r.machine.Store, request.Run) == nil {
			fail("missing messages: node %d would serve %d of %d carried messages of run %d",
				r.node, len(page.Messages), expectedCount, t.uid)
		}
		r.counts[partialStagingEvent]++
	}
}
