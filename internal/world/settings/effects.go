package settings

import (
	"cmp"
	"fmt"
	"slices"
	"unicode/utf8"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// Inclusive limits of param_changes, which is part of each catalog entry and of each worker's copy of the spec.
const (
	maxParamChangeCount = 10_000
	maxParamChangeBytes = 1 << 20
)

// validateEffects checks the settings of remote effects and interventions.
func validateEffects(spec *pb.RunSpec) error {
	return cmp.Or(
		CheckRange("lookahead", spec.GetLookahead(), 0, world.MaxSkew),
		CheckRange("message_delay", spec.GetMessageDelay(), 0, max(0, spec.GetLookahead()-1)),
		CheckRange("earlier_totals", len(spec.GetEarlierTotals()), 0, world.MaxSkew-1),
		validateCounterNames(spec),
		validateParamChanges(spec.GetParamChanges()),
	)
}

func validateCounterNames(spec *pb.RunSpec) error {
	const key = "counter_names"
	names := spec.GetCounterNames()
	if len(names) > 0 && spec.GetLookahead() == 0 {
		return NewKeyError(key, "needs lookahead")
	}
	if len(names) > world.MaxCounterCount {
		return NewKeyError(key, "has %d names; the limit is %d", len(names), world.MaxCounterCount)
	}
	for index, name := range names {
		switch {
		case name == "" || len(name) > world.MaxCounterNameBytes || !utf8.ValidString(name):
			return NewKeyError(key, "name %.80q must be 1 to %d bytes of UTF-8", name, world.MaxCounterNameBytes)
		case slices.Contains(names[:index], name):
			return NewKeyError(key, "lists %q twice", name)
		}
	}
	if !slices.IsSorted(names) {
		return NewKeyError(key, "must be in bytewise order")
	}
	return nil
}

func validateParamChanges(changes []*pb.ParamChange) error {
	const key = "param_changes"
	if len(changes) > maxParamChangeCount {
		return NewKeyError(key, "has %d entries; the limit is %d", len(changes), maxParamChangeCount)
	}
	previousStep, totalBytes := int32(0), 0
	for index, change := range changes {
		if step := change.GetStep(); step <= previousStep || step > world.MaxStep {
			return NewKeyError(key, "steps must strictly ascend from 1, so entry %d needs a step from %d to %d, got %d",
				index+1, previousStep+1, world.MaxStep, step)
		}
		if err := validateParams(change.GetParams()); err != nil {
			return NewKeyError(key, "entry %d: %w", index+1, err)
		}
		previousStep, totalBytes = change.GetStep(), totalBytes+len(change.GetParams())
	}
	if totalBytes > maxParamChangeBytes {
		return NewKeyError(key, "has %d bytes of params; the limit is %d", totalBytes, maxParamChangeBytes)
	}
	return nil
}

// CheckCounterNames returns an error unless spec declares each of the counters.
func CheckCounterNames(spec *pb.RunSpec, counters world.Counters) error {
	for name := range counters.All() {
		if !slices.Contains(spec.GetCounterNames(), string(name)) {
			return fmt.Errorf("counter %.64q needs lookahead and an entry in counter_names", name)
		}
	}
	return nil
}
