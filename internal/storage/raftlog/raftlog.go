// Package raftlog stores the Raft log of one shard in a set of segment files.
//
// Each Save appends one frame and syncs it, so every entry is written once. It then
// records the end of the log in a file of its own (end.go).
// A segment whose entries are all truncated is overwritten from its start, which
// spares the fsync any change of file metadata. For the same reason a new segment
// is filled with zeros ahead of its frames. Frames have consecutive serial
// numbers, and those, not the file names, order the segments.
package raftlog

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/storage/datadir"
)

const (
	// Obsolete segments beyond maxSpareCount are deleted instead of reused.
	maxSpareCount = 16
	pageSize      = 4096
	// A new file grows in steps of 1/growthStepCount of a segment.
	growthStepCount = 64
)

// Write is an atomic change to the log. Its fields are immutable.
type Write struct {
	// Entries replace the log from the index of the first on.
	Entries []*raftpb.Entry
	// State also truncates the log to (State.TruncatedIndex, State.LastIndex].
	State *pb.ReplicaState
	// History is nil if it is unchanged.
	History *pb.LogHistory
}

// Contents summarizes the durable log. Its fields are immutable.
type Contents struct {
	State   *pb.ReplicaState
	History *pb.LogHistory
	// DataSizes has the data length of each entry from State.TruncatedIndex + 1 on.
	DataSizes []int
}

// Log allows one writer and concurrent readers. After an error it can only be closed.
type Log struct {
	fs           vfs.FS
	directory    string
	segmentBytes int64

	// writeMutex is held by Save, Close and VerifyMetadata, and guards the fields up to mutex.
	writeMutex          sync.Mutex
	isClosed            bool
	activeFile, endFile vfs.File
	end                 endRecord
	// Open sets these if it finds a frame that was written with an END file, and if that file vouches for the last one.
	hadEndFile, matchesEnd bool
	isEndUnknown           bool
	// hasStateMachine holds after AttachStateMachine.
	hasStateMachine bool
	// isHistoryCopyFixed holds while the state machine applies nothing, and its copy may be all that describes it.
	isHistoryCopyFixed bool
	// activeFileBytes is the length of activeFile.
	activeFileBytes int64
	// historySerial is that of the last frame that changed the history, or 0 if that is unknown.
	lastSerial, historySerial uint64
	// lastChecksum is that of the last frame, or 0 if there is none.
	lastChecksum uint64
	// historyChecksum is 0 until the first write.
	historyChecksum uint64
	buffer          []byte

	// mutex guards the fields below against the writer. It is never held during I/O.
	mutex sync.Mutex
	// segments is in the order of their frames. The last one is being written, through activeFile.
	segments []*segment
	state    *pb.ReplicaState
	history  *pb.LogHistory
	// locations ends with that of entry state.LastIndex.
	locations []location
}

// segment is one use of a file. Log.mutex guards its fields.
type segment struct {
	path string
	// size is the end of the valid frames. The file may be longer.
	size int64
	// maxIndex is the highest index of any entry in the segment.
	maxIndex uint64
	// damage, unless nil, keeps the file from being written again.
	damage error
}

// Open loads or creates the log in directory, and verifies every checksum. It salvages a corrupt log.
// A segment is full once it has segmentBytes.
func Open(fs vfs.FS, directory string, segmentBytes int64) (*Log, error) {
	l := &Log{
		fs: fs, directory: directory, segmentBytes: segmentBytes,
		state: &pb.ReplicaState{}, history: &pb.LogHistory{},
	}
	if err := l.load(); err != nil {
		return nil, errors.Join(fmt.Errorf("open Raft log: %w", err), l.Close())
	}
	return l, nil
}

// Close closes the files that are being written.
func (l *Log) Close() error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	l.isClosed = true
	return errors.Join(closeFile(&l.activeFile), closeFile(&l.endFile))
}

func closeFile(field *vfs.File) error {
	file := *field
	*field = nil
	if file == nil {
		return nil
	}
	return file.Close()
}

// GetState returns the immutable Contents.State.
func (l *Log) GetState() *pb.ReplicaState {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.state
}

// GetContents returns the state after the latest Save.
func (l *Log) GetContents() Contents {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	contents := Contents{State: l.state, History: l.history, DataSizes: make([]int, len(l.locations))}
	for i, location := range l.locations {
		contents.DataSizes[i] = int(location.size) - entryHeaderSize
	}
	return contents
}

// Save applies one or more writes atomically and returns once they are durable.
func (l *Log) Save(writes ...Write) error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	save := l.saveFrame
	if l.hasStateMachine {
		save = l.saveWithHistory
	}
	err := save(mergeWrites(writes))
	if err == nil {
		err = l.removeDamagedSegments()
	}
	return datadir.WrapIOError("writing the Raft log", err)
}

// RetireRaftID makes the replica of a copied log join its shard as a new member. It keeps the entries.
func (l *Log) RetireRaftID() error {
	return l.Save(Write{State: clearRaftID(l.state, true)})
}

