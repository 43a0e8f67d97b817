package openai

import (
	"errors"
	"fmt"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"outstep/internal/world"
)

// sendInstructions is appended to replyInstructions if max_messages is positive. It takes that and the delay.
const sendInstructions = "\n" + `"send": a list of at most %d private messages {"to": the exact id of an agent, ` +
	`"text": your message}, or [] for none. They reach any distance, after %d steps.`

// sendSchema uses only basic keywords, for servers with little schema support. parseSend limits the length.
const sendSchema = `, "send": {"type": "array", "items": {
	"type": "object", "properties": {"to": {"type": "string"}, "text": {"type": "string"}},
	"required": ["to", "text"], "additionalProperties": false
}}`

// sentMessage is an entry of the send key of the model protocol.
type sentMessage struct {
	To   string `json:"to"`
	Body string `json:"body"`
}

func parseSend(value jsontext.Value, maxMessageCount int) (messages []sentMessage, err error) {
	var entries []struct {
		To   string         `json:"to"`
		Text jsontext.Value `json:"text"`
	}
	if value != nil && json.Unmarshal(value, &entries, strictOptions) != nil {
		return nil, errors.New(`"send" must be a list of objects with only the strings "to" and "text"`)
	}
	if len(entries) > maxMessageCount {
		return nil, fmt.Errorf(`"send" has %d messages; the limit is %d`, len(entries), maxMessageCount)
	}
	for _, entry := range entries {
		switch text, err := parseText("text", entry.Text, world.MaxMessageBodyBytes); {
		case err != nil:
			return nil, err
		case text == "": // As in "say", an empty text stands for none.
		case entry.To == "" || len(entry.To) > world.MaxIDBytes:
			return nil, errors.New(`a message in "send" must have the id of one recipient in "to"`)
		default:
			messages = append(messages, sentMessage{entry.To, text})
		}
	}
	return messages, nil
}

// BuildBounceMessage returns the notice that replaces a message to an id that no agent has.
func BuildBounceMessage(senderID, unknownID string) world.NamedMessage {
	return world.NamedMessage{To: senderID, Body: world.BuildBounceBody(unknownID)}
}

type promptMessage struct {
	From freeText
	Step world.Step
	Body any
}

func newPromptInbox(inbox []world.InboxMessage) []promptMessage {
	messages := make([]promptMessage, len(inbox))
	for index, message := range inbox {
		messages[index] = promptMessage{freeText(message.From), message.Step, decodeBody(message.Body)}
	}
	return messages
}

func decodeBody(encoded []byte) any {
	body := decodeValue(encoded)
	if text, isText := body.(string); isText {
		return freeText(text)
	}
	return body
}

// decodeCounters includes the names whose amount is 0, so that a template can always print them.
func (adapter *Adapter) decodeCounters(counters world.Counters) map[string]any {
	if len(adapter.spec.GetCounterNames()) == 0 {
		return nil
	}
	amounts := decodeObject(counters.AppendJSON(nil))
	for _, name := range adapter.spec.GetCounterNames() {
		if amounts[name] == nil {
			amounts[name] = 0
		}
	}
	return amounts
}

// addEffects leaves the fields of data that the run does not use at their zero values, which json omits.
func (adapter *Adapter) addEffects(data *promptData, request *world.Request) {
	var attributes world.NamedAttributes
	if request.Agent.Attributes != nil {
		attributes = *request.Agent.Attributes
	}
	data.Agent.Room, data.Agent.Counters = freeText(attributes.Room), adapter.decodeCounters(attributes.Counters)
	for _, id := range attributes.Follows {
		data.Agent.Follows = append(data.Agent.Follows, freeText(id))
	}
	if adapter.rules.Lookahead > 0 {
		data.Inbox, data.Totals = newPromptInbox(request.Inbox), adapter.decodeCounters(request.Totals)
	}
}
