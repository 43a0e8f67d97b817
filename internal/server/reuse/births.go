package reuse

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"outstep/internal/schedule/coordinator"
	"outstep/internal/world"
)

// A fork with births shares no indexes with its origin, so its agents are matched by id. Its origin may lack births.

// recipientSteps is the number of steps below the lowest clock whose recipients a window keeps.
const recipientSteps = 2 * world.MaxSkew

var errUndecidedName = errors.New("the record names a child that an unsaved step of the fork may spawn")

// population identifies the agents of one frame. It is zero unless the origin has births.
type population struct {
	// ids is indexed like frame.states, and has "" for an index without a state.
	ids      []string
	getOrder func() idOrder
	// children has the births of the frame's step by id.
	children map[string]storedRecord
}

// idOrder has the indexes of a population in id order, and the inverse of that.
type idOrder struct{ agents, ranks []world.AgentIndex }

func (window *window) buildPopulation(stateStep world.Step) population {
	if window.recipientIDs == nil {
		return population{}
	}
	ids := make([]string, len(window.cursors))
	for agent := range window.cursors {
		if cursor := &window.cursors[agent]; cursor.clock >= stateStep {
			ids[agent] = cursor.id
		}
	}
	return population{ids: ids, children: map[string]storedRecord{}, getOrder: sync.OnceValue(func() idOrder {
		order := idOrder{make([]world.AgentIndex, len(ids)), make([]world.AgentIndex, len(ids))}
		for agent := range ids {
			order.agents[agent] = world.AgentIndex(agent)
		}
		slices.SortFunc(order.agents, func(a, b world.AgentIndex) int { return cmp.Compare(ids[a], ids[b]) })
		for rank, agent := range order.agents {
			order.ranks[agent] = world.AgentIndex(rank)
		}
		return order
	})}
}

func (population *population) getIDOrder(agent world.AgentIndex) world.AgentIndex {
	if population.ids == nil {
		return agent
	}
	return population.getOrder().ranks[agent]
}

func (population *population) findAgent(id string) world.AgentIndex {
	agents := population.getOrder().agents
	if rank, exists := slices.BinarySearchFunc(agents, id, func(agent world.AgentIndex, id string) int {
		return cmp.Compare(population.ids[agent], id)
	}); exists {
		return agents[rank]
	}
	return noAgent
}

// listFollowed returns, in ascending order, the agents of follows that exist.
func (population *population) listFollowed(follows world.Follows) []world.AgentIndex {
	followed := slices.Collect(follows.All())
	for id := range follows.IDs() {
		if agent := population.findAgent(string(id)); agent != noAgent {
			followed = append(followed, agent)
		}
	}
	slices.Sort(followed)
	return followed
}

func (window *window) getID(frame *frame, originAgent world.AgentIndex) string {
	if frame.ids == nil {
		return window.originIDs[originAgent]
	}
	return frame.ids[originAgent]
}

func getOwnID(lookup *coordinator.Lookup) string { return lookup.IDs[len(lookup.Neighbors)] }

// findOriginAgent returns noAgent or the origin's index of a neighbor. The index after the last is the lookup's agent.
func (window *window) findOriginAgent(frame *frame, lookup *coordinator.Lookup, index int) world.AgentIndex {
	switch {
	case frame.ids != nil:
		return frame.findAgent(lookup.IDs[index])
	case lookup.IDs != nil:
		if agent, exists := window.originIDs.FindIndex(lookup.IDs[index]); exists {
			return agent
		}
		return noAgent
	case index < len(lookup.Neighbors):
		return window.originAgents[lookup.Neighbors[index].Agent]
	default:
		return window.originAgents[lookup.Agent]
	}
}

// observeLife precedes addRecord for each record of an origin with births. current may be nil.
func (window *window) observeLife(current *frame, record *world.Record, encoded []byte) {
	for int(record.Agent) >= len(window.cursors) {
		window.cursors = append(window.cursors, cursor{})
	}
	if record.IsBirth() || record.Step == window.firstStep {
		window.cursors[record.Agent] = cursor{id: string(record.ID)}
	}
	window.cursors[record.Agent].isRemoved = record.IsRemoved
	if record.IsBirth() && current != nil {
		current.children[string(record.ID)] = window.retainRecord(current, record.Agent, encoded)
	}
	if record.Send == nil || record.Step < window.firstRecipientStep {
		return
	}
	if window.recipientIDs[record.Step] == nil {
		window.recipientIDs[record.Step] = map[string]bool{}
	}
	for _, body := range record.Send.All() {
		window.recipientIDs[record.Step][string(world.DecodeEnvelope(body).To)] = true
	}
}

