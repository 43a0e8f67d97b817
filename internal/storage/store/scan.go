package store

import (
	"cmp"
	"slices"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// ScanRequest selects records, which a scan orders by step, then agent.
type ScanRequest struct {
	// Both are inclusive.
	FirstStep, LastStep world.Step
	// Agents is ascending, and may include those of other shards. nil selects all.
	Agents []world.AgentIndex
	// ResumeAt omits the records with a lower key, and changes no other.
	ResumeAt world.AgentStep
	// AsStored resolves only FirstStep, where an idle step has the whole remaining path of its period. Later steps
	// keep their spans, deltas and references. A span is cut after FirstStep and after LastStep.
	AsStored bool
	// AllowUnsaved omits the steps that are not saved when the scan begins, instead of refusing the scan.
	AllowUnsaved bool
	// An omitted value is not looked up. The costs are the input digest, the latency and the usage.
	OmitPublic, OmitPrivate, OmitOutput, OmitCosts bool
	// KeepsFrames returns each compressed record that is not resolved as it is, whatever is omitted.
	KeepsFrames bool
}

// scan reads the records of one run. Every agent has every step up to its clock, so a step's ordinal, its rank
// by step and then selected agent, is known without reading. That lets a scan be split into independent segments.
type scan struct {
	ScanRequest
	store *Store
	run   *run
	// agents lists the agentCount selected agents of this shard, or is nil if all are selected.
	agents     []world.AgentIndex
	agentCount int64
	// isSummary reduces each record to its summary.
	isSummary bool
	// isPointRead prefetches a long chain of deltas. Other scans are parallel by their segments.
	isPointRead bool
	// clocks, if not nil, excludes each agent's later steps.
	clocks []world.Step
	// knownClocks, unless empty, excludes each agent's steps up to FirstStep plus its byte.
	knownClocks []byte
	// slots, if not nil, excludes the steps at which an index has no agent.
	slots []slot
}

// Scan passes the selected records to send. Each batch carries the opening at the scan's start, which identifies the
// history. With AsStored the first batch is empty, so that a scan without records also identifies it.
func (store *Store) Scan(uid world.RunUID, request ScanRequest, send func(*pb.RecordBatch) error) error {
	useRun := store.useRun
	if request.AllowUnsaved {
		useRun = store.useRunWithClocks
	}
	return useRun(uid, func(run *run) error {
		if run.hasBirths {
			if err := store.loadClocks(run); err != nil {
				return err
			}
		}
		scan := store.newScan(run, request)
		if err := cmp.Or(run.validateSteps(request.FirstStep, request.LastStep), scan.selectAgents()); err != nil {
			return err
		}
		var lastWriter uint64
		var opened *pb.Generation
		sendBatch := func(records []byte) error {
			return send(&pb.RecordBatch{
				RunUid: uint64(uid), Records: records, LastWriter: lastWriter, RewindGeneration: run.rewindGeneration,
				Generation: opened.GetId(), ReopeningNumber: opened.GetReopeningNumber(),
			})
		}
		err := store.callLocked(func() error {
			opened = run.published.getLast()
			for _, generation := range run.published.lineage.GetGenerations() {
				if generation.GetHasRecords() && world.Step(generation.GetMinStep()) < request.LastStep {
					lastWriter = generation.ComputeBranchID(int32(request.LastStep))
				}
			}
			scan.copyLives()
			if !request.AllowUnsaved {
				return run.checkSaved(world.AgentStep{Agent: AllAgents, Step: request.LastStep})
			}
			scan.excludeUnsavedSteps()
			return nil
		})
		if err == nil && request.AsStored {
			err = sendBatch(nil)
		}
		if err != nil {
			return err
		}
		return scan.sendChunks(sendBatch)
	})
}

func (store *Store) newScan(run *run, request ScanRequest) *scan {
	return &scan{ScanRequest: request, store: store, run: run, agentCount: int64(run.getLocalAgentCount())}
}

func (layout layout) validateSteps(first, last world.Step) error {
	if first < layout.firstStep || first > last || last > world.MaxStep {
		return newArgumentError("steps %d to %d are not a range within %d to %d",
			first, last, layout.firstStep, world.MaxStep)
	}
	return nil
}

func (scan *scan) selectAgents() error {
	if scan.Agents == nil {
		return nil
	}
	scan.agents = []world.AgentIndex{}
	previous, limit := world.AgentIndex(-1), scan.run.getIndexLimit()
	for _, agent := range scan.Agents {
		if agent <= previous || int(agent) >= limit {
			return newArgumentError("agent %d is out of order or outside 0 to %d", agent, limit-1)
		}
		previous = agent
		if scan.run.hasAgent(agent) {
			scan.agents = append(scan.agents, agent)
		}
	}
	scan.agentCount = int64(len(scan.agents))
	return nil
}

// excludeUnsavedSteps requires Store.mutex, and clocks that are loaded or all equal.
func (scan *scan) excludeUnsavedSteps() {
	published := &scan.run.published
	scan.clocks = slices.Clone(published.clocks)
	scan.LastStep = min(scan.LastStep, world.Step(published.progress.GetMaxStep()))
}

// getStepRange returns the agent's first and last step in the scan, regardless of ResumeAt.
func (scan *scan) getStepRange(agent world.AgentIndex) (first, last world.Step) {
	first, last = scan.FirstStep, scan.LastStep
	if scan.clocks != nil {
		last = min(last, scan.clocks[scan.run.getLocalIndex(agent)])
	}
	if len(scan.knownClocks) > 0 {
		first++
		if index := scan.run.getLocalIndex(agent); index < len(scan.knownClocks) { // Births add indexes.
			first += world.Step(scan.knownClocks[index])
		}
	}
	return first, last
}

func (scan *scan) isResolved(step world.Step) bool { return !scan.AsStored || step == scan.FirstStep }

// canUseSummaries is false for a resumed stream. It needs the latencies, which identify the saved ones among
// concurrent calls, and which stored summaries lack. It reads only the records that it has missed.
func (scan *scan) canUseSummaries() bool {
	return scan.isSummary && len(scan.knownClocks) == 0 ||
		scan.OmitPublic && scan.OmitPrivate && scan.OmitOutput && scan.OmitCosts
}

// getOrdinal returns the ordinal of the first selected step from key on, counting from step 0.
func (scan *scan) getOrdinal(key world.AgentStep) int64 {
	rank := min(scan.run.countLocalAgents(max(int(key.Agent), 0)), int(scan.agentCount))
	if scan.agents != nil {
		rank, _ = slices.BinarySearch(scan.agents, key.Agent)
	}
	return int64(key.Step)*scan.agentCount + int64(rank)
}

// getKey is the inverse of getOrdinal.
func (scan *scan) getKey(ordinal int64) world.AgentStep {
	step, rank := world.Step(ordinal/scan.agentCount), int(ordinal%scan.agentCount)
	if scan.agents != nil {
		return world.AgentStep{Agent: scan.agents[rank], Step: step}
	}
	return world.AgentStep{Agent: world.AgentIndex(rank*scan.run.shardCount + scan.run.shard), Step: step}
}

// countSteps returns the number of steps that the scan covers without ResumeAt.
func (scan *scan) countSteps() (count int64) {
	for rank := range scan.agentCount {
		agent := scan.getKey(rank).Agent
		if first, last := scan.getStepRange(agent); scan.slots != nil {
			count += scan.slots[scan.run.getLocalIndex(agent)].countSteps(first, last)
		} else {
			count += int64(max(last-first+1, 0))
		}
	}
	return count
}
