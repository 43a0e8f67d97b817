package model

import (
	"fmt"
	"slices"

	"github.com/go-json-experiment/json/jsontext"

	"outstep/internal/world"
)

// AttributeValues holds the members of a response, an agent or an edit. Each is valid JSON, or nil if it is omitted.
type AttributeValues struct{ Room, Follows, Counters jsontext.Value }

// ApplyTo returns the attributes of the agent id after the given values replace those of previous, which it does not
// modify. Empty attributes are nil.
func (values AttributeValues) ApplyTo(
	previous *world.NamedAttributes, id string, counterNames []string,
) (_ *world.NamedAttributes, err error) {
	if values.Room == nil && values.Follows == nil && values.Counters == nil {
		return previous, nil
	}
	var next world.NamedAttributes
	if previous != nil {
		next = *previous
	}
	if values.Room != nil {
		next.Room, err = parseRoom(values.Room)
	}
	if err == nil && values.Follows != nil {
		next.Follows, err = parseFollows(values.Follows, id)
	}
	if err == nil && values.Counters != nil {
		next.Counters, err = parseCounters(values.Counters, counterNames)
	}
	if err != nil || len(next.Room)+len(next.Follows)+len(next.Counters) == 0 {
		return nil, err
	}
	return &next, nil
}

func parseRoom(value jsontext.Value) (string, error) {
	if isNullOrAbsent(value) {
		return "", nil
	}
	room, err := parseString(value, world.MaxRoomBytes)
	if err != nil {
		return "", fmt.Errorf("room: %w", err)
	}
	return room, nil
}

// parseString decodes a JSON string. maxBytes applies to the decoded text.
func parseString(value jsontext.Value, maxBytes int) (string, error) {
	text, err := jsontext.AppendUnquote(nil, value)
	if err != nil {
		return "", fmt.Errorf("expected a string of valid Unicode, got %.200s", []byte(value))
	}
	if len(text) > maxBytes {
		return "", fmt.Errorf("size of %d bytes exceeds the limit of %d bytes", len(text), maxBytes)
	}
	return string(text), nil
}

func parseFollows(list jsontext.Value, followerID string) (ids []string, err error) {
	err = visitElements("follows", list, func(element jsontext.Value) error {
		id, err := parseString(element, world.MaxIDBytes)
		switch index, isListed := slices.BinarySearch(ids, id); {
		case err != nil || isListed:
		case id == followerID:
			err = fmt.Errorf("agent %q cannot follow itself", id)
		case len(ids) == world.MaxFollowCount:
			err = fmt.Errorf("exceeds the limit of %d ids", world.MaxFollowCount)
		default:
			ids = slices.Insert(ids, index, id)
		}
		return err
	})
	return ids, err
}

func parseCounters(object jsontext.Value, counterNames []string) (world.Counters, error) {
	if isNullOrAbsent(object) {
		return nil, nil
	}
	amounts, hasFailed := map[string]int64{}, false
	err := visitMembers(object, func(name string, value jsontext.Value) error {
		if hasFailed { // Formatting an error for each of millions of keys would be slow.
			return nil
		}
		err := addCounter(amounts, counterNames, name, value)
		hasFailed = err != nil
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("counters: %w", err)
	}
	return world.EncodeCounters(amounts), nil
}

// findZeroCounters takes an object that parseCounters accepts.
func findZeroCounters(object jsontext.Value, counterNames []string) (zeroCounters world.CounterSet) {
	if isNullOrAbsent(object) {
		return 0
	}
	_ = visitMembers(object, func(name string, value jsontext.Value) error {
		if amount, _ := ParseCoordinate(value); amount == 0 {
			zeroCounters |= 1 << slices.Index(counterNames, name)
		}
		return nil
	})
	return zeroCounters
}

func addCounter(amounts map[string]int64, counterNames []string, name string, value jsontext.Value) error {
	amount, err := ParseCoordinate(value)
	switch _, isDuplicate := amounts[name]; {
	case len(counterNames) == 0:
		return fmt.Errorf("%.64q needs lookahead and counter_names in the scenario", name)
	case !slices.Contains(counterNames, name):
		return fmt.Errorf("%.64q is not in the scenario's counter_names", name)
	case isDuplicate:
		return fmt.Errorf("duplicate key %q", name)
	case err != nil || amount < -world.MaxCounterMagnitude || amount > world.MaxCounterMagnitude:
		return fmt.Errorf("%q must be an integer of magnitude at most %d, got %.64s",
			name, int64(world.MaxCounterMagnitude), []byte(value))
	}
	amounts[name] = amount
	return nil
}

// visitElements calls visit for each element of the list under key, up to the first error. Null is an empty list.
func visitElements(key string, list jsontext.Value, visit func(element jsontext.Value) error) error {
	if isNullOrAbsent(list) {
		return nil
	}
	decoder := getDecoder(list)
	defer decoders.Put(decoder)
	if opening, err := decoder.ReadToken(); err != nil || opening.Kind() != '[' {
		return fmt.Errorf("%s: expected a list, got %.200s", key, []byte(list))
	}
	for index := 0; decoder.PeekKind() != ']'; index++ {
		element, err := decoder.ReadValue()
		if err != nil {
			return describeSyntaxError(err)
		}
		if err := visit(element); err != nil {
			return fmt.Errorf("%s[%d]: %w", key, index, err)
		}
	}
	return nil
}
