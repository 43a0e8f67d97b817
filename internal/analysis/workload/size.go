package workload

import (
	"outstep/internal/analysis/stub/town"
	"outstep/internal/world"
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
	var meter sizeMeter
	totalBytes := 0
	for index := range agentCount {
		agent := world.AgentIndex(index * trace.AgentCount / agentCount)
		totalBytes += generator.measureAgent(&meter, agent, frames)
	}
	return float64(totalBytes) / float64(max(1, agentCount*len(frames)))
}

// measureAgent omits the neighbors from each request, which changes the text of a response but hardly its size.
func (generator *Generator) measureAgent(meter *sizeMeter, agent world.AgentIndex, frames []*Frame) (totalBytes int) {
	request := world.Request{Seed: generator.spec.Seed, Agent: generator.agents[agent]}
	record := world.Record{Public: world.Value{Bytes: request.Agent.Public}}
	for _, frame := range frames {
		record = world.Record{
			AgentStep: world.AgentStep{Agent: agent, Step: frame.Step}, Position: frame.Positions[agent],
			Public:  world.Value{Step: frame.PublicSteps[agent], Bytes: record.Public.Bytes},
			Private: record.Private, Latency: frame.GetLatency(agent), Idle: record.Idle,
		}
		if frame.Kinds[agent].IsIdle() {
			record.IdleStepCount = 1
		} else {
			request.Step = frame.Step
			input, _ := town.ParseInput(world.AppendRequest(nil, &request)) // a worker's request is always valid
			response := generator.town.ComputeResponse(input)
			if response.Public != nil {
				record.Public.Bytes = response.Public
			}
			if response.Private != nil {
				record.Private = world.Value{Step: frame.Step, Bytes: response.Private}
			}
			record.Output, record.Idle = response.Output, response.Idle
		}
		request.Agent.Position, request.Agent.Private = record.Position, record.Private.Bytes
		totalBytes += meter.measureRecord(record)
	}
	return totalBytes
}
