package coordinator

import (
	"fmt"

	"outstep/internal/pb"
)

const (
	// A window spans several steps, because all agents may drop memories, and so miss the cache, in the same one.
	cacheWindowStepCount    = 4
	minCacheWindowCallCount = 64
	// The share has collapsed if it is below half of an earlier one of at least minUsefulCachedShare.
	minUsefulCachedShare = 0.3
)

// cacheMonitor follows the cached share of a run's saved prompt tokens, over consecutive windows of calls.
type cacheMonitor struct {
	// windowStart is nil until the first progress. latestShare belongs to the window that ended there.
	windowStart               *pb.Progress
	latestShare, highestShare float64
}

func (monitor *cacheMonitor) observeProgress(progress *pb.Progress, agentCount int32) {
	start := monitor.windowStart
	callCount := progress.CountRecordedCalls() - start.CountRecordedCalls()
	if start != nil && callCount < max(minCacheWindowCallCount, cacheWindowStepCount*int64(agentCount)) {
		return
	}
	// The first window is all that earlier coordinators saved.
	monitor.windowStart = progress
	countTokens := func(name string) float64 { return progress.GetUsage()[name] - start.GetUsage()[name] }
	if promptCount := countTokens(pb.PromptTokensUsage); promptCount > 0 {
		monitor.latestShare = min(1, countTokens(pb.CachedTokensUsage)/promptCount)
		monitor.highestShare = max(monitor.highestShare, monitor.latestShare)
	}
}

// describeCollapse returns "" unless the share has collapsed.
func (monitor *cacheMonitor) describeCollapse() string {
	if monitor.highestShare < minUsefulCachedShare || monitor.latestShare >= monitor.highestShare/2 {
		return ""
	}
	return fmt.Sprintf("The cached share of prompt tokens fell from %.0f%% to %.0f%%. Either the start of the prompts "+
		"now changes between steps, or the model server's cache no longer holds them.",
		100*monitor.highestShare, 100*monitor.latestShare)
}
