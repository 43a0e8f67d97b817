package store

import (
	"cmp"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// liveFile is a table or blob file of Pebble's current version.
type liveFile struct {
	path   string
	number uint64
	size   int64
	// ranges has the bounds of each table that is stored in the file or has values in it.
	ranges []pebble.KeyRange
	// blobID is 0 for a table. Tables refer to a blob file by it. It differs from number if Pebble rewrote the file.
	blobID uint64
	// Of the uncompressed values in a blob file, tables refer to referencedBytes.
	valueBytes, referencedBytes int64
}

// listLiveFiles returns the newest file first. Any of them may be deleted at any time.
func (store *Store) listLiveFiles(database *pebble.DB) (files []*liveFile, err error) {
	for isPinned := false; !isPinned && err == nil; {
		// No other method lists the blob files. The version is valid while an iterator of it is open.
		version := database.DebugCurrentVersion()
		err = useIterator(database, pebble.KeyRange{}, func(*pebble.Iterator) error {
			isPinned = version == database.DebugCurrentVersion()
			if !isPinned {
				return nil
			}
			byNumber := map[uint64]*liveFile{}
			addRange := func(file liveFile, keys pebble.KeyRange) *liveFile {
				listed := cmp.Or(byNumber[file.number], &file)
				listed.ranges = append(listed.ranges, keys)
				byNumber[file.number] = listed
				return listed
			}
			for _, level := range version.Levels {
				for table := range level.All() {
					backing := table.TableBacking
					keys := pebble.KeyRange{Start: table.Smallest().UserKey, End: makeNextKey(table.Largest().UserKey)}
					addRange(liveFile{
						path:   store.getPath(backing.DiskFileNum.String() + tableSuffix),
						number: uint64(backing.DiskFileNum), size: int64(backing.Size),
					}, keys)
					for _, reference := range table.BlobReferences {
						blob, _ := version.BlobFiles.LookupPhysical(reference.FileID)
						addRange(liveFile{
							path:   store.getPath(blob.FileNum.String() + blobSuffix),
							number: uint64(blob.FileNum), size: int64(blob.Size), blobID: uint64(reference.FileID),
							valueBytes: int64(blob.ValueSize),
						}, keys).referencedBytes += int64(reference.ValueSize)
					}
				}
			}
			files = slices.Collect(maps.Values(byNumber))
			sizes := map[string]int64{}
			for _, file := range files {
				sizes[file.path] = file.size
			}
			store.fileSizes.Store(&sizes)
			return nil
		})
	}
	slices.SortFunc(files, func(a, b *liveFile) int { return cmp.Compare(b.number, a.number) })
	return files, err
}

func (store *Store) findLiveFiles(paths ...string) ([]*liveFile, error) {
	files, err := store.listLiveFiles(store.database)
	return slices.DeleteFunc(files, func(file *liveFile) bool { return !slices.Contains(paths, file.path) }), err
}

// makeNextKey returns the lowest key above key.
func makeNextKey(key []byte) []byte { return append(slices.Clip(key), 0) }
