package openai

import "sync"

// A server such as Ollama cuts a prompt that exceeds its context, to at least half of the context, and drops the start
// of one whose reply reaches the context. It reports neither, but usage.prompt_tokens counts only what it kept. So
// every count is a lower bound of the context, and a reply with the counts p and r is whole if
//
//   - the server has kept p + r tokens of some prompt, and
//   - it has kept more than 2p, or it is known what it does with a prompt that is too long: it refuses it, or cuts it
//     to a count other than p.
//
// Search probes, which are padded prompts, establish those facts before they are needed. journal/cut-prompts.md has
// the options and their costs.
const (
	// minContextTokens is assumed to fit in any context, so that runs with short prompts need no probe.
	minContextTokens = 1024
	// minCutTokens is less than any server cuts a prompt to. A probe with a lower count has not been counted.
	minCutTokens = 250
	// halvingMargin allows for a server that keeps slightly less than half of its context.
	halvingMargin = 64
	// Two counts that differ by at most countTolerance can result from one limit.
	countTolerance = 8
)

// sample describes one call. length and byteCount are those of its tokenBounds, and the others count tokens.
type sample struct{ length, byteCount, prompt, reply int64 }

func (bounds tokenBounds) newSample(promptTokens, replyTokens int64) sample {
	return sample{bounds.length, bounds.byteCount, promptTokens, replyTokens}
}

// getNeededTokens returns the lower bound of the context that by itself proves the call whole.
func (call sample) getNeededTokens() int64 {
	return max(2*call.prompt+halvingMargin, call.prompt+call.reply)
}

func isEqualCount(first, second int64) bool { return max(first-second, second-first) <= countTolerance }

// contextWindow belongs to one served model at one URL. Its methods require that the caller holds mutex.
type contextWindow struct {
	mutex sync.Mutex
	// searchProbeDone is not nil while a search probe is in flight, and is closed when that ends.
	searchProbeDone chan struct{}
	contextBounds
	callHistory
}

// contextBounds holds what is known of the context's length, and of the fate of a prompt that exceeds it.
type contextBounds struct {
	// keptTokens is the highest prompt count so far.
	keptTokens int64
	// excessiveSize is the lowest size of a search probe that did not fit, or 0. A size is an estimated count.
	excessiveSize int64
	// failedSize is excessiveSize as of the latest probe that got no answer, and so may have crashed the server.
	failedSize int64
	// limitTokens is keptTokens as of the end of the search, or 0 before that.
	limitTokens int64
	// cutTokens is the count of the first search probe that was certainly cut, or 0. That probe had cutSize.
	cutTokens, cutSize int64
	// isCutCompared is set after a longer probe, and isCutFixed if that had cutTokens too.
	isCutCompared, isCutFixed bool
	// hasRefused is set if the server has refused a search probe.
	hasRefused bool
	audit      auditState
}

// callHistory holds what the earlier calls say about the next.
type callHistory struct {
	// isUncounted is set while the server reports no count, or a placeholder.
	isUncounted bool
	// fixedCount is what the server reports even for a short probe, or 0.
	fixedCount int64
	// omitsCache is set once a response has shown that prompt_tokens lacks the cached tokens.
	omitsCache bool

	// latest and longestReply predict the counts of the next call.
	latest       sample
	longestReply int64

	// probed is the prompt of the latest search probe that fitted and was mostly padding. Its count is that of the
	// probe, less one token for each word of padding.
	probed sample

	// suspected and confirmed are the latest calls that needed a step probe, and that one has proven whole.
	suspected, confirmed   sample
	longestConfirmedLength int64
	trend                  countTrend
}

// isMeasured reports whether the rule above decides the call. declaredTokens is model.openai.context_tokens, which is
// trusted only where a probe of twice the prompt would exceed it.
func (window *contextWindow) isMeasured(call sample, declaredTokens int64) bool {
	keptTokens, neededTokens := window.keptTokens, call.getNeededTokens()
	if window.cutTokens == 0 {
		if declaredTokens > 0 && neededTokens > declaredTokens {
			return true
		}
		keptTokens = max(keptTokens, minContextTokens)
	}
	return neededTokens <= keptTokens ||
		call.prompt+call.reply <= keptTokens && (window.isCutFixed || window.limitTokens > 0)
}

