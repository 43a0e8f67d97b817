// Package history records what the model service and the readers of one run
// sent and received, and checks that record against the five promises. It
// shares no code with the product.
package history

import (
	"encoding/binary"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// Time is the monotonic time since the recording began.
type Time = time.Duration

// AgentStep names one record, or the calls that compute it.
type AgentStep struct {
	Agent string
	Step  int
}

// Outcome is the way in which a model call ended.
type Outcome uint8

// The outcomes. Every outcome except Rejected counts as billed.
const (
	Running Outcome = iota
	Answered
	Rejected
	Aborted
	// Failed is a response with status 5xx after the work was done.
	Failed
	// Cached is the response of an earlier call with the same Idempotency-Key.
	Cached
)

// TokensPerCall is the cost of every billed call. Each valid response reports it as usage.
const TokensPerCall = 7

// Call is one request to the model service.
type Call struct {
	AgentStep
	Worker string
	// End precedes the first byte of the response, so nothing is saved before it.
	Start, End Time
	Outcome    Outcome
	// Hashes of the Idempotency-Key header, the Outstep-Attempt header and the request body.
	KeyHash, AttemptHash, BodyHash uint64
	// InputHash is HashInput of the decoded request, with ExtendInputHash applied.
	InputHash uint64
	Inbox     Inbox
	// ResultHash is State.HashResult of the record that saving the response must produce.
	ResultHash uint64
	// Idle is the period that the response declared, or nil.
	Idle *IdlePeriod
	// SampledInput names one of the states in the request.
	SampledInput AgentStep
}

func (call *Call) hasValidResponse() bool { return call.Outcome == Answered || call.Outcome == Cached }

// Read is one complete response to a request for a record or, if Agent is empty, a snapshot.
type Read struct {
	AgentStep
	Server     string
	Start, End Time
	StatusCode int
	BodyHash   uint64
	// IsFinal marks the last attempt at a saved step after the cluster has recovered. Its StatusCode is 0 if it got no
	// complete response.
	IsFinal bool
}

// StatusFailure is one complete response to a request for the run's status that has no valid status.
type StatusFailure struct {
	Server     string
	Start      Time
	StatusCode int
}

// Status is one successful response to a request for the run's status.
type Status struct {
	Server     string `json:"-"`
	Start, End Time   `json:"-"`
	State      string `json:"state"`
	Reason     string `json:"reason"`
	LastError  string `json:"last_error"`
	StepCount  int    `json:"steps"`
	MinStep    int    `json:"min_step"`
	MaxStep    int    `json:"max_step"`
	SavedSteps int    `json:"saved_steps"`
	IdleSteps  int    `json:"idle_steps"`
	Usage      Usage  `json:"usage"`
}

// CountSavedCalls returns the number of saved steps that are not idle.
func (status Status) CountSavedCalls() int { return status.SavedSteps - status.IdleSteps }

// Usage holds the totals of a run, or the limits on them.
type Usage struct {
	Calls  float64 `json:"calls" yaml:"calls,omitempty"`
	Tokens float64 `json:"tokens" yaml:"tokens,omitempty"`
}

// Budget is the model.budget from Start until the next budget. A limit of 0 is no limit.
type Budget struct {
	Start Time
	Limit Usage
}

// Rollback declares that the steps above KeptStep that were saved before Time may be lost.
// The zero value declares no loss.
type Rollback struct {
	Time     Time
	KeptStep int
}

// UndoneRollback declares that the steps above KeptStep were missing during Interval, and must all return.
type UndoneRollback struct {
	Interval
	KeptStep int
}

// Upgrade declares that the first release ran until Time. It used other idempotency keys, and counted a call only
// once the call had ended. The zero value declares no upgrade.
type Upgrade struct {
	Time Time
	// HasLostCalls is true if it crashed. That can have lost only calls for steps above MinStep.
	HasLostCalls bool
	MinStep      int
}

// WorkerLoss declares that workers crashed, or may have counted as crashed.
type WorkerLoss struct {
	// UnsentCallCount bounds the calls that they had been assigned, and that the model had not received.
	UnsentCallCount int
	// IncludesCoordinator is true if the coordinator may have been lost with them. SlotCount is then the cluster's.
	IncludesCoordinator bool
	SlotCount           int
}

// Interval is a period of the recording.
type Interval struct{ Start, End Time }

// Rules holds the scenario's parameters that the checkers need. The metric is Euclidean.
type Rules struct {
	Seed             uint64 `yaml:"seed"`
	Radius           int64  `yaml:"radius"`
	MaxSkew          int    `yaml:"max_skew"`
	MaxNeighborCount int    `yaml:"max_neighbors"`
	// Lookahead is 0 without messages and totals. MaxSkew must not exceed any other value.
	Lookahead    int           `yaml:"-"`
	ParamChanges []ParamChange `yaml:"-"`
}

// History is the input of the checkers.
type History struct {
	Rules Rules
	// Deterministic declares that the model's response is a function of its input.
	Deterministic bool
	// Speculative declares that hedging and prediction are on, each with SpeculationBudget.
	Speculative bool
	// Initial holds the submitted agents in id order; nil if the product generated them.
	Initial []State

	Calls          []Call // ordered by Start
	Reads          []Read
	Statuses       []Status // ordered by End
	StatusFailures []StatusFailure
	// Outages are the periods in which progress is not promised.
	Outages []Interval
	// Observed is the period in which the readers ran.
	Observed Interval
	// QuiescentStatuses were read while the run started no call and the model held none.
	QuiescentStatuses []Status
	Budgets           []Budget // ordered by Start
	Rollback          Rollback
	UndoneRollback    UndoneRollback
	Upgrade           Upgrade
	WorkerLosses      []WorkerLoss
	// FirstRollbackTime precedes Rollback.Time if there were several. No response before it may show a loss.
	FirstRollbackTime Time

	// Export is the saved history. Events at later steps are not compared with it.
	Export *Export
	// IsUnreadable is true if the cluster kept advancing, yet no server could export its saved steps.
	IsUnreadable bool
}

// State is an agent's state, as it appears in an agents file, a request or a record.
type State struct {
	ID      string         `json:"id"`
	X       int64          `json:"x"`
	Y       int64          `json:"y"`
	Public  jsontext.Value `json:"public"`
	Private jsontext.Value `json:"private"`
	Output  jsontext.Value `json:"output,omitzero"`

	Room     string        `json:"room,omitzero"`
	Follows  []string      `json:"follows,omitzero"`
	Counters Counters      `json:"counters,omitzero"`
	Send     []SentMessage `json:"send,omitzero"`
}

// DecodeJSON decodes data into target and preserves the bytes of opaque values.
func DecodeJSON(data []byte, target any) error {
	return json.Unmarshal(data, target, jsontext.AllowDuplicateNames(true))
}

// HashVisible covers the fields that neighbors see.
func (state *State) HashVisible() uint64 {
	return HashNumbers(xxhash.Sum64String(state.ID), uint64(state.X), uint64(state.Y), hashValue(state.Public))
}

// HashOwn covers the fields that the agent itself sees.
func (state *State) HashOwn() uint64 {
	return HashNumbers(state.HashVisible(), hashValue(state.Private), state.hashExtras())
}

// HashResult covers every field.
func (state *State) HashResult() uint64 {
	return HashNumbers(state.HashOwn(), hashValue(state.Output), state.hashSend())
}

// HashInput covers a request, given HashOwn of its agent and HashVisible of each neighbor in order.
func HashInput(seed uint64, step int, ownHash uint64, neighborHashes []uint64) uint64 {
	return HashNumbers(seed, uint64(step), ownHash, HashNumbers(neighborHashes...))
}

// HashNumbers returns an order-dependent hash of numbers.
func HashNumbers(numbers ...uint64) uint64 {
	buffer := make([]byte, 0, 64)
	for _, number := range numbers {
		buffer = binary.LittleEndian.AppendUint64(buffer, number)
	}
	return xxhash.Sum64(buffer)
}

func hashValue(value jsontext.Value) uint64 {
	if len(value) == 0 {
		return xxhash.Sum64String("null")
	}
	return xxhash.Sum64(value)
}
