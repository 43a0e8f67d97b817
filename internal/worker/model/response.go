package model

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"

	"outstep/internal/world"
)

// Inclusive limits of the usage object. They keep a run's totals finite.
const (
	maxUsageCount     = 64
	maxUsageNameBytes = 128
	maxUsageAmount    = 1e18
)

const jsonWhitespace = " \t\r\n"

// Opaque values may hold duplicate keys and escapes of lone surrogates.
var decoderOptions = []jsontext.Options{jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true)}

var decoders = sync.Pool{New: func() any { return new(jsontext.Decoder) }}

// getDecoder returns a decoder of text, which the caller returns to decoders.
func getDecoder(text []byte) *jsontext.Decoder {
	decoder := decoders.Get().(*jsontext.Decoder)
	decoder.Reset(bytes.NewBuffer(text), decoderOptions...)
	return decoder
}

// ParseResponse validates a response body of the model protocol. It does not use request.Neighbors.
// The result shares no memory with body. After an error, only Result.Usage is meaningful.
func ParseResponse(body []byte, rules world.Rules, request *world.Request, counterNames ...string) (Result, error) {
	previous := &request.Agent
	parser := responseParser{
		result: Result{Public: previous.Public, Private: previous.Private},
		x:      int64(previous.Position.X), y: int64(previous.Position.Y),
		keys: keySet{allowed: responseKeys},
	}
	if rules.HasBirths {
		parser.keys.allowed = responseKeysWithBirths
	}
	err := visitMembers(body, parser.parseMember)
	result := parser.result
	if err != nil {
		return result, err
	}
	if !utf8.Valid(body) {
		return result, errors.New("malformed JSON: response is not valid UTF-8")
	}
	result.Position, err = validateMove(rules, previous.Position, parser.x, parser.y)
	if err == nil && !isNullOrAbsent(parser.idle) {
		result.Idle, err = parseIdlePeriod(parser.idle, rules, request.Step, result.Position)
	}
	if err == nil {
		result.Attributes, err = parser.attributes.ApplyTo(previous.Attributes, previous.ID, counterNames)
	}
	if err == nil {
		result.ZeroCounters = findZeroCounters(parser.attributes.Counters, counterNames)
		result.Send, err = parseSend(parser.send, rules)
	}
	if err == nil && rules.HasBirths {
		err = parser.parseBirths(&result, rules, request, counterNames)
	}
	return result, err
}

// validateMove returns the position (x, y) if an agent can reach it in one step.
func validateMove(rules world.Rules, from world.Position, x, y int64) (world.Position, error) {
	if !rules.Contains(x, y) {
		return from, fmt.Errorf("position (%d, %d) is outside the world of width %d and height %d",
			x, y, rules.Width, rules.Height)
	}
	to := world.Position{X: int32(x), Y: int32(y)}
	if !rules.Metric.IsWithin(from, to, rules.MaxSpeed) {
		metricName := "euclidean"
		if rules.Metric == world.Chebyshev {
			metricName = "chebyshev"
		}
		return from, fmt.Errorf("move from (%d, %d) to (%d, %d) exceeds max_speed %d with metric %s",
			from.X, from.Y, x, y, rules.MaxSpeed, metricName)
	}
	return to, nil
}

func isNullOrAbsent(value jsontext.Value) bool { return value == nil || value.Kind() == 'n' }

// keySet checks the keys of one object.
type keySet struct {
	allowed   []string
	seenBits  uint
	hasFailed bool
}

// addKey reports whether name is allowed and new. Of the other keys, only the first
// yields an error, so that an object with millions of them is refused quickly.
func (keys *keySet) addKey(name string, value jsontext.Value) (isAdded bool, err error) {
	index := slices.Index(keys.allowed, name)
	switch {
	case index >= 0 && keys.seenBits&(1<<index) == 0:
		keys.seenBits |= 1 << index
		return true, nil
	case keys.hasFailed:
	case index < 0 && len(keys.allowed) == len(responseKeys) && slices.Contains(responseKeysWithBirths, name):
		err = fmt.Errorf("the response has %q, which needs max_agents in the scenario", name)
	case index < 0:
		err = fmt.Errorf("unknown key %q in the response, with value %s", name, []byte(value))
	default:
		err = fmt.Errorf("duplicate key %q in the response", name)
	}
	keys.hasFailed = true
	return false, err
}

// visitMembers calls visit for each member of a JSON object, even after visit has failed.
// Each value is a slice of object. It returns a syntax error, or else the first error of visit.
func visitMembers(object []byte, visit func(name string, value jsontext.Value) error) error {
	decoder := getDecoder(object)
	defer decoders.Put(decoder)
	opening, err := decoder.ReadToken()
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	if err != nil {
		return describeSyntaxError(err)
	}
	if opening.Kind() != '{' {
		return errors.New("expected a JSON object")
	}
	var visitError error
	for decoder.PeekKind() != '}' {
		token, err := decoder.ReadToken()
		if err != nil {
			return describeSyntaxError(err)
		}
		name := token.String()
		value, err := decoder.ReadValue()
		if err != nil {
			return describeSyntaxError(err)
		}
		end := int(decoder.InputOffset())
		visitError = cmp.Or(visitError, visit(name, object[end-len(value):end]))
	}
	if _, err := decoder.ReadToken(); err != nil {
		return describeSyntaxError(err)
	}
	if end := decoder.InputOffset(); len(bytes.TrimLeft(object[end:], jsonWhitespace)) > 0 {
		return fmt.Errorf("malformed JSON: text follows the object that ends at offset %d", end)
	}
	return visitError
}

