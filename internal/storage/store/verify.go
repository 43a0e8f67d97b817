package store

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
	"github.com/cockroachdb/pebble/v2/vfs"

	"outstep/internal/storage/datadir"
)

// VerifyFiles checks whole files, from the disk rather than any cache, until it has read maxBytes or found damage. A
// pass begins and ends with an empty cursor. It goes from the newest file to the oldest, so new files do not prolong
// it, and a cursor stays valid after a restart. next is past a damaged file.
func (store *Store) VerifyFiles(cursor string, maxBytes int64) (next string, readBytes int64, err error) {
	err = store.useStorage(func(database *pebble.DB) error {
		files, err := store.listLiveFiles(database)
		if err != nil {
			return err
		}
		if limit, parseErr := strconv.ParseUint(cursor, 10, 64); parseErr == nil {
			files = slices.DeleteFunc(files, func(file *liveFile) bool { return file.number >= limit })
		} else {
			err = store.verifyManifests()
		}
		for ; len(files) > 0 && readBytes < max(maxBytes, 1) && err == nil; files = files[1:] {
			readBytes += files[0].size
			err = store.verifyLiveFile(files[0].path)
		}
		if len(files) > 0 {
			next = strconv.FormatUint(files[0].number+1, 10)
		}
		return err
	})
	return next, readBytes, err
}

// verifyManifests also returns damage that it has just removed.
func (store *Store) verifyManifests() error {
	store.manifestCopyMutex.Lock()
	paths := slices.Collect(maps.Keys(store.manifestContents))
	store.manifestCopyMutex.Unlock()
	names, err := store.config.FS.List(store.config.Directory)
	for _, name := range names {
		original, isCopy := strings.CutSuffix(store.getPath(name), datadir.CopySuffix)
		if isCopy && strings.HasPrefix(name, manifestPrefix) && !slices.Contains(paths, original) {
			paths = append(paths, original)
		}
	}
	for _, path := range paths {
		_, manifestErr := store.reconcileManifest(path)
		err = cmp.Or(err, manifestErr)
	}
	isManifest := func(path string) bool { return slices.Contains(paths, strings.TrimSuffix(path, datadir.CopySuffix)) }
	if err == nil && slices.ContainsFunc(store.damage.listPaths(), isManifest) {
		return store.GetDamage()
	}
	return err
}

func (store *Store) verifyLiveFile(path string) error {
	damage := store.VerifyCheckpointFile(path)
	if damage == nil && store.hasCopy(path) {
		_, err := store.reconcileTable(path)
		return err
	}
	if !errors.Is(damage, datadir.ErrCorrupt) {
		return damage
	}
	files, err := store.findLiveFiles(path)
	if len(files) > 0 {
		return store.reportDamage(path, damage)
	}
	return err // A compaction has deleted the file.
}

// VerifyCheckpointFile checks every checksum of a complete file of any store, from the disk.
func (store *Store) VerifyCheckpointFile(path string) error {
	var verify func(vfs.File) error
	switch name := store.config.FS.PathBase(path); {
	case strings.HasSuffix(name, tableSuffix):
		verify = verifyTable
	case strings.HasSuffix(name, blobSuffix):
		verify = verifyBlobFile
	case strings.HasPrefix(name, manifestPrefix):
		verify = verifyManifest
	default:
		return nil // No other file's content is ever read.
	}
	file, err := datadir.OpenUncached(store.config.FS, path)
	if err == nil {
		err = errors.Join(cmp.Or(verify(file), store.verifyFileSize(path, file)), file.Close())
	}
	if errors.Is(err, errChecksum) || pebble.IsCorruptionError(err) || datadir.IsDataLoss(err) {
		return newDamageError(path, err)
	}
	return err
}

func (store *Store) verifyFileSize(path string, file vfs.File) error {
	info, err := file.Stat()
	if err != nil {
		return err
	}
	return store.checkFileSize(path, info.Size())
}

var errChecksum = errors.New("checksum mismatch")

func newChecksumError(offset int64) error { return fmt.Errorf("%w at offset %d", errChecksum, offset) }

func verifyManifest(file vfs.File) error {
	content, err := io.ReadAll(file)
	if size := measureValidRecords(content); err == nil && size < int64(len(content)) {
		return newChecksumError(size)
	}
	return err
}

// borrowedFile is not closed by the reader that it is given to.
type borrowedFile struct{ vfs.File }

func (borrowedFile) Close() error { return nil }

func verifyTable(file vfs.File) error {
	readable, err := sstable.NewSimpleReadable(borrowedFile{file})
	if err != nil {
		return err
	}
	reader, err := sstable.NewReader(context.Background(), readable, pebble.DefaultOptions().MakeReaderOptions())
	if err != nil {
		return err
	}
	return errors.Join(reader.ValidateBlockChecksums(), reader.Close())
}

// verifyBlobFile decompresses only the index block, whose layout is documented in Pebble's sstable/blob package.
func verifyBlobFile(file vfs.File) error {
	const indexHeaderBytes, offsetsColumn = 4, 1
	readable, err := sstable.NewSimpleReadable(borrowedFile{file})
	if err != nil {
		return err
	}
	reader, err := blob.NewFileReader(context.Background(), readable, blob.FileReaderOptions{})
	if err != nil {
		return err
	}
	defer reader.Close()
	index, err := reader.ReadIndexBlock(context.Background(), block.NoReadEnv, nil)
	if err != nil {
		return err
	}
	defer index.Release()
	var decoder colblk.BlockDecoder
	decoder.Init(index.BlockData(), indexHeaderBytes)
	blockCount := decoder.Rows()
	offsets := colblk.DecodeColumn(&decoder, offsetsColumn, blockCount+1, colblk.DataTypeUint, colblk.DecodeUnsafeUints)
	var buffer []byte
	for row := range blockCount {
		offset, size := int64(offsets.At(row)), int(offsets.At(row+1)-offsets.At(row))
		buffer = slices.Grow(buffer[:0], size)[:size]
		if _, err := file.ReadAt(buffer, offset); err != nil {
			return err
		}
		if !isValidBlock(buffer) {
			return newChecksumError(offset)
		}
	}
	return nil
}

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// hasChecksum checks the masked CRC-32C that Pebble inherits from LevelDB's table format.
func hasChecksum(data, checksum []byte) bool {
	crc := crc32.Checksum(data, castagnoliTable)
	return binary.LittleEndian.Uint32(checksum) == (crc>>15|crc<<17)+0xa282ead8
}

func isValidBlock(data []byte) bool {
	size := len(data) - crc32.Size
	return size > 0 && hasChecksum(data[:size], data[size:])
}

func isValidBlobFooter(data []byte) bool {
	return len(data) > crc32.Size && hasChecksum(data[crc32.Size:], data)
}
