package submission

import (
	"fmt"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// initialNames checks the ids in the initial states of a run with births. It stays empty for another run.
type initialNames struct {
	ids      world.AgentIDs
	followed map[string]struct{}
}

// addAgent takes the agents in id order.
func (names *initialNames) addAgent(spec *pb.RunSpec, initial *pb.InitialAgent) error {
	if !spec.HasBirths() {
		return nil
	}
	if names.followed == nil {
		names.followed = map[string]struct{}{}
	}
	names.ids = append(names.ids, initial.GetId())
	_, follows, _ := world.Attributes(initial.GetAttributes()).Split()
	for id := range follows.IDs() {
		names.followed[string(id)] = struct{}{}
	}
	if spec.CouldSpawn(initial.GetId()) && !spec.GetHasInitialChildIds() {
		return fmt.Errorf("a child could get the id %q, but has_initial_child_ids is not set", initial.GetId())
	}
	return nil
}

func (names *initialNames) checkFollowed() error {
	for id := range names.followed {
		if _, exists := names.ids.FindIndex(id); !exists {
			return fmt.Errorf("follows lists %q, which is not the id of an agent", id)
		}
	}
	return nil
}

// canChangeMaxAgents reports whether a resubmission raises max_agents. It can neither be added nor lowered.
func canChangeMaxAgents(saved, submitted *pb.RunSpec) bool {
	return saved.HasBirths() && submitted.GetMaxAgents() > saved.GetMaxAgents()
}
