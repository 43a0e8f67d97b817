package reuse

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"outstep/internal/pb"
	"outstep/internal/schedule/coordinator"
	"outstep/internal/world"
)

// remoteMatch compares the params, totals and inbox of a lookup with those of the origin's call.
type remoteMatch struct {
	isEqual bool
	// inboxBacklog is the fork's.
	inboxBacklog world.MessageKey
}

// compareRemoteInputs returns one element for each lookup.
func (matcher *matcher) compareRemoteInputs(ctx context.Context) ([]remoteMatch, error) {
	lookups := matcher.batch.Lookups
	matches, indexesByStep := make([]remoteMatch, len(lookups)), map[world.Step][]int{}
	for index := range lookups {
		lookup := &lookups[index]
		frame, found := matcher.findCall(lookup)
		hasLookahead := lookup.Remote != nil && lookup.Remote.HasLookahead
		switch {
		case found == nil || frame.params != matcher.batch.Fork.GetSpec().FindParams(lookup.Step):
		case !hasLookahead:
			matches[index].isEqual = frame.rules.Lookahead == 0
		case frame.rules.Lookahead > 0 && bytes.Equal(frame.totals, lookup.Remote.Totals):
			indexesByStep[lookup.Step] = append(indexesByStep[lookup.Step], index)
		}
	}
	for _, indexes := range indexesByStep {
		if matcher.batch.Origin.GetSpec().HasBirths() {
			if err := matcher.compareInboxesByID(ctx, indexes, matches); err != nil {
				return nil, err
			}
			continue
		}
		getOriginAgent := func(index int) world.AgentIndex {
			_, found := matcher.findCall(&lookups[index])
			return found.agent
		}
		slices.SortFunc(indexes, func(a, b int) int { return cmp.Compare(getOriginAgent(a), getOriginAgent(b)) })
		for len(indexes) > 0 {
			count, err := matcher.compareInboxes(ctx, indexes[:min(len(indexes), pb.MessagePageSize)], matches)
			if err != nil {
				return nil, err
			}
			indexes = indexes[count:]
		}
	}
	return matches, nil
}

// compareInboxes reads one page of the origin's messages for lookups of one step, and returns how many that covers.
func (matcher *matcher) compareInboxes(ctx context.Context, indexes []int, matches []remoteMatch) (int, error) {
	lookups, window := matcher.batch.Lookups, matcher.window
	var cursors []*pb.MailboxKey
	for _, index := range indexes {
		_, found := matcher.findCall(&lookups[index])
		cursors = append(cursors, pb.NewMailboxKey(found.agent, found.inboxCursor))
	}
	matcher.hasRead.Store(true)
	lastStep := lookups[indexes[0]].Step - window.rules.GetMessageDelay()
	page, err := matcher.reader.ReadMessages(ctx, matcher.batch.Origin, lastStep, cursors...)
	if err != nil {
		return 0, err
	}
	var comparisons errgroup.Group
	comparisons.SetLimit(concurrency)
	messages := page.GetMessages()
	for rank, index := range indexes {
		count := 0
		for count < len(messages) && messages[count].GetKey().GetRecipient() == cursors[rank].GetRecipient() {
			count++
		}
		if rank > 0 && count == len(messages) && len(page.GetMessages()) == pb.MessagePageSize {
			return rank, comparisons.Wait() // The page may end within this inbox.
		}
		expected, _ := (&pb.MessageList{Messages: messages[:count]}).SplitInbox()
		messages = messages[count:]
		comparisons.Go(func() error {
			inbox, backlog, err := matcher.readForkInbox(ctx, &lookups[index])
			matches[index] = remoteMatch{slices.EqualFunc(inbox, expected, isEqualMessage), backlog}
			return err
		})
	}
	return len(indexes), comparisons.Wait()
}

func isEqualMessage(a, b world.InboxMessage) bool {
	return a.From == b.From && a.Step == b.Step && bytes.Equal(a.Body, b.Body)
}

func (matcher *matcher) readForkInbox(
	ctx context.Context, lookup *coordinator.Lookup,
) (inbox []world.InboxMessage, backlog world.MessageKey, err error) {
	if fork := matcher.batch.Fork; lookup.Remote.IsInboxOmitted {
		var page *pb.MessageList
		lastStep, cursor := lookup.Step-fork.GetSpec().ResolveMessageDelay(), lookup.Remote.InboxCursor
		if lookup.IDs != nil {
			page, err = matcher.reader.ReadMessagesTo(ctx, fork, getOwnID(lookup), lastStep, cursor)
		} else {
			page, err = matcher.reader.ReadMessages(ctx, fork, lastStep, pb.NewMailboxKey(lookup.Agent, cursor))
		}
		inbox, backlog = page.SplitInbox()
		return inbox, backlog, err
	}
	for _, message := range lookup.Remote.Inbox {
		envelope := world.DecodeEnvelope(message.Body)
		senderID := string(envelope.From)
		if lookup.IDs == nil {
			senderID = matcher.batch.IDs[message.Agent]
		}
		inbox = append(inbox, world.InboxMessage{From: senderID, Step: message.Step, Body: envelope.Body})
	}
	return inbox, backlog, nil
}

