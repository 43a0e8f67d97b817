package town

import (
	"math"
	"slices"

	"outstep/internal/world"
)

const (
	// An agent's routine repeats after minCycleSteps to 2*minCycleSteps steps. It
	// heads for a venue during the first half and for its home during the second.
	minCycleSteps = 600
	// An agent visits the nearest of venueChoiceCount Zipf-weighted draws.
	venueChoiceCount = 8
	// The most popular venue has largestVenueRadii times the visibility radius.
	// Area is proportional to popularity, down to one visibility radius.
	largestVenueRadii = 6
	// slopeCount is the number of headings per 45 degrees.
	slopeCount = 8
	// Attendees aim to arrive arrivalMarginSteps early, which covers rounded strides and turns.
	arrivalMarginSteps = 5
)

type offset struct{ x, y int64 }

// getNextPosition returns the agent's position at step in a town without a Routine, given its position at step-1.
func (town *Town) getNextPosition(resident Resident, step world.Step, position world.Position) world.Position {
	destination, isGathering := town.getPlazaDestination(resident, step, position)
	if !isGathering {
		cycle, phase, cycleSteps := getCyclePhase(resident, step)
		destination = town.drawPosition(resident.key.derive(labelHome))
		if phase < cycleSteps/2 && !resident.avoidsVenues {
			destination = town.getVenueDestination(resident, cycle, destination)
		}
	}
	return town.moveToward(position, destination)
}

func getCyclePhase(resident Resident, step world.Step) (cycle, phase, cycleSteps int64) {
	key := resident.key.derive(labelCycle)
	cycleSteps = minCycleSteps + key.drawInteger(minCycleSteps)
	elapsed := int64(step) + key.derive(0).drawInteger(cycleSteps)
	return elapsed / cycleSteps, elapsed % cycleSteps, cycleSteps
}

func (town *Town) getVenueDestination(resident Resident, cycle int64, home world.Position) world.Position {
	tripKey := resident.key.derive(labelTrip).derive(cycle)
	venueKey := resident.seedKey.derive(labelVenue)
	totalWeight := town.venueWeights[len(town.venueWeights)-1]
	nearestVenue, nearestCenter, nearestDistance := 0, home, int64(math.MaxInt64)
	for choice := range int64(venueChoiceCount) {
		venue, _ := slices.BinarySearch(town.venueWeights, tripKey.derive(choice).drawFraction()*totalWeight)
		center := town.drawPosition(venueKey.derive(int64(venue)))
		if distance := town.rules.Metric.GetSquaredDistance(home, center); distance < nearestDistance {
			nearestVenue, nearestCenter, nearestDistance = venue, center, distance
		}
	}
	radii := max(1, largestVenueRadii/math.Sqrt(float64(nearestVenue+1)))
	return town.drawPositionNear(tripKey.derive(venueChoiceCount), nearestCenter,
		int64(radii*float64(town.rules.Radius)))
}

// getPlazaDestination returns the agent's position in the plaza, and whether
// the agent is due there or must be on its way at step.
func (town *Town) getPlazaDestination(
	resident Resident, step world.Step, position world.Position,
) (world.Position, bool) {
	destination, elapsed, isAttending := town.findGathering(resident, step)
	return destination, isAttending && (elapsed >= -arrivalMarginSteps ||
		!town.rules.Metric.IsWithin(position, destination, town.getWalkingRange(-elapsed)))
}

// findGathering returns the agent's position in the plaza at its current or next gathering, and
// the steps since that began, which are negative before it does.
func (town *Town) findGathering(resident Resident, step world.Step) (target world.Position, elapsed int64, ok bool) {
	gathering := town.settings.Gathering
	elapsed = int64(step) - gathering.FirstStep
	if gathering.Period > 0 && elapsed > 0 {
		elapsed %= gathering.Period
		if elapsed >= gathering.StepCount {
			elapsed -= gathering.Period
		}
	}
	if resident.number >= gathering.AgentCount || elapsed >= gathering.StepCount {
		return target, 0, false
	}
	return town.getPlazaSpot(resident), elapsed, true
}

func (town *Town) getPlazaSpot(resident Resident) world.Position {
	center := world.Position{X: int32(town.rules.Width / 2), Y: int32(town.rules.Height / 2)}
	return town.drawPositionNear(resident.key.derive(labelPlaza), center, town.settings.Gathering.Radius)
}

