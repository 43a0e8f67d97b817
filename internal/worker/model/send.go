package model

import (
	"errors"
	"fmt"

	"github.com/go-json-experiment/json/jsontext"

	"outstep/internal/world"
)

var messageKeys = []string{"to", "body"}

// parseSend reads the messages of a response. It does not check that their recipients exist.
func parseSend(list jsontext.Value, rules world.Rules) (messages []world.NamedMessage, err error) {
	err = visitElements("send", list, func(element jsontext.Value) error {
		if rules.Lookahead == 0 {
			return errors.New("a message needs lookahead in the scenario")
		}
		if len(messages) == world.MaxSendCount {
			return fmt.Errorf("exceeds the limit of %d messages", world.MaxSendCount)
		}
		message, err := parseMessage(element)
		messages = append(messages, message)
		return err
	})
	return messages, err
}

func parseMessage(object jsontext.Value) (world.NamedMessage, error) {
	message, keys := world.NamedMessage{Body: []byte("null")}, keySet{allowed: messageKeys}
	err := visitMembers(object, func(name string, value jsontext.Value) error {
		isAdded, err := keys.addKey(name, value)
		switch {
		case !isAdded:
			return err
		case name == "to":
			message.To, err = parseString(value, world.MaxIDBytes)
		default:
			message.Body, err = copyValue(value, world.MaxMessageBodyBytes)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		return nil
	})
	if err == nil && message.To == "" {
		err = errors.New("to: the id of an agent is required")
	}
	return message, err
}
