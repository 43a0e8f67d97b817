package workload

import (
	"cmp"
	"fmt"
	"math"

	"outstep/internal/analysis/backend"
	"outstep/internal/pb"
	"outstep/internal/world"
)

// assumedStableShare applies to a pilot that reports no cached tokens. It is about that of the stub town.
const assumedStableShare = 0.9

type mean struct{ sum, count float64 }

func (mean *mean) addSample(sample float64) {
	mean.sum += sample
	mean.count++
}

func (mean *mean) getValue() float64 { return mean.sum / max(1, mean.count) }

// recordedTokens holds the token counts of a pilot. Each call keeps its output, and has its agent's mean prompt.
// A call or an agent that reported nothing gets the mean of the run.
type recordedTokens struct {
	prompt, output mean
	agents         []agentTokens
	// stableShare is the mean of the nonzero agentTokens.maxCachedShare.
	stableShare mean
	// outputCounts[i][agent] belongs to step FirstStep + i. It is 0, or beyond the end, without a report.
	outputCounts [][]uint16
}

type agentTokens struct {
	prompt mean
	// maxCachedShare is that of the agent's best hit, so the evictions of the pilot's server do not lower it.
	maxCachedShare float64
}

func (tokens *recordedTokens) hasCounts() bool { return tokens.prompt.count > 0 }

func (tokens *recordedTokens) addRecord(record *world.Record, stepIndex, agentCount int) {
	var promptCount, cachedCount, outputCount float64
	for _, usage := range record.Usage {
		switch usage.Name {
		case pb.PromptTokensUsage:
			promptCount = min(usage.Amount, math.MaxInt32)
		case pb.CompletionTokensUsage:
			outputCount = min(usage.Amount, math.MaxUint16)
		case pb.CachedTokensUsage:
			cachedCount = usage.Amount
		}
	}
	if promptCount < 1 {
		return
	}
	tokens.agents, tokens.outputCounts = pad(tokens.agents, agentCount), pad(tokens.outputCounts, stepIndex+1)
	tokens.outputCounts[stepIndex] = pad(tokens.outputCounts[stepIndex], agentCount)
	tokens.outputCounts[stepIndex][record.Agent] = uint16(max(1, outputCount))
	tokens.output.addSample(outputCount)
	tokens.prompt.addSample(promptCount)
	agent := &tokens.agents[record.Agent]
	agent.prompt.addSample(promptCount)
	if share := min(1, cachedCount/promptCount); share > agent.maxCachedShare {
		if agent.maxCachedShare == 0 {
			tokens.stableShare.count++
		}
		tokens.stableShare.sum += share - agent.maxCachedShare
		agent.maxCachedShare = share
	}
}

func (tokens *recordedTokens) buildCall(stepIndex int, agent world.AgentIndex) backend.Call {
	promptCount := cmp.Or(tokens.agents[agent].prompt.getValue(), tokens.prompt.getValue())
	stableCount := promptCount * cmp.Or(tokens.stableShare.getValue(), assumedStableShare)
	outputCount := int(tokens.output.getValue())
	if stepIndex < len(tokens.outputCounts) && int(agent) < len(tokens.outputCounts[stepIndex]) {
		outputCount = cmp.Or(int(tokens.outputCounts[stepIndex][agent]), outputCount)
	}
	return backend.Call{
		PrefixKey: uint64(agent), OutputTokenCount: outputCount,
		Prompt: backend.PromptSize{TokenCount: int(promptCount), StableTokenCount: int(stableCount)},
	}
}

// CheckPoolSize fails if a recorded call does not fit in the pool of a GPU, where it would wait forever.
func (trace *Trace) CheckPoolSize(settings backend.Settings) error {
	if !settings.HasGPU() || !trace.tokens.hasCounts() {
		return nil
	}
	for stepIndex := 1; stepIndex <= int(trace.LastStep-trace.FirstStep); stepIndex++ {
		for agent := range world.AgentIndex(trace.AgentCount) {
			if err := settings.GPU.CheckCallSize(trace.tokens.buildCall(stepIndex, agent)); err != nil {
				return err
			}
		}
	}
	return nil
}

// DescribeTokens says which sizes BuildGPUCall returns, and where they come from.
func (trace *Trace) DescribeTokens() string {
	tokens := &trace.tokens
	if !tokens.hasCounts() {
		return "the stub's prompts of about 2,500 tokens and outputs of 50"
	}
	stability := fmt.Sprintf("%.0f%% cacheable", 100*tokens.stableShare.getValue())
	if tokens.stableShare.count == 0 {
		stability = fmt.Sprintf("assumed to be %.0f%% cacheable", 100*assumedStableShare)
	}
	return fmt.Sprintf("the pilot's prompts of %.0f tokens (%s) and outputs of %.0f",
		tokens.prompt.getValue(), stability, tokens.output.getValue())
}
