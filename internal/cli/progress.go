package cli

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"golang.org/x/term"
	"golang.org/x/time/rate"

	"outstep/internal/analysis/planner"
	"outstep/internal/pb"
	"outstep/internal/rpc/api"
)

const (
	rateWindow        = time.Minute
	plainLineInterval = 5 * time.Second
	noticeInterval    = 30 * time.Second
	barWidth          = 12
	eraseLine         = "\r\x1b[K"
	// A longer time without a save is a stall, unless it recurs. The dashboard has the same rule.
	minStallDuration = 5 * time.Second
	// maxEstimate keeps an ETA within the range of time.Duration.
	maxEstimate = 10_000 * time.Hour
)

type progressSample struct {
	time                  time.Time
	savedSteps, callCount int64
}

func newProgressSample(now time.Time, status *api.RunStatus) progressSample {
	return progressSample{now, status.SavedSteps, status.SavedSteps - status.IdleSteps - status.ReusedSteps}
}

// progressMeter derives rates from successive statuses. It reads no clock.
type progressMeter struct {
	first      progressSample
	lastChange progressSample   // the first sample with the latest count
	window     []progressSample // covers the last rateWindow, but no stall that has ended; never empty
	// lastGap is the latest long time without a save, which ended at lastGapEnd.
	lastGap    time.Duration
	lastGapEnd time.Time
	latest     *api.RunStatus
	// The sums over all samples.
	busySlotSum, slotSum int64
	bottlenecks          bottleneckCounts
}

func newProgressMeter(now time.Time, status *api.RunStatus) progressMeter {
	first := newProgressSample(now, status)
	return progressMeter{
		first: first, lastChange: first, window: []progressSample{first}, latest: status,
		bottlenecks: bottleneckCounts{},
	}
}

func (meter *progressMeter) addSample(now time.Time, status *api.RunStatus) {
	sample := newProgressSample(now, status)
	if status.SavedSteps != meter.lastChange.savedSteps {
		meter.excludeStall()
		meter.lastChange = sample
	}
	meter.latest, meter.window = status, append(meter.window, sample)
	for now.Sub(meter.window[1].time) >= rateWindow {
		meter.window = meter.window[1:]
	}
	if status.Activity != nil && status.State == api.StateRunning {
		meter.busySlotSum += int64(status.Activity.BusySlotCount)
		meter.slotSum += int64(status.Activity.SlotCount)
		meter.bottlenecks[status.Activity.Bottleneck]++
	}
}

// getGap returns the time for which no step has been saved, and whether that is a stall rather than the run's pace.
func (meter *progressMeter) getGap() (gap time.Duration, isLong, isStall bool) {
	_, gap = meter.measureSince(meter.lastChange)
	activity := cmp.Or(meter.latest.Activity, &api.Activity{})
	isLong = gap > minStallDuration && gap.Seconds() > 3*activity.MeanCallSeconds
	recurs := meter.lastChange.time.Sub(meter.lastGapEnd) < rateWindow && gap < 3*meter.lastGap
	return gap, isLong, isLong && !recurs
}

// excludeStall precedes a sample with a new save.
func (meter *progressMeter) excludeStall() {
	gap, isLong, isStall := meter.getGap()
	if isLong {
		meter.lastGap, meter.lastGapEnd = gap, meter.window[len(meter.window)-1].time
	}
	if isStall {
		meter.window = meter.window[len(meter.window)-1:]
	}
}

func (meter *progressMeter) measureSince(start progressSample) (stepsPerSecond float64, elapsed time.Duration) {
	last := meter.window[len(meter.window)-1]
	elapsed = max(last.time.Sub(start.time), time.Nanosecond)
	return float64(last.savedSteps-start.savedSteps) / elapsed.Seconds(), elapsed
}

// estimateRemainingSeconds scales the time that the saved steps would take at the recent rate of calls. The recent
// rate of steps would mislead: it rises a hundredfold while most agents are idle.
func (meter *progressMeter) estimateRemainingSeconds() float64 {
	status, start := meter.latest, meter.window[0]
	stepsPerSecond, elapsed := meter.measureSince(start)
	remainingRatio, callCount := 1/status.EstimateTimeFraction()-1, meter.window[len(meter.window)-1].callCount
	recentCallCount := callCount - start.callCount
	if recentCallCount <= 0 {
		return remainingRatio * float64(status.SavedSteps) / stepsPerSecond
	}
	return remainingRatio * float64(callCount) * elapsed.Seconds() / float64(recentCallCount)
}

func (meter *progressMeter) formatLine() string {
	status := meter.latest
	stepsPerSecond, _ := meter.measureSince(meter.window[0])
	estimate, slots := "?", "?"
	_, _, isStalled := meter.getGap()
	seconds := meter.estimateRemainingSeconds()
	if !isStalled && stepsPerSecond > 0 && seconds < maxEstimate.Seconds() {
		estimate = formatDuration(time.Duration(seconds+0.5) * time.Second)
	}
	if status.Activity != nil {
		slots = fmt.Sprintf("%d/%d", status.Activity.BusySlotCount, status.Activity.SlotCount)
	}
	line := fmt.Sprintf("%4s  ETA %s  %s  clocks %d-%d  slots %s",
		formatCompletion(status), estimate, formatStepRate(stepsPerSecond), status.MinStep, status.MaxStep, slots)
	if share, ok := status.ComputeCachedShare(); ok {
		line += fmt.Sprintf("  cached %d%%", int(100*share))
	}
	return line
}

