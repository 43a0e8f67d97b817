package scenario

import (
	"slices"

	"outstep/internal/analysis/stub/town"
	"outstep/internal/pb"
	"outstep/internal/world/settings"
)

// completeCity gives the stub's city the number of generated agents. A fork has to state it.
func (document *document) completeCity() {
	if city := &document.Model.Stub.City; *city != (town.City{}) && city.AgentCount == 0 {
		city.AgentCount = document.Agents.Generate.Count
	}
}

// validateCity refuses a city or a population whose responses would be invalid in the run.
func (document *document) validateCity(spec *pb.RunSpec) error {
	switch city := &document.Model.Stub.City; {
	case document.Model.Stub.Population != (town.Population{}) && !spec.HasBirths():
		return settings.NewKeyError("model.stub.population", "needs max_agents")
	case *city == town.City{}:
		return nil
	case document.From == nil && city.AgentCount != document.Agents.Generate.Count:
		return settings.NewKeyError("model.stub.city.agents", "must equal agents.generate.count")
	case city.NeedsLookahead() && spec.Lookahead == 0:
		return settings.NewKeyError("model.stub.city", "needs lookahead for commuters, messages, a total or transients")
	case city.HasTotal && !slices.Contains(spec.CounterNames, town.OutingsCounter):
		return settings.NewKeyError("model.stub.city.total", "needs %s in counter_names", town.OutingsCounter)
	default:
		return nil
	}
}