func describeSyntaxError(err error) error {
	if syntaxError, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		return fmt.Errorf("malformed JSON at offset %d: %w", syntaxError.ByteOffset, syntaxError.Err)
	}
	return fmt.Errorf("malformed JSON: %w", err)
}

type responseParser struct {
	result Result
	x, y   int64
	// idle is parsed last, because its path starts at x and y.
	idle                jsontext.Value
	send, spawn, remove jsontext.Value
	attributes          AttributeValues
	keys                keySet
}

var responseKeys = []string{
	"x", "y", "public", "private", "output", "usage", "idle", "room", "follows", "counters", "send",
}

func (parser *responseParser) parseMember(name string, value jsontext.Value) error {
	isAdded, err := parser.keys.addKey(name, value)
	if !isAdded {
		return err
	}
	switch name {
	case "x":
		parser.x, err = ParseCoordinate(value)
	case "y":
		parser.y, err = ParseCoordinate(value)
	case "public":
		parser.result.Public, err = copyValue(value, world.MaxPublicBytes)
	case "private":
		parser.result.Private, err = copyValue(value, world.MaxPrivateBytes)
	case "output":
		if value.Kind() != 'n' {
			parser.result.Output, err = copyValue(value, world.MaxOutputBytes)
		}
	case "idle":
		parser.idle = value
	case "room":
		parser.attributes.Room = value
	case "follows":
		parser.attributes.Follows = value
	case "counters":
		parser.attributes.Counters = value
	case "send":
		parser.send = value
	case "spawn":
		parser.spawn = value
	case "remove":
		parser.remove = value
	case "usage":
		if value.Kind() != 'n' {
			err = visitMembers(value, parser.parseUsageMember)
		}
	}
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}

func (parser *responseParser) parseUsageMember(name string, value jsontext.Value) error {
	if len(name) > maxUsageNameBytes || len(parser.result.Usage) == maxUsageCount {
		return fmt.Errorf("expected at most %d names of at most %d bytes", maxUsageCount, maxUsageNameBytes)
	}
	amount, err := strconv.ParseFloat(string(value), 64)
	if err != nil || math.Abs(amount) > maxUsageAmount {
		return fmt.Errorf("%q must be a number of magnitude at most %g, got %s", name, maxUsageAmount, []byte(value))
	}
	parser.result.Usage = append(parser.result.Usage, world.Usage{Name: name, Amount: amount})
	return nil
}

// copyValue returns a compact copy of value, whose syntax has been validated.
func copyValue(value []byte, maxBytes int) (compact []byte, err error) {
	compact = slices.Clone(value)
	containsByte := func(character byte) bool { return bytes.IndexByte(value, character) >= 0 }
	if slices.ContainsFunc([]byte(jsonWhitespace), containsByte) || !utf8.Valid(value) {
		compact, err = world.CompactValue(compact)
	}
	if err == nil && len(compact) > maxBytes {
		err = fmt.Errorf("size of %d bytes exceeds the limit of %d bytes", len(compact), maxBytes)
	}
	return compact, err
}

// ParseCoordinate returns the integer that a valid JSON value denotes. It works on the
// decimal digits, because a float64 would round 200.00000000000000001 to 200.
func ParseCoordinate(value jsontext.Value) (int64, error) {
	if integer, err := strconv.ParseInt(string(value), 10, 64); err == nil {
		return integer, nil
	}
	if value.Kind() != '0' {
		return 0, fmt.Errorf("expected an integer, got %s", []byte(value))
	}
	mantissa, exponentText, _ := strings.Cut(strings.ToLower(string(value)), "e")
	whole, fraction, _ := strings.Cut(mantissa, ".")
	digits := strings.TrimRight(whole+fraction, "0")
	if digits == "" || digits == "-" {
		return 0, nil
	}
	// ParseInt returns 0 for an absent exponent and saturates on overflow.
	exponent, _ := strconv.ParseInt(exponentText, 10, 32)
	zeroCount := exponent + int64(len(whole)-len(digits))
	if zeroCount < 0 {
		return 0, fmt.Errorf("expected an integer, got %s", []byte(value))
	}
	const overflowingZeroCount = 19
	integer, err := strconv.ParseInt(digits+strings.Repeat("0", int(min(zeroCount, overflowingZeroCount))), 10, 64)
	if err != nil {
		return 0, fmt.Errorf("coordinate is outside the world: %s", []byte(value))
	}
	return integer, nil
}
