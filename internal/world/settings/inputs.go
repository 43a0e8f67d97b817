package settings

import (
	"bytes"
	"cmp"
	"fmt"
	"time"
	"unicode/utf8"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// ValidateInputContent checks that the input's agent and body can be copied into a list and a request.
func ValidateInputContent(input *pb.ExternalInput) error {
	if input == nil || len(input.GetAgent()) > world.MaxIDBytes || !utf8.ValidString(input.GetAgent()) {
		return fmt.Errorf("the input is missing, or its agent %.140q is not a valid id", input.GetAgent())
	}
	if body := input.GetBody(); len(body) > 0 {
		compact, err := world.CompactValue(bytes.Clone(body))
		if err != nil || len(compact) < len(body) || len(body) > world.MaxInputBodyBytes {
			return fmt.Errorf("the body %.64q is not compact JSON of at most %d bytes", body, world.MaxInputBodyBytes)
		}
	}
	return nil
}

// ValidateListedInput checks an input with which a run begins. Those that a fork carries each name their agent.
func ValidateListedInput(spec *pb.RunSpec, input *pb.ExternalInput) error {
	lowestStep := int32(1)
	if input.GetAgent() == "" {
		lowestStep = spec.GetFirstStep() + 1
	}
	return cmp.Or(ValidateInputContent(input), CheckRange("step", input.GetStep(), lowestStep, world.MaxStep))
}

// maxStepDuration keeps every deadline far from an overflow.
const maxStepDuration = 365 * 24 * time.Hour

func validateStepLimits(spec *pb.RunSpec) error {
	duration := spec.GetMinStepDuration().AsDuration()
	if spec.GetMinStepDuration() != nil && (duration <= 0 || duration > maxStepDuration) {
		return NewKeyError("min_step_duration", "must be between 0s and %v, got %v", maxStepDuration, duration)
	}
	return CheckRange("highest_max_skew", spec.GetHighestMaxSkew(), 0, world.MaxSkew)
}
