// Package api defines the bodies of the HTTP API. docs/reference/openapi.yaml describes its routes.
package api

import "outstep/internal/world"

// The values of RunStatus.State.
const (
	StateRunning   = "running"
	StatePaused    = "paused"
	StateCompleted = "completed"
	StateCanceled  = "canceled"
)

// The values of Activity.Bottleneck, which is empty unless the run is running.
const (
	BottleneckSlots        = "slots"
	BottleneckBackend      = "backend"
	BottleneckLimit        = "limit"
	BottleneckDependencies = "dependencies"
	BottleneckOutstep      = "outstep"
)

// The values of Error.Code.
const (
	CodeInvalidArgument  = "invalid_argument"
	CodeUnauthenticated  = "unauthenticated"
	CodeForbidden        = "forbidden"
	CodeNotFound         = "not_found"
	CodeMethodNotAllowed = "method_not_allowed"
	CodeNotSavedYet      = "not_saved_yet"
	CodeInvalidState     = "invalid_state"
	CodeUnavailable      = "unavailable"
)

// MaxFrameBytes bounds one frame of a binary body: a submission message or a
// record, each preceded by its length as a uvarint.
const MaxFrameBytes = 4 << 20

// MaxScenarioBytes bounds a scenario in JSON, with its list of agents.
const MaxScenarioBytes = 256 << 20

// ErrorResponse is the body of every response whose status is not 200.
type ErrorResponse struct {
	Error *Error `json:"error"`
}

// Error is a server's refusal of a request.
type Error struct {
	Code    string `json:"code"`
	Message string `json:"message"`
}

func (err *Error) Error() string { return err.Message }

// RunReference names a run.
type RunReference struct {
	ID string `json:"id"`
	// UID, unless empty, excludes every other submission of the same ID.
	UID string `json:"uid"`
}

// RunStatus is the response to GET /v1/runs/{run}.
type RunStatus struct {
	RunReference
	State          string             `json:"state"`
	Reason         string             `json:"reason"`
	LastError      string             `json:"last_error"`
	Steps          world.Step         `json:"steps"`
	AgentCount     int                `json:"agent_count"`
	MinStep        world.Step         `json:"min_step"`
	MaxStep        world.Step         `json:"max_step"`
	SavedSteps     int64              `json:"saved_steps"`
	StalledSeconds float64            `json:"stalled_seconds"`
	Usage          map[string]float64 `json:"usage"`

	// Only a run with births has these. AgentCount then includes the removed agents.
	MaxAgents   int  `json:"max_agents,omitzero"`
	LivingCount *int `json:"living_count,omitzero"`

	// ArchivedStep is the step up to which the archive can restore the run, or nil.
	ArchivedStep *world.Step `json:"archived_step"`
	// IsUsageIncomplete is set if Usage may lack names, because an earlier release has created the run.
	IsUsageIncomplete bool `json:"usage_incomplete"`
	// IdleSteps, ReusedSteps and SkippedSteps are the disjoint parts of SavedSteps that took no call.
	IdleSteps        int64         `json:"idle_steps"`
	ReusedSteps      int64         `json:"reused_steps"`
	SkippedSteps     int64         `json:"skipped_steps"`
	InputCount       int32         `json:"input_count,omitzero"`
	FirstStep        world.Step    `json:"first_step"`
	Width            int64         `json:"width"`
	Height           int64         `json:"height"`
	MaxSkew          world.Step    `json:"max_skew"`
	RejectedResponse string        `json:"rejected_response"`
	ModelChanges     []ModelChange `json:"model_changes"`
	// ServiceVersions has the values of Outstep-Service-Version that the run saves now.
	ServiceVersions []string `json:"service_versions"`
	// These two are those of Submission, and are only in the answer to a resubmission in JSON.
	ChangedSettings []string `json:"changed_settings,omitempty"`
	KeptParamSteps  []int32  `json:"kept_param_steps,omitempty"`
	// TimeFraction is the result of EstimateTimeFraction.
	TimeFraction float64 `json:"time_fraction"`
	// PauseStep, unless 0, is the step at which every agent stops.
	PauseStep world.Step `json:"pause_step"`
	// Budget is the current model.budget.
	Budget map[string]float64 `json:"budget"`
	// RerunUsage is what verify --rerun has spent or reserved of each budget. Usage excludes it.
	RerunUsage map[string]float64 `json:"rerun_usage"`
	// AgentsDigest is the hexadecimal SHA-256 of the submitted initial states and carried messages.
	AgentsDigest string `json:"agents_digest"`
	// Labels are those of the latest submission.
	Labels   map[string]string `json:"labels"`
	Group    string            `json:"group"`
	Priority int               `json:"priority"`
	// RewindID changes with each rewind, and with each recovery of the cluster.
	RewindID string `json:"rewind_id"`
	// Activity is nil if the coordinator did not answer. LastError and StalledSeconds are then unknown.
	Activity *Activity `json:"activity"`
}

