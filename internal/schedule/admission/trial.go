package admission

import (
	"math"
	"time"

	"outstep/internal/schedule/numeric"
)

// getMinStep is small where a queue does harm: it evicts a cache, or makes calls time out.
func (search *search) getMinStep() float64 {
	if search.hasCache || search.reference.successCount < search.reference.callCount {
		return fineStep
	}
	return coarseStep
}

// startDecrease takes a larger step if even that would leave a long standing queue.
func (search *search) startDecrease(now time.Duration, divisor float64) {
	if reference := &search.reference; reference.hasPreciseMinimum() {
		divisor = max(divisor, min(reference.minSeconds/search.baseSeconds/4, 2*coarseStep))
	}
	search.startTrial(now, 1/divisor)
}

func (search *search) startIncrease(now time.Duration, step float64) {
	if search.hasCache {
		step = fineStep
	}
	safeStep := search.timeoutSeconds / 2 / search.reference.maxSeconds
	search.startTrial(now, max(fineStep, min(step, coarseStep, safeStep)))
}

func (search *search) startTrial(now time.Duration, step float64) {
	concurrency := search.reference.getConcurrency()
	window := max(1, math.Floor(concurrency*step))
	if step > 1 {
		window = math.Ceil(search.window * step)
	}
	switch {
	case step < 1 && window >= min(concurrency, search.acceptedWindow):
		search.endTrial(now, step, search.reference.getSeconds())
	case search.hasCache && step > 1/coarseStep:
		search.setWindow(now, window, step, fullRoundLength*window) // The working set follows slowly.
	default:
		search.setWindow(now, window, step, window)
	}
}

// getElasticity returns the price of concurrency in the present trial. A long queue raises it, so that
// noise cannot stop a descent across the windows that all give the same goodput.
func (search *search) getElasticity() float64 {
	elasticity := usefulElasticity
	if minSeconds := max(search.reference.minSeconds, search.current.minSeconds); search.hasCache {
		// Queued calls evict prefixes for longer than a trial lasts.
		elasticity = congestedElasticity * min(1, 1.0/3+math.Log(minSeconds/search.baseSeconds))
	}
	if search.step > 1/coarseStep {
		return elasticity
	}
	if search.isNearTimeout(&search.reference) || search.hasQueue && math.IsInf(search.acceptedWindow, 1) {
		return congestedElasticity
	}
	if search.current.hasTypicalMinimum() {
		elasticity = max(elasticity, math.Log(search.current.minSeconds/search.baseSeconds/2)/4)
	}
	return min(elasticity, congestedElasticity)
}

func (search *search) continueTrial(now time.Duration, length float64, isComplete bool) {
	current, reference, step := &search.current, &search.reference, search.step
	growth := math.Log(current.getConcurrency() / reference.getConcurrency())
	gain := current.getLogGoodput() - reference.getLogGoodput()
	// A queue makes latencies similar without lowering the error, so the variance is a decaying maximum.
	variance := max(0.9*search.variance, min(1, 0.05+2*max(current.getVariance(), reference.getVariance())))
	standardError := math.Sqrt(variance * (1/current.callCount + 1/reference.callCount))
	score := (gain - search.getElasticity()*growth) / standardError
	if !isComplete && current.callCount > 4*reference.callCount { // More calls would hardly lower the error.
		isComplete = true
		if !search.isNearTimeout(reference) {
			score--
		}
	}
	hasShorterQueue := step <= 1/coarseStep && search.hasShorterQueue(growth, score, length, standardError)
	isDecisive := score < -3 ||
		score > 2 && length >= 2 && (step > 1 && !search.hasCache || current.callCount >= fullRoundSize/4)
	if !isComplete && !isDecisive && !hasShorterQueue {
		return
	}
	search.variance = variance
	// By Little's law, fewer calls keep the goodput only if they are faster. Bursts can distort the counts.
	isFaster := current.getLogRate()-reference.getLogRate() > (1-congestedElasticity)*growth
	switch minStep := search.getMinStep(); {
	case step < 1 && (score > 0 && isFaster || hasShorterQueue):
		// A window that is too small loses more than one that is too large, so half a step remains as a margin.
		search.acceptedWindow = min(search.acceptedWindow, max(2, math.Round(search.window*math.Sqrt(minStep))))
		search.reference, search.nextIncreaseTime = *current, 0
		search.startDecrease(now, min(coarseStep, math.Pow(step, -1.5)))
	case step > 1 && score > 1 && reference.wasFull():
		search.acceptedWindow, search.reference = search.window, *current
		if search.hasCache { // A change of the hit rate may have caused the gain.
			search.nextDecreaseTime = 0
		}
		search.startIncrease(now, step*step)
	case step < 1/coarseStep && search.window < math.Floor(reference.getConcurrency()/coarseStep):
		search.startTrial(now, 1/coarseStep)
	default:
		// Only a significant loss counts. It has lasted for the round and for its settling.
		search.endTrial(now, step, -math.Expm1(gain+2*standardError)*(current.getSeconds()+current.getLatency()))
	}
}

// hasShorterQueue reports whether latency has fallen with the calls, so that
// they only waited. That shows after far fewer calls than equal goodput does.
func (search *search) hasShorterQueue(growth, score, length, standardError float64) bool {
	current, reference := &search.current, &search.reference
	// The earlier calls that time out, and their repeats, hide the gain in the count of successes.
	if search.isNearTimeout(reference) && length >= 2 && current.callCount >= 2*minRoundSize &&
		current.getLogRate()-reference.getLogRate() > congestedElasticity*growth+standardError {
		return true
	}
	queueRatio := current.minSeconds / search.baseSeconds
	// Little's law overstates the goodput of a reference during which the queue grew.
	countRatio := current.successCount / current.getSeconds() * reference.getSeconds() / reference.successCount
	if !current.hasPreciseMinimum() || queueRatio < fineStep || score < -1 && current.callCount < fullRoundSize/4 {
		return false
	}
	return math.Log(current.minSeconds/reference.minSeconds) < growth/2 ||
		queueRatio > 4 && (score > 1 || math.Log(countRatio) > congestedElasticity*growth)
}

// endTrial undoes a trial that has lost the goodput of lostSeconds.
func (search *search) endTrial(now time.Duration, step, lostSeconds float64) {
	reference := &search.reference
	delay := max(lostSeconds/trialCostShare, 2*reference.getSeconds())
	if step > 1 {
		// The loss may have had another cause, and a window that stays too small costs more than a trial.
		search.nextIncreaseTime = now + numeric.ConvertSeconds(min(delay, fullRoundLength*reference.getSeconds()))
	} else {
		search.nextDecreaseTime = now + numeric.ConvertSeconds(delay)
		search.baseSeconds = min(reference.minSeconds, search.current.minSeconds, coarseStep*search.baseSeconds)
		search.hasQueue, search.needsDecrease = false, false
	}
	search.heldSeconds = 0
	search.setWindow(now, search.acceptedWindow, 0, reference.getConcurrency())
}
