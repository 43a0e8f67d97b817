package town

import (
	"errors"
	"fmt"

	"outstep/internal/world"
)

// City adds rooms and remote effects to a town. Each is off at its zero value.
//
// By the number in their ids, the permanent residents come first, then those who arrive, then those who leave,
// and last the news agent.
type City struct {
	// AgentCount is the count that GenerateAgents was given. It determines the ids that responses name.
	AgentCount int `json:"agents,omitzero"`
	// HasRooms makes homes and venues rooms.
	HasRooms bool `json:"rooms,omitzero"`
	// A commuter works anywhere in the world, and rides a bus at CommuterSpeedFactor times max_speed.
	CommuterShare       float64 `json:"commuter_share,omitzero"`
	CommuterSpeedFactor int64   `json:"commuter_speed_factor,omitzero"`
	// MessageShare of the calls send MessageCount messages, or one if that is 0.
	MessageShare float64 `json:"message_share,omitzero"`
	MessageCount int     `json:"messages_per_call,omitzero"`
	// NewsPeriod is the number of steps between the publications of an agent that all others follow.
	NewsPeriod int64 `json:"news_period,omitzero"`
	// HasTotal makes agents set OutingsCounter and react to its total.
	HasTotal bool `json:"total,omitzero"`
	// Half of TransientCount agents arrive, and half leave, within TransientSteps.
	TransientCount int   `json:"transients,omitzero"`
	TransientSteps int64 `json:"transient_steps,omitzero"`
	// Each agent follows the distinct results of MeanFollowCount draws, which RefollowShare of the calls repeat.
	MeanFollowCount float64 `json:"mean_follows,omitzero"`
	RefollowShare   float64 `json:"refollow_share,omitzero"`
}

// NeedsLookahead reports whether the city's responses are invalid in a run without lookahead.
func (city *City) NeedsLookahead() bool {
	return city.CommuterShare > 0 || city.MessageShare > 0 || city.HasTotal || city.TransientCount > 0
}

func (city *City) isNewsAgent(number int) bool {
	return city.NewsPeriod > 0 && number == city.AgentCount-1
}

func (city *City) countPermanent() int {
	return city.AgentCount - city.TransientCount - int(min(1, city.NewsPeriod))
}

func (city *City) countArrivals() int { return city.TransientCount / 2 }

// getInvitationStep spreads the arrivals evenly over the publications within TransientSteps.
func (city *City) getInvitationStep(arrivalIndex int) int64 {
	publicationCount := city.TransientSteps / city.NewsPeriod
	return (1 + int64(arrivalIndex)*publicationCount/int64(city.countArrivals())) * city.NewsPeriod
}

// validateCombination requires that each setting is within its range.
func (city *City) validateCombination(hasRoutine bool) (key string, err error) {
	switch {
	case *city == City{}:
		return "", nil
	case city.countPermanent() < 1:
		return "city.agents", fmt.Errorf("must exceed the transients and the news agent, got %d", city.AgentCount)
	case city.HasRooms && !hasRoutine:
		return "city.rooms", errors.New("needs routine")
	case city.CommuterShare > 0 && (!hasRoutine || city.CommuterSpeedFactor == 0):
		return "city.commuter_share", errors.New("needs routine and city.commuter_speed_factor")
	case city.TransientCount > 0 && city.NewsPeriod == 0:
		return "city.transients", errors.New("needs city.news_period, because the news agent invites those who arrive")
	case city.TransientCount > 0 &&
		int64(city.TransientCount) > city.TransientSteps/city.NewsPeriod*2*world.MaxSendCount:
		return "city.transients", fmt.Errorf(
			"must be at most %d for each city.news_period within city.transient_steps", 2*world.MaxSendCount)
	default:
		return "", nil
	}
}