// CountTotalSteps returns the SavedSteps of the completed run. With births, it assumes a constant population.
func (status *RunStatus) CountTotalSteps() int64 {
	if status.LivingCount != nil {
		return status.SavedSteps + int64(status.Steps-(status.MinStep+status.MaxStep)/2)*int64(*status.LivingCount)
	}
	return int64(status.Steps-status.FirstStep) * int64(status.AgentCount)
}

// EstimateTimeFraction returns the share of the run's time that the saved steps have taken. No agent is beyond
// MinStep + MaxSkew, so all keep contributing to the rate until that sum reaches Steps. From then on the leading agents
// finish early, and the slowest agent's lag is added to the run's length. journal/dashboard.md compares alternatives.
func (status *RunStatus) EstimateTimeFraction() float64 {
	if status.SavedSteps >= status.CountTotalSteps() {
		return 1
	}
	var lagSteps int64
	if status.Steps-status.MinStep <= status.MaxSkew && status.LivingCount == nil {
		lagSteps = max(0, status.SavedSteps-int64(status.MinStep+1-status.FirstStep)*int64(status.AgentCount))
	}
	return float64(status.SavedSteps) / float64(status.CountTotalSteps()+lagSteps)
}

// ComputeCachedShare returns the cached share of all prompt tokens. ok is false unless the model reports both counts.
func (status *RunStatus) ComputeCachedShare() (share float64, ok bool) {
	cachedCount, isReported := status.Usage["cached_tokens"]
	promptCount := status.Usage["prompt_tokens"]
	return min(1, cachedCount/promptCount), isReported && promptCount > 0
}

// HasEnded reports whether the run makes no further call unless it is extended.
func (status *RunStatus) HasEnded() bool {
	return status.State == StateCompleted || status.State == StateCanceled
}

// Capacity describes the workers of the whole cluster.
type Capacity struct {
	WorkerCount   int `json:"worker_count"`
	SlotCount     int `json:"slot_count"`
	BusySlotCount int `json:"busy_slot_count"`
}

// Activity is the coordinator's soft state. Its counters restart after a failover.
type Activity struct {
	Capacity
	Bottleneck         string       `json:"bottleneck"`
	RunningCallCount   int          `json:"running_call_count"`
	ReadyStepCount     int          `json:"ready_step_count"`
	BlockingSteps      []StepStatus `json:"blocking_steps"`
	StartedCallCount   int64        `json:"started_call_count"`
	HedgeCount         int64        `json:"hedge_count"`
	HedgeWinCount      int64        `json:"hedge_win_count"`
	PredictionCount    int64        `json:"prediction_count"`
	PredictionHitCount int64        `json:"prediction_hit_count"`
	// DrainingWorkerCount is the part of WorkerCount that takes no more calls.
	DrainingWorkerCount int `json:"draining_worker_count"`
	// CurrentFailure is the latest failure whose step is not saved yet, or nil.
	CurrentFailure *Failure `json:"current_failure"`
	// CacheWarning is empty unless the cached share of the prompt tokens has collapsed.
	CacheWarning string `json:"cache_warning"`
	// MeanCallSeconds is the mean latency of the successful calls, or 0 before the first.
	MeanCallSeconds float64 `json:"mean_call_seconds"`
}

