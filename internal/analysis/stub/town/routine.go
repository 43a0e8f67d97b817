package town

import (
	"math"

	"outstep/internal/world"
)

const (
	hoursPerDay = 24
	// Agents get up within the first wakeHours of the town's day.
	wakeHours = 3
	// An agent chooses the most popular of localVenueChoiceCount venues about venueRangeHours or less from its home.
	localVenueChoiceCount = 3
	venueRangeHours       = 2
	// localVenueRadii is the radius of a venue in visibility radii.
	localVenueRadii = 2
	// An attentive agent that nothing wakes calls the model again within maxWaitHours.
	maxWaitHours = 6
	// openingProbability applies to an attentive agent that has a neighbor and has heard nothing.
	openingProbability = 0.05
	// An utterance gets meanReplyCount replies if all hearers are attentive, each with at most maxReplyProbability.
	meanReplyCount      = 1.2
	maxReplyProbability = 0.8
)

type location int

const (
	locationHome location = iota
	locationWork
	locationLeisure
	locationPlaza
)

// timetable divides an agent's day, in hours since it got up.
var timetable = [...]struct {
	endHour     int64
	location    location
	isAttentive bool
}{
	{1, locationHome, true},            // breakfast
	{6, locationWork, false},           // the commute and concentrated work
	{9, locationWork, true},            // work among colleagues
	{10, locationLeisure, false},       // leaving work
	{14, locationLeisure, true},        // a stroll to the day's venue, and the evening there
	{16, locationHome, false},          // the walk home
	{hoursPerDay, locationHome, false}, // the night
}

// activity is a walk to destination and a stay there, until just before endStep.
// Only an attentive agent wakes, listens and speaks.
type activity struct {
	destination world.Position
	endStep     int64
	isAttentive bool
	location    location
	// venue is the center of the venue that contains destination, if there is one.
	venue world.Position
}

func (town *Town) convertHours(hours int64) (stepCount int64) {
	return hours * town.settings.Routine.DaySteps / hoursPerDay
}

// chooseRoutineAction declares the rest of the current activity idle.
func (town *Town) chooseRoutineAction(situation Situation, current activity) Action {
	step := int64(situation.Step)
	action := Action{Position: town.moveToward(situation.Position, current.destination)}
	if current.isAttentive {
		key := situation.Resident.key.derive(labelSpeech).derive(step)
		if key.drawFraction() < getSpeechProbability(situation) {
			action = Action{Position: situation.Position, IsSpeaking: true}
		}
		current.endStep = min(current.endStep, step+1+key.derive(0).drawInteger(town.convertHours(maxWaitHours)))
	}
	stepCount := world.Step(min(current.endStep-step-1, world.MaxIdleSteps))
	if stepCount == 0 {
		return action
	}
	action.Idle = world.IdlePeriod{SourceStep: situation.Step, LastStep: situation.Step + stepCount}
	if !current.isAttentive {
		action.Idle.Wake = world.WakeNever
	}
	for position := action.Position; stepCount > 0; stepCount-- {
		next := town.moveToward(position, current.destination)
		if next == position {
			break
		}
		action.Idle.Path, position = action.Idle.Path.AppendMove(position, next), next
	}
	return action
}

func getSpeechProbability(situation Situation) float64 {
	switch {
	case situation.NeighborCount == 0:
		return 0
	case situation.HasHeardSpeech && situation.Step > 1: // an initial value need not be speech
		return min(maxReplyProbability, meanReplyCount/float64(situation.NeighborCount))
	default:
		return openingProbability
	}
}

