package pb

import (
	"crypto/sha256"
	"fmt"
	"hash"

	"outstep/internal/world"
)

// AgentsDigest computes Run.agents_digest from the initial records in id order, and then the carried messages.
// Digests are stored, so the hashed bytes must never change.
type AgentsDigest struct {
	spec *RunSpec
	hash hash.Hash
	line []byte
}

// NewAgentsDigest returns the digest of a run with spec, before its first agent.
func NewAgentsDigest(spec *RunSpec) *AgentsDigest {
	return &AgentsDigest{spec: spec, hash: sha256.New()}
}

// AddAgent takes an initial record, and returns the number of hashed bytes.
func (digest *AgentsDigest) AddAgent(id string, initial *world.Record) (byteCount int) {
	state := &world.Record{
		AgentStep: initial.AgentStep, Position: initial.Position, Public: initial.Public, Private: initial.Private,
	}
	line := world.AppendRecordJSON(digest.line[:0], id, state, nil)
	if idle := &initial.Idle; idle.Covers(initial.Step + 1) {
		line = fmt.Appendf(line, "idle %d %t %x", idle.LastStep, idle.NeverWakes(), idle.Path)
		if digest.spec.GetLookahead() > 0 {
			line = fmt.Appendf(line, " %d %d", idle.Wake, idle.ElapsedStepCount)
		}
	}
	if len(initial.Attributes) > 0 {
		line = fmt.Appendf(line, " attributes %x", initial.Attributes)
	}
	if initial.IsRemoved {
		line = append(line, " removed"...)
	}
	digest.line = line
	digest.hash.Write(line)
	return len(line)
}

// AddMessage takes a carried message.
func (digest *AgentsDigest) AddMessage(recipient world.AgentIndex, message world.InboxMessage) {
	fmt.Fprintf(digest.hash, "message %d %d %x %s\n", recipient, message.Step, message.From, message.Body)
}

// Sum returns the digest of what has been added.
func (digest *AgentsDigest) Sum() []byte { return digest.hash.Sum(nil) }

// CanCarryMessages reports whether the run may have messages from an origin, which are in none of its records.
func (spec *RunSpec) CanCarryMessages() bool {
	return spec.GetFirstStep() > 0 && spec.GetLookahead() > 0
}
