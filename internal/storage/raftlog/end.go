package raftlog

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"outstep/internal/storage/datadir"
)

// The segments cannot show that their last frames are missing, or tell a damaged last frame from an interrupted write.
// So the END file has the serial of the last frame. Save syncs it after that frame and before it returns. Segments that
// end before that serial have therefore lost a durable frame, and no caller has relied on any frame after it. A crash
// never looks like damage, nor damage like a crash. With one sync, or two concurrent ones, some of each would.
//
// A restore of older segments either leaves END ahead of them, or replaces or overwrites it. To reveal that, END has
// its own identity in the file system. Each Open creates it anew, with a new companion directory as for the marker of
// package datadir, so that a hard link to an earlier END is a copy too. Its checksum of the last frame reveals segments
// whose serials are high enough, but which belong to another log, or to a history that a rollback has abandoned.
//
// The file has this record twice, so that one survives a torn write or a flipped bit:
//
//	serial:8 frameChecksum:8 companionNumber:8 identity:8 checksum:8
const (
	endName         = "END"
	endRecordSize   = 40
	companionPrefix = "identity-"
	// adoptedChecksum marks the END file that AdoptLegacyLog creates without reading the segments.
	adoptedChecksum = math.MaxUint64
)

type endRecord struct{ serial, frameChecksum, companionNumber, identity uint64 }

// matchesFrame reports whether last is the frame that record names, or the next one. A crash can separate only that one
// from its END. Its serial follows a gap if salvage has written it.
func (record endRecord) matchesFrame(last frame) bool {
	if record.frameChecksum == 0 {
		return last.serial <= 1
	}
	return record.frameChecksum == last.checksum || record.frameChecksum == last.previousChecksum
}

func (record endRecord) encode() []byte {
	encoded := make([]byte, 0, 2*endRecordSize)
	for _, field := range []uint64{record.serial, record.frameChecksum, record.companionNumber, record.identity} {
		encoded = littleEndian.AppendUint64(encoded, field)
	}
	encoded = littleEndian.AppendUint64(encoded, xxhash.Sum64(encoded))
	return append(encoded, encoded...)
}

func (l *Log) getCompanionPath(record endRecord) string {
	return l.fs.PathJoin(l.directory, fmt.Sprint(companionPrefix, record.companionNumber))
}

type endCondition int

const (
	endOriginal endCondition = iota
	endCopied
	// endLost means that the file is missing or has no valid record.
	endLost
)

// readEnd returns an empty record if the file is lost.
func (l *Log) readEnd() (record endRecord, _ endCondition, _ error) {
	path := l.fs.PathJoin(l.directory, endName)
	content, err := datadir.ReadUncached(l.fs, path)
	if err != nil && !datadir.IsDataLoss(err) {
		return record, endLost, datadir.WrapIOError("reading "+path, err)
	}
	for encoded := range slices.Chunk(content, endRecordSize) {
		if len(encoded) < endRecordSize || littleEndian.Uint64(encoded[32:]) != xxhash.Sum64(encoded[:32]) {
			continue
		}
		record = endRecord{
			serial: littleEndian.Uint64(encoded), frameChecksum: littleEndian.Uint64(encoded[8:]),
			companionNumber: littleEndian.Uint64(encoded[16:]), identity: littleEndian.Uint64(encoded[24:]),
		}
		identity, err := datadir.ReadFileIdentity(l.fs, path, l.getCompanionPath(record))
		if identity != record.identity {
			return record, endCopied, err
		}
		return record, endOriginal, err
	}
	return record, endLost, nil
}

// AdoptLegacyLog makes the next Open trust a log without an END file. Only the upgrade of a whole data directory may
// call it, because afterwards such a log is a restored copy. Earlier releases ignore the files that it creates.
func AdoptLegacyLog(fs vfs.FS, directory string) error {
	l := &Log{fs: fs, directory: directory, lastChecksum: adoptedChecksum}
	if _, condition, err := l.readEnd(); condition != endLost || err != nil {
		return err
	}
	return datadir.WrapIOError("writing the Raft log", errors.Join(l.createEnd(), l.Close()))
}

// verifyEnd returns errCorrupt unless the file and its companion are what createEnd and saveEnd have written.
func (l *Log) verifyEnd() error {
	path := l.fs.PathJoin(l.directory, endName)
	content, err := datadir.ReadUncached(l.fs, path)
	identity, identityErr := datadir.ReadFileIdentity(l.fs, path, l.getCompanionPath(l.end))
	_, companionErr := l.fs.Stat(l.getCompanionPath(l.end))
	if err = errors.Join(err, identityErr, companionErr); err != nil && !datadir.IsDataLoss(err) {
		return err
	}
	if err != nil || !slices.Equal(content, l.end.encode()) || identity != l.end.identity {
		return fmt.Errorf("%w: %s or its identity directory is missing, damaged or replaced", errCorrupt, path)
	}
	return nil
}

// createEnd replaces the file. The log must already record whatever the previous one has revealed.
func (l *Log) createEnd() error {
	l.end = endRecord{serial: l.lastSerial, frameChecksum: l.lastChecksum, companionNumber: l.end.companionNumber + 1}
	path, companionPath := l.fs.PathJoin(l.directory, endName), l.getCompanionPath(l.end)
	if err := errors.Join(l.fs.MkdirAll(companionPath, 0o700), datadir.SyncDirectory(l.fs, l.directory)); err != nil {
		return err
	}
	if err := l.writeNewEnd(path+".new", companionPath); err != nil {
		return err
	}
	err := errors.Join(closeFile(&l.endFile), l.fs.Rename(path+".new", path), datadir.SyncDirectory(l.fs, l.directory))
	if err != nil {
		return err
	}
	if l.endFile, err = l.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified); err != nil {
		return err
	}
	return datadir.RemoveMatching(l.fs, l.directory, func(name string) bool {
		return strings.HasPrefix(name, companionPrefix) && name != l.fs.PathBase(companionPath)
	})
}

func (l *Log) writeNewEnd(path, companionPath string) error {
	file, err := datadir.CreateIdentifiableFile(l.fs, path)
	if err != nil {
		return err
	}
	if l.end.identity, err = datadir.ReadFileIdentity(l.fs, path, companionPath); err == nil {
		_, err = file.Write(l.end.encode())
	}
	return errors.Join(err, file.Sync(), file.Close())
}

// saveEnd requires that the last frame is durable.
func (l *Log) saveEnd() error {
	if l.endFile == nil { // A repair has failed.
		return l.createEnd()
	}
	l.end.serial, l.end.frameChecksum = l.lastSerial, l.lastChecksum
	return writeDurably(l.endFile, l.end.encode(), 0)
}
