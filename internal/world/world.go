// Package world defines the values that every layer shares: agents, steps,
// geometry, records and the model request. It performs no I/O.
package world

import (
	"cmp"
	"fmt"
	"slices"
)

// Inclusive limits. Sizes of JSON values are taken after whitespace removal.
const (
	MaxIDBytes      = 128
	MaxPublicBytes  = 16 << 10
	MaxPrivateBytes = 1 << 20
	MaxOutputBytes  = 1 << 20
	MaxParamsBytes  = 64 << 10
	MaxCoordinate   = 1 << 30
	MaxSkew         = 64
	MaxAgentCount   = 10_000_000
	MaxStep         = 1_000_000_000
	MaxSeed         = 1<<53 - 1
)

// MaxRecordValueBytes bounds the total size of a record's values, attributes, messages and ids.
const MaxRecordValueBytes = MaxPublicBytes + MaxPrivateBytes + MaxOutputBytes + maxAttributesBytes + maxSendBytes +
	maxRecordIDBytes

// GetMaxRecordValueBytes returns MaxRecordValueBytes, less what only a run with lookahead or births can have.
func (rules Rules) GetMaxRecordValueBytes() int {
	size := MaxRecordValueBytes
	if rules.Lookahead == 0 {
		size -= maxSendBytes
	}
	if !rules.HasBirths {
		size -= maxRecordIDBytes
	}
	return size
}

// MaxBatchBytes bounds each batch of a scan that has more than one record.
const MaxBatchBytes = 512 << 10

// MaxInlineBytes is the size of the largest value that passes through the
// coordinator. Workers fetch larger values from the shard that stores them.
const MaxInlineBytes = 1 << 10

// RunUID identifies one submission of a run. It is random and nonzero, so a
// name that is deleted and submitted again shares nothing with its past.
type RunUID uint64

func (uid RunUID) String() string { return fmt.Sprintf("%016x", uint64(uid)) }

// AgentIndex is the rank of an agent's id in bytewise ascending order, unless the run has births (births.go).
type AgentIndex int32

// GetShard returns the shard that stores the agent's records.
func (agent AgentIndex) GetShard(shardCount int) int { return int(agent) % shardCount }

// AgentIDs lists the ids of a run by AgentIndex.
type AgentIDs []string

// GetID returns the agent's id.
func (ids AgentIDs) GetID(agent AgentIndex) string { return ids[agent] }

// FindIndex returns false if no agent has id.
func (ids AgentIDs) FindIndex(id string) (AgentIndex, bool) {
	index, exists := slices.BinarySearch(ids, id)
	return AgentIndex(index), exists
}

// Step is a point in simulation time. An agent's clock is its highest saved step.
type Step int32

// AgentStep names one record of a run, or the model call that produces it.
type AgentStep struct {
	Agent AgentIndex
	Step  Step
}

// Compare orders records by step, then agent.
func (key AgentStep) Compare(other AgentStep) int {
	return cmp.Compare(int64(key.Step)<<32|int64(key.Agent), int64(other.Step)<<32|int64(other.Agent))
}

// Value is one immutable version of an agent's public or private JSON value.
type Value struct {
	// Step is the step at which the value last changed. That step's record
	// stores the bytes, so equal Steps of one agent imply equal bytes.
	Step Step
	// Bytes is compact JSON, or nil when it must be read from the record at Step.
	Bytes []byte
	// Digest is ComputeDigest of the value, or 0 if unknown. A worker sets it in the record that changes a private
	// value to more than MaxInlineBytes, so that a cached copy can be compared with the saved value without a read.
	Digest uint64
}

// State is the part of an agent's state that its neighbors see.
type State struct {
	Position Position
	// Public is shared by consecutive states while the value is unchanged.
	Public *Value
}

// Neighbor is another agent's state within the input of a step.
type Neighbor struct {
	Agent AgentIndex
	State
}

// SortedAgents lists the states of a run by AgentIndex.
type SortedAgents []Agent

// FindIndex returns false if no agent has id.
func (agents SortedAgents) FindIndex(id string) (AgentIndex, bool) {
	compareID := func(agent Agent, id string) int { return cmp.Compare(agent.ID, id) }
	index, exists := slices.BinarySearchFunc(agents, id, compareID)
	return AgentIndex(index), exists
}
