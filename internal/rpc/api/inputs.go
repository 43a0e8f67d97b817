package api

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strconv"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"

	"outstep/internal/world"
)

// MaxInputBytes bounds the text of one input, which may have whitespace and escapes.
const MaxInputBytes = 1 << 20

// NoStep is the step of a parsed input that names none.
const NoStep world.Step = -1

// AcceptedInput is the response of POST /v1/runs/{run}/inputs.
type AcceptedInput struct {
	Step world.Step `json:"step"`
}

// ParseInput reads an object with any of the keys agent, step and body. The result does not alias text.
// A step above world.MaxStep becomes the one after that.
func ParseInput(text []byte) (input world.ExternalInput, err error) {
	if !utf8.Valid(text) {
		return input, errors.New("the input is not valid UTF-8")
	}
	input.Step = NoStep
	decoder := jsontext.NewDecoder(bytes.NewBuffer(text),
		jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true)) // A body is kept as it is.
	if token, _ := decoder.ReadToken(); token.Kind() != '{' {
		return input, errors.New(`expected an object such as {"agent":"ada","step":5,"body":"Hello"}`)
	}
	for seenNames := map[string]bool{}; err == nil && decoder.PeekKind() != '}'; {
		err = readInputMember(decoder, &input, seenNames)
	}
	if err != nil {
		return input, err
	}
	_, _ = decoder.ReadToken() // It has been peeked.
	if _, err := decoder.ReadToken(); !errors.Is(err, io.EOF) {
		return input, errors.New("further text follows the input's object")
	}
	return input, nil
}

func readInputMember(decoder *jsontext.Decoder, input *world.ExternalInput, seenNames map[string]bool) error {
	token, err := decoder.ReadToken()
	if err != nil {
		return fmt.Errorf("invalid JSON: %w", err)
	}
	name := token.String()
	value, err := decoder.ReadValue()
	switch {
	case err != nil:
		return fmt.Errorf("invalid JSON: %w", err)
	case name != "agent" && name != "step" && name != "body":
		return fmt.Errorf("unknown key %.64q; an input has agent, step and body", name)
	case seenNames[name]:
		return fmt.Errorf("key %q is repeated", name)
	}
	seenNames[name] = true
	switch {
	case value.Kind() == 'n':
	case name == "body":
		input.Body, err = ParseInputBody(value)
	case name == "agent":
		id, err := jsontext.AppendUnquote(nil, value)
		if input.Agent = string(id); err != nil || len(id) == 0 || len(id) > world.MaxIDBytes {
			return fmt.Errorf("agent must be an id of 1 to %d bytes, or null for all, got %.140s",
				world.MaxIDBytes, value)
		}
	default:
		digits := []byte(value)
		if whole, fraction, _ := bytes.Cut(value, []byte(".")); len(bytes.Trim(fraction, "0")) == 0 {
			digits = whole // Data frames write 5 as 5.0.
		}
		step, err := strconv.ParseUint(string(digits), 10, 64)
		if input.Step = world.Step(min(step, world.MaxStep+1)); err != nil {
			return fmt.Errorf("step must be an integer that is not negative, got %.64s", value)
		}
	}
	return err
}

// ParseInputBody returns a compact copy of one JSON value, or nil for null.
func ParseInputBody(text []byte) ([]byte, error) {
	switch body, err := world.CompactValue(bytes.Clone(text)); {
	case err != nil:
		return nil, fmt.Errorf("body is not valid JSON: %w", err)
	case len(body) > world.MaxInputBodyBytes:
		return nil, fmt.Errorf("body has %d bytes; the limit is %d", len(body), world.MaxInputBodyBytes)
	case string(body) == "null":
		return nil, nil
	default:
		return body, nil
	}
}
