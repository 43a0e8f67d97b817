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

// load replays every intact frame. A crash can damage only the frame that was
// being written and the obsolete data that it replaces. Since each frame is
// synced before the next or its sync mark begins, a header beyond that frame proves corruption.
// Damage to a last frame whose mark was lost with the power looks like a crash; the peers detect that loss.
func (l *Log) load() error {
	if err := datadir.CreateDirectory(l.fs, l.directory); err != nil {
		return err
	}
	names, err := l.fs.List(l.directory)
	if err != nil {
		return err
	}
	slices.Sort(names)
	frames := map[*segment][]frame{}
	var maxSerial uint64
	var file []byte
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
	return errors.Join(l.rewriteLastFrame(last, frames[last]), datadir.SyncDirectory(l.fs, l.directory))
}

// rewriteLastFrame makes the loaded log durable. The previous process may have died before
// it synced its last frame, or because that sync failed. In the second case Linux has marked
// the pages clean: they remain readable, and only a new write gets them to the disk. Every
// earlier frame is durable, since a frame is begun only after a successful write and sync,
// in Save or here, of the one before.
func (l *Log) rewriteLastFrame(segment *segment, frames []frame) error {
	if len(frames) == 0 {
		return nil
	}
	offset := frames[len(frames)-1].offset
	buffer := make([]byte, segment.size-offset)
	if err := l.readSegment(segment, buffer, offset); err != nil {
		return err
	}
	err := l.writeDurably(buffer, offset)
	if err == nil {
		err = l.writeSyncMark(segment)
	}
	return datadir.WrapIOError("rewriting "+segment.path, err)
}
