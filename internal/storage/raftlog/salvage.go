package raftlog

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"syscall"

	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/storage/datadir"
)

// A corrupt log keeps everything that is intact, on either side of the damage. Each frame has the whole state, so the
// last one has the vote and the end of the log, and the history has the term of every entry. With both, only the data
// of some entries is lost. The replica still votes as it has promised, and reads those entries from its peers: an index
// and a term identify an entry. Without one of the two it has forgotten a promise, so it retires its Raft id.

const (
	// With more than maxBadPageCount unreadable pages in a segment, the disk has failed as a whole, perhaps briefly.
	maxBadPageCount = 16
	// An unreadable page may hold the latest frames. Assuming maxHiddenFrameCount of them retires the Raft id, and
	// keeps the new frames after them in case they become readable again.
	maxHiddenFrameCount = 1 << 20
)

// entryID identifies an entry among all that a log has ever held.
type entryID struct{ index, term uint64 }

// salvage replaces what load has read, and writes the result to a new segment. All others count as damaged.
func (l *Log) salvage(cause error) error {
	var frames []frame
	var maxSerial, hiddenFrameCount uint64
	locations := map[entryID]location{}
	for _, segment := range l.segments {
		file, err := l.readAroundBadSectors(segment, nil)
		if errors.Is(err, errCorrupt) {
			hiddenFrameCount = maxHiddenFrameCount
		} else if err != nil {
			return err
		}
		found, err := findFrames(file, segment)
		if err != nil {
			return err
		}
		for _, frame := range found {
			firstIndex := frame.state.LastIndex + 1 - uint64(len(frame.locations))
			for offset, location := range frame.locations {
				term := littleEndian.Uint64(file[location.offset+4:])
				locations[entryID{firstIndex + uint64(offset), term}] = location
			}
		}
		frames, maxSerial = append(frames, found...), max(maxSerial, findMaxSerial(file, 0))
	}
	maxSerial = max(maxSerial, l.end.serial+1) + hiddenFrameCount
	l.observeFrames(frames)
	slices.SortFunc(frames, func(a, b frame) int { return cmp.Compare(a.serial, b.serial) })
	if err := l.restoreLastHistory(frames); err != nil {
		return err
	}
	if len(frames) > 0 {
		last := frames[len(frames)-1]
		l.lastChecksum, l.matchesEnd = last.checksum, l.end.matchesFrame(last)
	}
	l.state, l.history = recoverState(frames, maxSerial)
	l.lastSerial, l.locations = maxSerial, nil
	for index := l.state.TruncatedIndex + 1; index <= l.state.LastIndex; index++ {
		found := locations[entryID{index, l.history.FindTerm(index)}]
		l.locations = append(l.locations, cmp.Or(found, location{size: entryHeaderSize}))
	}
	for _, segment := range l.segments {
		segment.damage, segment.maxIndex = cause, l.state.LastIndex
	}
	l.lastSerial++ // After this gap, load takes no entry from an earlier frame.
	return datadir.WrapIOError("writing the Raft log", l.appendFrame(Write{State: l.state, History: l.history}))
}

// readAroundBadSectors reads a whole segment into buffer. With errCorrupt, zeros replace the unreadable pages.
func (l *Log) readAroundBadSectors(segment *segment, buffer []byte) (file []byte, damage error) {
	info, err := l.fs.Stat(segment.path)
	if err != nil {
		return nil, err
	}
	file = slices.Grow(buffer[:0], int(info.Size()))[:info.Size()]
	if err := l.readSegment(segment, file, 0); !errors.Is(err, syscall.EIO) {
		return file, err
	}
	badPageCount := 0
	for offset := 0; offset < len(file); offset += pageSize {
		page := file[offset:min(offset+pageSize, len(file))]
		switch err := l.readSegment(segment, page, int64(offset)); {
		case errors.Is(err, syscall.EIO) && badPageCount < maxBadPageCount:
			clear(page)
			badPageCount++
			damage = fmt.Errorf("%w: %w", errCorrupt, err)
		case err != nil:
			return nil, err
		}
	}
	return file, damage
}

// findFrames returns the intact frames anywhere in file, those of its earlier uses included.
func findFrames(file []byte, segment *segment) (frames []frame, err error) {
	for segment.size = 0; ; {
		distance := bytes.Index(file[segment.size:], magic)
		if distance < 0 {
			return frames, nil
		}
		segment.size += int64(distance)
		found, err := decodeFrames(file, segment)
		if err != nil {
			return nil, err
		}
		if len(found) == 0 {
			segment.size += int64(len(magic))
		}
		frames = append(frames, found...)
	}
}

// restoreLastHistory gives the state machine's copy of the history to the frames that were written under it.
func (l *Log) restoreLastHistory(frames []frame) error {
	if len(frames) == 0 {
		return nil
	}
	copied, err := datadir.LoadLogHistory(l.fs, l.directory, frames[len(frames)-1].state.StateNumber)
	checksum := hashHistory(copied)
	for index := range frames {
		if frames[index].historyChecksum == checksum {
			frames[index].history = copied
		}
	}
	return err
}

// recoverState returns the latest state whose history is known. frames is in order of serial.
func recoverState(frames []frame, maxSerial uint64) (*pb.ReplicaState, *pb.LogHistory) {
	// known is the last frame with a known history.
	known := frame{state: &pb.ReplicaState{}}
	last, history := known, &pb.LogHistory{}
	for _, last = range frames {
		isUnchanged := last.serial == known.serial+1 || last.historySerial != 0 && last.historySerial <= known.serial
		if last.historyChecksum != 0 && known.historyChecksum != 0 {
			isUnchanged = last.historyChecksum == known.historyChecksum // The frames may be from two logs.
		}
		if last.history != nil || isUnchanged {
			known, history = last, cmp.Or(last.history, history)
		}
	}
	if known.serial == last.serial && maxSerial <= last.serial+1 {
		return last.state, history
	}
	state := proto.CloneOf(known.state)
	state.RaftId, state.LegacyIsVoter, state.Vote = 0, false, 0
	state.RetiredIds = nil
	state.Term, state.StateNumber, state.Watermarks = last.state.Term, last.state.StateNumber, last.state.Watermarks
	return state, history
}