// mayBeCut reports whether the call has a count that a cut would give.
func (window *contextWindow) mayBeCut(call sample, declaredTokens, maxReplyTokens int64) bool {
	counts := []int64{window.cutTokens, window.suspected.prompt}
	if declaredTokens > 0 { // Servers keep all of the context, all but the reply's limit, or a little over half.
		counts = append(counts, declaredTokens, declaredTokens-maxReplyTokens, declaredTokens/2+countTolerance-2)
	}
	for _, count := range counts {
		if count > 0 && isEqualCount(call.prompt, count) {
			return true
		}
	}
	// A server without a fixed count may cut to any in the upper half of its context.
	mayCutToAnyCount := window.excessiveSize > 0 && !window.isCutFixed && (window.cutTokens > 0 || !window.hasRefused)
	return mayCutToAnyCount && 2*call.prompt+halvingMargin > window.keptTokens &&
		call.length > window.longestConfirmedLength
}

// resemblesConfirmed reports whether a step probe has proven a call with this count whole. The count is then not the
// server's limit, and a prompt that was halved to it would be much longer.
func (window *contextWindow) resemblesConfirmed(call sample) bool {
	return isEqualCount(call.prompt, window.confirmed.prompt) && call.length <= window.confirmed.length*5/4
}

// mayBeFixedCount reports whether the server may report count for every prompt, as a mock or a flat-rate gateway does.
// That does not excuse a count that is a usual context and that the prompt may exceed.
func (window *contextWindow) mayBeFixedCount(count int64, bounds tokenBounds) bool {
	return count >= window.keptTokens && (count > bounds.max || !isUsualContext(count))
}

// getMaxGrowth returns the most tokens that paddingCount words can add to a prompt.
func (window *contextWindow) getMaxGrowth(paddingCount int64) int64 {
	if window.isPaddingWordOneToken() {
		return paddingCount*9/8 + countTolerance
	}
	return paddingCount*int64(len(paddingWord)) + countTolerance
}

// isPaddingWordOneToken reports whether a search probe has shown that.
func (window *contextWindow) isPaddingWordOneToken() bool {
	accepted := window.trend.accepted
	return accepted.prompt > 0 && window.probed.predictsCount(accepted, accepted.prompt/16)
}

func (window *contextWindow) recordConfirmed(call sample) {
	window.confirmed, window.longestConfirmedLength = call, max(window.longestConfirmedLength, call.length)
	window.trend.addConfirmed(call)
}

func (window *contextWindow) recordCount(count int64) {
	window.keptTokens = max(window.keptTokens, count)
	if window.limitTokens > 0 && window.keptTokens > window.limitTokens*9/8 {
		// The context was raised, or the probes failed for another reason.
		window.contextBounds = contextBounds{keptTokens: window.keptTokens}
	}
}

// searchProbe describes a probe in estimated tokens. lowerSize is known to fit, or is that of the unpadded prompt.
type searchProbe struct {
	size, lowerSize, paddingCount int64
	isComparison                  bool
}

// planSearchProbe doubles what the call needs until a probe does not fit, and then bisects. It returns false, and ends
// the search, if no probe of at most maxSize could tell more.
func (window *contextWindow) planSearchProbe(call sample, promptSize, maxSize int64) (searchProbe, bool) {
	probe := searchProbe{size: 2 * call.getNeededTokens(), lowerSize: max(window.keptTokens, promptSize)}
	if window.cutTokens > 0 && !window.isCutCompared {
		probe.size, probe.isComparison = max(window.cutSize, promptSize)*4/3, true
	} else if window.excessiveSize > 0 {
		probe.size = min(probe.size, (probe.lowerSize+window.excessiveSize)/2)
	}
	probe.size = min(probe.size, maxSize)
	probe.paddingCount = probe.size - promptSize
	if probe.size-probe.lowerSize < max(minPaddingCount, probe.size/64) {
		window.limitTokens = max(window.keptTokens, 1)
		return probe, false
	}
	return probe, true
}

// recordSearchProbe takes the count of a probe that the server has answered, and the bounds of its unpadded prompt.
func (window *contextWindow) recordSearchProbe(probe searchProbe, count int64, bounds tokenBounds) {
	switch {
	case count < minCutTokens:
		window.isUncounted = true
		return
	case probe.isComparison:
		window.isCutCompared, window.isCutFixed = true, isEqualCount(count, window.cutTokens)
	case window.cutTokens == 0 && count < probe.paddingCount:
		window.cutTokens, window.cutSize = count, probe.size
	}
	// Either way the interval between the bounds halves, so the search ends.
	if count < (probe.lowerSize+probe.size)/2 {
		window.recordExcessiveProbe(probe)
	} else if count > probe.paddingCount && 2*probe.paddingCount >= probe.size {
		window.probed = bounds.newSample(count-probe.paddingCount, 0)
	}
	window.recordCount(count)
}

func (window *contextWindow) recordExcessiveProbe(probe searchProbe) {
	window.isCutCompared = window.isCutCompared || probe.isComparison
	if window.excessiveSize == 0 || probe.size < window.excessiveSize {
		window.excessiveSize = probe.size
	}
}