// Failure describes an unsuccessful attempt at a step. A problem of the whole run has only a Message.
type Failure struct {
	Message    string     `json:"message"`
	AgentID    string     `json:"agent_id"`
	Step       world.Step `json:"step"`
	AgeSeconds float64    `json:"age_seconds"`
}

// StepStatus describes an agent's next step. Worker has its oldest call. AgeSeconds counts from its first attempt.
type StepStatus struct {
	AgentID      string     `json:"agent_id"`
	Step         world.Step `json:"step"`
	Phase        string     `json:"phase"`
	Worker       string     `json:"worker"`
	AgeSeconds   float64    `json:"age_seconds"`
	FailureCount int        `json:"failure_count"`
	// RetryDelaySeconds is the remaining time of the phase backoff, or 0 in other phases.
	RetryDelaySeconds float64 `json:"retry_delay_seconds"`
	// Cause says why a blocked or throttled step waits. It is empty in other phases.
	Cause string `json:"cause"`
}

// RunList is the response to GET /v1/runs, in id order.
type RunList struct {
	Runs []*RunStatus `json:"runs"`
}

// Submission is the response to PUT /v1/runs/{run}.
type Submission struct {
	RunReference
	State string `json:"state"`
	// Created is false if the run already existed.
	Created bool `json:"created"`
	// RelaxedLimits describes each limit that the submission raised or removed.
	RelaxedLimits []string `json:"relaxed_limits"`
	// ChangedSettings describes each setting that it changed, beginning with its key.
	ChangedSettings []string `json:"changed_settings"`
	// KeptParamSteps has the step of each entry of param_changes that the run keeps although the submission lacks it.
	KeptParamSteps []int32 `json:"kept_param_steps"`
}

// AgentList is the response to GET /v1/runs/{run}/agents, in id order.
type AgentList struct {
	IDs []string `json:"ids"`
}

// Explanation is the response to GET /v1/runs/{run}/agents/{id}/blockers.
type Explanation struct {
	// Chain begins with the requested agent. Each entry waits for the next.
	Chain []StepStatus `json:"chain"`
}

// Map is the response to GET /v1/runs/{run}/map: in id order, each agent's position and the step of that position.
type Map struct {
	X      []int32 `json:"x"`
	Y      []int32 `json:"y"`
	Clocks []int32 `json:"clocks"`
	// Rooms has the agents that are in a room.
	Rooms map[world.AgentIndex]string `json:"rooms"`
}

// Cluster is the response to GET /v1/cluster. Capacity is zero if the coordinator did not answer.
type Cluster struct {
	Nodes  []Node  `json:"nodes"`
	Shards []Shard `json:"shards"`
	Capacity
	// IsDashboardOpen is set if a dashboard has polled the answering server within the last seconds.
	IsDashboardOpen bool `json:"dashboard_open"`
}

// Node describes a server. The fields after Reachable are zero if it did not answer.
type Node struct {
	ID             uint64 `json:"id"`
	Address        string `json:"address"`
	Reachable      bool   `json:"reachable"`
	Ready          bool   `json:"ready"`
	FreeDiskBytes  uint64 `json:"free_disk_bytes"`
	TotalDiskBytes uint64 `json:"total_disk_bytes"`
}

// Shard describes a Raft group. Leader is 0 while unknown.
type Shard struct {
	ID       int      `json:"id"`
	Leader   uint64   `json:"leader"`
	Voters   []uint64 `json:"voters"`
	Replicas []uint64 `json:"replicas"`
}

// HasBirths reports whether the run's responses may spawn and remove agents.
func (status *RunStatus) HasBirths() bool { return status.MaxAgents > 0 }
