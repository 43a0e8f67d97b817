package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"outstep/internal/rpc/api"
	"outstep/internal/world"
)

func convertMessage(message *api.Message) world.InboxMessage {
	return world.InboxMessage{From: message.From, Step: message.Step, Body: []byte(message.BodyJSON)}
}

// GetInbox returns the inbox of the agent's request for step.
func (client *Client) GetInbox(
	ctx context.Context, run api.RunReference, agentID string, step world.Step,
) (messages []world.InboxMessage, err error) {
	path := buildRunPath(run, fmt.Sprintf("/agents/%s/inbox/%d", url.PathEscape(agentID), step))
	inbox, err := requestJSON[api.Inbox](ctx, client, request{path: path})
	if err != nil {
		return nil, err
	}
	for index := range inbox.Messages {
		messages = append(messages, convertMessage(&inbox.Messages[index]))
	}
	return messages, nil
}

// GetTotals returns the sums of the counters in the states of each step from firstStep to lastStep, inclusive.
// The range has at most api.MaxTotalsStepCount steps, and may begin before a fork's first step.
func (client *Client) GetTotals(
	ctx context.Context, run api.RunReference, firstStep, lastStep world.Step,
) (totals []world.Counters, err error) {
	path := buildRunPath(run, "/totals", "first_step", firstStep, "last_step", lastStep)
	list, err := requestJSON[api.TotalsList](ctx, client, request{path: path})
	if err != nil {
		return nil, err
	}
	for _, amounts := range list.Totals {
		totals = append(totals, world.EncodeCounters(amounts))
	}
	return totals, nil
}

// ScanUndeliveredMessages calls visit exactly once for each message that was sent by step and that no call up to
// step has received, by recipient and then in the order of an inbox.
func (client *Client) ScanUndeliveredMessages(
	ctx context.Context, run api.RunReference, step world.Step,
	visit func(recipientID string, message world.InboxMessage) error,
) error {
	scan := &request{path: buildRunPath(run, fmt.Sprintf("/undelivered/%d", step))}
	visitedCount, history := 0, getHistoryGuard(ctx)
	scan.readBody = func(body io.Reader) error {
		if err := history.checkResponse(scan.responseHeader); err != nil {
			return err
		}
		for decoder, index := jsontext.NewDecoder(body), 0; ; index++ {
			var message api.Message
			if err := json.UnmarshalDecode(decoder, &message); errors.Is(err, io.EOF) {
				return nil
			} else if err != nil {
				return err
			}
			if index < visitedCount { // An earlier attempt has visited it.
				continue
			}
			visitedCount, scan.hasAdvanced = visitedCount+1, true
			if err := visit(message.To, convertMessage(&message)); err != nil {
				return permanentError{err}
			}
		}
	}
	return client.sendRequest(ctx, scan)
}