func (window *window) dropRecipients() {
	for window.recipientIDs != nil && window.firstRecipientStep < window.lowestClock-recipientSteps {
		delete(window.recipientIDs, window.firstRecipientStep)
		window.firstRecipientStep++
	}
}

// mayHaveMessages is false if the origin has sent nothing to id from firstStep to lastStep.
func (window *window) mayHaveMessages(id string, firstStep, lastStep world.Step) bool {
	for step := firstStep; step <= lastStep; step++ {
		if step < window.firstRecipientStep || window.recipientIDs[step][id] {
			return true
		}
	}
	return false
}

// compareInboxesByID is compareInboxes for an origin with births, whose inboxes are read one at a time.
func (matcher *matcher) compareInboxesByID(ctx context.Context, indexes []int, matches []remoteMatch) error {
	var comparisons errgroup.Group
	comparisons.SetLimit(concurrency)
	for _, index := range indexes {
		comparisons.Go(func() error {
			lookup, expected := &matcher.batch.Lookups[index], []world.InboxMessage(nil)
			_, found := matcher.findCall(lookup)
			id, lastStep := getOwnID(lookup), lookup.Step-matcher.window.rules.GetMessageDelay()
			if matcher.window.mayHaveMessages(id, found.inboxCursor.Step, lastStep) {
				matcher.hasRead.Store(true)
				page, err := matcher.reader.ReadMessagesTo(ctx, matcher.batch.Origin, id, lastStep, found.inboxCursor)
				if err != nil {
					return err
				}
				expected, _ = page.SplitInbox()
			}
			inbox, backlog, err := matcher.readForkInbox(ctx, lookup)
			matches[index] = remoteMatch{slices.EqualFunc(inbox, expected, isEqualMessage), backlog}
			return err
		})
	}
	return comparisons.Wait()
}

// copyChildren returns the encoded births that follow parent, which has the fork's indexes. isValid is false if the
// fork would refuse the response because of a child or a name.
func (matcher *matcher) copyChildren(
	ctx context.Context, frame *frame, parent *world.Record, lookup *coordinator.Lookup,
) (encoded []byte, isValid bool, err error) {
	if frame.ids == nil { // The fork has inherited every id.
		return nil, true, nil
	}
	fork, names := matcher.batch.Fork.GetSpec(), parent.ListNames()
	for index := 0; len(frame.children) > 0; index++ {
		id := world.DeriveChildID(getOwnID(lookup), lookup.Step, index)
		stored, exists := frame.children[id]
		if !exists {
			break
		}
		child, err := matcher.loadRecord(ctx, stored, id, lookup.Step)
		if _, isInitial := matcher.window.forkIDs.FindIndex(id); err != nil || isInitial ||
			!hasLegalMoves(fork.GetRules(), lookup.State.Position, child) || fork.ValidateSections(child) != nil {
			return nil, false, err
		}
		child.Agent = parent.Agent
		encoded, names = world.AppendRecord(encoded, child), append(names, child.ListNames()...)
	}
	for _, id := range names {
		if exists, err := matcher.findName(ctx, id, lookup); !exists {
			return nil, false, err
		}
	}
	return encoded, true, nil
}

// findName reports whether a name that was valid in the origin's response for the lookup is valid in the fork. As for a
// call, a birth counts only once the coordinator has used it.
func (matcher *matcher) findName(ctx context.Context, id string, lookup *coordinator.Lookup) (bool, error) {
	fork := matcher.batch.Fork
	// The fork has inherited the ids up to its first step, and those of the lookup's step are the response's children.
	firstStep, _ := world.ParseChildID(id)
	if firstStep <= world.Step(fork.GetSpec().GetFirstStep()) || firstStep >= lookup.Step {
		return true, nil
	}
	if _, isBorn := matcher.bornIDs.Load(id); isBorn || slices.Contains(lookup.IDs, id) {
		return true, nil
	}
	if lookup.Remote != nil && lookup.Remote.Attributes != nil &&
		slices.Contains(lookup.Remote.Attributes.ResolveIDs(nil).Follows, id) {
		return true, nil
	}
	if firstStep > matcher.batch.LowestClock {
		return false, errUndecidedName
	}
	_, err := matcher.reader.FindLife(ctx, fork, id, lookup.Step, 0)
	if code := status.Code(err); code == codes.NotFound || code == codes.FailedPrecondition {
		return false, nil
	}
	if err == nil {
		matcher.bornIDs.Store(id, true)
	}
	return err == nil, err
}
