package dispatch

// The tasks of a crowd read the same agents, which leave the CPU caches if many runs take turns call by call. So while
// every run has a long queue, a selected run starts a burst of calls (journal/collected-reports.md).
const (
	maxBurstLength = 256
	// A burst has at most 1/burstsPerShare of a run's equal share of the slots.
	burstsPerShare = 4
)

// startBurst gives run the next remainingCount starts.
type startBurst struct {
	run            *Run
	remainingCount int
}

func (dispatcher *Dispatcher) countBurstStart(run *Run) {
	switch burst, cluster := &dispatcher.burst, &dispatcher.statistics; {
	case cluster.ReportInterval == 0:
		*burst = startBurst{}
	case burst.run == run && burst.remainingCount > 0:
		burst.remainingCount--
	default:
		*burst = startBurst{run, min(cluster.SlotCount/len(dispatcher.activeRuns)/burstsPerShare, maxBurstLength) - 1}
	}
}
