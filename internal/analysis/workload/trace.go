// Package workload describes a run by what determines its schedule: where each
// agent is, how long each call takes, and when each public value changes.
package workload

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"outstep/internal/world"
)

// StepKind tells how an agent step is computed.
type StepKind uint8

// The kinds of steps. A WakingCall is a step that an idle period covers, but whose neighbors or inbox end that period.
// An external input is known before its step, so a trace ends the period there and has a Call.
const (
	Call StepKind = iota
	WakingCall
	IdleUntilChange
	IdleNeverWaking
	IdleUntilMessage
	// Birth is a child's first step, and Absent a step at which the index has no agent.
	Birth
	Absent
)

// IsIdle reports whether the step needs no call.
func (kind StepKind) IsIdle() bool { return kind >= IdleUntilChange }

// getStepKind takes the period that the agent declared last before step.
func getStepKind(step world.Step, isIdle, hasInput bool, period *world.IdlePeriod) StepKind {
	switch {
	case isIdle && period.NeverWakes():
		return IdleNeverWaking
	case isIdle && period.Wake == world.WakeOnMessage:
		return IdleUntilMessage
	case isIdle:
		return IdleUntilChange
	case period.Covers(step) && !hasInput:
		return WakingCall
	default:
		return Call
	}
}

// Frame describes one step. Its slices but Effects are indexed by agent.
type Frame struct {
	Step      world.Step
	Positions []world.Position
	// PublicSteps holds the step at which each public value last changed.
	PublicSteps []world.Step
	// LatencyMicroseconds holds the duration of the call that computes the step; 0 without one.
	LatencyMicroseconds []uint32
	Kinds               []StepKind
	// Effects is in id order. It omits the idle steps after the first frame, and the calls that have none.
	Effects []CallEffects
	// population is nil unless the trace has births.
	population *framePopulation
}

func newFrame(step world.Step, agentCount int) *Frame {
	return &Frame{
		step, make([]world.Position, agentCount), make([]world.Step, agentCount), make([]uint32, agentCount),
		make([]StepKind, agentCount), nil, nil,
	}
}

// GetLatency returns the duration of the agent's first attempt at the step.
func (frame *Frame) GetLatency(agent world.AgentIndex) time.Duration {
	return time.Duration(frame.LatencyMicroseconds[agent]) * time.Microsecond
}

// Trace holds every frame of a run, at 17 bytes per agent step and 56 per CallEffects.
type Trace struct {
	Rules world.Rules
	// AgentCount bounds the indexes. With births, it exceeds the number of agents at any step.
	AgentCount          int
	FirstStep, LastStep world.Step
	// Frames[i] describes step FirstStep + i.
	Frames []*Frame
	// MeanRecordBytes is the mean stored size of an agent step before compression.
	MeanRecordBytes float64
	// InitialBytes is the part of a recorded size that belongs to Frames[0], whose records hold every value whole.
	InitialBytes int64

	// generator is nil unless the trace comes from the stub town.
	generator *Generator
	// sizes is computed at its first use, since only a GPU backend needs it.
	sizes     requestSizes
	sizesOnce sync.Once
	tokens    recordedTokens
}

// GetFrame returns the frame of a step from FirstStep to LastStep.
func (trace *Trace) GetFrame(step world.Step) *Frame { return trace.Frames[step-trace.FirstStep] }

// BuildInitialStates returns the states at FirstStep, whose public values have no bytes.
func (trace *Trace) BuildInitialStates() []world.State {
	frame, states := trace.Frames[0], make([]world.State, trace.AgentCount)
	for agent, position := range frame.Positions {
		states[agent] = world.State{Position: position, Public: &world.Value{Step: frame.PublicSteps[agent]}}
	}
	return states
}

// CountSteps returns the number of agent steps after FirstStep that have one of the given kinds.
func (trace *Trace) CountSteps(kinds ...StepKind) (count int64) {
	for _, frame := range trace.Frames[1:] {
		for _, kind := range frame.Kinds {
			if slices.Contains(kinds, kind) {
				count++
			}
		}
	}
	return count
}

