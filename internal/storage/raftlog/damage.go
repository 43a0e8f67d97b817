package raftlog

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"google.golang.org/protobuf/proto"

	"outstep/internal/storage/datadir"
)

// A damaged segment is never repaired or written again. Once its entries are truncated and a later segment has the
// state, it is moved out of the log.

// GetDamage returns nil unless a segment is damaged. A Save that truncates the log up to index removes the damage.
func (l *Log) GetDamage() (index uint64, cause error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var maxIndex uint64
	for _, segment := range l.segments {
		maxIndex = max(maxIndex, segment.maxIndex)
		if segment.damage != nil {
			index, cause = maxIndex, segment.damage
		}
	}
	return min(index, l.state.LastIndex), cause
}

// VerifySegment checks the segment whose name follows cursor, from the disk.
// A pass begins and ends with an empty cursor.
func (l *Log) VerifySegment(cursor string) (next string, readBytes int64, err error) {
	var chosen *segment
	l.mutex.Lock()
	for _, segment := range l.segments {
		if name := l.fs.PathBase(segment.path); name > cursor && (chosen == nil || name < next) {
			chosen, next, readBytes, err = segment, name, segment.size, segment.damage
		}
	}
	l.mutex.Unlock()
	if readBytes == 0 || err != nil {
		return next, 0, err
	}
	file, err := datadir.ReadUncached(l.fs, chosen.path)
	decoded := &segment{}
	if err == nil {
		_, err = decodeFrames(file, decoded)
	}
	if err == nil && decoded.size < readBytes {
		err = fmt.Errorf("%w: checksum mismatch after offset %d of %s", errCorrupt, decoded.size, chosen.path)
	}
	err = l.checkDamage(chosen, err)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !slices.Contains(l.segments, chosen) { // The file was reused or deleted during the read.
		err = nil
	}
	return next, readBytes, err
}

// VerifyMetadata checks the END file and the copy of the history, from the disk. It returns datadir.ErrCorrupt after it
// has rewritten one.
func (l *Log) VerifyMetadata() error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	if l.isClosed {
		return nil
	}
	damage := l.verifyEnd()
	if errors.Is(damage, errCorrupt) {
		damage = errors.Join(damage, l.createEnd())
	}
	if !l.hasStateMachine || l.isHistoryCopyFixed {
		return damage
	}
	copied, err := datadir.LoadLogHistory(l.fs, l.directory, l.state.StateNumber)
	if err == nil && !proto.Equal(copied, l.history) {
		err = errors.Join(fmt.Errorf("%w: the HISTORY file of %s is missing or damaged", errCorrupt, l.directory),
			l.copyHistory(l.state.StateNumber, l.history))
	}
	return errors.Join(damage, err)
}

// checkDamage records the error of a read if it shows corruption.
func (l *Log) checkDamage(segment *segment, err error) error {
	if datadir.IsDataLoss(err) {
		err = fmt.Errorf("%w: %w", errCorrupt, err)
	}
	if errors.Is(err, errCorrupt) {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		segment.damage = err
	}
	return err
}

// removeDamagedSegments follows a write to the last segment. No entry before a removed one may
// remain, because load ignores the entries before a gap.
func (l *Log) removeDamagedSegments() error {
	var removed []*segment
	l.mutex.Lock()
	for _, segment := range l.segments[:len(l.segments)-1] {
		if min(segment.maxIndex, l.state.LastIndex) > l.state.TruncatedIndex {
			break
		}
		if segment.damage != nil {
			removed = append(removed, segment)
		}
	}
	l.segments = slices.DeleteFunc(l.segments, func(segment *segment) bool { return slices.Contains(removed, segment) })
	l.mutex.Unlock()
	for _, segment := range removed {
		keptPath, err := datadir.PrepareDamagedPath(l.fs, segment.path)
		if err == nil {
			err = l.fs.Rename(segment.path, keptPath)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
