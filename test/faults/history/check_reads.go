package history

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"sort"
)

func (read Read) isSnapshot() bool { return read.Agent == "" }
func (read Read) isServed() bool   { return read.StatusCode == http.StatusOK }
func (read Read) isDenied() bool   { return read.StatusCode == http.StatusConflict }

func (read Read) String() string {
	subject := fmt.Sprintf("record %v", read.AgentStep)
	if read.isSnapshot() {
		subject = fmt.Sprintf("snapshot %d", read.Step)
	}
	return fmt.Sprintf("status %d for %s from %s at %v to %v",
		read.StatusCode, subject, read.Server, read.Start, read.End)
}

func (checker *checker) checkServedReads() {
	previousReads := map[AgentStep]Read{}
	for _, read := range checker.Reads {
		if !read.isServed() {
			continue
		}
		if previous, found := previousReads[read.AgentStep]; found && previous.BodyHash != read.BodyHash {
			checker.addViolation(Durability, "%v: the body differs from that of %v", read, previous)
		}
		previousReads[read.AgentStep] = read

		var expectedHash uint64
		var answerTime Time
		if agent, found := checker.Export.locate(read.AgentStep); found {
			checker.ServedRecordCount++
			expectedHash = checker.Export.records[read.Step][agent].lineHash
			answerTime = checker.answerTimes[read.Step][agent]
		} else if read.isSnapshot() && read.Step < len(checker.Export.records) {
			checker.SnapshotCount++
			expectedHash, answerTime = checker.Export.snapshotHashes[read.Step], checker.stepAnswerTimes[read.Step]
		} else {
			continue
		}
		if isPremature(read.End, answerTime) {
			checker.addViolation(ExactReads, "%v: the model answered only at %v", read, answerTime)
		} else if read.BodyHash != expectedHash {
			checker.addViolation(ExactReads, "%v: the body differs from the export", read)
		}
	}
}

// checkRefusedReads checks that no server denies a step that any server had
// reported as saved before the request began.
func (checker *checker) checkRefusedReads() {
	// The entry for the empty id holds the lowest clock.
	clocks := map[string]timeline{}
	for _, read := range checker.Reads {
		if read.isServed() {
			clocks[read.Agent] = append(clocks[read.Agent], observation{read.End, read.Step})
		}
	}
	for _, status := range checker.Statuses {
		clocks[""] = append(clocks[""], observation{status.End, status.MinStep})
	}
	for _, clock := range clocks {
		clock.accumulateMaximum()
	}
	for _, read := range checker.Reads {
		switch read.StatusCode {
		case http.StatusOK:
			continue
		case http.StatusServiceUnavailable:
		case http.StatusConflict:
			clock := max(clocks[""].getValueBefore(read.Start), clocks[read.Agent].getValueBefore(read.Start))
			if read.Step <= clock {
				checker.addViolation(ExactReads, "%v: step %d had been reported as saved", read, clock)
			}
		default:
			checker.addViolation(ExactReads, "%v: the run, agent and step exist", read)
		}
		checker.RefusalCount++
	}
}

// checkAvailability bounds the 503s and timeouts that every other check accepts.
func (checker *checker) checkAvailability() {
	for _, read := range checker.Reads {
		if read.IsFinal && !read.isServed() {
			checker.addViolation(ExactReads, "%v: the step is saved and the cluster has recovered", read)
		}
	}
	for _, failure := range checker.StatusFailures {
		if failure.StatusCode != http.StatusServiceUnavailable {
			checker.addViolation(ExactReads, "%s answered %d without the run's status at %v",
				failure.Server, failure.StatusCode, failure.Start)
		}
	}
}

func (checker *checker) checkStatusOrder() {
	savedSteps := checker.buildSavedSteps()
	for _, status := range checker.Statuses {
		if earlier := savedSteps.getValueBefore(status.Start); status.SavedSteps < earlier {
			checker.addViolation(Durability, "saved_steps fell from %d to %d on %s at %v",
				earlier, status.SavedSteps, status.Server, status.End)
		}
	}
}

func (checker *checker) checkCompletion() {
	for _, status := range checker.Statuses {
		if status.State == "completed" && status.MinStep < status.StepCount {
			checker.addViolation(ExactReads, "%s reported completion with min_step %d of %d at %v",
				status.Server, status.MinStep, status.StepCount, status.End)
		}
	}
}

type observation struct {
	time  Time
	value int
}

// timeline holds observations of a counter that starts at 0 and must never decrease.
type timeline []observation

// accumulateMaximum sorts by time and replaces each value with the maximum so far.
func (line timeline) accumulateMaximum() {
	slices.SortFunc(line, func(a, b observation) int { return cmp.Compare(a.time, b.time) })
	for index := 1; index < len(line); index++ {
		line[index].value = max(line[index].value, line[index-1].value)
	}
}

// getValueBefore requires a prior call of accumulateMaximum.
func (line timeline) getValueBefore(limit Time) int {
	count := sort.Search(len(line), func(index int) bool { return line[index].time >= limit })
	if count == 0 {
		return 0
	}
	return line[count-1].value
}
