// Package replica runs the Raft groups that are placed on one server.
package replica

import "outstep/internal/storage/statemachine"

type (
	// Entry is a committed log entry.
	Entry = statemachine.Entry
	// StateMachine is the replicated state of one shard.
	StateMachine = statemachine.StateMachine
)