// readTotals sets the totals of the frames from firstStep on.
func (window *window) readTotals(ctx context.Context, reader Reader, origin *pb.Run, firstStep world.Step) error {
	lookahead := window.rules.Lookahead
	if lookahead == 0 || firstStep > window.lastStep {
		return nil
	}
	lowestStep := max(firstStep-lookahead, 0)
	totals, err := reader.ReadTotals(ctx, origin, lowestStep, max(window.lastStep-lookahead, 0))
	for step, frame := range window.frames {
		if err == nil && step >= firstStep {
			frame.totals = totals[max(step-lookahead, 0)-lowestStep]
		}
	}
	return err
}

// convertAttributes replaces the origin's indexes by the fork's. It fails if the fork has removed a followed agent.
func (window *window) convertAttributes(attributes world.Attributes, hasBirths bool) (world.Attributes, error) {
	named := attributes.ResolveIDs(window.originIDs.GetID)
	if hasBirths {
		return named.EncodeWithIDs(), nil
	}
	return named.Encode(window.forkIDs.FindIndex)
}

func (window *window) hasEqualAttributes(attributes world.Attributes, lookup *coordinator.Lookup) bool {
	converted, err := window.convertAttributes(attributes, lookup.IDs != nil)
	if lookup.Remote == nil {
		return err == nil && converted == nil
	}
	return err == nil && bytes.Equal(converted, lookup.Remote.Attributes)
}

// convertSections gives the origin's record the fork's indexes, and reports whether the fork accepts its sections.
func (window *window) convertSections(record *world.Record, lookup *coordinator.Lookup, origin, fork *pb.RunSpec) bool {
	messages, ownID := record.Send.ResolveIDs(window.originIDs.GetID), record.GetID(window.originIDs)
	for _, message := range messages {
		if message.To == ownID && window.isFalseBounce[string(message.Body)] {
			return false // The run's ids decide on a bounce, although they are no part of the request.
		}
	}
	record.Agent = lookup.Agent
	var attributesErr, sendErr error
	record.Attributes, attributesErr = window.convertAttributes(record.Attributes, fork.HasBirths())
	if fork.HasBirths() {
		record.ID, record.Send = []byte(ownID), world.EncodeEnvelopes(ownID, messages)
	} else {
		record.Send, sendErr = world.EncodeMessages(messages, window.forkIDs.FindIndex)
	}
	zeroCounters, hasNames := record.ZeroCounters.Convert(origin.GetCounterNames(), fork.GetCounterNames())
	record.ZeroCounters = zeroCounters
	return hasNames && cmp.Or(attributesErr, sendErr, fork.ValidateSections(record)) == nil
}

func (frame *frame) getAttributes(agent world.AgentIndex) world.Attributes {
	if frame.attributes == nil {
		return nil
	}
	return frame.attributes[agent]
}

func (frame *frame) isSameRoom(a, b world.AgentIndex) bool {
	if frame.attributes == nil {
		return true
	}
	room, _, _ := frame.attributes[a].Split()
	otherRoom, _, _ := frame.attributes[b].Split()
	return bytes.Equal(room, otherRoom)
}

// hasNeighbors reports whether ranks, which includes the agents that center follows, has exactly its neighbors.
func (frame *frame) hasNeighbors(center world.AgentIndex, ranks []rank) bool {
	_, follows, _ := frame.getAttributes(center).Split()
	followed, rules := frame.listFollowed(follows), &frame.rules
	if len(followed) > 0 { // Otherwise the order makes no difference.
		slices.SortFunc(ranks, rank.compare)
	}
	nearbyCount, followedCount, farthest := 0, 0, rank{}
	for _, current := range ranks {
		_, isFollowed := slices.BinarySearch(followed, current.agent)
		if isFollowed {
			followedCount++
		}
		if current.squaredDistance <= rules.Radius*rules.Radius && frame.isSameRoom(center, current.agent) &&
			(rules.MaxNeighbors == 0 || nearbyCount < rules.MaxNeighbors) {
			nearbyCount++
			if current.exceeds(farthest) {
				farthest = current
			}
		} else if !isFollowed {
			return false
		}
	}
	return followedCount == len(followed) && frame.hasNeighborSet(center, nearbyCount, farthest)
}
