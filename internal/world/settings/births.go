package settings

import (
	"cmp"

	"outstep/internal/pb"
	"outstep/internal/world"
)

func validateMaxAgents(spec *pb.RunSpec) error {
	switch {
	case !spec.HasBirths():
		return CheckRange("inherited_id_count", spec.GetInheritedIdCount(), 0, 0)
	case spec.GetReusedRun() != "":
		return NewKeyError("max_agents", "cannot be combined with from.reuse")
	}
	return cmp.Or(CheckRange("inherited_id_count", spec.GetInheritedIdCount(), 0, world.MaxAgentCount),
		CheckRange("max_agents", spec.GetMaxAgents(), max(1, spec.GetAgentCount()+spec.GetInheritedIdCount()),
			world.MaxAgentCount))
}
