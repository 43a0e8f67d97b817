package history

import (
	"fmt"
	"strings"
	"time"
)

// Property is a checked property: one of the five promises, or a rule of the model protocol.
type Property string

// The checked properties.
const (
	Lockstep    Property = "promise 1 (lockstep equality)"
	Durability  Property = "promise 2 (durability)"
	ExactReads  Property = "promise 3 (exact reads)"
	SkewLimit   Property = "promise 4 (skew limit)"
	Progress    Property = "promise 5 (progress)"
	Headers     Property = "idempotency keys and attempt tokens"
	Duplicates  Property = "duplicate calls"
	Accounting  Property = "reported calls and usage"
	Spending    Property = "budgets"
	IdleCalls   Property = "no call for an idle step"
	SavedInputs Property = "inputs hold only saved states"
	Delivery    Property = "each message is delivered exactly once"
)

var properties = []Property{
	Lockstep, Durability, ExactReads, SkewLimit, Progress, Headers, Duplicates, Accounting, Spending,
	IdleCalls, SavedInputs, Delivery,
}

const maxExampleCount = 3

// Report is the result of Check.
type Report struct {
	// ViolationCounts has an entry for each violated property.
	ViolationCounts map[Property]int
	examples        map[Property][]string

	IdleCounts
	MessageCounts
	RecordCount, CallCount int
	// DuplicateCount is the number of billed calls with the lockstep input, beyond the first of each step.
	// Hedges and predictions do not count.
	DuplicateCount int
	// MispredictedCount is the number of calls with any other input.
	MispredictedCount                                           int
	ServedRecordCount, SnapshotCount, RefusalCount, StatusCount int
	// OvercountedCallCount is the reported number of calls minus the billed ones, in the last quiescent status.
	OvercountedCallCount int
	QuiescentStatusCount int
	// MaxSkew is the greatest max_step - min_step of any status.
	MaxSkew int
	// LongestStall is the longest period outside outages in which min_step did not advance.
	LongestStall time.Duration
	// LongestSavingPause is the same for saved_steps.
	LongestSavingPause time.Duration
	// LongestShardPause is an upper bound on the same for any one shard, or 0 without Limits.ShardCount.
	LongestShardPause time.Duration
}

func (report *Report) addViolation(property Property, format string, arguments ...any) {
	report.ViolationCounts[property]++
	if len(report.examples[property]) < maxExampleCount {
		report.examples[property] = append(report.examples[property], fmt.Sprintf(format, arguments...))
	}
}

// String returns one line of totals, followed by examples of each violation.
func (report *Report) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "records=%d calls=%d duplicates=%d mispredicted=%d overcounted=%d ", report.RecordCount,
		report.CallCount, report.DuplicateCount, report.MispredictedCount, report.OvercountedCallCount)
	fmt.Fprintf(&text, "record_reads=%d snapshots=%d refusals=%d statuses=%d max_skew=%d longest_stall=%v",
		report.ServedRecordCount, report.SnapshotCount, report.RefusalCount, report.StatusCount, report.MaxSkew,
		report.LongestStall.Round(time.Millisecond))
	fmt.Fprintf(&text, " longest_saving_pause=%v", report.LongestSavingPause.Round(time.Millisecond))
	if report.LongestShardPause > 0 {
		fmt.Fprintf(&text, " longest_shard_pause=%v", report.LongestShardPause.Round(time.Millisecond))
	}
	if report.IdleStepCount > 0 {
		fmt.Fprintf(&text, " %+v", report.IdleCounts)
	}
	if report.DeliveredCount > 0 {
		fmt.Fprintf(&text, " %+v", report.MessageCounts)
	}
	for _, property := range properties {
		if count := report.ViolationCounts[property]; count > 0 {
			fmt.Fprintf(&text, "\nVIOLATED %d times: %s\n  %s",
				count, property, strings.Join(report.examples[property], "\n  "))
		}
	}
	return text.String()
}
