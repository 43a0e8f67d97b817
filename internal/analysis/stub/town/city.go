package town

import (
	"math"
	"slices"
	"strconv"

	"outstep/internal/world"
)

// OutingsCounter is 1 for an agent that is at a leisure venue or on its way there.
const OutingsCounter = "outings"

// An agent stays at home while the total of OutingsCounter exceeds its threshold,
// which is uniform from 0 to maxThresholdFactor times the number of agents.
const maxThresholdFactor = 4

var outingCounters = world.EncodeCounters(map[string]int64{OutingsCounter: 1})

// RemoteAction is the part of an Action that only a City has.
type RemoteAction struct {
	Room     string
	Counters world.Counters
	// Follows is nil if it does not change.
	Follows    []string
	Recipients []string
}

// ApplyTo returns the attributes that follow previous, which may be nil.
func (action *RemoteAction) ApplyTo(previous *world.NamedAttributes) *world.NamedAttributes {
	if action == nil {
		return previous
	}
	attributes := &world.NamedAttributes{Room: action.Room, Follows: action.Follows, Counters: action.Counters}
	if action.Follows == nil && previous != nil {
		attributes.Follows = previous.Follows
	}
	return attributes
}

// HasCity reports whether actions have a RemoteAction.
func (town *Town) HasCity() bool { return town.settings.City != (City{}) }

func (town *Town) chooseCityAction(situation Situation) Action {
	city, resident, step := &town.settings.City, &situation.Resident, int64(situation.Step)
	if city.isNewsAgent(resident.number) {
		return town.chooseNewsAction(situation)
	}
	arrivalStep, departureStep := town.getPresence(*resident)
	if step < arrivalStep || step >= departureStep {
		return Action{
			Position: situation.Position, Remote: &RemoteAction{Room: resident.getOwnRoom()},
			Idle: world.IdlePeriod{
				SourceStep: situation.Step, LastStep: situation.Step + world.MaxIdleSteps, Wake: world.WakeOnMessage,
			},
		}
	}
	threshold := resident.key.derive(labelThreshold).drawInteger(maxThresholdFactor * int64(city.AgentCount))
	resident.avoidsVenues = city.HasTotal && situation.OutingCount > threshold
	if city.NewsPeriod > 0 { // Nobody opens a conversation with the news.
		situation.NeighborCount = max(0, situation.NeighborCount-1)
	}
	var action Action
	remote, isOnOuting := new(RemoteAction), false
	if town.HasRoutine() {
		current := town.getActivity(situation)
		current.endStep = min(current.endStep, departureStep)
		action, isOnOuting = town.chooseActivityAction(situation, current), current.location == locationLeisure
		if city.HasRooms && action.Position == current.destination {
			remote.Room = town.getRoom(current)
		}
	} else {
		_, phase, cycleSteps := getCyclePhase(*resident, situation.Step)
		action, isOnOuting = town.chooseLocalAction(situation), phase < cycleSteps/2 && !resident.avoidsVenues
	}
	if city.HasTotal && isOnOuting {
		remote.Counters = outingCounters
	}
	if key := resident.key.derive(labelFollows).derive(step); key.drawFraction() < city.RefollowShare {
		remote.Follows = town.drawFollows(*resident, key)
	}
	if key := resident.key.derive(labelMessage).derive(step); key.drawFraction() < city.MessageShare {
		for index := range int64(max(1, city.MessageCount)) {
			remote.Recipients = append(remote.Recipients, resident.formatID(city.drawPopularNumber(key.derive(index))))
		}
	}
	action.Remote = remote
	return action
}

// chooseActivityAction ends an idle period upon arrival, since only a call can enter a room.
func (town *Town) chooseActivityAction(situation Situation, current activity) Action {
	distance := town.getDistance(situation.Position, current.destination)
	if town.countTripSteps(situation.Resident, distance) < distance/max(1, town.rules.MaxSpeed) {
		return town.chooseBusAction(situation, current.destination)
	}
	action := town.chooseRoutineAction(situation, current)
	if town.settings.City.HasRooms && len(action.Idle.Path) > 0 {
		_, moveCount := town.rules.TrimPath(action.Position, &action.Idle)
		action.Idle.LastStep = situation.Step + moveCount
	}
	return action
}

func (town *Town) isCommuter(resident Resident) bool {
	return resident.key.derive(labelCommuter).drawFraction() < town.settings.City.CommuterShare
}

// countTripSteps returns the duration of a walk, or of a commuter's bus trip if that is shorter.
func (town *Town) countTripSteps(resident Resident, distance int64) int64 {
	stepCount := distance / max(1, town.rules.MaxSpeed)
	if !town.isCommuter(resident) {
		return stepCount
	}
	waitCount, rideCount := town.countBusSteps(distance)
	return min(stepCount, 1+waitCount+rideCount)
}

// countBusSteps returns the idle steps at which the lookahead still forbids a fast move, and those of the ride.
func (town *Town) countBusSteps(distance int64) (waitCount, rideCount int64) {
	waitCount = max(0, int64(town.rules.Lookahead)-2)
	speed := max(1, town.rules.MaxSpeed) * town.settings.City.CommuterSpeedFactor
	return waitCount, min(1+distance/speed, world.MaxIdleSteps-waitCount)
}

