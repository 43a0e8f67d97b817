package planner

import (
	"maps"
	"math"
	"slices"

	"outstep/internal/pb"
	"outstep/internal/world"
)

const (
	// maxUsageNameCount is the number of names that a run totals.
	maxUsageNameCount = pb.MaxUsageNames
	// A rise counts as growth if it exceeds minSignificance standard errors.
	minSignificance = 3
)

// UsageRecorder totals a pilot's usage by step.
type UsageRecorder struct {
	// MaxAgents is that of Options.
	MaxAgents int
	firstStep world.Step
	// Index i of the counts and of each totals[name] belongs to step firstStep+1+i. A list of totals may end early.
	agentCounts, callCounts []float64
	totals                  map[string][]float64
}

// NewUsageRecorder returns a recorder for the steps after firstStep.
func NewUsageRecorder(firstStep world.Step) *UsageRecorder {
	return &UsageRecorder{firstStep: firstStep, totals: map[string][]float64{}}
}

// AddRecord takes the record of one step.
func (recorder *UsageRecorder) AddRecord(record *world.Record) {
	index := int(record.Step - recorder.firstStep - 1)
	if index < 0 {
		return
	}
	recorder.callCounts = padWithZeros(recorder.callCounts, index+1)
	recorder.agentCounts = padWithZeros(recorder.agentCounts, index+1)
	if record.IsBirth() {
		return
	}
	if recorder.agentCounts[index]++; record.IsSpan() {
		return
	}
	recorder.callCounts[index]++
	for _, usage := range record.Usage {
		totals, isKnown := recorder.totals[usage.Name]
		if usage.Name != pb.CallsUsage && (isKnown || len(recorder.totals) < maxUsageNameCount) {
			totals = padWithZeros(totals, index+1)
			totals[index] += usage.Amount
			recorder.totals[usage.Name] = totals
		}
	}
}

func padWithZeros(values []float64, length int) []float64 {
	return append(values, make([]float64, max(0, length-len(values)))...)
}

// Usage is the forecast of one usage total, without extra calls.
type Usage struct {
	Name string `json:"name"`
	// PerCall is the pilot's mean, and GrowthPerStep is by how much a call's usage is expected to rise in each step.
	PerCall       float64 `json:"per_call"`
	GrowthPerStep float64 `json:"growth_per_step"`
	// Total assumes that the growth continues to the last step, and TotalWithoutGrowth that it ends with the pilot.
	Total              float64 `json:"total"`
	TotalWithoutGrowth float64 `json:"total_without_growth"`
	// Price is that of one unit, or nil.
	Price *float64 `json:"price"`
	// Cost is nil without a Price. It excludes PricedParts: the totals that this one includes and that have a price.
	Cost        *Cost    `json:"cost"`
	PricedParts []string `json:"priced_parts,omitempty"`
}

// ExtrapolateUsage returns a forecast for each reported name, in order, over stepCount steps that begin with the
// pilot's. The later steps have the pilot's share of idle steps.
func (recorder *UsageRecorder) ExtrapolateUsage(stepCount int) (forecasts []Usage) {
	callCounts := recorder.callCounts
	callCount, pilotStepCount := sumValues(callCounts), len(callCounts)
	if callCount == 0 {
		return nil
	}
	agents := fitPopulation(recorder.agentCounts, recorder.MaxAgents)
	callShare := callCount / sumValues(recorder.agentCounts)
	remainingCallCount := callShare * agents.countAgentSteps(pilotStepCount, stepCount)
	// Each of those calls has grown for the steps since the pilot's last.
	growthCount := callShare * agents.sumSteps(pilotStepCount, stepCount, func(index, count float64) float64 {
		return count * (index - float64(pilotStepCount-1))
	})
	// The steps from middle on have the later half of the calls.
	middle := len(callCounts)
	for laterCount := 0.0; laterCount < callCount/2; laterCount += callCounts[middle] {
		middle--
	}
	for _, name := range slices.Sorted(maps.Keys(recorder.totals)) {
		totals := padWithZeros(recorder.totals[name], len(callCounts))
		earlier, later := fitTrend(callCounts, totals, 0, middle), fitTrend(callCounts, totals, middle, len(totals))
		pilotTotal := sumValues(totals)
		usage := Usage{Name: name, PerCall: pilotTotal / callCount, GrowthPerStep: estimateGrowth(earlier, later)}
		finalPerCall := max(usage.PerCall, later.mean+usage.GrowthPerStep*(float64(len(totals)-1)-later.meanIndex))
		usage.TotalWithoutGrowth = pilotTotal + remainingCallCount*finalPerCall
		usage.Total = usage.TotalWithoutGrowth + growthCount*usage.GrowthPerStep
		forecasts = append(forecasts, usage)
	}
	limitPartsToWholes(forecasts)
	return forecasts
}

