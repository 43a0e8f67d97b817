package settings

import (
	"outstep/internal/pb"
	"outstep/internal/world"
)

func validateMaxAgents(spec *pb.RunSpec) error {
	switch {
	case !spec.HasBirths():
		return nil
	case spec.GetFirstStep() > 0 || spec.GetOrigin() != nil || spec.GetReusedRun() != "":
		return NewKeyError("max_agents", "cannot be combined with from")
	}
	return CheckRange("max_agents", spec.GetMaxAgents(), max(1, spec.GetAgentCount()), world.MaxAgentCount)
}
