package openai

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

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

var jsonOptions = json.JoinOptions(
	jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true), jsontext.PreserveRawStrings(true),
)

// action is what the model decided for one step.
type action struct {
	say, remember string
	destination   *point // nil keeps the current one
}

func buildActionSchema(rules world.Rules) map[string]any {
	type schema = map[string]any
	describeObject := func(properties schema) schema {
		// Strict mode demands that every property is required and no other is allowed.
		return schema{"type": "object", "properties": properties, "required": slices.Sorted(maps.Keys(properties)), "additionalProperties": false}
	}
	position := describeObject(schema{
		"x": schema{"type": "integer", "minimum": 0, "maximum": rules.Width - 1},
		"y": schema{"type": "integer", "minimum": 0, "maximum": rules.Height - 1},
	})
	return describeObject(schema{
		"say":         schema{"type": "string"},
		"destination": schema{"anyOf": []schema{position, {"type": "null"}}},
		"remember":    schema{"type": "string"},
	})
}

// actionFields holds the members of a candidate object; each is nil if absent.
type actionFields struct {
	Say         jsontext.Value `json:"say"`
	Destination jsontext.Value `json:"destination"`
	Remember    jsontext.Value `json:"remember"`
}

// parseReply extracts and validates the action in a completion's content.
func parseReply(content string, rules world.Rules) (action, error) {
	fields, err := findAction([]byte(content))
	if err != nil {
		return action{}, err
	}
	say, sayError := parseText("say", fields.Say, maxSayBytes)
	remember, rememberError := parseText("remember", fields.Remember, maxRememberBytes)
	destination, destinationError := parseDestination(fields.Destination, rules)
	return action{say: say, remember: remember, destination: destination}, cmp.Or(sayError, rememberError, destinationError)
}

// findAction returns the first object with a key of the action that follows all
// reasoning. Prose and code fences are skipped. Reasoning ends at a </think>
// outside any object; its <think> may be absent, since some chat templates put it
// into the prompt.
func findAction(text []byte) (*actionFields, error) {
	var found *actionFields
	isReasoning := false
	for len(text) > 0 {
		size := 1
		switch {
		case bytes.HasPrefix(text, []byte("<think>")):
			isReasoning = true
		case bytes.HasPrefix(text, []byte("</think>")):
			isReasoning, found = false, nil
		case text[0] == '{':
			var candidate *actionFields
			if candidate, size = readCandidate(text); found == nil && !isReasoning {
				found = candidate
			}
		}
		text = text[size:]
	}
	if found == nil {
		return nil, errors.New(`no valid JSON object with the keys "say", "destination" and "remember"`)
	}
	return found, nil
}

// readCandidate returns the object at the beginning of text if it has a key of the action, and the number of bytes to skip.
func readCandidate(text []byte) (*actionFields, int) {
	object, err := jsontext.NewDecoder(bytes.NewBuffer(text), jsonOptions).ReadValue()
	if syntaxError, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		// Reasoning may end inside what looked like a string of the malformed object.
		skipped, _, _ := bytes.Cut(text[:syntaxError.ByteOffset], []byte("</think>"))
		return nil, max(len(skipped), 1)
	}
	var fields actionFields
	if json.Unmarshal(object, &fields, jsonOptions) != nil || len(fields.Say)+len(fields.Destination)+len(fields.Remember) == 0 {
		return nil, max(len(object), 1)
	}
	return &fields, len(object)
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
		return coordinate != nil && *coordinate >= 0 && *coordinate < float64(size) && *coordinate == float64(int64(*coordinate))
	}
	if json.Unmarshal(value, &fields, jsonOptions) != nil || !isValid(fields.X, rules.Width) || !isValid(fields.Y, rules.Height) {
		return nil, fmt.Errorf(`"destination" must be null or have an integer "x" from 0 to %d and "y" from 0 to %d`, rules.Width-1, rules.Height-1)
	}
	return &point{X: int32(*fields.X), Y: int32(*fields.Y)}, nil
}