// getActivity returns an activity with endStep > situation.Step. A gathering overrides the timetable.
func (town *Town) getActivity(situation Situation) activity {
	resident, step := situation.Resident, int64(situation.Step)
	planned := town.getTimetableActivity(resident, step)
	target, elapsed, isAttending := town.findGathering(resident, situation.Step)
	if !isAttending {
		return planned
	}
	firstStep := step - elapsed
	if elapsed >= 0 {
		endStep := firstStep + town.settings.Gathering.StepCount
		return activity{destination: target, endStep: endStep, isAttentive: true, location: locationPlaza}
	}
	// No point of the planned walk is farther from the plaza than both of its ends.
	distance := max(town.getDistance(situation.Position, target), town.getDistance(planned.destination, target))
	departureStep := firstStep - arrivalMarginSteps - town.countTripSteps(resident, distance)
	if step >= departureStep {
		return activity{destination: target, endStep: firstStep, location: locationPlaza}
	}
	planned.endStep = min(planned.endStep, departureStep)
	return planned
}

func (town *Town) getTimetableActivity(resident Resident, step int64) activity {
	daySteps := town.settings.Routine.DaySteps
	// Day 0 ends when the agent first gets up.
	elapsed := step + daySteps - resident.key.derive(labelCycle).drawInteger(town.convertHours(wakeHours))
	day, phase, index := elapsed/daySteps, elapsed%daySteps, 0
	for phase >= town.convertHours(timetable[index].endHour) {
		index++
	}
	entry, destination := timetable[index], town.getHome(resident)
	if entry.location == locationLeisure && resident.avoidsVenues {
		entry.location = locationHome
	}
	var venue world.Position
	switch entry.location {
	case locationWork:
		if town.isCommuter(resident) {
			destination = town.drawPosition(resident.key.derive(labelCommuter).derive(0))
		}
		destination, venue = town.chooseLocalVenue(resident, resident.key.derive(labelWork), destination)
	case locationLeisure:
		destination, venue = town.chooseLocalVenue(resident, resident.key.derive(labelTrip).derive(day), destination)
	case locationHome, locationPlaza:
	}
	endStep := step - phase + town.convertHours(entry.endHour)
	return activity{destination, endStep, entry.isAttentive, entry.location, venue}
}

// getHome keeps an attendee's home so near the plaza that it reaches the first gathering at any wake time.
func (town *Town) getHome(resident Resident) world.Position {
	key, gathering := resident.key.derive(labelHome), town.settings.Gathering
	if resident.number >= gathering.AgentCount {
		return town.drawPosition(key)
	}
	stepCount := gathering.FirstStep%town.settings.Routine.DaySteps - town.convertHours(wakeHours)
	return town.drawPositionNear(key, town.getPlazaSpot(resident),
		min(town.getWalkingRange(stepCount), world.MaxCoordinate))
}

// chooseLocalVenue returns a position in a venue near home. Each cell of a square grid has one venue,
// so the length of a walk does not depend on the size of the town.
func (town *Town) chooseLocalVenue(
	resident Resident, tripKey randomKey, home world.Position,
) (destination, center world.Position) {
	cellSize := max(1, int64(math.Sqrt(float64(town.rules.Width*town.rules.Height)/float64(town.settings.VenueCount))))
	venueRange := min(town.convertHours(venueRangeHours)*town.rules.MaxSpeed, world.MaxCoordinate)
	var highestPopularity randomKey
	for choice := range int64(localVenueChoiceCount) {
		position := town.drawPositionNear(tripKey.derive(choice), home, venueRange)
		column, row := int64(position.X)/cellSize, int64(position.Y)/cellSize
		// A venue's key is also its popularity.
		if key := resident.seedKey.derive(labelVenue).derive(column).derive(row); key >= highestPopularity {
			highestPopularity = key
			center = town.translatePosition(world.Position{}, offset{
				column*cellSize + key.derive(0).drawInteger(cellSize),
				row*cellSize + key.derive(1).drawInteger(cellSize),
			})
		}
	}
	return town.drawPositionNear(tripKey.derive(localVenueChoiceCount), center,
		min(localVenueRadii*town.rules.Radius, world.MaxCoordinate)), center
}
