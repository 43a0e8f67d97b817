package raftlog

import (
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/storage/datadir"
)

// Only durable entries are applied, so a state machine that is ahead of its log has entries that the log has lost. It
// may be their only copy. The log then continues from it as from a checkpoint, which takes the history of those
// entries. So the state machine's directory has a copy of the history, which is durable before they can be applied.

// Applied describes the last entry that the state machine of State.StateNumber has applied.
type Applied struct {
	// Term is 0 if it is unknown.
	Index, Term uint64
	IsDamaged   bool
}

// Alignment relates a state machine to its log.
type Alignment int

const (
	// Aligned means that the log has the entries that the state machine must apply next.
	Aligned Alignment = iota
	// Unusable means that the state machine is before the log's first entry, or on a branch that the log has replaced.
	Unusable
	// Unlogged means that the state machine is ahead of the log, which cannot continue from it.
	Unlogged
)

// AttachStateMachine must precede the first Save of entries that the state machine will apply.
func (l *Log) AttachStateMachine(applied Applied) (Alignment, error) {
	lastTerm := l.history.FindTerm(l.state.LastIndex)
	isAhead := applied.Term > lastTerm ||
		applied.Index > l.state.LastIndex && (applied.Term == lastTerm || applied.Term == 0)
	alignment := Aligned
	var err error
	switch {
	case isAhead:
		alignment, err = l.continueFrom(applied)
	case applied.Index < l.state.TruncatedIndex || applied.Index > l.state.LastIndex,
		applied.Term != 0 && applied.Term != l.history.FindTerm(applied.Index):
		alignment = Unusable
	}
	if err != nil {
		return alignment, err
	}
	l.hasStateMachine = true
	if applied.IsDamaged || alignment == Unlogged { // A later start may yet continue from it.
		copied, err := datadir.LoadLogHistory(l.fs, l.directory, l.state.StateNumber)
		if l.isHistoryCopyFixed = proto.Size(copied) > 0; l.isHistoryCopyFixed || err != nil {
			return alignment, err
		}
	}
	return alignment, l.copyHistory(l.state.StateNumber, l.history)
}

func (l *Log) continueFrom(applied Applied) (Alignment, error) {
	copied, err := datadir.LoadLogHistory(l.fs, l.directory, l.state.StateNumber)
	if err != nil {
		return Unlogged, err
	}
	// Within the log's last term, its own history lacks only configurations. The replica joins under a later one.
	for _, history := range []*pb.LogHistory{copied, l.history} {
		if applied.IsDamaged || applied.Term == 0 || history.FindTerm(applied.Index) != applied.Term ||
			!l.isExtendedBy(history, applied.Index) {
			continue
		}
		return Aligned, l.Save(Write{History: history.CopyUpTo(applied.Index), State: &pb.ReplicaState{
			Term: max(l.state.Term, applied.Term), StateNumber: l.state.StateNumber, Watermarks: l.state.Watermarks,
			Commit: applied.Index, TruncatedIndex: applied.Index, LastIndex: applied.Index,
		}})
	}
	return Unlogged, l.Save(Write{State: clearRaftID(l.state, false)})
}

// isExtendedBy reports whether the entries up to lastIndex of history include all that the log knows to be committed.
func (l *Log) isExtendedBy(history *pb.LogHistory, lastIndex uint64) bool {
	commit := l.state.Commit
	return commit <= lastIndex && history.FindTerm(commit) == l.history.FindTerm(commit) &&
		slices.EqualFunc(history.CopyUpTo(commit).Epochs, l.history.CopyUpTo(commit).Epochs,
			func(a, b *pb.ShardEpoch) bool { return a.Id == b.Id })
}

func (l *Log) copyHistory(stateNumber uint64, history *pb.LogHistory) error {
	return datadir.SaveLogHistory(l.fs, l.directory, stateNumber, history)
}

// saveWithHistory also updates the copy of the history. An election does not wait for that, since it is concurrent.
// A new state machine gets its copy only after the write that installs it, so a copy proves that write.
func (l *Log) saveWithHistory(write Write) error {
	stateNumber := l.state.StateNumber
	if write.State.StateNumber != stateNumber {
		if err := l.saveFrame(write); err != nil {
			return err
		}
		l.isHistoryCopyFixed = false
		return l.copyHistory(l.state.StateNumber, l.history)
	}
	var copying errgroup.Group
	if write.History != nil && !l.isHistoryCopyFixed {
		copying.Go(func() error { return l.copyHistory(stateNumber, write.History) })
	}
	return errors.Join(l.saveFrame(write), copying.Wait())
}
