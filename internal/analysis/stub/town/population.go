package town

import (
	"cmp"

	"outstep/internal/world"
)

// Population has the shares of the calls that spawn one child, and that remove their agent. Both need max_agents.
type Population struct {
	BirthShare   float64 `json:"birth_share,omitzero"`
	RemovalShare float64 `json:"removal_share,omitzero"`
}

// HasBirths reports whether responses spawn or remove agents.
func (town *Town) HasBirths() bool { return town.settings.Population != (Population{}) }

// applyPopulation spares the news agent, whom the others follow.
func (town *Town) applyPopulation(response *Response, input *Input) {
	shares, key := town.settings.Population, input.Resident.key.derive(labelPopulation).derive(int64(input.Step))
	if town.settings.City.isNewsAgent(input.Resident.number) {
		return
	}
	if key.derive(0).drawFraction() < shares.BirthShare {
		textKey := randomKey(input.Digest).derive(labelPopulation)
		response.Child = &world.Agent{
			Position: response.Position, Public: formatPublic(composeSpeech(textKey), input.Step),
			Private: town.formatPrivate(textKey),
		}
		if response.Remote != nil && response.Remote.Room != "" {
			response.Child.Attributes = &world.NamedAttributes{Room: response.Remote.Room}
		}
	}
	if response.IsRemoved = key.derive(1).drawFraction() < shares.RemovalShare; response.IsRemoved {
		response.Idle = world.IdlePeriod{}
	}
	// Only the request can supply the id of another agent's child.
	if response.Remote != nil && len(response.Remote.Recipients) > 0 && key.derive(2).drawFraction() < 0.5 {
		response.Remote.Recipients[0] = cmp.Or(input.findFirstNeighbor(), response.Remote.Recipients[0])
	}
}

// appendPopulationMembers omits the child's position and room, which default to those of its parent.
func (response *Response) appendPopulationMembers(buffer []byte) []byte {
	if child := response.Child; child != nil {
		buffer = append(append(buffer, `,"spawn":[{"public":`...), child.Public...)
		buffer = append(append(append(buffer, `,"private":`...), child.Private...), "}]"...)
	}
	if response.IsRemoved {
		buffer = append(buffer, `,"remove":true`...)
	}
	return buffer
}
