package baseline

import (
	"fmt"
	"strings"

	"outstep/internal/analysis/backend"
)

const (
	minWindowSeconds = 10
	// At maxWindowCount windows, which is even, their length doubles.
	maxWindowCount = 64
)

// Progress describes how a measured or simulated run advanced.
type Progress struct {
	// AttainedShare is the time that the capacity requires, divided by the wall time. It ignores dependencies.
	AttainedShare float64 `json:"attained_share"`
	// WindowShares holds saved calls / attainable calls for each complete window; 0 if none was attainable.
	WindowShares  []float64 `json:"attained_share_by_window"`
	WindowSeconds float64   `json:"window_seconds"`
	// The snapshot lag is the mean clock minus the lowest clock, in steps. Its mean is weighted by time.
	MeanSnapshotLag float64 `json:"mean_snapshot_lag_steps"`
	MaxSnapshotLag  float64 `json:"max_snapshot_lag_steps"`
	// MaxSnapshotInterval is the longest time for which the lowest clock did not advance.
	MaxSnapshotInterval float64 `json:"max_snapshot_interval_seconds"`
}

// FormatWindowShares returns text such as "by 10 s: 52 97 99".
func (progress Progress) FormatWindowShares() string {
	var text strings.Builder
	fmt.Fprintf(&text, "by %g s:", progress.WindowSeconds)
	for _, share := range progress.WindowShares {
		fmt.Fprintf(&text, " %.0f", 100*share)
	}
	return text.String()
}

// ProgressTracker derives Progress from samples, in constant memory.
type ProgressTracker struct {
	agentCount int
	progress   Progress
	// boundaryCalls[i] is the interpolated number of saved calls at the start of window i.
	boundaryCalls []float64
	lagIntegral   float64

	// These describe the latest sample. lowestClock was first seen at snapshotSeconds.
	seconds, savedCalls, snapshotSeconds float64
	lowestClock                          int
}

// NewProgressTracker returns a tracker at time 0 with no saved steps. An agentCount of 0, for a run with births,
// leaves the snapshot lag at 0.
func NewProgressTracker(agentCount int) *ProgressTracker {
	return &ProgressTracker{
		agentCount: agentCount, progress: Progress{WindowSeconds: minWindowSeconds}, boundaryCalls: []float64{0},
	}
}

// AddSample takes samples in time order. savedSteps, which includes
// idleSteps, and lowestClock count from the run's first step.
func (tracker *ProgressTracker) AddSample(seconds float64, savedSteps, idleSteps int64, lowestClock int) {
	progress := &tracker.progress
	tracker.closeWindows(seconds, float64(savedSteps-idleSteps))
	lag := 0.0
	if tracker.agentCount > 0 {
		lag = float64(savedSteps)/float64(tracker.agentCount) - float64(lowestClock)
	}
	tracker.lagIntegral += lag * (seconds - tracker.seconds)
	progress.MaxSnapshotLag = max(progress.MaxSnapshotLag, lag)
	progress.MaxSnapshotInterval = max(progress.MaxSnapshotInterval, seconds-tracker.snapshotSeconds)
	if lowestClock > tracker.lowestClock {
		tracker.lowestClock, tracker.snapshotSeconds = lowestClock, seconds
	}
	tracker.seconds, tracker.savedCalls = seconds, float64(savedSteps-idleSteps)
}

func (tracker *ProgressTracker) closeWindows(seconds, savedCalls float64) {
	for {
		boundarySeconds := float64(len(tracker.boundaryCalls)) * tracker.progress.WindowSeconds
		if boundarySeconds > seconds {
			return
		}
		fraction := (boundarySeconds - tracker.seconds) / (seconds - tracker.seconds)
		calls := append(tracker.boundaryCalls, tracker.savedCalls+fraction*(savedCalls-tracker.savedCalls))
		if len(calls) > maxWindowCount {
			for index := range maxWindowCount/2 + 1 {
				calls[index] = calls[2*index]
			}
			calls = calls[:maxWindowCount/2+1]
			tracker.progress.WindowSeconds *= 2
		}
		tracker.boundaryCalls = calls
	}
}

// ComputeProgress summarizes the samples so far.
func (tracker *ProgressTracker) ComputeProgress(capacity backend.Capacity) Progress {
	progress := tracker.progress
	if tracker.seconds > 0 {
		progress.AttainedShare = capacity.GetMinSeconds(tracker.savedCalls) / tracker.seconds
		progress.MeanSnapshotLag = tracker.lagIntegral / tracker.seconds
	}
	progress.WindowShares = make([]float64, len(tracker.boundaryCalls)-1)
	for index := range progress.WindowShares {
		start := float64(index) * progress.WindowSeconds
		if callCount := capacity.CountCalls(start+progress.WindowSeconds) - capacity.CountCalls(start); callCount > 0 {
			progress.WindowShares[index] = (tracker.boundaryCalls[index+1] - tracker.boundaryCalls[index]) / callCount
		}
	}
	return progress
}
