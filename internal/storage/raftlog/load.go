package raftlog

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"outstep/internal/storage/datadir"
)

const segmentSuffix = ".segment"

var errCorrupt = fmt.Errorf("the Raft log %w", datadir.ErrCorrupt)

// load replays every intact frame. A crash can damage only the frame that was
// being written and the obsolete data that it replaces. Since each frame is
// synced before the next begins, a header beyond that frame proves corruption.
// Damage to the last frame alone looks like a crash; the peers detect that loss.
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
	for _, name := range names {
		if !strings.HasSuffix(name, segmentSuffix) {
			continue
		}
		segment, err := l.openSegment(l.fs.PathJoin(l.directory, name))
		if err != nil {
			return err
		}
		if file, err = readSegment(file, segment); err != nil {
			return err
		}
		if frames[segment], err = decodeFrames(file, segment); err != nil {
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
	slices.SortStableFunc(l.segments, func(a, b *segment) int { return cmp.Compare(getFirstSerial(a), getFirstSerial(b)) })
	for _, segment := range l.segments {
		for _, frame := range frames[segment] {
			l.applyFrame(segment, frame)
		}
	}
	if maxSerial > l.lastSerial+1 {
		return fmt.Errorf("%w: checksum mismatch in write %d of %d in %s", errCorrupt, l.lastSerial+1, maxSerial, l.directory)
	}
	if missingIndex := l.state.LastIndex - uint64(len(l.locations)); missingIndex > l.state.TruncatedIndex {
		return fmt.Errorf("%w: checksum mismatch or missing file near entry %d in %s", errCorrupt, missingIndex, l.directory)
	}
	return datadir.SyncDirectory(l.fs, l.directory)
}

// readSegment also syncs the file: a process that was killed may have left a
// frame that is readable but not durable.
func readSegment(buffer []byte, segment *segment) ([]byte, error) {
	info, err := segment.file.Stat()
	if err != nil {
		return nil, err
	}
	buffer = slices.Grow(buffer[:0], int(info.Size()))[:info.Size()]
	_, err = io.ReadFull(io.NewSectionReader(segment.file, 0, info.Size()), buffer)
	return buffer, errors.Join(err, segment.file.SyncData())
}
