package workload

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"outstep/internal/analysis/stub/town"
	"outstep/internal/world"
)

// CallEffects holds what a call's record, or an initial one, does at a distance.
type CallEffects struct {
	Agent      world.AgentIndex
	Attributes world.Attributes
	// Send has no bodies.
	Send world.SentMessages
}

// addEffects takes the agents in id order, and retains the slices of effects.
func (frame *Frame) addEffects(effects CallEffects) {
	if len(effects.Attributes)+len(effects.Send) > 0 {
		frame.Effects = append(frame.Effects, effects)
	}
}

func (frame *Frame) findEffects(agent world.AgentIndex) CallEffects {
	index, exists := slices.BinarySearchFunc(frame.Effects, agent, func(entry CallEffects, agent world.AgentIndex) int {
		return cmp.Compare(entry.Agent, agent)
	})
	if !exists {
		return CallEffects{Agent: agent}
	}
	return frame.Effects[index]
}

// UpdateAttributes overwrites the attributes of the previous step, which are indexed by agent, with those of the
// frame's step. The argument and the result are nil until some agent has any.
func (frame *Frame) UpdateAttributes(attributes []world.Attributes) []world.Attributes {
	if attributes == nil && len(frame.Effects) > 0 {
		attributes = make([]world.Attributes, len(frame.Kinds))
	}
	for agent := range attributes {
		if kind := frame.Kinds[agent]; !kind.IsIdle() || kind >= Birth {
			attributes[agent] = nil
		}
	}
	for _, effects := range frame.Effects {
		attributes[effects.Agent] = effects.Attributes
	}
	return attributes
}

// HasRemoteEffects reports whether anything but distance determines the dependencies.
func (trace *Trace) HasRemoteEffects() bool {
	return trace.Rules.Lookahead > 0 || trace.HasBirths() ||
		slices.ContainsFunc(trace.Frames, func(frame *Frame) bool { return len(frame.Effects) > 0 })
}

// HasFollows reports whether an agent follows another at any step.
func (trace *Trace) HasFollows() bool {
	for _, frame := range trace.Frames {
		for _, effects := range frame.Effects {
			if _, follows, _ := effects.Attributes.Split(); len(follows) > 0 {
				return true
			}
		}
	}
	return false
}

// BuildVariant returns the trace of the run with another lookahead. Saved steps cannot be computed again, so their
// variant only limits the skew.
func (trace *Trace) BuildVariant(lookahead world.Step) *Trace {
	if trace.generator != nil && trace.generator.town.HasCity() && lookahead != trace.Rules.Lookahead {
		generator := *trace.generator
		generator.spec = proto.CloneOf(generator.spec)
		generator.spec.Lookahead = int32(lookahead)
		if generator.spec.MessageDelay >= int32(lookahead) {
			generator.spec.MessageDelay = 0
		}
		generator.town = town.New(generator.spec.GetRules(), generator.town.GetSettings())
		return generator.GenerateTrace()
	}
	variant := &Trace{
		Rules: trace.Rules, AgentCount: trace.AgentCount, FirstStep: trace.FirstStep, LastStep: trace.LastStep,
		Frames: trace.Frames, MeanRecordBytes: trace.MeanRecordBytes, generator: trace.generator, tokens: trace.tokens,
	}
	variant.Rules.MaxSkew = min(trace.Rules.MaxSkew, lookahead)
	return variant
}
