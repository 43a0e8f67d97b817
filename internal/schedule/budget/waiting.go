package budget

import "outstep/internal/pb"

// waitingResults sums the reported usage of the results that cannot be saved until other calls have started. Charged
// like calls in flight, they could block those calls. The sums are soft state: a successor charges them that way.
type waitingResults struct {
	count int64
	usage map[string]float64
}

// CountWaitingResult adds a result with a delta of 1, and removes it with -1 before it may be saved or is abandoned.
func (ledger *Ledger) CountWaitingResult(result Result, delta int) {
	waiting := &ledger.waiting
	if result.Usage == nil {
		return
	}
	if waiting.count == 0 {
		waiting.usage = map[string]float64{} // This discards the rounding errors.
	}
	waiting.count += int64(delta)
	for name, amount := range result.Usage {
		waiting.usage[name] += float64(delta) * amount
	}
}

// computeSpending is pb.Run.ComputeSpending, with the waiting results measured as their records will be.
func (ledger *Ledger) computeSpending(name string) pb.Spending {
	spending := ledger.entry.ComputeRecordedSpending(name, ledger.progress)
	if count := min(ledger.waiting.count, spending.UnmeasuredCallCount); count > 0 {
		spending.Total += ledger.waiting.usage[name]
		spending.MeasuredCallCount += count
		spending.UnmeasuredCallCount -= count
	}
	return spending.SelectHigherCount()
}
