package openai

import (
	"sync"
	"sync/atomic"
	"time"
)

// ContextWindows holds what is known of the contexts at one URL. It is safe for concurrent use.
type ContextWindows struct {
	// URLIndex identifies the URL in the run.
	URLIndex int
	// MayHaveRestarted is set by the caller, and cleared by a reset of the bounds.
	MayHaveRestarted atomic.Bool

	mutex            sync.Mutex
	byRequestedModel map[string]*modelWindows
	// runningCount calls have begun and not ended. The latest ended at endTime, and endedCount since an idle period.
	runningCount, endedCount int
	endTime                  time.Time
}

// No call notices a restart of the server while it has none, as during a pause. So the context is measured again after
// minRestartTime without a call, but not so often that sparse calls would each pay for that.
const (
	minRestartTime      = 5 * time.Second
	minCallsPerIdleTime = 50
)

// BeginCall precedes PlanProbe. EndCall must follow.
func (windows *ContextWindows) BeginCall(now time.Time) {
	windows.mutex.Lock()
	defer windows.mutex.Unlock()
	if windows.runningCount == 0 && windows.endedCount >= minCallsPerIdleTime &&
		now.Sub(windows.endTime) >= minRestartTime {
		windows.endedCount = 0
		windows.resetAllBounds()
	}
	windows.runningCount++
}

// EndCall follows an attempt, whatever its outcome.
func (windows *ContextWindows) EndCall(now time.Time) {
	windows.mutex.Lock()
	defer windows.mutex.Unlock()
	windows.runningCount, windows.endedCount, windows.endTime = windows.runningCount-1, windows.endedCount+1, now
}

// modelWindows has a window for each model that has answered one requested name, as a gateway's fallback may.
type modelWindows struct {
	// Probes are planned for expected.
	expected      *contextWindow
	byServedModel map[string]*contextWindow
	// otherScore rises while other models answer more than one in otherReplyWeight + 1 original requests.
	otherScore int
	// misroutedCount is the number of consecutive probes that another model than the intended one has answered.
	misroutedCount int
}

// maxMisroutedCount tells a gateway that routes by a prompt's length from one that balances load.
const maxMisroutedCount = 3

const otherReplyWeight, maxOtherScore = 4, 12

// recordReply makes window the expected one if its model answers often, or has answered one step twice. Probes would
// seldom reach a rarer model, so its unmeasured replies are requested again instead.
func (models *modelWindows) recordReply(window *contextWindow, isRepeated bool) {
	if window == models.expected {
		models.otherScore = max(models.otherScore-1, 0)
	} else if models.otherScore += otherReplyWeight; isRepeated || models.otherScore >= maxOtherScore {
		models.expected, models.otherScore = window, 0
	}
}

// ResetBounds follows a sign that the server may have restarted, which is how a context is lowered.
func (windows *ContextWindows) ResetBounds() {
	windows.mutex.Lock()
	defer windows.mutex.Unlock()
	windows.resetAllBounds()
}

func (windows *ContextWindows) resetAllBounds() {
	windows.MayHaveRestarted.Store(false)
	for _, models := range windows.byRequestedModel {
		models.expected.resetBounds() // It has no served name before the first response.
		for _, window := range models.byServedModel {
			window.resetBounds()
		}
	}
}

func (window *contextWindow) resetBounds() {
	window.mutex.Lock()
	defer window.mutex.Unlock()
	window.contextBounds = contextBounds{excessiveSize: window.failedSize, failedSize: window.failedSize}
}

// getWindow returns the window of the model that is expected to answer requestedModel.
func (windows *ContextWindows) getWindow(requestedModel string) *contextWindow {
	windows.mutex.Lock()
	defer windows.mutex.Unlock()
	if windows.byRequestedModel == nil {
		windows.byRequestedModel = map[string]*modelWindows{}
	}
	if windows.byRequestedModel[requestedModel] == nil {
		windows.byRequestedModel[requestedModel] = &modelWindows{
			expected: &contextWindow{}, byServedModel: map[string]*contextWindow{},
		}
	}
	return windows.byRequestedModel[requestedModel].expected
}

// recordProbeRoute reports whether the probe was misrouted, and another attempt may well reach the intended model.
func (pending *PendingStep) recordProbeRoute(isMisrouted bool) (shouldRepeat bool) {
	pending.windows.mutex.Lock()
	defer pending.windows.mutex.Unlock()
	models := pending.windows.byRequestedModel[pending.RequestedModel]
	if models.misroutedCount++; !isMisrouted {
		models.misroutedCount = 0
	}
	return isMisrouted && models.misroutedCount <= maxMisroutedCount
}

// selectServedWindow returns the window of the model that has answered pending. PlanProbe must have set its windows.
func (pending *PendingStep) selectServedWindow() *contextWindow {
	pending.windows.mutex.Lock()
	defer pending.windows.mutex.Unlock()
	models := pending.windows.byRequestedModel[pending.RequestedModel]
	window := models.byServedModel[pending.ServedModel]
	if len(models.byServedModel) == 0 {
		window = models.expected
	} else if window == nil {
		window = &contextWindow{}
	}
	models.byServedModel[pending.ServedModel] = window
	if pending.plan.paddingCount == 0 {
		models.recordReply(window, pending.probe.modelDigest == computeModelDigest(pending.ServedModel))
	}
	return window
}