func formatStepRate(stepsPerSecond float64) string {
	if 0 < stepsPerSecond && stepsPerSecond < 1 {
		return fmt.Sprintf("%.2g steps/s", stepsPerSecond)
	}
	if stepsPerSecond < 100 {
		return fmt.Sprintf("%.1f steps/s", stepsPerSecond)
	}
	return formatCount(int64(stepsPerSecond)) + " steps/s"
}

// minAdviceDuration is the wall time below which tuning a run is not worthwhile.
const minAdviceDuration = 5 * time.Second

// buildSummaryRows describes the part of the run that this command executed.
func (meter *progressMeter) buildSummaryRows(model *pb.Model) [][]string {
	stepsPerSecond, elapsed := meter.measureSince(meter.first)
	rows := [][]string{{"Wall time", formatDuration(elapsed) + ", at " + formatStepRate(stepsPerSecond)}}
	if activity := meter.latest.Activity; activity != nil && activity.HedgeCount+activity.PredictionCount > 0 {
		rows = append(rows, []string{"Extra calls", fmt.Sprintf("%s hedges (%s won), %s predictions (%s saved)",
			formatCount(activity.HedgeCount), formatCount(activity.HedgeWinCount),
			formatCount(activity.PredictionCount), formatCount(activity.PredictionHitCount))})
	}
	if meter.slotSum == 0 {
		return rows
	}
	slotUse := float64(meter.busySlotSum) / float64(meter.slotSum)
	rows = append(rows, []string{"Slot use", fmt.Sprintf("%.0f%%", 100*slotUse)})
	bottleneck, share := meter.bottlenecks.findMostFrequent()
	rows = append(rows,
		[]string{"Bottleneck", fmt.Sprintf("%s, %.0f%% of the time", bottleneckDescriptions[bottleneck], 100*share)})
	var advice string
	switch bottleneck {
	case api.BottleneckDependencies:
		advice = planner.SuggestSpeculation(model, slotUse)
	case api.BottleneckSlots:
		advice = "Ready steps waited for slots; raise --slots if the model service can take more concurrent calls."
	}
	if advice != "" && meter.latest.State == api.StateCompleted && elapsed >= minAdviceDuration {
		rows = append(rows, []string{"Advice", advice})
	}
	return rows
}

// progressDisplay draws a bar on a terminal, and prints periodic lines elsewhere.
// It ignores write errors, which must not stop a run.
type progressDisplay struct {
	progressMeter
	output                          io.Writer
	plainLineLimiter, noticeLimiter rate.Sometimes
	reportedError                   string
	hasReportedCacheWarning         bool
}

func newProgressDisplay(output io.Writer, status *api.RunStatus) *progressDisplay {
	return &progressDisplay{
		progressMeter: newProgressMeter(time.Now(), status), output: output,
		plainLineLimiter: rate.Sometimes{Interval: plainLineInterval},
		noticeLimiter:    rate.Sometimes{Interval: noticeInterval},
	}
}

// getTerminalWidth returns 0 unless output is a terminal that can redraw a line.
func getTerminalWidth(output io.Writer) (width int) {
	if file, ok := output.(*os.File); ok && os.Getenv("TERM") != "dumb" {
		width, _, _ = term.GetSize(int(file.Fd()))
	}
	return max(width, 0)
}

func (display *progressDisplay) showStatus(status *api.RunStatus) {
	display.addSample(time.Now(), status)
	if status.LastError != "" && status.LastError != display.reportedError {
		if display.printNotice("A model call failed: " + status.LastError) {
			display.reportedError = status.LastError
		}
	} else if stall := display.describeStall(); stall != "" {
		display.printNotice(stall)
	}
	if activity := status.Activity; activity != nil && activity.CacheWarning == "" {
		display.hasReportedCacheWarning = false
	} else if activity != nil && !display.hasReportedCacheWarning {
		display.hasReportedCacheWarning = display.printNotice(activity.CacheWarning)
	}
	width := getTerminalWidth(display.output)
	if width == 0 {
		display.plainLineLimiter.Do(func() { fmt.Fprintln(display.output, display.formatLine()) })
		return
	}
	filledWidth := int(barWidth * status.SavedSteps / max(status.CountTotalSteps(), 1))
	line := fmt.Sprintf("[%-*s]%s", barWidth, strings.Repeat("=", filledWidth), display.formatLine())
	// The cursor returns to the start, so a log line overwrites the bar.
	fmt.Fprintf(display.output, "%s%.*s\r", eraseLine, width-1, line)
}

// describeStall returns "" if a step was saved within the last noticeInterval.
func (meter *progressMeter) describeStall() string {
	_, elapsed := meter.measureSince(meter.lastChange)
	if elapsed < noticeInterval {
		return ""
	}
	text := "No step was saved for " + formatDuration(elapsed)
	if activity := meter.latest.Activity; activity == nil {
		text += "; the coordinator is not answering, see the server logs"
	} else if len(activity.BlockingSteps) > 0 {
		step := activity.BlockingSteps[0]
		text += fmt.Sprintf("; waiting for step %d of agent %q (%s, %d failures)",
			step.Step, step.AgentID, step.Phase, step.FailureCount)
		if step.RetryDelaySeconds > 0 {
			text += ", whose retry is due in " + formatSeconds(step.RetryDelaySeconds)
		}
	}
	return text + "."
}

// printNotice prints at most one notice in each noticeInterval.
func (display *progressDisplay) printNotice(text string) (isPrinted bool) {
	display.noticeLimiter.Do(func() {
		display.clearBar()
		fmt.Fprintln(display.output, escapeText(text))
		isPrinted = true
	})
	return isPrinted
}

func (display *progressDisplay) clearBar() {
	if getTerminalWidth(display.output) > 0 {
		fmt.Fprint(display.output, eraseLine)
	}
}