// limitPartsToWholes keeps a total from exceeding one that includes it, and from growing faster.
func limitPartsToWholes(forecasts []Usage) {
	for range 2 { // the depth of usageParts
		for _, whole := range forecasts {
			for index, part := range forecasts {
				if !slices.Contains(usageParts[whole.Name], part.Name) || part.PerCall > whole.PerCall {
					continue
				}
				if part.GrowthPerStep > whole.GrowthPerStep {
					part.GrowthPerStep = whole.GrowthPerStep
					part.Total = part.TotalWithoutGrowth + whole.Total - whole.TotalWithoutGrowth
				}
				part.Total = min(part.Total, whole.Total)
				part.TotalWithoutGrowth = min(part.TotalWithoutGrowth, whole.TotalWithoutGrowth)
				forecasts[index] = part
			}
		}
	}
}

// ExtrapolateLaterUsage is ExtrapolateUsage for the steps that follow the first skippedCount, which include the pilot.
func (recorder *UsageRecorder) ExtrapolateLaterUsage(skippedCount, stepCount int) []Usage {
	forecasts := recorder.ExtrapolateUsage(skippedCount + stepCount)
	for index, skipped := range recorder.ExtrapolateUsage(skippedCount) {
		forecasts[index].Total -= skipped.Total
		forecasts[index].TotalWithoutGrowth -= skipped.TotalWithoutGrowth
	}
	limitPartsToWholes(forecasts)
	return forecasts
}

func sumValues(values []float64) (sum float64) {
	for _, value := range values {
		sum += value
	}
	return sum
}

// estimateGrowth returns the lower of two slopes, or 0 unless both are significant: the slope within the later half
// of the pilot, which is 0 for a prompt that has reached its maximum length, and the slope between the means of the
// two halves, which is 0 for a prompt that is cleared each day.
func estimateGrowth(earlier, later trend) float64 {
	rise := later.mean - earlier.mean
	if later.slope <= minSignificance*later.slopeError ||
		rise <= minSignificance*math.Hypot(earlier.meanError, later.meanError) {
		return 0
	}
	return min(later.slope, rise/(later.meanIndex-earlier.meanIndex))
}

// trend is a line through the usage per call, with standard errors. Fewer than three steps give only the means.
type trend struct{ meanIndex, mean, meanError, slope, slopeError float64 }

// fitTrend applies least squares to the steps with indexes from first to end, exclusive, weighted by their calls.
func fitTrend(callCounts, totals []float64, first, end int) (line trend) {
	callCount := max(1, sumValues(callCounts[first:end]))
	for index := first; index < end; index++ {
		line.meanIndex += float64(index) * callCounts[index] / callCount
	}
	line.mean = sumValues(totals[first:end]) / callCount
	var pointCount, indexSquares, products, valueSquares float64
	for index := first; index < end; index++ {
		if weight := callCounts[index]; weight > 0 {
			offset, deviation := float64(index)-line.meanIndex, totals[index]/weight-line.mean
			pointCount++
			indexSquares += weight * offset * offset
			products += weight * offset * deviation
			valueSquares += weight * deviation * deviation
		}
	}
	if pointCount >= 3 {
		line.slope = products / indexSquares
		variance := max(0, valueSquares-line.slope*products) / (pointCount - 2)
		line.meanError, line.slopeError = math.Sqrt(variance/callCount), math.Sqrt(variance/indexSquares)
	}
	return line
}
