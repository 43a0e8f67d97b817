package openai

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"outstep/internal/world"
)

// Inclusive limits of a reply's texts, as encoded JSON strings. With
// maxMemoryCount they keep public and private well within their limits.
const (
	maxSayBytes      = 4 << 10
	maxRememberBytes = 1 << 10
)

// replyFormat holds the settings that determine which actions are valid.
type replyFormat struct {
	rules           world.Rules
	maxIdleSteps    world.Step
	maxMessageCount int
	revision        int32
	allowsProse     bool
}

func (format replyFormat) allowsIdleSteps() bool { return format.maxIdleSteps > 0 }

func (format replyFormat) hasKey(key string) bool {
	return key == "say" || key == "destination" || key == "remember" || key == "wait" && format.allowsIdleSteps() ||
		key == "send" && format.maxMessageCount > 0
}

func (format replyFormat) describeKeys() string {
	var keys []string
	for _, key := range []string{"say", "destination", "remember", "wait", "send"} {
		if format.hasKey(key) {
			keys = append(keys, strconv.Quote(key))
		}
	}
	return strings.Join(keys[:len(keys)-1], ", ") + " and " + keys[len(keys)-1]
}

// action is what the model decided for one step.
type action struct {
	say, remember string
	destination   *point // nil keeps the current one
	waitStepCount world.Step
	send          []sentMessage
}

// parseAction uses every member of a JSON object, or fails: a key that it ignored could be a misspelled decision.
func parseAction(object []byte, format replyFormat) (action, error) {
	var members map[string]jsontext.Value
	if json.Unmarshal(object, &members, strictOptions) != nil {
		return action{}, errors.New("the object has a duplicate key")
	}
	if len(members) == 0 {
		return action{}, errors.New("the object is empty; expected the keys " + format.describeKeys())
	}
	for _, key := range slices.Sorted(maps.Keys(members)) {
		if !format.hasKey(key) {
			return action{}, fmt.Errorf("unknown key %.64q; expected only %s", key, format.describeKeys())
		}
	}
	say, sayError := parseText("say", members["say"], maxSayBytes)
	remember, rememberError := parseText("remember", members["remember"], maxRememberBytes)
	destination, destinationError := parseDestination(members["destination"], format.rules)
	waitStepCount, waitError := parseWait(members["wait"])
	send, sendError := parseSend(members["send"], format.maxMessageCount)
	err := cmp.Or(sayError, rememberError, destinationError, waitError, sendError)
	return action{say, remember, destination, waitStepCount, send}, err
}

func parseText(name string, value jsontext.Value, maxBytes int) (text string, err error) {
	if value != nil && json.Unmarshal(value, &text, jsonOptions) != nil {
		return "", fmt.Errorf("%q must be a string", name)
	}
	// Unmarshal has replaced invalid UTF-8, so AppendQuote cannot fail.
	if encoded, _ := jsontext.AppendQuote(nil, text); len(encoded) > maxBytes {
		return "", fmt.Errorf("%q has %d bytes; the limit is %d", name, len(encoded), maxBytes)
	}
	return text, nil
}

func parseDestination(value jsontext.Value, rules world.Rules) (*point, error) {
	if value == nil || value.Kind() == 'n' {
		return nil, nil
	}
	var fields struct {
		X *float64 `json:"x"`
		Y *float64 `json:"y"`
	}
	isValid := func(coordinate *float64, size int64) bool {
		return coordinate != nil && *coordinate >= 0 && *coordinate < float64(size) &&
			*coordinate == math.Trunc(*coordinate)
	}
	if json.Unmarshal(value, &fields, strictOptions) != nil ||
		!isValid(fields.X, rules.Width) || !isValid(fields.Y, rules.Height) {
		return nil, fmt.Errorf(`"destination" must be null or have only `+
			`an integer "x" from 0 to %d and "y" from 0 to %d`,
			rules.Width-1, rules.Height-1)
	}
	return &point{X: int32(*fields.X), Y: int32(*fields.Y)}, nil
}