// clearRaftID also clears the retired ids unless isComplete, which means that no write is known to be lost. Otherwise
// the log is a copy. That applies to its earlier ids too, since the original may have joined a later epoch.
func clearRaftID(state *pb.ReplicaState, isComplete bool) *pb.ReplicaState {
	state = proto.CloneOf(state)
	if !isComplete {
		state.RetiredIds = nil
	} else if state.RaftId != 0 || state.LegacyIsVoter {
		state.RetiredIds = append(state.RetiredIds, &pb.RetiredID{RaftId: state.RaftId, Sequence: state.Sequence})
	}
	for _, retired := range state.RetiredIds {
		retired.IsCopied = true
	}
	state.RaftId, state.LegacyIsVoter = 0, false
	return state
}

func (l *Log) saveFrame(write Write) error {
	if err := l.appendFrame(write); err != nil {
		return err
	}
	return l.saveEnd()
}

func mergeWrites(writes []Write) (merged Write) {
	for _, write := range writes {
		end := write.State.LastIndex + 1 - uint64(len(write.Entries))
		for len(merged.Entries) > 0 && merged.Entries[len(merged.Entries)-1].GetIndex() >= end {
			merged.Entries = merged.Entries[:len(merged.Entries)-1]
		}
		for len(merged.Entries) > 0 && merged.Entries[0].GetIndex() <= write.State.TruncatedIndex {
			merged.Entries = merged.Entries[1:]
		}
		merged.Entries, merged.State = append(merged.Entries, write.Entries...), write.State
		if write.History != nil {
			merged.History = write.History
		}
	}
	return merged
}

func (l *Log) appendFrame(write Write) error {
	if l.needsSegment() {
		if err := l.startSegment(); err != nil {
			return err
		}
	}
	active := l.segments[len(l.segments)-1]
	if write.History != nil {
		l.historySerial = l.lastSerial + 1
	} else if l.historySerial == 0 {
		write.History, l.historySerial = l.history, l.lastSerial+1
	} else if active.size == 0 {
		write.History = l.history // No segment depends on an earlier one.
	}
	if write.History != nil || l.historyChecksum == 0 {
		l.historyChecksum = hashHistory(cmp.Or(write.History, l.history))
	}
	buffer, frame, err := encodeFrame(
		l.buffer[:0], active, l.lastSerial+1, l.lastChecksum, l.historySerial, l.historyChecksum, write)
	if err != nil {
		return err
	}
	// A write that ended within an evicted page would first have to read that page.
	end := active.size + int64(len(buffer))
	buffer = append(buffer, make([]byte, headerSize+(-(end+headerSize)&(pageSize-1)))...)
	if int64(cap(buffer)) <= 2*l.segmentBytes+pageSize {
		l.buffer = buffer
	}
	if err := l.growFile(active.size, int64(len(buffer))); err != nil {
		return err
	}
	if err := writeDurably(l.activeFile, buffer, active.size); err != nil {
		return err
	}
	l.mutex.Lock()
	active.size = end
	l.applyFrame(active, frame)
	l.mutex.Unlock()
	return nil
}

func (l *Log) needsSegment() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	count := len(l.segments)
	return count == 0 || l.segments[count-1].size >= l.segmentBytes || l.segments[count-1].damage != nil
}

// growFile precedes a write that ends at a page boundary. If that is small and extends the file, zeros follow it.
func (l *Log) growFile(offset, size int64) error {
	growthBytes := l.segmentBytes / growthStepCount
	if offset+size <= l.activeFileBytes {
		return nil
	}
	l.activeFileBytes = offset + size
	if size > growthBytes/4 {
		return nil
	}
	// One large write would create a large folio in the page cache, and each later frame would dirty all of it.
	for zeros := make([]byte, pageSize); l.activeFileBytes < offset+growthBytes; l.activeFileBytes += pageSize {
		if _, err := l.activeFile.WriteAt(zeros, l.activeFileBytes); err != nil {
			return err
		}
	}
	return nil
}

func (l *Log) applyFrame(segment *segment, frame frame) {
	keptIndex := frame.state.LastIndex - uint64(len(frame.locations))
	if !frame.isSuccessorOf(l.lastSerial, l.lastChecksum) || keptIndex > l.state.LastIndex {
		l.locations = nil
	} else {
		l.locations = l.locations[:max(0, len(l.locations)-int(l.state.LastIndex-keptIndex))]
	}
	l.locations = append(l.locations, frame.locations...)
	l.locations = l.locations[max(0, len(l.locations)-int(frame.state.LastIndex-frame.state.TruncatedIndex)):]
	l.lastSerial, l.lastChecksum = frame.serial, frame.checksum
	l.historySerial, l.state = frame.historySerial, frame.state
	if frame.history != nil {
		l.history = frame.history
	}
	if len(frame.locations) > 0 {
		segment.maxIndex = max(segment.maxIndex, frame.state.LastIndex)
	}
}

