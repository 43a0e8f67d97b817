package consensus

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// Raft reads its log synchronously, and raft.Storage has no result that means "later". But a read from
// the disk must delay no heartbeat or commit. Raft itself uses only the index, term, type and size of
// an entry, all of which are in memory. So for an entry that is not cached it gets a placeholder, which
// differs only in its data. Entries leave Raft in two ways, and the data is loaded at both: an append
// waits for a LogRead, and a task reads on the goroutine that applies it.

// These types mark a placeholder by their addresses.
var (
	normalPlaceholderType = raftpb.EntryNormal.Enum()
	changePlaceholderType = raftpb.EntryConfChange.Enum()
)

// LogRead asks the driver for the durable entries in [Low, High). Each follower has at most one at a time.
type LogRead struct {
	Low, High uint64
	peer      *peer
}

func (v *logView) makePlaceholders(low, high uint64) []*raftpb.Entry {
	entries := make([]*raftpb.Entry, 0, high-low)
	for index := low; index < high; index++ {
		size := int(v.getSize(index-1, index)) - entryOverhead
		if size > len(v.zeros) {
			v.zeros = make([]byte, size)
		}
		entryType := normalPlaceholderType
		if v.findConfiguration(index).GetIndex() == index {
			entryType = changePlaceholderType
		}
		entries = append(entries, &raftpb.Entry{
			Index: new(index), Term: new(v.getTerm(index)), Type: entryType, Data: v.zeros[:size],
		})
	}
	return entries
}

// countPlaceholders relies on the cache being a suffix of the log: placeholders come first.
func countPlaceholders(entries []*raftpb.Entry) (count int) {
	for count < len(entries) &&
		(entries[count].Type == normalPlaceholderType || entries[count].Type == changePlaceholderType) {
		count++
	}
	return count
}

// LoadEntries completes task.Entries with the data that is not in memory. read returns the durable
// entries in [low, high), which the log keeps until the task is reported as done.
func (task *Task) LoadEntries(read func(low, high uint64) ([]*raftpb.Entry, error)) error {
	count := countPlaceholders(task.Entries)
	if count == 0 {
		return nil
	}
	low := task.Entries[0].GetIndex()
	entries, err := read(low, low+uint64(count))
	if err != nil {
		return err
	}
	if len(entries) != count {
		return fmt.Errorf("entry %d was truncated from the Raft log before it was applied", low)
	}
	// Raft shares the original slice, and measures it again when the task is done.
	task.Entries = slices.Concat(entries, task.Entries[count:])
	return nil
}

// GetCommand returns the data that the state machine receives for an entry. A configuration change has none.
func GetCommand(entry *raftpb.Entry) []byte {
	if entry.GetType() == raftpb.EntryConfChange {
		return nil
	}
	return entry.Data
}

// deferAppend reports whether message has to wait for its own LogRead or behind another append's.
func (s *sender) deferAppend(peer *peer, message *raftpb.Message) bool {
	if peer.loadingAppend != nil {
		// An append supersedes those from its index on, so Raft's flow control bounds the queue.
		isSuperseded := func(queued *raftpb.Message) bool { return queued.GetIndex() >= message.GetIndex() }
		peer.queuedAppends = append(slices.DeleteFunc(peer.queuedAppends, isSuperseded), message)
		return true
	}
	count := countPlaceholders(message.Entries)
	if count > 0 {
		low, output := message.GetIndex()+1, &s.self.output
		peer.loadingAppend = message
		output.LogReads = append(output.LogReads, LogRead{Low: low, High: low + uint64(count), peer: peer})
	}
	return count > 0
}

// resumeAppends sends the appends that waited for read.
func (s *sender) resumeAppends(read LogRead, entries []*raftpb.Entry) {
	loaded, queued := read.peer.loadingAppend, read.peer.queuedAppends
	read.peer.loadingAppend, read.peer.queuedAppends = nil, nil
	// A leader only appends to its log, so within its term an index always denotes the same entry.
	isCurrent := func(message *raftpb.Message) bool { return s.self.isLeader() && message.GetTerm() == s.self.term }
	if len(entries) > 0 && isCurrent(loaded) {
		copy(loaded.Entries, entries)
		s.sendLoadedMessage(read.peer, loaded)
	}
	for _, message := range queued {
		if isCurrent(message) {
			s.sendRaftMessage(message)
		}
	}
}
