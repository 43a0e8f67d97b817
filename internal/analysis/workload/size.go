package workload

import (
	"bytes"
	"sync/atomic"

	"outstep/internal/analysis/lockstep"
	"outstep/internal/analysis/stub/town"
	"outstep/internal/world"
	"outstep/internal/world/delta"
)

// sampleAgentCount is the number of agents whose records a Generator builds in order to measure them.
const sampleAgentCount = 256

// sizeMeter measures records as a shard stores them.
type sizeMeter struct{ encoded []byte }

// measureRecord takes the record of one step. An idle step counts as a span of its own, which is the worst case.
func (meter *sizeMeter) measureRecord(record world.Record) (storedBytes int) {
	if record.Private.Step != record.Step {
		record.Private.Bytes = nil
	}
	if record.IsSpan() {
		record.Public.Bytes, record.Idle.Path = nil, nil
	}
	meter.encoded = world.AppendRecord(meter.encoded[:0], &record)
	return len(meter.encoded)
}

// estimateRecordBytes returns the mean stored size of an agent step.
func (generator *Generator) estimateRecordBytes(trace *Trace) float64 {
	frames, agentCount := trace.Frames[1:], min(trace.AgentCount, sampleAgentCount)
	if !generator.town.DeclaresIdleSteps() {
		frames, agentCount = frames[:min(1, len(frames))], trace.AgentCount // all steps are alike
	}
	var initialBytes, stepBytes atomic.Int64
	_ = lockstep.ForEachAgent(agentCount, 0, func(meter *sizeMeter, index world.AgentIndex) error {
		agent := world.AgentIndex(int(index) * trace.AgentCount / agentCount)
		initial := &generator.agents[agent]
		record := world.Record{
			AgentStep: world.AgentStep{Agent: agent}, Position: initial.Position,
			Public: world.Value{Bytes: initial.Public}, Private: world.Value{Bytes: initial.Private},
			Attributes: trace.Frames[0].findEffects(agent).Attributes,
		}
		initialBytes.Add(int64(meter.measureRecord(record)))
		stepBytes.Add(int64(generator.measureSteps(meter, record, frames)))
		return nil
	})
	totalStepBytes := float64(stepBytes.Load()) * float64(len(trace.Frames)-1) / float64(max(1, len(frames)))
	return (float64(initialBytes.Load()) + totalStepBytes) / float64(agentCount*len(trace.Frames))
}

// measureSteps returns the size of the steps after record. It omits the neighbors
// from each request, which changes the text of a response but hardly its size.
func (generator *Generator) measureSteps(meter *sizeMeter, record world.Record, frames []*Frame) (totalBytes int) {
	agent := record.Agent
	request := world.Request{Seed: generator.spec.Seed, Params: generator.spec.Params, Agent: generator.agents[agent]}
	private := delta.NewFullVersion(record.Private)
	var body []byte
	for _, frame := range frames {
		record = world.Record{
			AgentStep: world.AgentStep{Agent: agent, Step: frame.Step}, Position: frame.Positions[agent],
			Public:  world.Value{Step: frame.PublicSteps[agent], Bytes: record.Public.Bytes},
			Private: world.Value{Step: private.Step}, Latency: frame.GetLatency(agent), Idle: record.Idle,
		}
		if frame.Kinds[agent].IsIdle() {
			record.IdleStepCount = 1
		} else {
			request.Step = frame.Step
			body = world.AppendRequest(body[:0], &request)
			input, _ := town.ParseInput(body) // a worker's request is always valid
			response := generator.town.ComputeResponse(input)
			record.Output, record.Idle = response.Output, response.Idle
			effects := frame.findEffects(agent)
			record.Attributes = effects.Attributes
			for recipient := range effects.Send.All() {
				record.Send = record.Send.AppendMessage(recipient, response.MessageBody)
			}
			if response.Public != nil {
				record.Public.Bytes = response.Public
			}
			if response.Private != nil {
				private = private.EncodeNext(&record, bytes.Clone(response.Private), len(generator.agents))
			}
		}
		request.Agent.Position, request.Agent.Private = record.Position, private.Bytes
		totalBytes += meter.measureRecord(record)
	}
	return totalBytes
}
