package store

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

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
				err := fillPage(page, iterator, request)
				if err == nil && request.GetRequiresDigests() {
					err = store.verifyPage(iterator, request.GetStart(), page)
				}
				return err
			})
		})
	})
	if isUnreadable(err) && len(page.GetKeys()) > 0 && !request.GetRequiresDigests() {
		err = nil
	}
	if request.GetRequiresDigests() && !store.hasDigestsBelow(request.GetEnd()) {
		err = errNoDigests
	}
	return page, cmp.Or(store.damage.getInvalidity(), err)
}

func (store *Store) verifyPage(snapshot *pebble.Iterator, start []byte, page *pb.Page) error {
	ranges := listBucketRanges(pebble.KeyRange{Start: start, End: page.GetEnd()})
	err := store.verifyReadKeys(snapshot, page.GetRun().GetRewindGeneration(), ranges...)
	for index := 0; index < len(ranges) && err == nil; index++ {
		err = store.verifyRangeTotals(ranges[index])
	}
	return err
}

// cutAtWrongValue ends page before the first value whose checksum is wrong, and fails if none remains.
func cutAtWrongValue(page *pb.Page) error {
	for index, key := range page.GetKeys() {
		if _, err := decodeValue(key, page.GetValues()[index]); err != nil && index == 0 {
			return err
		} else if err != nil { // The key may be the wrong part, and stand for one below it.
			page.Keys, page.Values, page.End = page.Keys[:index], page.Values[:index], makeNextKey(page.Keys[index-1])
			break
		}
	}
	return nil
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
		value, err := iterator.ValueAndErr()
		if err != nil {
			return err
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
