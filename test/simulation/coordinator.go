package simulation

import (
	"log/slog"
	"maps"
	"slices"
	"time"

	"outstep/internal/pb"
	"outstep/internal/schedule/coordinator"
)

const (
	feedTimeout = 3 * feedHeartbeatInterval
	// maxIdleDecisionCount bounds the consecutive decisions that have
	// no event, derive no idle step and leave a deadline in the past.
	maxIdleDecisionCount = 100
)

// coordinatorDriver drives a coordinator.Core as package coordinatorserver does, in virtual time.
type coordinatorDriver struct {
	*process
	replica *replica
	term    uint64
	// core is nil until the commands of earlier drivers are applied.
	core      *coordinator.Core
	startTime time.Duration
	isStopped bool

	// events wait for the next decision. timerDeadline is that of the earliest pending timer, or in the past.
	events            []coordinator.Event
	decisionCount     int
	isDecisionDue     bool
	timerDeadline     time.Duration
	idleDecisionCount int
	// maxClockSum is the greatest result of SumClocks since the last event. It is bounded, so every loop is found.
	maxClockSum int64

	unappliedCommandCount int
	proposedInputs        []*pb.PutInputs

	lastID     uint64
	sessions   []*session
	operations map[coordinator.OperationID]func()
	replies    map[coordinator.RequestID]func(coordinator.Reply)
	leases     map[*worker]lease
	// delegations is indexed by the name of the run.
	delegations map[string]*delegation
}

func (r *replica) startCoordinator() {
	c := &coordinatorDriver{
		process: r.process, replica: r, term: r.status.Term, leases: map[*worker]lease{},
		operations: map[coordinator.OperationID]func(){}, replies: map[coordinator.RequestID]func(coordinator.Reply){},
		delegations: map[string]*delegation{},
	}
	r.coordinator = c
	c.proposeCommand(nil, func() {
		c.logger.Info("coordinator started", "node", c.node)
		roster := must(r.machine.GetRoster())
		c.startTime = c.now
		c.observeRoster(roster)
		logger := slog.New(regionLogObserver{c.logger.With("node", c.node).Handler(), c})
		c.core = coordinator.New(coordinator.Config{
			Seed: c.random.Uint64(), ShardCount: c.shardCount, Logger: logger, RegionPolicy: c.regionPolicy,
			Runs: must(r.machine.ListRuns()), Roster: roster, StandbyStepCount: 1 << c.random.IntN(10),
			Execution: c.drawCoordinatorExecution(), PathPolicy: c.pathPolicy, ReportPolicy: c.reportPolicy,
		})
		c.scheduleDecision()
		if c.hasRegions {
			c.startServerPolling()
		}
		c.repeat(coordinatorHeartbeatInterval, func() bool {
			if c.isRunning() && !c.isStopped {
				c.sendHeartbeats()
				c.checkActivity()
			}
			return !c.isStopped
		})
	})
}

// getCoordinator returns nil unless r exists and coordinates.
func (r *replica) getCoordinator() *coordinatorDriver {
	if r == nil || r.coordinator == nil || r.coordinator.core == nil {
		return nil
	}
	return r.coordinator
}

func (r *replica) stopCoordinator() {
	c := r.coordinator
	if c == nil {
		return
	}
	r.coordinator, c.isStopped = nil, true
	for _, session := range c.sessions {
		session.coordinatorEnd.close()
	}
	for _, id := range slices.Sorted(maps.Keys(c.operations)) {
		c.cancelOperation(id)
	}
}

// proposeCommand ignores a failure, since the end of the term stops the driver anyway.
func (c *coordinatorDriver) proposeCommand(command *pb.Command, onApplied func()) {
	c.unappliedCommandCount++
	c.replica.propose(c.term, encodeCommand(command), func(err error) {
		c.unappliedCommandCount--
		if err == nil && !c.isStopped {
			onApplied()
		}
	})
}

// isIdle is false from the coordinator's start until its check of completed runs has taken effect in the catalog.
func (c *coordinatorDriver) isIdle() bool {
	return !c.isDecisionDue && len(c.operations) == 0 && c.unappliedCommandCount == 0
}

func (c *coordinatorDriver) postEvent(event coordinator.Event) {
	c.events = append(c.events, event)
	c.scheduleDecision()
}

// postSteps erases the steps at their release, as the server's reuse of the buffer would.
func (c *coordinatorDriver) postSteps(event coordinator.StepsReceived) {
	decisionCount := c.decisionCount
	event.Release = func() {
		clear(event.Steps)
		if c.decisionCount > decisionCount {
			c.counts[delayedStepsEvent]++
		}
	}
	c.postEvent(event)
}

func (c *coordinatorDriver) scheduleDecision() {
	if !c.isDecisionDue {
		c.isDecisionDue = true
		c.runLater(c.drawBatchDelay(), c.decide)
	}
}

func (c *coordinatorDriver) decide() {
	if c.isStopped {
		return
	}
	for _, event := range c.events {
		c.core.Handle(c.now-c.startTime, event)
		c.idleDecisionCount, c.maxClockSum = 0, 0
	}
	c.events, c.isDecisionDue = c.events[:0], false
	c.expireLeases()
	output := c.core.Decide(c.now - c.startTime)
	c.decisionCount++
	if output.Rollbacks != nil {
		c.logger.Info("reloading runs", "node", c.node, "cause", output.Rollbacks)
		c.counts["reload after a rollback"]++
	}
	c.decisionDigest.addOutput(c.now, &output)
	c.executeOutput(&output)
	if deadline, ok := c.core.GetDeadline(); ok {
		c.setTimer(c.startTime + deadline)
	}
}

