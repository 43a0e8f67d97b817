package history

import (
	"cmp"
	"slices"
	"sync"
	"time"
)

// Recorder timestamps and collects events. It is safe for concurrent use.
type Recorder struct {
	origin time.Time

	mutex    sync.Mutex
	history  History
	frontier Frontier
}

// Frontier summarizes the most recent events.
type Frontier struct {
	// Status is the latest status among those with the most saved steps since the last rollback.
	Status                   Status
	LastAnswered, LastServed AgentStep
	LastInput                AgentStep
	HighestCalledStep        int
	CallCount, AnsweredCount int
	RunningCount             int
}

// NewRecorder starts a recording.
func NewRecorder() *Recorder { return &Recorder{origin: time.Now()} }

// GetTime returns the current time of the recording.
func (recorder *Recorder) GetTime() Time { return time.Since(recorder.origin) }

// StartCall records the arrival of a call and returns its index.
func (recorder *Recorder) StartCall(call Call) int {
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	call.Start = recorder.GetTime()
	recorder.history.Calls = append(recorder.history.Calls, call)
	recorder.frontier.HighestCalledStep = max(recorder.frontier.HighestCalledStep, call.Step)
	recorder.frontier.LastInput = call.SampledInput
	recorder.frontier.CallCount++
	recorder.frontier.RunningCount++
	return len(recorder.history.Calls) - 1
}

// EndCall records the outcome of the call at index. It must precede the response.
func (recorder *Recorder) EndCall(index int, outcome Outcome, resultHash uint64, idle *IdlePeriod) {
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	call := &recorder.history.Calls[index]
	call.End, call.Outcome, call.ResultHash, call.Idle = recorder.GetTime(), outcome, resultHash, idle
	recorder.frontier.RunningCount--
	if call.hasValidResponse() {
		recorder.frontier.LastAnswered = call.AgentStep
		recorder.frontier.AnsweredCount++
	}
}

// AddRead records a read that has just ended.
func (recorder *Recorder) AddRead(read Read) {
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	read.End = recorder.GetTime()
	recorder.history.Reads = append(recorder.history.Reads, read)
	if read.isServed() && !read.isSnapshot() && read.Step > recorder.frontier.Status.MinStep {
		recorder.frontier.LastServed = read.AgentStep
	}
}

// AddStatus records a status request that has just ended.
func (recorder *Recorder) AddStatus(status Status) {
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	status.End = recorder.GetTime()
	recorder.history.Statuses = append(recorder.history.Statuses, status)
	if status.SavedSteps >= recorder.frontier.Status.SavedSteps && status.Start >= recorder.history.Rollback.Time {
		recorder.frontier.Status = status
	}
}

// AddStatusFailure records a status request that was refused, or whose response is invalid.
func (recorder *Recorder) AddStatusFailure(failure StatusFailure) {
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	recorder.history.StatusFailures = append(recorder.history.StatusFailures, failure)
}

// AddQuiescentStatus records a status whose usage must account for every call so far.
func (recorder *Recorder) AddQuiescentStatus(status Status) {
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	recorder.history.QuiescentStatuses = append(recorder.history.QuiescentStatuses, status)
}

// RecordBudget records that limit applies from now on.
func (recorder *Recorder) RecordBudget(limit Usage) {
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	recorder.history.Budgets = append(recorder.history.Budgets, Budget{recorder.GetTime(), limit})
}

// RecordRollback records that the steps saved so far above keptStep may be lost.
// It replaces an earlier rollback, whose keptStep must not be lower.
func (recorder *Recorder) RecordRollback(keptStep int) {
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	recorder.history.Rollback, recorder.frontier.Status = Rollback{recorder.GetTime(), keptStep}, Status{}
	recorder.history.FirstRollbackTime = cmp.Or(recorder.history.FirstRollbackTime, recorder.history.Rollback.Time)
}

// RecordUndoneRollback runs action, during which the steps above keptStep are missing.
func (recorder *Recorder) RecordUndoneRollback(keptStep int, action func()) {
	start := recorder.GetTime()
	action()
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	recorder.history.UndoneRollback = UndoneRollback{Interval{start, recorder.GetTime()}, keptStep}
}

// RecordUpgrade records that every process of the first release has stopped.
func (recorder *Recorder) RecordUpgrade(hasLostCalls bool) {
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	recorder.history.Upgrade = Upgrade{recorder.GetTime(), hasLostCalls, recorder.frontier.Status.MinStep}
}

// RecordWorkerLoss raises the number of calls by which the run's count may be too high.
func (recorder *Recorder) RecordWorkerLoss(loss WorkerLoss) {
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	recorder.history.WorkerLosses = append(recorder.history.WorkerLosses, loss)
}

// RecordOutage runs action and exempts its duration from the promise of progress.
func (recorder *Recorder) RecordOutage(action func()) {
	start := recorder.GetTime()
	action()
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	recorder.history.Outages = append(recorder.history.Outages, Interval{start, recorder.GetTime()})
}

// GetFrontier returns the summary of the events so far.
func (recorder *Recorder) GetFrontier() Frontier {
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	return recorder.frontier
}

// GetCalls returns a copy of the calls from firstIndex on, in order of arrival.
func (recorder *Recorder) GetCalls(firstIndex int) []Call {
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	return slices.Clone(recorder.history.Calls[firstIndex:])
}

// GetHistory returns the events so far. Later events do not change the result.
func (recorder *Recorder) GetHistory() *History {
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	history := recorder.history
	history.Calls = slices.Clone(history.Calls)
	return &history
}
