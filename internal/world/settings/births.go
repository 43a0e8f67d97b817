package settings

import (
	"outstep/internal/pb"
	"outstep/internal/world"
)

// areBirthsEnabled stays false until every reader of a run supports births. journal/births.md lists them.
const areBirthsEnabled = false

func validateMaxAgents(spec *pb.RunSpec) error {
	switch {
	case !spec.HasBirths():
		return nil
	case !areBirthsEnabled:
		return NewKeyError("max_agents", "this release does not support births and removals")
	case spec.GetFirstStep() > 0 || spec.GetOrigin() != nil || spec.GetReusedRun() != "":
		return NewKeyError("max_agents", "cannot be combined with from")
	}
	return CheckRange("max_agents", spec.GetMaxAgents(), max(1, spec.GetAgentCount()), world.MaxAgentCount)
}