func (town *Town) getDistance(a, b world.Position) int64 {
	return int64(math.Sqrt(float64(town.rules.Metric.GetSquaredDistance(a, b))))
}

// getWalkingRange returns the distance at which an agent sets out in order to
// arrive within stepCount steps.
func (town *Town) getWalkingRange(stepCount int64) int64 {
	return max(0, stepCount-arrivalMarginSteps) * town.rules.MaxSpeed
}

// getInitialPosition returns where the routine would have led the agent by
// step 0, unless a gathering is out of reach from there.
func (town *Town) getInitialPosition(resident Resident) world.Position {
	if town.HasRoutine() {
		return town.getHome(resident)
	}
	cycle, phase, cycleSteps := getCyclePhase(resident, 0)
	origin := town.drawPosition(resident.key.derive(labelHome))
	position := town.getVenueDestination(resident, cycle, origin)
	if phase >= cycleSteps/2 {
		origin, position, phase = position, origin, phase-cycleSteps/2
	}
	distance := town.getDistance(origin, position)
	if walked := phase * town.rules.MaxSpeed; walked < distance {
		position = town.translatePosition(origin, offset{
			int64(position.X-origin.X) * walked / distance, int64(position.Y-origin.Y) * walked / distance,
		})
	}
	if destination, isLate := town.getPlazaDestination(resident, 0, position); isLate {
		walkingRange := town.getWalkingRange(town.settings.Gathering.FirstStep)
		return town.drawPositionNear(resident.key.derive(labelStart), destination,
			min(walkingRange, world.MaxCoordinate))
	}
	return position
}

// computeStrides returns legal moves in the first quadrant, ordered from the x axis to the y axis.
func computeStrides(rules world.Rules) []offset {
	var strides []offset
	for heading := range int64(2*slopeCount + 1) {
		direction := world.Position{X: int32(min(slopeCount, 2*slopeCount-heading)), Y: int32(min(slopeCount, heading))}
		scale := float64(rules.MaxSpeed) / math.Sqrt(
			float64(rules.Metric.GetSquaredDistance(world.Position{}, direction)))
		stride := world.Position{X: int32(float64(direction.X) * scale), Y: int32(float64(direction.Y) * scale)}
		if stride != (world.Position{}) && rules.Metric.IsWithin(world.Position{}, stride, rules.MaxSpeed) {
			strides = append(strides, offset{int64(stride.X), int64(stride.Y)})
		}
	}
	return strides
}

// moveToward takes the steepest stride that is no steeper than the straight
// line, so a walk is a few segments of constant velocity. Rounding the exact
// direction instead would alternate between two velocities.
func (town *Town) moveToward(position, destination world.Position) world.Position {
	if town.rules.Metric.IsWithin(position, destination, town.rules.MaxSpeed) {
		return destination
	}
	dx, dy := int64(destination.X-position.X), int64(destination.Y-position.Y)
	var stride offset
	for _, candidate := range town.strides {
		if candidate.y*max(dx, -dx) <= candidate.x*max(dy, -dy) {
			stride = candidate
		}
	}
	return town.translatePosition(position,
		offset{max(-stride.x, min(dx, stride.x)), max(-stride.y, min(dy, stride.y))})
}

func (town *Town) drawPosition(key randomKey) world.Position {
	return world.Position{
		X: int32(key.drawInteger(town.rules.Width)), Y: int32(key.derive(0).drawInteger(town.rules.Height)),
	}
}

// drawPositionNear returns a uniform position in a disc, clamped to the world.
func (town *Town) drawPositionNear(key randomKey, center world.Position, radius int64) world.Position {
	for index := int64(0); ; index += 2 {
		dx := key.derive(index).drawInteger(2*radius+1) - radius
		dy := key.derive(index+1).drawInteger(2*radius+1) - radius
		if dx*dx+dy*dy <= radius*radius {
			return town.translatePosition(center, offset{dx, dy})
		}
	}
}

// translatePosition clamps its result to the world.
func (town *Town) translatePosition(position world.Position, delta offset) world.Position {
	return world.Position{
		X: int32(max(0, min(int64(position.X)+delta.x, town.rules.Width-1))),
		Y: int32(max(0, min(int64(position.Y)+delta.y, town.rules.Height-1))),
	}
}
