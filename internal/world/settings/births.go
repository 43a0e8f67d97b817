package settings

import "outstep/internal/pb"

// areBirthsEnabled stays false until every reader of a run supports births. journal/births.md lists them.
const areBirthsEnabled = false

func validateMaxAgents(spec *pb.RunSpec) error {
	if spec.HasBirths() && !areBirthsEnabled {
		return NewKeyError("max_agents", "this release does not support births and removals")
	}
	return nil
}