func (c *coordinatorDriver) setTimer(deadline time.Duration) {
	if deadline <= c.now {
		if sum := c.core.SumClocks(); sum > c.maxClockSum {
			c.maxClockSum, c.idleDecisionCount = sum, 0
		}
		c.idleDecisionCount++
		if c.idleDecisionCount > maxIdleDecisionCount {
			fail("busy loop: the deadline of the coordinator on node %d stays in the past", c.node)
		}
		c.scheduleDecision()
	} else if c.timerDeadline <= c.now || deadline < c.timerDeadline {
		c.timerDeadline = deadline
		c.schedule(deadline-c.now, c.scheduleDecision)
	}
}

func (c *coordinatorDriver) executeOutput(output *coordinator.Output) {
	c.observeInputProposals(output)
	c.sendToSessions(output)
	c.visibleProposals = nil
	for range output.RevokedRuns {
		c.counts[reloadEvent]++
	}
	for _, command := range output.Commands {
		c.proposeCommand(command, func() { c.postEvent(coordinator.CommandApplied{}) })
	}
	for _, operation := range output.Operations {
		c.startOperation(operation)
	}
	for _, id := range output.CanceledOperations {
		c.cancelOperation(id)
	}
	for _, reply := range output.Replies {
		onReply := c.replies[reply.Request]
		if onReply == nil {
			fail("repeated reply: request %d has been answered before", reply.Request)
		}
		delete(c.replies, reply.Request)
		onReply(reply)
	}
}

func (c *coordinatorDriver) startOperation(operation coordinator.Operation) {
	var delay time.Duration
	if operation.FailureCount > 1 {
		delay = c.drawRetryDelay()
	}
	checkBatches(operation.Command)
	observeReport := func(*pb.RegionReport) {}
	if operation.Kind == coordinator.UpdateRegion {
		observeReport = c.observeUpdate(operation)
	}
	c.operations[operation.ID] = func() {}
	c.runLater(delay, func() {
		if c.operations[operation.ID] != nil {
			c.operations[operation.ID] = c.performOperation(operation, func(result coordinator.OperationEnded) {
				c.cancelOperation(operation.ID)
				observeReport(result.Report)
				c.postEvent(result)
			})
		}
	})
}

func (c *coordinatorDriver) cancelOperation(id coordinator.OperationID) {
	if cancel := c.operations[id]; cancel != nil {
		delete(c.operations, id)
		cancel()
	}
}

func (c *coordinatorDriver) performOperation(
	operation coordinator.Operation, onEnd func(coordinator.OperationEnded),
) (cancel func()) {
	result := coordinator.OperationEnded{Operation: operation.ID}
	endOperation := func(err error) {
		if isAbsent(err) {
			err = coordinator.ErrAbsent
		}
		if err != nil {
			result = coordinator.OperationEnded{Operation: operation.ID, Err: err}
		}
		onEnd(result)
	}
	switch operation.Kind {
	case coordinator.Propose:
		return c.callReplica(c.drawLeader(operation.Shard), func(r *replica, respond func(error)) {
			r.serveProposal(r.status.Term, operation.Command, respond)
		}, endOperation)
	case coordinator.Follow:
		onSteps := func(steps []coordinator.SavedStep, message *pb.FollowResponse) {
			c.postSteps(coordinator.StepsReceived{Operation: operation.ID, Steps: steps, Progress: message.Progress})
		}
		return c.followShard(c.drawLeader(operation.Shard), operation, onSteps, endOperation)
	case coordinator.UpdateRegion:
		return c.updateRegion(operation, func(report *pb.RegionReport) {
			result.Report = report
			if report == nil {
				result.Err = errUnavailable
			}
			onEnd(result)
		})
	case coordinator.Load:
		return c.loadRun(operation, &result, endOperation)
	case coordinator.ReadInputs:
		return c.readInputs(operation.InputsRequest, func(list *pb.ExternalInputList, err error) {
			result.Inputs = list
			endOperation(err)
		})
	}
	return c.callReplica(c.drawReplica(operation.Shard), func(r *replica, respond func(error)) {
		r.requestRead(func(err error) {
			if err == nil && operation.Kind == coordinator.ReadLineage {
				result.Progress, err = r.machine.GetProgress(operation.Run)
			} else if err == nil && operation.Kind == coordinator.ReadInput {
				result.Input = c.findKeptInput(operation)
			} else if err == nil {
				err = r.machine.ListAgentIDs(operation.Run, func(chunk *pb.AgentIDs) error {
					result.IDs = append(result.IDs, chunk.Ids...)
					return nil
				})
			}
			respond(err)
		})
	}, endOperation)
}

func (p *process) followShard(
	source *replica, operation coordinator.Operation,
	onSteps func([]coordinator.SavedStep, *pb.FollowResponse), onEnd func(error),
) (cancel func()) {
	if source == nil {
		return p.callReplica(nil, nil, onEnd)
	}
	client := p.dial(source.process)
	client.onFailure = func() { onEnd(errUnavailable) }
	client.watchInactivity(feedTimeout, client.abort)
	onMessage := func(message *pb.FollowResponse, err error) {
		if err != nil {
			onEnd(err)
			return
		}
		onSteps(must(coordinator.AppendSteps(nil, message.Records)), message)
	}
	client.send(func() { source.serveFollow(client.peer, operation, onMessage) })
	return client.close
}

// sendRequest calls onReply, unless the driver stops first.
func (c *coordinatorDriver) sendRequest(
	buildEvent func(coordinator.RequestID) coordinator.Event, onReply func(coordinator.Reply),
) {
	c.lastID++
	id := coordinator.RequestID(c.lastID)
	c.replica.requestRead(func(err error) {
		if err != nil {
			c.schedule(0, func() { onReply(coordinator.Reply{Err: err}) })
			return
		}
		c.replies[id] = onReply
		c.postEvent(buildEvent(id))
	})
}
