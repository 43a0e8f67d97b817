package openai

import (
	"cmp"
	"strconv"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"outstep/internal/world"
)

// The names of the usage totals.
const (
	totalUsage      = "tokens"
	promptUsage     = "prompt_tokens"
	completionUsage = "completion_tokens"
	cachedUsage     = "cached_tokens"
)

// maxTokenCount keeps sums of counts within int64.
const maxTokenCount = 1e15

// tokenCount is 0 for anything but a positive number, so no reported count can lower a total.
type tokenCount int64

func (count *tokenCount) UnmarshalJSON(value []byte) error {
	number, _ := strconv.ParseFloat(string(value), 64) // 0 for another type, and infinite on overflow
	*count = tokenCount(min(max(number, 0), maxTokenCount))
	return nil
}

// tokenCounts is a completion's usage. Servers that do not count report 0, so 0 means unknown.
type tokenCounts struct {
	Prompt     tokenCount `json:"prompt_tokens"`
	Completion tokenCount `json:"completion_tokens"`
	Total      tokenCount `json:"total_tokens"`
	// cached is nil if unknown. It depends on the order of calls, so it is no part of a record's output.
	cached *tokenCount
	// maxPrompt is Prompt plus the tokens read from or written to a cache, which some servers omit from Prompt.
	maxPrompt tokenCount
}

func parseUsage(usage, timings jsontext.Value) tokenCounts {
	var fields struct {
		tokenCounts
		Details struct {
			Cached *tokenCount `json:"cached_tokens"`
		} `json:"prompt_tokens_details"`
		CacheHit   *tokenCount `json:"prompt_cache_hit_tokens"` // DeepSeek
		CacheRead  *tokenCount `json:"cache_read_input_tokens"` // gateways to Anthropic
		CacheWrite tokenCount  `json:"cache_creation_input_tokens"`
		Reused     *tokenCount `json:"cache_n"` // in llama.cpp's timings
	}
	// An absent or malformed object leaves counts unknown.
	_ = json.Unmarshal(timings, &fields, jsonOptions)
	_ = json.Unmarshal(usage, &fields, jsonOptions)
	tokens := fields.tokenCounts
	if tokens.Total > 0 || tokens.Prompt > 0 && tokens.Completion > 0 {
		tokens.Total = max(tokens.Total, tokens.Prompt+tokens.Completion)
	}
	tokens.cached = cmp.Or(fields.CacheHit, fields.CacheRead, fields.Details.Cached, fields.Reused)
	tokens.maxPrompt = tokens.Prompt + *cmp.Or(tokens.cached, new(tokenCount)) + fields.CacheWrite
	return tokens
}

// listUsage omits unknown counts, which tells the dispatcher that it cannot enforce a budget on them.
func (tokens tokenCounts) listUsage() (usage []world.Usage) {
	addCount := func(name string, count tokenCount) {
		if count > 0 {
			usage = append(usage, world.Usage{Name: name, Amount: float64(count)})
		}
	}
	addCount(totalUsage, tokens.Total)
	addCount(promptUsage, tokens.Prompt)
	addCount(completionUsage, tokens.Completion)
	if tokens.cached != nil && len(usage) > 0 {
		usage = append(usage, world.Usage{Name: cachedUsage, Amount: float64(*tokens.cached)})
	}
	return usage
}
