package store

import (
	"cmp"
	"encoding/hex"
	"errors"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
)

// A wrong value may be in no file yet, so damageSet has it under a path that names its key's prefix and run. The
// repair checks all values with those, since one fault has probably changed several.
const valuesSuffix = ".values"

func (store *Store) getValuesPath(key []byte) string {
	return store.getPath(hex.EncodeToString(key[:min(len(key), runKeyBytes)]) + valuesSuffix)
}

func isValuesPath(path string) bool { return strings.HasSuffix(path, valuesSuffix) }

// repairValues durably replaces the wrong values of a result of getValuesPath.
func (s *salvager) repairValues(path string) error {
	start, err := hex.DecodeString(strings.TrimSuffix(s.store.config.FS.PathBase(path), valuesSuffix))
	keys := pebble.KeyRange{Start: start, End: append(slices.Clip(start), 0xff)}
	for keys.Start != nil && err == nil {
		var gap valueGap
		gap, keys.Start, err = s.findValueGap(keys)
		if err == nil && len(gap.wrongKeys) > 0 {
			if err = s.fillValueGap(gap); err == nil {
				err = s.completeRange(gap.KeyRange)
			}
		}
		if s.ctx.Err() != nil {
			return cmp.Or(err, s.store.damage.getCause(path))
		}
	}
	if err != nil {
		return err
	}
	return s.store.Flush()
}

// valueGap reaches from one correct value to the next, because a wrong key stands for a missing one near it.
type valueGap struct {
	pebble.KeyRange
	wrongKeys [][]byte
}

// findValueGap reads about pageBytes, and returns the key at which to continue, or nil.
func (s *salvager) findValueGap(keys pebble.KeyRange) (gap valueGap, next []byte, err error) {
	gap.KeyRange = keys
	err = useIterator(s.database, keys, func(iterator *pebble.Iterator) error {
		size := 0
		for iterator.First(); iterator.Valid(); iterator.Next() {
			value, err := iterator.ValueAndErr()
			if err != nil {
				return err
			}
			key := iterator.Key()
			switch _, damage := decodeValue(key, value); {
			case damage != nil:
				gap.wrongKeys = append(gap.wrongKeys, slices.Clone(key))
			case len(gap.wrongKeys) > 0:
				next = slices.Clone(key)
			default:
				gap.Start = makeNextKey(key)
			}
			if size += len(key) + len(value); next == nil && size >= pageBytes {
				next = makeNextKey(key)
			}
			if next != nil {
				gap.End = next
				break
			}
		}
		return nil
	})
	return gap, next, err
}

func (s *salvager) fillValueGap(gap valueGap) error {
	s.store.applyMutex.Lock()
	defer s.store.applyMutex.Unlock()
	batch, err := s.database.NewBatch(), s.store.commitBuffer()
	defer batch.Close()
	for _, key := range gap.wrongKeys {
		err = errors.Join(err, batch.Delete(key, nil))
	}
	if err == nil {
		err = s.visitRange(gap.KeyRange, func(key, value []byte) error { return writeValue(batch, key, value) })
	}
	if err != nil {
		return err
	}
	return batch.Commit(pebble.NoSync)
}
