package calltable

import (
	"slices"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// callCounts holds Announcement.call_counts.
type callCounts struct {
	byRun map[uint64]int64
	// endedRuns lists keys of byRun, oldest first.
	endedRuns queue[uint64]
}

func (counts *callCounts) addCall(run world.RunUID) {
	counts.byRun[uint64(run)]++
	if index := slices.Index(counts.endedRuns, uint64(run)); index >= 0 {
		counts.endedRuns = slices.Delete(counts.endedRuns, index, index+1)
	}
}

func (counts *callCounts) removeUnbilledCall(run world.RunUID) {
	if counts.byRun[uint64(run)] > 0 {
		counts.byRun[uint64(run)]--
	}
}

func (counts *callCounts) endRun(uid uint64) {
	if _, exists := counts.byRun[uid]; exists && !slices.Contains(counts.endedRuns, uid) {
		counts.endedRuns = append(counts.endedRuns, uid)
	}
	if len(counts.endedRuns) > pb.MaxEndedRunCount {
		delete(counts.byRun, counts.endedRuns.pop())
	}
}
