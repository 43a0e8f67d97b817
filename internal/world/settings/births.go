package settings

import (
	"cmp"

	"outstep/internal/pb"
	"outstep/internal/world"
)

func validateMaxAgents(spec *pb.RunSpec) error {
	if !spec.HasBirths() {
		return CheckRange("inherited_id_count", spec.GetInheritedIdCount(), 0, 0)
	}
	return cmp.Or(CheckRange("inherited_id_count", spec.GetInheritedIdCount(), 0, world.MaxAgentCount),
		CheckRange("max_agents", spec.GetMaxAgents(), max(1, spec.GetAgentCount()+spec.GetInheritedIdCount()),
			world.MaxAgentCount))
}
