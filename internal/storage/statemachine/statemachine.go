// Package statemachine defines what a Raft group requires of the state that it replicates.
package statemachine

import (
	"context"
	"errors"
	"fmt"

	"outstep/internal/pb"
)

var (
	// ErrHalted reports that corruption has ended a state machine's applying and serving. It can still be flushed,
	// verified, repaired and checkpointed, and can help to repair other replicas.
	ErrHalted = errors.New("has halted")
	// ErrInvalid is a cause of a halt that no repair removes. No other replica may use such a state machine's data.
	ErrInvalid = errors.New("its content is invalid")
	// ErrWrongContent is an ErrInvalid that cannot be verified again, so the halt outlasts a restart.
	ErrWrongContent = fmt.Errorf("%w", ErrInvalid)
	// ErrNotOpened is an ErrInvalid that may be transient, so that a later attempt opens the state machine.
	ErrNotOpened = fmt.Errorf("%w: it cannot be opened", ErrInvalid)
)

// PageReader calls ReadPage of another replica.
type PageReader func(*pb.PageRequest) (*pb.Page, error)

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
	// Any error but ErrHalted stops the server.
	Apply(entries []Entry) error
	GetAppliedIndex() uint64
	// GetAppliedTerm returns the term of the entry at GetAppliedIndex, or 0 if it is unknown.
	GetAppliedTerm() uint64
	// GetDurableIndex returns the highest applied index that survives power loss.
	GetDurableIndex() uint64
	// Flush makes every applied entry durable. It may run concurrently with Apply.
	Flush() error
	// Checkpoint creates directory with a self-contained copy of the state, which
	// opens with an applied index of at least index. It may run concurrently with Apply.
	Checkpoint(directory string) (index uint64, err error)
	Close() error

	// GetDamage returns nil, or a datadir.ErrCorrupt that any operation has found and no repair has removed.
	GetDamage() error
	// VerifyFiles checks files from the disk, until it has read maxBytes. A pass begins and ends with an empty cursor.
	VerifyFiles(cursor string, maxBytes int64) (next string, readBytes int64, err error)
	// VerifyContent is VerifyFiles for the comparison of all keys with their digests. next is past any damage.
	VerifyContent(cursor string, maxBytes int64) (next string, readBytes int64, err error)
	// VerifyAllContent is a whole such pass on several cores, which ends at the first damage.
	VerifyAllContent(ctx context.Context) error
	// IsMigrating reports whether it has content of an earlier format, on whose digests the replicas have not agreed.
	IsMigrating() bool
	// AwaitsComparison reports whether no majority is known to have the same such content. It must then not serve.
	AwaitsComparison() bool
	// IsInMinority reports whether a majority has other such content. It must then neither serve nor lead.
	IsInMinority() bool
	// VerifyCheckpointFile checks a file of a checkpoint of any replica. A failure is not recorded as damage.
	VerifyCheckpointFile(path string) error
	// ReportDamagedFile records that the named file of one of its own checkpoints is corrupt.
	ReportDamagedFile(name string, cause error)
	// ReadPage returns as much of the start of a range as it can read.
	ReadPage(*pb.PageRequest) (*pb.Page, error)
	// Repair replaces the damaged files and keys without changing the state, or returns an error. It may delay Apply.
	// A halted state machine stays halted, but its checkpoints are then intact.
	Repair(ctx context.Context, peers []PageReader) error
	// Halt makes Apply and GetDamage return ErrHalted.
	Halt(cause error)
}
