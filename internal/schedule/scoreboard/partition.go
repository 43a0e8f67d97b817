package scoreboard

import (
	"slices"

	"outstep/internal/world"
)

const (
	// maxSampleSize agents estimate the load of each of 16 regions to within about 6%.
	maxSampleSize = 4096
	// noBorder is farther from every position than any reach.
	noBorder = 1 << 60
)

// strip holds the positions with low <= coordinate < high. The axis is 0 for X and 1 for Y.
type strip struct {
	axis      int32
	low, high int64
}

var wholeWorld = strip{low: -noBorder, high: noBorder}

func getCoordinate(position world.Position, axis int32) int64 {
	if axis == 0 {
		return int64(position.X)
	}
	return int64(position.Y)
}

// getDepth returns how far position can move without leaving the strip or, if negative, its distance from the strip.
func (area *strip) getDepth(position world.Position) int64 {
	coordinate := getCoordinate(position, area.axis)
	return min(coordinate-area.low, area.high-1-coordinate)
}

// getHaloWidth returns the distance from a strip beyond which an agent affects no search that begins in it.
//
// A search has a radius of at most getHistoryRadius. Its step differs from the agent's clock by at most MaxSkew. A wake
// test looks one step further back, from a position that is one move outside the strip.
func (board *Scoreboard) getHaloWidth() int64 {
	return board.getHistoryRadius() + int64(board.rules.MaxSkew+2)*board.rules.MaxSpeed
}

// Partition divides the world into parallel strips, one for each Region.
type Partition struct {
	axis int32
	// borders is ascending. Region i ends where region i+1 begins, at borders[i].
	borders   []int64
	haloWidth int64
}

// CountRegions returns the number of strips.
func (partition *Partition) CountRegions() int { return len(partition.borders) + 1 }

func (partition *Partition) getStrip(region int) strip {
	limits := slices.Concat([]int64{-noBorder}, partition.borders, []int64{noBorder})
	return strip{partition.axis, limits[region], limits[region+1]}
}

// findCoveringRegions returns the inclusive range of the regions whose strip or halo contains position.
func (partition *Partition) findCoveringRegions(position world.Position) (first, last int) {
	coordinate := getCoordinate(position, partition.axis)
	for _, border := range partition.borders {
		first += getSignBit(border - 1 - (coordinate - partition.haloWidth))
		last += getSignBit(border - 1 - (coordinate + partition.haloWidth))
	}
	return first, last
}

// countCoveredAgents returns the count of the busiest region, and the sum over all regions.
func (partition *Partition) countCoveredAgents(positions []world.Position) (maxCount, totalCount int) {
	counts := make([]int, partition.CountRegions())
	for _, position := range positions {
		for region, last := partition.findCoveringRegions(position); region <= last; region++ {
			counts[region]++
			totalCount++
		}
	}
	return slices.Max(counts), totalCount
}

func (board *Scoreboard) samplePositions() []world.Position {
	// This prime exceeds every agent count, so the agents are distinct, and follow no period of the ids.
	const stride = 2654435761
	positions := make([]world.Position, min(len(board.agents), maxSampleSize))
	for index := range positions {
		positions[index] = board.agents[int64(index)*stride%int64(len(board.agents))].states[0].Position
	}
	return positions
}

// PlanPartition returns strips of equal population, on the axis that leaves the busiest region the fewest agents.
// They are as many as maxRegionCount allows while an agent is covered by at most maxCopyCount regions on average.
func (board *Scoreboard) PlanPartition(maxRegionCount int, maxCopyCount float64) Partition {
	positions := board.samplePositions()
	best, bestCount := Partition{haloWidth: board.getHaloWidth()}, len(positions)+1
	coordinates := make([]int64, len(positions))
	for axis := range int32(2) {
		for index, position := range positions {
			coordinates[index] = getCoordinate(position, axis)
		}
		slices.Sort(coordinates)
		for regionCount := maxRegionCount; regionCount > 1; regionCount-- {
			candidate := Partition{axis, listQuantiles(coordinates, regionCount), best.haloWidth}
			maxCount, totalCount := candidate.countCoveredAgents(positions)
			if float64(totalCount) <= maxCopyCount*float64(len(positions)) {
				if maxCount < bestCount {
					best, bestCount = candidate, maxCount
				}
				break
			}
		}
	}
	return best
}

// listQuantiles returns the distinct values that divide sorted into partCount parts.
func listQuantiles(sorted []int64, partCount int) (quantiles []int64) {
	for part := 1; part < partCount; part++ {
		quantiles = append(quantiles, sorted[part*len(sorted)/partCount])
	}
	return slices.Compact(quantiles)
}

// MeasureImbalance returns the load of the busiest current region over that of alternative.
func (delegation *Delegation) MeasureImbalance(alternative Partition) float64 {
	positions := delegation.board.samplePositions()
	currentCount, _ := delegation.partition.countCoveredAgents(positions)
	alternativeCount, _ := alternative.countCoveredAgents(positions)
	return float64(currentCount) / float64(alternativeCount)
}
