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
	// ErrWrongContent is an ErrInvalid that no checksum shows, so the state machine stays halted after a restart.
	ErrWrongContent = fmt.Errorf("%w", ErrInvalid)
	// ErrNotOpened is an ErrInvalid that may be transient, so that a later attempt opens the state machine.
	ErrNotOpened = fmt.Errorf("%w: it cannot be opened", ErrInvalid)
)

// PageReader calls ReadPage of another replica.
type PageReader func(*pb.PageRequest) (*pb.Page, error)

// Comparison is the state of StateMachine.CompareContent.
type Comparison struct {
	// Cursor is the lowest key that has not been compared.
	Cursor []byte
	// End, unless nil, is the lowest key that is not to be compared.
	End []byte
	// CopiesPeerValues takes a run's disputed keys and values from the peer, instead of reporting a mismatch.
	CopiesPeerValues bool
	// Peers is ignored where it fails. No peer has two calls at once.
	Peers []PageReader
	// BeforeRestore is called before keys that only a peer has are copied from it.
	BeforeRestore func(keyCount int) error
}

// MismatchError reports a difference from a peer between Start and End in which either side may be correct.
type MismatchError struct {
	Start, End []byte
	// Content describes Start for an operator.
	Content string
}

func (err MismatchError) Error() string {
	return fmt.Sprintf("the replica differs from another one at or after %s, so it is not copied until a scrub "+
		"has made them equal; run `outstep cluster scrub`", err.Content)
}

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
	// VerifyCheckpointFile checks a file of a checkpoint of any replica. A failure is not recorded as damage.
	VerifyCheckpointFile(path string) error
	// ReportDamagedFile records that the named file of one of its own checkpoints is corrupt.
	ReportDamagedFile(name string, cause error)
	// ReadPage returns as much of the start of a range as it can read.
	ReadPage(*pb.PageRequest) (*pb.Page, error)
	// CompareContent reads every value from the cursor on, records the damage that it finds, and copies the keys that
	// it lacks from the peers. After a MismatchError, the cursor is past that page.
	CompareContent(ctx context.Context, comparison *Comparison) error
	// Repair replaces the damaged files without changing the state, or returns an error. It may delay Apply.
	// A halted state machine stays halted, but its checkpoints are then intact.
	Repair(ctx context.Context, peers []PageReader) error
	// Halt makes Apply and GetDamage return ErrHalted.
	Halt(cause error)
}
