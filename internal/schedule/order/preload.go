package order

import "outstep/internal/cpucache"

// These methods load state into the CPU caches ahead of its use (see cpucache.RunAhead). They affect no decision.

// Preload precedes ObserveReport.
func (measurement Measurement) Preload() { cpucache.Load(measurement.pair) }

// PreloadReport precedes ObserveReport.
func (queue *Queue) PreloadReport() {
	cpucache.Load(&queue.config)
	cpucache.Load(&queue.count)
	cpucache.LoadWhole(&queue.sampler)
	cpucache.Load(&queue.movePacer)
	cpucache.Load(&queue.tick)
}
