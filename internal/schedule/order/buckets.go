package order

import (
	"iter"
	"math"

	"outstep/internal/world"
)

const (
	// In a run of at least minGridAgentCount agents, the scoreboard exceeds the CPU
	// caches. Its steps start cell by cell, so that nearby agents advance together;
	// see journal/scoreboard.md.
	minGridAgentCount = 50_000
	agentsPerCell     = 1000
)

// bucketQueue orders steps by step number, then by cell, then by arrival.
// Released steps span at most world.MaxSkew numbers, so each has a bucket to itself.
type bucketQueue struct {
	buckets [world.MaxSkew]stepBucket
	// The world is divided into gridSize * gridSize cells.
	gridSize int64
	// lowestStep is at most the step of every valid entry.
	lowestStep world.Step
}

type stepBucket struct {
	agents [][]world.AgentIndex // by cell
	// cells lists the cells that have entries, in order of their first arrival.
	cells []int64
	// poppedCount entries of the first cell have been removed.
	poppedCount int
}

func newBucketQueue(agentCount int) bucketQueue {
	queue := bucketQueue{gridSize: 1}
	if agentCount >= minGridAgentCount {
		queue.gridSize = int64(math.Sqrt(float64(agentCount / agentsPerCell)))
	}
	for index := range queue.buckets {
		queue.buckets[index].agents = make([][]world.AgentIndex, queue.gridSize*queue.gridSize)
	}
	return queue
}

func (queue *bucketQueue) push(step world.AgentStep, position world.Position, rules *world.Rules) {
	bucket := &queue.buckets[step.Step%world.MaxSkew]
	row := int64(position.Y) * queue.gridSize / rules.Height
	cell := row*queue.gridSize + int64(position.X)*queue.gridSize/rules.Width
	if len(bucket.agents[cell]) == 0 {
		bucket.cells = append(bucket.cells, cell)
	}
	bucket.agents[cell] = append(bucket.agents[cell], step.Agent)
	queue.lowestStep = min(queue.lowestStep, step.Step)
}

// peek returns the first entry, if its step is at most maxStep.
func (queue *bucketQueue) peek(lowestClock, maxStep world.Step) (first world.AgentStep, ok bool) {
	// The bucket of a step that all agents have saved now belongs to the step world.MaxSkew later.
	queue.lowestStep = max(queue.lowestStep, lowestClock+1)
	for ; queue.lowestStep <= min(maxStep, lowestClock+world.MaxSkew); queue.lowestStep++ {
		if bucket := &queue.buckets[queue.lowestStep%world.MaxSkew]; len(bucket.cells) > 0 {
			agent := bucket.agents[bucket.cells[0]][bucket.poppedCount]
			return world.AgentStep{Agent: agent, Step: queue.lowestStep}, true
		}
	}
	return world.AgentStep{}, false
}

// pop removes the entry that peek returns.
func (queue *bucketQueue) pop(lowestClock, maxStep world.Step) (first world.AgentStep, ok bool) {
	first, ok = queue.peek(lowestClock, maxStep)
	if ok {
		bucket := &queue.buckets[first.Step%world.MaxSkew]
		agents := &bucket.agents[bucket.cells[0]]
		bucket.poppedCount++
		if bucket.poppedCount == len(*agents) {
			*agents, bucket.cells, bucket.poppedCount = nil, bucket.cells[1:], 0
		}
	}
	return first, ok
}

// getFirstCell returns the entries of step's first cell. Those before nextIndex have been removed.
func (queue *bucketQueue) getFirstCell(step world.Step) (agents []world.AgentIndex, nextIndex int) {
	bucket := &queue.buckets[step%world.MaxSkew]
	if len(bucket.cells) == 0 {
		return nil, 0
	}
	return bucket.agents[bucket.cells[0]], bucket.poppedCount
}

// findFirstStep removes entries until the first is valid, and returns it.
func (queue *bucketQueue) findFirstStep(
	lowestClock, maxStep world.Step, isValid func(world.AgentStep) bool,
) (first world.AgentStep, ok bool) {
	for {
		first, ok = queue.peek(lowestClock, maxStep)
		if !ok || isValid(first) {
			return first, ok
		}
		queue.pop(lowestClock, maxStep)
	}
}

// listSteps yields the entries from minStep to maxStep in order.
func (queue *bucketQueue) listSteps(minStep, maxStep world.Step) iter.Seq[world.AgentStep] {
	return func(yield func(world.AgentStep) bool) {
		for step := minStep; step <= maxStep; step++ {
			bucket := &queue.buckets[step%world.MaxSkew]
			firstIndex := bucket.poppedCount
			for _, cell := range bucket.cells {
				for _, agent := range bucket.agents[cell][firstIndex:] {
					if !yield(world.AgentStep{Agent: agent, Step: step}) {
						return
					}
				}
				firstIndex = 0
			}
		}
	}
}
