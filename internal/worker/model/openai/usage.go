package openai

import (
	"cmp"
	"strconv"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// The names of the usage totals.
const (
	totalUsage      = pb.TokensUsage
	promptUsage     = pb.PromptTokensUsage
	completionUsage = pb.CompletionTokensUsage
	cachedUsage     = "cached_tokens"
	cacheWriteUsage = "cache_write_tokens"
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

// tokenCounts is a completion's usage. Servers that do not count report 0, so 0 means unknown. As far as
// the server's convention can be told, Prompt includes cache reads and writes, and Completion includes reasoning.
type tokenCounts struct {
	Prompt     tokenCount `json:"prompt_tokens"`
	Completion tokenCount `json:"completion_tokens"`
	Total      tokenCount `json:"total_tokens"`
	// These are nil if unknown. They depend on the order of calls, so they are no part of a record's output.
	cached, cacheWrites *tokenCount
	// maxPrompt is the reported prompt count plus the cache reads and writes, which a server may omit undetectably.
	maxPrompt tokenCount
	// omitsCache is set if the counts show that omission.
	omitsCache bool
}

// reportedUsage holds the members of usage, of its details and of llama.cpp's timings, whose names do not conflict.
type reportedUsage struct {
	tokenCounts
	PromptDetails     jsontext.Value `json:"prompt_tokens_details"`
	CompletionDetails jsontext.Value `json:"completion_tokens_details"`

	Reasoning       tokenCount  `json:"reasoning_tokens"`
	Cached          *tokenCount `json:"cached_tokens"`
	CacheWrites     *tokenCount `json:"cache_write_tokens"`
	DeepSeekCached  *tokenCount `json:"prompt_cache_hit_tokens"`
	LlamaCached     *tokenCount `json:"cache_n"`
	AnthropicCached *tokenCount `json:"cache_read_input_tokens"`
	AnthropicWrites *tokenCount `json:"cache_creation_input_tokens"`
}

func parseUsage(usage, timings jsontext.Value) tokenCounts {
	var fields reportedUsage
	for _, object := range []*jsontext.Value{&timings, &usage, &fields.PromptDetails, &fields.CompletionDetails} {
		// A malformed object leaves counts unknown. Decoding null would clear the earlier ones.
		if object.Kind() == '{' {
			_ = json.Unmarshal(object.Clone(), &fields, jsonOptions)
		}
	}
	tokens := fields.tokenCounts
	tokens.cached = cmp.Or(fields.DeepSeekCached, fields.AnthropicCached, fields.Cached, fields.LlamaCached)
	tokens.cacheWrites = cmp.Or(fields.AnthropicWrites, fields.CacheWrites)
	tokens.includeCacheTokens(fields.Reasoning)
	tokens.omitsCache = tokens.Prompt > fields.Prompt && tokens.Prompt == tokens.maxPrompt &&
		*cmp.Or(tokens.cached, new(tokenCount)) > 0
	tokens.includeReasoning(fields.Reasoning)
	if tokens.Total > 0 || tokens.Prompt > 0 && tokens.Completion > 0 {
		tokens.Total = max(tokens.Total, tokens.Prompt+tokens.Completion)
	}
	return tokens
}

// includeCacheTokens adds the cache reads and writes to Prompt if they exceed it, or if Total counts them separately.
func (tokens *tokenCounts) includeCacheTokens(reasoningCount tokenCount) {
	writeCount := *cmp.Or(tokens.cacheWrites, new(tokenCount))
	cacheCount := *cmp.Or(tokens.cached, new(tokenCount)) + writeCount
	tokens.maxPrompt = tokens.Prompt + cacheCount
	remainder := tokens.Total - tokens.Prompt - tokens.Completion
	isSeparate := func(count tokenCount) bool {
		return remainder != reasoningCount && (remainder == count || remainder == count+reasoningCount)
	}
	switch {
	case tokens.Prompt == 0:
	case isSeparate(writeCount) && writeCount > 0:
		tokens.Prompt += writeCount
	case isSeparate(cacheCount) || cacheCount > tokens.Prompt:
		tokens.Prompt += cacheCount
	}
}

// includeReasoning corrects Completion for servers such as xAI's and Gemini's, which count only the visible reply.
func (tokens *tokenCounts) includeReasoning(reasoningCount tokenCount) {
	// A gateway may estimate reasoningCount, which can then slightly exceed a Completion that includes it.
	if reasoningCount > tokens.Completion+tokens.Completion/4 {
		tokens.Completion += reasoningCount
	}
	if tokens.Prompt > 0 {
		tokens.Completion = max(tokens.Completion, tokens.Total-tokens.Prompt)
	}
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
	if tokens.cacheWrites != nil && len(usage) > 0 {
		usage = append(usage, world.Usage{Name: cacheWriteUsage, Amount: float64(*tokens.cacheWrites)})
	}
	return usage
}