func (town *Town) chooseBusAction(situation Situation, destination world.Position) Action {
	origin, position := situation.Position, situation.Position
	waitCount, rideCount := town.countBusSteps(town.getDistance(origin, destination))
	period := world.IdlePeriod{
		SourceStep: situation.Step, LastStep: situation.Step + world.Step(waitCount+rideCount), Wake: world.WakeNever,
	}
	for index := range waitCount + rideCount {
		moveCount := max(0, index+1-waitCount)
		next := town.translatePosition(origin, offset{
			int64(destination.X-origin.X) * moveCount / rideCount,
			int64(destination.Y-origin.Y) * moveCount / rideCount,
		})
		period.Path, position = period.Path.AppendMove(position, next), next
	}
	return Action{Position: origin, Idle: period}
}

// getRoom returns the room at the activity's destination. The homes of one square block share a building.
func (town *Town) getRoom(current activity) string {
	switch current.location {
	case locationPlaza:
		return ""
	case locationHome:
		size, home := max(1, 2*localVenueRadii*town.rules.Radius), current.destination
		return formatRoom("house-", int64(home.X)/size, int64(home.Y)/size)
	default:
		return formatRoom("venue-", int64(current.venue.X), int64(current.venue.Y))
	}
}

func formatRoom(prefix string, x, y int64) string {
	return prefix + strconv.FormatInt(x, 10) + "-" + strconv.FormatInt(y, 10)
}

func (resident Resident) getOwnRoom() string { return "own-" + strconv.Itoa(resident.number) }

// chooseNewsAction publishes at each multiple of City.NewsPeriod, and then also invites the agents that arrive next.
func (town *Town) chooseNewsAction(situation Situation) Action {
	city, step := &town.settings.City, int64(situation.Step)
	remote := &RemoteAction{Room: situation.Resident.getOwnRoom()}
	action := Action{Position: situation.Position, IsSpeaking: step%city.NewsPeriod == 0, Remote: remote}
	if count := world.Step(city.NewsPeriod - 1 - step%city.NewsPeriod); count > 0 {
		action.Idle = world.IdlePeriod{
			SourceStep: situation.Step, LastStep: situation.Step + count, Wake: world.WakeNever,
		}
	}
	for index := range city.countArrivals() {
		if city.getInvitationStep(index) == step {
			remote.Recipients = append(remote.Recipients, situation.Resident.formatID(city.countPermanent()+index))
		}
	}
	return action
}

// getPresence returns the first step at which the agent is in town, and the first from which a call leaves it.
func (town *Town) getPresence(resident Resident) (arrivalStep, departureStep int64) {
	city := &town.settings.City
	switch index := resident.number - city.countPermanent(); {
	case index < 0 || index >= city.TransientCount:
		return 0, math.MaxInt64
	case index < city.countArrivals():
		return city.getInvitationStep(index) + int64(town.rules.GetMessageDelay()), math.MaxInt64
	default:
		return 0, 1 + resident.key.derive(labelDeparture).drawInteger(city.TransientSteps)
	}
}

func (town *Town) getInitialAttributes(resident Resident) *world.NamedAttributes {
	city := &town.settings.City
	if !town.HasCity() {
		return nil
	}
	if city.isNewsAgent(resident.number) {
		return &world.NamedAttributes{Room: resident.getOwnRoom()}
	}
	follows := town.drawFollows(resident, resident.key.derive(labelFollows).derive(0))
	attributes := &world.NamedAttributes{Follows: follows}
	if arrivalStep, _ := town.getPresence(resident); arrivalStep > 0 {
		attributes.Room = resident.getOwnRoom()
	} else if city.HasRooms {
		attributes.Room = town.getRoom(activity{destination: town.getHome(resident), location: locationHome})
	}
	if attributes.Room == "" && len(attributes.Follows) == 0 {
		return nil
	}
	return attributes
}

// drawFollows returns a list that is not nil. The number of draws is Pareto-distributed with shape 2.
func (town *Town) drawFollows(resident Resident, key randomKey) []string {
	city, ids := &town.settings.City, []string{}
	drawCount := math.Round(city.MeanFollowCount / 2 / math.Sqrt(key.derive(0).drawFraction()))
	for index := range int64(min(drawCount, world.MaxFollowCount-1)) {
		if number := city.drawPopularNumber(key.derive(1 + index)); number != resident.number {
			ids = append(ids, resident.formatID(number))
		}
	}
	if city.NewsPeriod > 0 {
		ids = append(ids, resident.formatID(city.AgentCount-1))
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// drawPopularNumber returns the number of a Zipf-distributed permanent resident.
func (city *City) drawPopularNumber(key randomKey) int {
	// A prime above world.MaxAgentCount permutes the ranks, so popularity is unrelated to a Gathering.
	const multiplier = 2_654_435_761
	count := int64(city.countPermanent())
	return int(key.drawZipfRank(count) * multiplier % count)
}

func (action *RemoteAction) appendMembers(buffer, messageBody []byte) []byte {
	buffer = append(append(append(buffer, `,"room":"`...), action.Room...), '"')
	if action.Follows != nil {
		buffer = appendList(append(buffer, `,"follows":`...), action.Follows, `"`, `"`)
	}
	if len(action.Recipients) > 0 {
		suffix := `","body":` + string(messageBody) + "}"
		buffer = appendList(append(buffer, `,"send":`...), action.Recipients, `{"to":"`, suffix)
	}
	return buffer
}

// appendList appends a JSON array with an element for each of ids, which need no escaping.
func appendList(buffer []byte, ids []string, prefix, suffix string) []byte {
	buffer = append(buffer, '[')
	for index, id := range ids {
		if index > 0 {
			buffer = append(buffer, ',')
		}
		buffer = append(append(append(buffer, prefix...), id...), suffix...)
	}
	return append(buffer, ']')
}
