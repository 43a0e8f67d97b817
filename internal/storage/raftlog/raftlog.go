// Package raftlog stores the Raft log of one shard in a set of segment files.
//
// Each Save appends one frame and syncs it, so every byte is written once.
// A segment whose entries are all truncated is overwritten from its start, which
// spares the fsync any change of file metadata. Frames have consecutive serial
// numbers, and those, not the file names, order the segments.
package raftlog

import (
	"errors"
	"fmt"
	"slices"
	"sync"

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
)

// Write is an atomic change to the log. Its fields are immutable.
type Write struct {
	// Entries replace the log from the index of the first on.
	Entries []*raftpb.Entry
	// State also truncates the log to (State.TruncatedIndex, State.LastIndex].
	State *pb.ReplicaState
	// History is nil if it is unchanged.
	History *pb.TermHistory
}

// Contents summarizes the durable log. Its fields are immutable.
type Contents struct {
	State   *pb.ReplicaState
	History *pb.TermHistory
	// DataSizes has the data length of each entry from State.TruncatedIndex + 1 on.
	DataSizes []int
}

// Log allows one writer and concurrent readers. After an error it can only be closed.
type Log struct {
	fs           vfs.FS
	directory    string
	segmentBytes int64

	// segments is in the order of their frames. The last one is being written.
	segments   []*segment
	lastSerial uint64
	buffer     []byte

	// mutex guards the fields below against the writer. It is never held during I/O.
	mutex   sync.Mutex
	state   *pb.ReplicaState
	history *pb.TermHistory
	// locations ends with that of entry state.LastIndex.
	locations []location
}

type segment struct {
	path string
	file vfs.File
	// size is the end of the valid frames. The file may be longer.
	size int64
	// maxIndex is the highest index of any entry in the segment.
	maxIndex uint64
}

// Open loads or creates the log in directory, and verifies every checksum.
// A segment is full once it has segmentBytes.
func Open(fs vfs.FS, directory string, segmentBytes int64) (*Log, error) {
	l := &Log{fs: fs, directory: directory, segmentBytes: segmentBytes, state: &pb.ReplicaState{}, history: &pb.TermHistory{}}
	if err := l.load(); err != nil {
		return nil, errors.Join(fmt.Errorf("open Raft log: %w", err), l.Close())
	}
	return l, nil
}

// Close closes the files.
func (l *Log) Close() (err error) {
	for _, segment := range l.segments {
		err = errors.Join(err, segment.file.Close())
	}
	return err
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
	if err := l.appendFrame(mergeWrites(writes)); err != nil {
		return fmt.Errorf("disk failure while writing the Raft log: %w", err)
	}
	return nil
}

// RevokeVote makes the replica start as a suspect.
func (l *Log) RevokeVote() error {
	state := proto.CloneOf(l.state)
	state.IsVoter = false
	return l.Save(Write{State: state})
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
	if len(l.segments) == 0 || l.segments[len(l.segments)-1].size >= l.segmentBytes {
		if err := l.startSegment(); err != nil {
			return err
		}
	}
	active := l.segments[len(l.segments)-1]
	if active.size == 0 && write.History == nil {
		write.History = l.history // No segment depends on an earlier one.
	}
	buffer, frame, err := encodeFrame(l.buffer[:0], active, l.lastSerial+1, write)
	if err != nil {
		return err
	}
	// A write that ended within an evicted page would first have to read that page.
	end := active.size + int64(len(buffer))
	buffer = append(buffer, make([]byte, -end&(pageSize-1))...)
	if int64(cap(buffer)) <= 2*l.segmentBytes+pageSize {
		l.buffer = buffer
	}
	if _, err := active.file.WriteAt(buffer, active.size); err != nil {
		return err
	}
	if err := active.file.SyncData(); err != nil {
		return err
	}
	active.size = end
	l.applyFrame(active, frame)
	return nil
}

func (l *Log) applyFrame(segment *segment, frame frame) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	keptIndex := frame.state.LastIndex - uint64(len(frame.locations))
	if frame.serial != l.lastSerial+1 || keptIndex > l.state.LastIndex {
		l.locations = nil
	} else {
		l.locations = l.locations[:max(0, len(l.locations)-int(l.state.LastIndex-keptIndex))]
	}
	l.locations = append(l.locations, frame.locations...)
	l.locations = l.locations[max(0, len(l.locations)-int(frame.state.LastIndex-frame.state.TruncatedIndex)):]
	l.lastSerial, l.state = frame.serial, frame.state
	if frame.history != nil {
		l.history = frame.history
	}
	if len(frame.locations) > 0 {
		segment.maxIndex = max(segment.maxIndex, frame.state.LastIndex)
	}
}

func (l *Log) startSegment() error {
	// The last segment holds the current state, so it is never obsolete.
	obsoleteCount := 0
	for obsoleteCount < len(l.segments)-1 && l.segments[obsoleteCount].maxIndex <= l.state.TruncatedIndex {
		obsoleteCount++
	}
	if obsoleteCount == 0 {
		return l.createSegment()
	}
	if oldest := l.segments[0]; obsoleteCount > maxSpareCount {
		l.segments = l.segments[1:]
		if err := errors.Join(oldest.file.Close(), l.fs.Remove(oldest.path)); err != nil {
			return err
		}
	}
	l.segments = append(l.segments[1:], &segment{path: l.segments[0].path, file: l.segments[0].file})
	return nil
}

func (l *Log) createSegment() error {
	for number := 0; ; number++ {
		path := l.fs.PathJoin(l.directory, fmt.Sprintf("%04d%s", number, segmentSuffix))
		if !slices.ContainsFunc(l.segments, func(segment *segment) bool { return segment.path == path }) {
			_, err := l.openSegment(path)
			return errors.Join(err, datadir.SyncDirectory(l.fs, l.directory))
		}
	}
}

func (l *Log) openSegment(path string) (*segment, error) {
	file, err := l.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	opened := &segment{path: path, file: file}
	l.segments = append(l.segments, opened)
	return opened, nil
}

// ReadEntries returns the entries in [low, high). They must be saved, and no
// concurrent Save may replace or truncate them.
func (l *Log) ReadEntries(low, high uint64) ([]*raftpb.Entry, error) {
	l.mutex.Lock()
	locations := l.locations[low-l.state.TruncatedIndex-1 : high-l.state.TruncatedIndex-1]
	l.mutex.Unlock()
	entries := make([]*raftpb.Entry, 0, len(locations))
	for len(locations) > 0 {
		first, count := locations[0], 1
		for count < len(locations) && locations[count].segment == first.segment {
			count++
		}
		span := make([]byte, locations[count-1].offset+locations[count-1].size-first.offset)
		if _, err := first.segment.file.ReadAt(span, int64(first.offset)); err != nil {
			return nil, fmt.Errorf("disk failure while reading %s: %w", first.segment.path, err)
		}
		for _, location := range locations[:count] {
			entry, err := decodeEntry(span[location.offset-first.offset:], location, low+uint64(len(entries)))
			if err != nil {
				return nil, err
			}
			entries = append(entries, entry)
		}
		locations = locations[count:]
	}
	return entries, nil
}
