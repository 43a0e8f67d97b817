// Package statemachine defines what a Raft group requires of the state that it replicates.
package statemachine

// Entry is a committed log entry. Empty Data only advances the applied index.
// Data is immutable and may be retained.
type Entry struct {
	Index uint64
	// Term is that of the leader that appended the entry. It is never 0.
	Term uint64
	Data []byte
}

// StateMachine is the replicated state of one shard. It need not sync what it
// applies: after a crash, the entries above GetAppliedIndex are applied again.
type StateMachine interface {
	// Apply applies consecutive entries, the first at GetAppliedIndex() + 1.
	// An error stops the server.
	Apply(entries []Entry) error
	GetAppliedIndex() uint64
	// GetDurableIndex returns the highest applied index that survives power loss.
	GetDurableIndex() uint64
	// Flush makes every applied entry durable. It may run concurrently with Apply.
	Flush() error
	// Checkpoint creates directory with a self-contained copy of the state, which
	// opens with an applied index of at least index. It may run concurrently with Apply.
	Checkpoint(directory string) (index uint64, err error)
	Close() error
}
