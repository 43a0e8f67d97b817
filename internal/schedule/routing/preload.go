package routing

import "outstep/internal/cpucache"

// These methods load state into the CPU caches ahead of its use (see cpucache.RunAhead). They affect no decision.

// PreloadRoutes requires that the table itself is loaded.
func (table *Table) PreloadRoutes() { cpucache.LoadSlice(table.routes) }

// PreloadRoute follows PreloadRoutes. endpoint may be nil.
func (table *Table) PreloadRoute(endpoint *Endpoint) {
	if route, ok := table.FindRoute(endpoint); ok {
		cpucache.Load(route.state)
	}
}

// preloadFullWorkers follows the use of the first worker that can take a waiting task.
func (pool *workerPool) preloadFullWorkers() {
	const distance = 3
	if len(pool.full) > 2*distance {
		cpucache.Load(pool.full[2*distance])
		cpucache.Load(pool.full[distance].worker)
	}
}