// GetLatency returns the duration of one attempt at a step, where attempt 0 is
// the ordinary one. The stub town redraws redrawShare of the log-latency
// variance for any other attempt. Saved records hold one sample per step, so in
// their trace all attempts take equally long.
func (trace *Trace) GetLatency(call world.AgentStep, attempt uint64, redrawShare float64) time.Duration {
	if attempt == 0 || trace.generator == nil {
		return trace.GetFrame(call.Step).GetLatency(call.Agent)
	}
	return trace.generator.town.GetLatency(trace.generator.residents[call.Agent], call.Step, attempt, redrawShare)
}

// Recorder builds a Trace from saved records.
type Recorder struct {
	trace    Trace
	expected world.AgentStep
	frame    *Frame
	// periods holds each agent's latest idle period, without its path.
	periods []world.IdlePeriod
	// attributes holds each agent's latest, so that frames share unchanged ones.
	attributes []world.Attributes
	totalBytes int
	meter      sizeMeter
	// lives is nil unless the run has births.
	lives *lifeTable
}

// NewRecorder returns a recorder for a history whose initial records have step firstStep.
func NewRecorder(rules world.Rules, firstStep world.Step, agentCount int) *Recorder {
	return &Recorder{
		trace:    Trace{Rules: rules, AgentCount: agentCount, FirstStep: firstStep, LastStep: firstStep - 1},
		expected: world.AgentStep{Step: firstStep}, periods: make([]world.IdlePeriod, agentCount),
		attributes: make([]world.Attributes, agentCount),
	}
}

// AddRecord adds the record of one step, in the order of step and then id. A private
// value that is stored as a delta must not be resolved, or it counts with its full size.
func (recorder *Recorder) AddRecord(record *world.Record) error {
	trace := &recorder.trace
	if record.ID != nil {
		return recorder.addRecordByID(*record)
	}
	if record.AgentStep != recorder.expected {
		return fmt.Errorf("expected record %+v, got %+v", recorder.expected, record.AgentStep)
	}
	if record.Agent == 0 {
		recorder.frame = newFrame(record.Step, trace.AgentCount)
	}
	recorder.fillFrame(record)
	recorder.expected.Agent++
	if int(recorder.expected.Agent) == trace.AgentCount {
		recorder.expected = world.AgentStep{Step: record.Step + 1}
		recorder.finishFrame()
	}
	return nil
}

func (recorder *Recorder) fillFrame(record *world.Record) {
	trace, frame := &recorder.trace, recorder.frame
	frame.Positions[record.Agent], frame.PublicSteps[record.Agent] = record.Position, record.Public.Step
	frame.LatencyMicroseconds[record.Agent] = uint32(min(record.Latency.Microseconds(), math.MaxUint32))
	period := &recorder.periods[record.Agent]
	frame.Kinds[record.Agent] = getStepKind(record.Step, record.IsSpan(), record.Inputs != world.InputReceipt{}, period)
	if !record.IsSpan() || record.Step == trace.FirstStep {
		recorder.addEffects(record)
	}
	*period, period.Path = record.Idle, nil
	trace.tokens.addRecord(record, int(record.Step-trace.FirstStep), trace.AgentCount)
	recorder.totalBytes += recorder.meter.measureRecord(*record)
}

func (recorder *Recorder) finishFrame() {
	trace := &recorder.trace
	trace.Frames, trace.LastStep = append(trace.Frames, recorder.frame), recorder.frame.Step
	if len(trace.Frames) == 1 {
		trace.InitialBytes = int64(recorder.totalBytes)
	}
	trace.MeanRecordBytes = float64(recorder.totalBytes) / float64(len(trace.Frames)*trace.AgentCount)
}

func (recorder *Recorder) addEffects(record *world.Record) {
	if !bytes.Equal(recorder.attributes[record.Agent], record.Attributes) {
		recorder.attributes[record.Agent] = bytes.Clone(record.Attributes)
	}
	effects := CallEffects{Agent: record.Agent, Attributes: recorder.attributes[record.Agent]}
	effects.Send = record.Send.OmitBodies()
	recorder.frame.addEffects(effects)
}

// GetTrace returns the trace of the steps that are complete so far. With births, it takes the last step as complete.
func (recorder *Recorder) GetTrace() *Trace {
	if recorder.lives != nil && recorder.frame != nil {
		recorder.finishPopulation()
		recorder.padFrames()
	}
	return &recorder.trace
}
