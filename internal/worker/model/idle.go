package model

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"

	"github.com/go-json-experiment/json/jsontext"

	"outstep/internal/world"
)

var idleKeys = []string{"steps", "path", "wake"}

// parseIdlePeriod reads the idle object, which is valid JSON, of the response that puts an agent at position in step.
func parseIdlePeriod(
	object jsontext.Value, rules world.Rules, step world.Step, position world.Position,
) (world.IdlePeriod, error) {
	var steps, path, wake jsontext.Value
	keys := keySet{allowed: idleKeys}
	err := visitMembers(object, func(name string, value jsontext.Value) error {
		switch name {
		case "steps":
			steps = value
		case "path":
			path = value
		case "wake":
			wake = value
		}
		_, err := keys.addKey(name, value)
		return err
	})
	if err != nil {
		return world.IdlePeriod{}, fmt.Errorf("idle: %w", err)
	}
	stepCount, err := parseIdleStepCount(steps)
	if err != nil {
		return world.IdlePeriod{}, err
	}
	period := world.IdlePeriod{SourceStep: step, LastStep: step + stepCount}
	period.Wake, err = parseWake(wake)
	if err == nil && !isNullOrAbsent(path) {
		period.Path, err = parsePath(path, rules, position, &period)
	}
	return period, err
}

func parseIdleStepCount(value jsontext.Value) (world.Step, error) {
	if value == nil {
		return 0, errors.New("idle.steps: required key is missing")
	}
	count, err := ParseCoordinate(value)
	if err != nil || count < 1 || count > world.MaxIdleSteps {
		return 0, fmt.Errorf("idle.steps: expected an integer from 1 to %d, got %s", world.MaxIdleSteps, []byte(value))
	}
	return world.Step(count), nil
}

func parseWake(value jsontext.Value) (world.Wake, error) {
	if isNullOrAbsent(value) {
		return world.WakeOnChange, nil
	}
	mode, _ := jsontext.AppendUnquote(nil, value) // Another type matches no case.
	switch string(mode) {
	case "change":
		return world.WakeOnChange, nil
	case "never":
		return world.WakeNever, nil
	case "message":
		return world.WakeOnMessage, nil
	}
	return 0, fmt.Errorf(`idle.wake: expected "change", "message" or "never", got %s`, []byte(value))
}

// parsePath reads at most one entry for each step of period, however long the list is.
func parsePath(
	list jsontext.Value, rules world.Rules, position world.Position, period *world.IdlePeriod,
) (path world.Path, err error) {
	stepCount := period.LastStep - period.SourceStep
	travelRules := rules
	travelRules.MaxSpeed = math.MaxInt64
	decoder := getDecoder(list)
	defer decoders.Put(decoder)
	if opening, err := decoder.ReadToken(); err != nil || opening.Kind() != '[' {
		return nil, fmt.Errorf("idle.path: expected a list of [x, y] pairs, got %s", []byte(list))
	}
	for index := world.Step(0); decoder.PeekKind() != ']'; index++ {
		if index == stepCount {
			return nil, fmt.Errorf("idle.path: has more entries than idle.steps, which is %d", stepCount)
		}
		entry, err := decoder.ReadValue()
		if err != nil {
			return nil, describeSyntaxError(err)
		}
		next, err := parseMove(entry, travelRules, position)
		if err == nil && !rules.AllowsTravel(period, index+1) {
			err = checkPathSpeed(rules, position, next)
		}
		if err != nil {
			return nil, fmt.Errorf("idle.path[%d]: %w", index, err)
		}
		path, position = path.AppendMove(position, next), next
	}
	return path, nil
}

// checkPathSpeed checks a move to which max_speed applies. Its error says when a faster move is legal.
func checkPathSpeed(rules world.Rules, from, to world.Position) error {
	if _, err := validateMove(rules, from, int64(to.X), int64(to.Y)); err != nil {
		return fmt.Errorf(`%w; a faster move needs lookahead in the scenario, wake "never", `+
			"and a path index of at least lookahead - 2", err)
	}
	return nil
}

// parseMove reads an entry of a path. It is valid JSON, in which a number ends at the next comma or bracket.
func parseMove(entry jsontext.Value, rules world.Rules, from world.Position) (world.Position, error) {
	var xValue, yValue jsontext.Value
	if entry.Kind() == '[' && bytes.Count(entry, []byte(",")) == 1 {
		xValue, yValue, _ = bytes.Cut(entry[1:len(entry)-1], []byte(","))
	}
	if xValue.Kind() != '0' || yValue.Kind() != '0' {
		return from, fmt.Errorf("expected a pair of integers [x, y], got %s", []byte(entry))
	}
	x, xError := ParseCoordinate(bytes.Trim(xValue, jsonWhitespace))
	y, yError := ParseCoordinate(bytes.Trim(yValue, jsonWhitespace))
	if err := cmp.Or(xError, yError); err != nil {
		return from, err
	}
	return validateMove(rules, from, x, y)
}
