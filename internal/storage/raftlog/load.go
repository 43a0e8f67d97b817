package raftlog

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"outstep/internal/storage/datadir"
)

const segmentSuffix = ".segment"

var errCorrupt = fmt.Errorf("the Raft log %w", datadir.ErrCorrupt)

// load retires the Raft id unless the END file proves that the log has every write that Save has completed. A log
// from before data directory 5 is trusted once, if AdoptLegacyLog has given it that file.
func (l *Log) load() error {
	if err := datadir.CreateDirectory(l.fs, l.directory); err != nil {
		return err
	}
	end, condition, err := l.readEnd()
	if err != nil {
		return err
	}
	l.end = end
	if err := l.loadSegments(); err != nil {
		return err
	}
	isAdopted := l.end.frameChecksum == adoptedChecksum && !l.hadEndFile
	isComplete := condition != endLost && (l.matchesEnd || isAdopted)
	hasRaftID := l.state.RaftId != 0 || l.state.LegacyIsVoter || len(l.state.RetiredIds) > 0
	if hasRaftID && (!isComplete || condition == endCopied) {
		if err := l.appendFrame(Write{State: clearRaftID(l.state, isComplete)}); err != nil {
			return datadir.WrapIOError("writing the Raft log", err)
		}
		l.isEndUnknown = true
	}
	if l.state.RaftId == 0 { // A lost write may have installed another state machine.
		l.state.StateNumber, err = datadir.FindInstalledStateNumber(l.fs, l.directory, l.state.StateNumber)
		if err != nil {
			return err
		}
	}
	return datadir.WrapIOError("writing the Raft log", l.createEnd())
}

// IsEndUnknown reports whether Open has retired the Raft id because the END file was copied, missing or damaged, or
// names another frame.
func (l *Log) IsEndUnknown() bool { return l.isEndUnknown }

// loadSegments replays every intact frame. A crash can damage only the frame that was being written and the obsolete
// data that it replaces. Each frame is synced before the next begins, so a header beyond that frame proves corruption,
// as does an END file that has its serial.
func (l *Log) loadSegments() error {
	names, err := l.fs.List(l.directory)
	if err != nil {
		return err
	}
	slices.Sort(names)
	frames := map[*segment][]frame{}
	maxSerial := l.end.serial + 1
	var file, lastFrame []byte
	var lastFirstSerial uint64
	var readErr error
	for _, name := range names {
		if !strings.HasSuffix(name, segmentSuffix) {
			continue
		}
		segment := &segment{path: l.fs.PathJoin(l.directory, name)}
		l.segments = append(l.segments, segment)
		file, err = l.readAroundBadSectors(segment, file)
		if errors.Is(err, errCorrupt) {
			readErr = err
		} else if err != nil {
			return err
		}
		frames[segment], err = decodeFrames(file, segment)
		if err != nil {
			return err
		}
		if decoded := frames[segment]; len(decoded) > 0 && decoded[0].serial >= lastFirstSerial {
			lastFirstSerial = decoded[0].serial
			lastFrame = append(lastFrame[:0], file[decoded[len(decoded)-1].offset:segment.size]...)
		}
		l.observeFrames(frames[segment])
		maxSerial = max(maxSerial, findMaxSerial(file, int(segment.size)))
	}

	getFirstSerial := func(segment *segment) uint64 {
		if segment.size == 0 {
			return 0
		}
		return frames[segment][0].serial
	}
	slices.SortStableFunc(l.segments, func(a, b *segment) int {
		return cmp.Compare(getFirstSerial(a), getFirstSerial(b))
	})
	for _, segment := range l.segments {
		for _, frame := range frames[segment] {
			l.applyFrame(segment, frame)
			l.matchesEnd = l.end.matchesFrame(frame)
		}
	}
	if readErr != nil {
		return l.salvage(readErr)
	}
	if maxSerial > l.lastSerial+1 {
		return l.salvage(fmt.Errorf("%w: checksum mismatch in write %d in %s", errCorrupt, l.lastSerial+1, l.directory))
	}
	if missingIndex := l.state.LastIndex - uint64(len(l.locations)); missingIndex > l.state.TruncatedIndex {
		return l.salvage(fmt.Errorf("%w: checksum mismatch or missing file near entry %d in %s",
			errCorrupt, missingIndex, l.directory))
	}
	if len(l.segments) == 0 {
		return nil
	}
	if err := l.openLastSegment(); err != nil {
		return err
	}
	last := l.segments[len(l.segments)-1]
	return errors.Join(l.rewriteLastFrame(last, lastFrame), datadir.SyncDirectory(l.fs, l.directory))
}

// rewriteLastFrame makes the loaded log durable. The previous process may have died before
// it synced its last frame, or because that sync failed. In the second case Linux has marked
// the pages clean: they remain readable, and only a new write gets them to the disk. Every
// earlier frame is durable, since a frame is begun only after a successful write and sync,
// in Save or here, of the one before.
//
// encoded has the verified bytes. A second read could be faulty, and would overwrite an intact frame.
func (l *Log) rewriteLastFrame(segment *segment, encoded []byte) error {
	if len(encoded) == 0 {
		return nil
	}
	offset := segment.size - int64(len(encoded))
	return datadir.WrapIOError("rewriting "+segment.path, writeDurably(l.activeFile, encoded, offset))
}

func (l *Log) observeFrames(frames []frame) {
	for _, frame := range frames {
		l.hadEndFile = l.hadEndFile || frame.hasEndFile
	}
}
