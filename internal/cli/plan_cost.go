package cli

import (
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"

	"outstep/internal/analysis/planner"
	"outstep/internal/pb"
)

// maxPriceNumber bounds both numbers of a price.
const maxPriceNumber = 1e15

// parsePrices returns the price of one unit by usage name.
func parsePrices(texts []string) (map[string]float64, error) {
	prices, suffixes := map[string]float64{}, strings.NewReplacer("k", "e3", "K", "e3", "M", "e6")
	for _, text := range texts {
		name, value, _ := strings.Cut(text, "=")
		amountText, unitsText, hasUnits := strings.Cut(value, "/")
		if !hasUnits {
			unitsText = "1"
		}
		amount, amountErr := strconv.ParseFloat(amountText, 64)
		unitCount, unitsErr := strconv.ParseFloat(suffixes.Replace(unitsText), 64)
		isInRange := amount >= 0 && unitCount >= 1 && max(amount, unitCount) <= maxPriceNumber
		if amountErr != nil || unitsErr != nil || !isInRange {
			return nil, newInputError("--price: expected NAME=PRICE or NAME=PRICE/UNITS with PRICE >= 0 and "+
				"UNITS >= 1, such as tokens=0.15/1M; got %q", text)
		}
		if _, isRepeated := prices[name]; isRepeated {
			return nil, newInputError("--price: %q has two prices", name)
		}
		prices[name] = amount / unitCount
	}
	return prices, nil
}

// checkPricedNames keeps a misspelled name from lowering the cost.
func checkPricedNames(options planner.Options) error {
	names := []string{pb.CallsUsage}
	for _, usage := range options.Usage {
		names = append(names, usage.Name)
	}
	for _, name := range slices.Sorted(maps.Keys(options.Prices)) {
		switch {
		case slices.Contains(names, name):
		case options.IsRecorded:
			return fmt.Errorf("--price: the pilot has no usage %q, only %q", name, names)
		default:
			return fmt.Errorf("--price: usage %q needs a pilot; pass --run-id, or price only calls", name)
		}
	}
	return nil
}

// formatAmount rounds to four significant digits, or to an integer if that is more precise.
func formatAmount(amount float64) string {
	if math.Abs(amount) >= 1000 {
		return humanize.Commaf(math.Round(amount))
	}
	return strconv.FormatFloat(amount, 'g', 4, 64)
}

func printUsageAndCost(writer io.Writer, plan *planner.Plan) error {
	largest := plan.Forecasts[len(plan.Forecasts)-1]
	if len(plan.Usage) <= 1 && largest.Cost == nil {
		return nil
	}
	rows := [][]string{{"USAGE", "PER CALL", "GROWTH PER STEP", "TOTAL", "IF GROWTH ENDS", "COST"}}
	for _, usage := range plan.Usage {
		growth, totalWithoutGrowth, cost := "-", "-", "no price"
		if usage.GrowthPerStep > 0 {
			growth, totalWithoutGrowth = "+"+formatAmount(usage.GrowthPerStep), formatAmount(usage.TotalWithoutGrowth)
		}
		if usage.Cost != nil {
			cost = formatAmount(usage.Cost.Total)
		}
		if len(usage.PricedParts) > 0 {
			cost += " without " + strings.Join(usage.PricedParts, " and ")
		}
		rows = append(rows, []string{
			usage.Name, formatAmount(usage.PerCall), growth, formatAmount(usage.Total), totalWithoutGrowth, cost,
		})
	}
	fmt.Fprintln(writer)
	if err := printTable(writer, rows); err != nil {
		return err
	}
	_, err := fmt.Fprintf(writer, "\n%s\n", describeCost(largest, plan.CountNeededCalls()))
	return err
}

func describeCost(forecast planner.Forecast, neededCallCount int64) string {
	cost := forecast.Cost
	if cost == nil {
		return "For a cost, pass --price NAME=PRICE/UNITS for each total that is billed."
	}
	text := "The run costs " + formatAmount(cost.Total)
	if percent := computeExtraCallPercent(forecast.CallCount, neededCallCount); percent >= 0.05 {
		text += fmt.Sprintf(", with %.1f%% extra calls at %s slots", percent, formatCount(forecast.SlotCount))
	}
	if cost.TotalWithoutGrowth < cost.Total {
		text += fmt.Sprintf(", or %s if calls stop growing where the pilot ends", formatAmount(cost.TotalWithoutGrowth))
	}
	return text + "."
}
