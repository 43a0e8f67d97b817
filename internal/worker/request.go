package worker

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"outstep/internal/rpc/inputcodec"
	"outstep/internal/world"
)

// agentOverheadBytes covers an agent's JSON syntax in a request, its world.Agent and its valueReference.
const agentOverheadBytes = 192

// request is the input of a task with every value in memory.
type request struct {
	world.Request
	buffers *neighborBuffers
	// attributes is the stored form of Agent.Attributes.
	attributes   world.Attributes
	inboxBacklog world.MessageKey
	// receipt.Digest also varies the idempotency key, since a rollback can lose an input that a call has received.
	receipt world.InputReceipt
}

// neighborBuffers are reused once a request has been sent. In a crowd they would
// otherwise be most of a worker's memory and garbage.
type neighborBuffers struct {
	sortKeys []uint64 // agent index << 32 | index in the input
	agents   []world.Agent
}

var neighborBufferPool = sync.Pool{New: func() any { return new(neighborBuffers) }}

// releaseNeighbors invalidates Neighbors, Inbox and Inputs, so that a running call retains none of their values.
func (request *request) releaseNeighbors() {
	clear(request.Inbox)
	clear(request.Inputs)
	clear(request.buffers.agents)
	neighborBufferPool.Put(request.buffers)
}

func hasAllPublicValues(input *inputcodec.Decoded) bool {
	lacksValue := func(state *inputcodec.AgentState) bool { return state.Public.Bytes == nil }
	return !lacksValue(input.State) && !slices.ContainsFunc(input.Neighbors, lacksValue)
}

// computeMaxRequestBytes returns an upper bound of computeBytes, which is exact if no value must be fetched.
func (task *task) computeMaxRequestBytes() int {
	computeStateBytes := func(state *inputcodec.AgentState) int {
		return agentOverheadBytes + len(state.ID) + cmp.Or(len(state.Public.Bytes), world.MaxPublicBytes)
	}
	size := world.MaxPrivateBytes
	if task.hasPrivate {
		size = len(task.private.Bytes)
	}
	size += computeStateBytes(task.input.State) + len(task.settings.GetSpec().FindParams(task.Step))
	for _, neighbor := range task.input.Neighbors {
		size += computeStateBytes(neighbor)
	}
	if task.inputsRequest != nil {
		size += maxInputsBytes
	}
	if task.input.InboxCursor != nil {
		size += world.MaxInboxCount * (agentOverheadBytes + world.MaxIDBytes + world.MaxMessageBodyBytes)
	}
	return size + computeInboxBytes(task.input.Inbox) + len(task.input.Attributes) + len(task.input.Totals)
}

func computeInboxBytes(inbox []world.InboxMessage) (size int) {
	for index := range inbox {
		size += agentOverheadBytes + len(inbox[index].From) + len(inbox[index].Body)
	}
	return size
}

func (request *request) computeBytes() int {
	size := agentOverheadBytes + len(request.Agent.ID) + len(request.Agent.Public) + len(request.Agent.Private)
	for index := range request.Neighbors {
		size += agentOverheadBytes + len(request.Neighbors[index].ID) + len(request.Neighbors[index].Public)
	}
	size += computeInputsBytes(request.Inputs)
	return size + len(request.Params) + computeInboxBytes(request.Inbox) + len(request.attributes) + len(request.Totals)
}

// loadRequest builds the request and fetches the values that the task lacks.
func (task *task) loadRequest(ctx context.Context) (*request, error) {
	request, references := task.buildRequest()
	err := task.fetchValues(ctx, references)
	if err == nil && task.input.InboxCursor != nil {
		err = task.fetchInbox(ctx, request)
	}
	if err == nil && task.inputsRequest != nil {
		err = task.fetchInputs(ctx, request)
	}
	request.Agent.Private = task.private.Bytes
	return request, err
}

func (task *task) getHistory() history { return history{task.Run, task.Generation} }

// buildRequest sorts the neighbors into id order. It returns the public values that must be fetched.
func (task *task) buildRequest() (*request, []valueReference) {
	input, buffers := &task.input, neighborBufferPool.Get().(*neighborBuffers)
	buffers.sortKeys = buffers.sortKeys[:0]
	for index, neighbor := range input.Neighbors {
		buffers.sortKeys = append(buffers.sortKeys, uint64(neighbor.Agent)<<32|uint64(index))
	}
	if task.settings.GetSpec().HasBirths() { // Follows then has ids, so findNeighborID is not needed.
		slices.SortFunc(buffers.sortKeys, func(a, b uint64) int {
			return cmp.Compare(input.Neighbors[uint32(a)].ID, input.Neighbors[uint32(b)].ID)
		})
	} else {
		slices.Sort(buffers.sortKeys)
	}
	buffers.agents = slices.Grow(buffers.agents[:0], len(input.Neighbors))[:len(input.Neighbors)]
	loaded := &request{buffers: buffers, Request: world.Request{
		Run: task.settings.GetName(), Seed: task.seed,
		Step: task.Step, Params: task.settings.GetSpec().FindParams(task.Step), Neighbors: buffers.agents,
		HasLookahead: task.settings.GetSpec().GetLookahead() > 0, Inbox: input.Inbox, Totals: input.Totals,
	}}

	var references []valueReference
	history := task.getHistory()
	copyState := func(agent *world.Agent, state *inputcodec.AgentState) {
		*agent = world.Agent{ID: state.ID, Position: state.Position, Public: state.Public.Bytes}
		if agent.Public == nil {
			key := valueKey{history: history, agent: state.Agent, step: state.Public.Step}
			references = append(references, valueReference{key: key, destination: &agent.Public})
		}
	}
	agent := &loaded.Agent
	copyState(agent, input.State)
	for index, key := range buffers.sortKeys {
		copyState(&loaded.Neighbors[index], input.Neighbors[uint32(key)])
	}
	// The value outlives the request, and would otherwise retain the whole encoded input.
	agent.Public, agent.Private = slices.Clone(agent.Public), task.private.Bytes
	if input.Attributes != nil {
		loaded.attributes = slices.Clone(input.Attributes)
		agent.Attributes = loaded.attributes.ResolveIDs(buffers.findNeighborID)
	}
	return loaded, references
}

// findNeighborID serves follows, since each followed agent is a neighbor. It returns "" for any other agent.
func (buffers *neighborBuffers) findNeighborID(agent world.AgentIndex) string {
	rank, _ := slices.BinarySearch(buffers.sortKeys, uint64(agent)<<32)
	if rank == len(buffers.sortKeys) || buffers.sortKeys[rank]>>32 != uint64(agent) {
		return ""
	}
	return buffers.agents[rank].ID
}