func (l *Log) startSegment() error {
	// The last segment holds the current state, so it is never obsolete.
	l.mutex.Lock()
	obsolete := l.segments[:max(len(l.segments)-1, 0)]
	isNeeded := func(s *segment) bool { return s.maxIndex > l.state.TruncatedIndex || s.damage != nil }
	if index := slices.IndexFunc(obsolete, isNeeded); index >= 0 {
		obsolete = obsolete[:index]
	}
	deletedCount := min(max(len(obsolete)-maxSpareCount, 0), 1)
	if len(obsolete) > 0 {
		l.segments = append(l.segments[deletedCount+1:], &segment{path: obsolete[deletedCount].path})
	}
	l.mutex.Unlock()
	if len(obsolete) == 0 {
		return l.createSegment()
	}
	if deletedCount > 0 {
		if err := l.fs.Remove(obsolete[0].path); err != nil {
			return err
		}
	}
	return l.openLastSegment()
}

func (l *Log) createSegment() error {
	for number := 0; ; number++ {
		path := l.fs.PathJoin(l.directory, fmt.Sprintf("%04d%s", number, segmentSuffix))
		if !slices.ContainsFunc(l.segments, func(segment *segment) bool { return segment.path == path }) {
			l.mutex.Lock()
			l.segments = append(l.segments, &segment{path: path})
			l.mutex.Unlock()
			return errors.Join(l.openLastSegment(), datadir.SyncDirectory(l.fs, l.directory))
		}
	}
}

func (l *Log) openLastSegment() error {
	last := l.segments[len(l.segments)-1]
	if err := errors.Join(closeFile(&l.activeFile), l.unshareSegment(last)); err != nil {
		return err
	}
	file, err := l.fs.OpenReadWrite(last.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	l.activeFile = file
	info, err := file.Stat()
	if err == nil {
		l.activeFileBytes = info.Size()
	}
	return err
}

// unshareSegment gives a segment that has other hard links a file of its own. After cp -al,
// a write to either directory would otherwise change the log of the other.
func (l *Log) unshareSegment(segment *segment) error {
	info, err := l.fs.Stat(segment.path)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if status, isOnDisk := info.Sys().(*syscall.Stat_t); !isOnDisk || status.Nlink == 1 {
		return nil
	}
	frames := make([]byte, segment.size)
	if err := l.readSegment(segment, frames, 0); err != nil {
		return err
	}
	return datadir.ReplaceFile(l.fs, segment.path, frames)
}

func writeDurably(file vfs.File, data []byte, offset int64) error {
	if _, err := file.WriteAt(data, offset); err != nil {
		return err
	}
	return file.SyncData()
}

// readSegment fills buffer from offset on.
func (l *Log) readSegment(segment *segment, buffer []byte, offset int64) error {
	file, err := l.fs.Open(segment.path)
	if err == nil {
		defer file.Close()
		_, err = io.ReadFull(io.NewSectionReader(file, offset, int64(len(buffer))), buffer)
	}
	return datadir.WrapIOError("reading "+segment.path, err)
}

// ReadEntries returns the entries that were in [low, high) at the call, or none unless the log held
// them all. It may also return none if a concurrent Save truncates them. A damaged entry causes datadir.ErrCorrupt.
func (l *Log) ReadEntries(low, high uint64) ([]*raftpb.Entry, error) {
	entries, err := l.readLocations(low, l.copyLocations(low, high))
	// A segment is reused or deleted only after all its entries are truncated, and so entry low too.
	if err != nil && l.copyLocations(low, high) == nil {
		return nil, nil
	}
	return entries, err
}

func (l *Log) copyLocations(low, high uint64) []location {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	firstIndex := l.state.TruncatedIndex + 1
	if low < firstIndex || high > l.state.LastIndex+1 {
		return nil
	}
	return slices.Clone(l.locations[low-firstIndex : high-firstIndex])
}

func (l *Log) readLocations(low uint64, locations []location) ([]*raftpb.Entry, error) {
	entries := make([]*raftpb.Entry, 0, len(locations))
	for len(locations) > 0 {
		first, count := locations[0], 1
		for count < len(locations) && locations[count].segment == first.segment {
			count++
		}
		if first.segment == nil {
			return nil, fmt.Errorf("%w: entry %d is lost", errCorrupt, low+uint64(len(entries)))
		}
		span := make([]byte, locations[count-1].offset+locations[count-1].size-first.offset)
		if err := l.readSegment(first.segment, span, int64(first.offset)); err != nil {
			return nil, l.checkDamage(first.segment, err)
		}
		for _, location := range locations[:count] {
			entry, err := decodeEntry(span[location.offset-first.offset:], location, low+uint64(len(entries)))
			if err != nil {
				return nil, l.checkDamage(first.segment, err)
			}
			entries = append(entries, entry)
		}
		locations = locations[count:]
	}
	return entries, nil
}
