package main

import (
	"fmt"
	"slices"
	"time"

	"outstep/test/faults/history"
)

const (
	// minReportedPause is the shortest pause of saved_steps that is printed.
	minReportedPause = 500 * time.Millisecond
	rateWindow       = 10 * time.Second
	// The first window includes the submission. The next ones give the baseline rate, so they must have no fault.
	baselineWindowCount = 2
)

func printRates(recorded *history.History) {
	rates := recorded.ComputeRates(rateWindow)
	if len(rates) <= 1+baselineWindowCount {
		return
	}
	var baseline float64
	for _, rate := range rates[1 : 1+baselineWindowCount] {
		baseline += rate / baselineWindowCount
	}
	for index := 1; index < len(rates); index++ {
		start := time.Duration(index) * rateWindow
		fmt.Printf("rate from %3.0fs to %3.0fs: %7.0f steps/s, %5.1f%%\n",
			start.Seconds(), (start + rateWindow).Seconds(), rates[index], 100*rates[index]/baseline)
	}
	fmt.Printf("lowest rate: %.1f%% of %.0f steps/s\n", 100*slices.Min(rates[1:])/baseline, baseline)
}

func printPauses(recorded *history.History) {
	for _, pause := range recorded.ListSavingPauses() {
		if pause.Duration >= minReportedPause {
			fmt.Printf("saved_steps paused at %.1fs for %.2fs\n", pause.Start.Seconds(), pause.Duration.Seconds())
		}
	}
}
