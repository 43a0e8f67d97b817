package store

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// A page takes no further key once it has pageBytes.
const pageBytes = 1 << 20

// ReadPage returns the start of a range. It fails only if it cannot read the first key.
func (store *Store) ReadPage(request *pb.PageRequest) (*pb.Page, error) {
	if bytes.Compare(request.GetStart(), request.GetEnd()) >= 0 {
		return nil, newArgumentError("start %x is not below end %x", request.GetStart(), request.GetEnd())
	}
	page := new(pb.Page)
	err := store.useStorage(func(database *pebble.DB) error {
		if err := store.commitBuffer(); err != nil {
			return err
		}
		return store.checkNoIngest(func() error {
			return useIterator(database, pebble.KeyRange{}, func(iterator *pebble.Iterator) error {
				return fillPage(page, iterator, request)
			})
		})
	})
	if isUnreadable(err) && len(page.GetKeys()) > 0 {
		err = nil
	}
	if request.GetOmitsContent() {
		page.Digest, page.Keys, page.Values, page.LegacyIndexes = computePageDigest(page), nil, nil, nil
	}
	return page, cmp.Or(store.damage.getInvalidity(), err)
}

func computePageDigest(page *pb.Page) uint64 {
	digest := xxhash.New()
	for index, key := range page.GetKeys() {
		hashEntry(digest, key, page.GetValues()[index])
	}
	return digest.Sum64()
}

// fillPage uses one iterator, and so one snapshot. Tight bounds keep it from opening other, possibly damaged tables.
func fillPage(page *pb.Page, iterator *pebble.Iterator, request *pb.PageRequest) error {
	header, run := new(pb.StoreHeader), new(pb.StoredRun)
	runKey := appendRunKey(nil, prefixRun, world.RunUID(request.GetRunUid()))
	err := errors.Join(seekMessage(iterator, []byte{prefixHeader}, header), seekMessage(iterator, runKey, run))
	if err != nil {
		return err
	}
	page.AppliedIndex = header.GetAppliedIndex()
	if run.GetDefinition() != nil {
		page.Run = run
	}
	iterator.SetBounds(request.GetStart(), request.GetEnd())
	size := 0
	for iterator.First(); iterator.Valid(); iterator.Next() {
		value, err := readValue(iterator)
		if err != nil {
			return err
		}
		if stored := iterator.LazyValue(); stored.Len() == len(value) {
			page.LegacyIndexes = append(page.LegacyIndexes, int32(len(page.Keys)))
		}
		page.End = makeNextKey(iterator.Key())
		page.Keys = append(page.Keys, page.End[:len(iterator.Key())])
		page.Values = append(page.Values, slices.Clone(value))
		size += len(page.End) + len(value)
		if size >= pageBytes {
			return nil
		}
	}
	if iterator.Error() == nil {
		page.End = request.GetEnd()
	}
	return iterator.Error()
}

// seekMessage leaves message unchanged if key is absent.
func seekMessage(iterator *pebble.Iterator, key []byte, message proto.Message) error {
	iterator.SetBounds(key, makeNextKey(key))
	if iterator.First() {
		return decodeMessage(iterator, message)
	}
	return iterator.Error()
}
