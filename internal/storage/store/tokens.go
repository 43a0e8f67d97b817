package store

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"outstep/internal/pb"
)

// The byte after prefixAccess. A revocation has a key of its own, so a delayed PutToken cannot undo it.
const accessRevocation, accessToken = 'r', 't'

func makeAccessKey(kind byte, id uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{prefixAccess, kind}, id)
}

func (update *update) putToken(token *pb.Token) error {
	return writeMessage(update.batch, makeAccessKey(accessToken, token.GetId()), token)
}

func (update *update) revokeToken(id uint64) error {
	return errors.Join(update.batch.Delete(makeAccessKey(accessToken, id), nil),
		update.batch.Set(makeAccessKey(accessRevocation, id), nil, nil))
}

// ListTokens returns the access tokens, and the ids of the revoked ones.
func (store *Store) ListTokens() (*pb.TokenList, error) {
	list := new(pb.TokenList)
	return list, store.useDatabase(func(*pebble.DB) error {
		return store.iterateVerifiedRange(makePrefixRange(prefixAccess), func(iterator *pebble.Iterator) error {
			id := uint64(decodeTrailingUID(iterator.Key()))
			if iterator.Key()[1] == accessRevocation { // These sort first.
				list.RevokedIds = append(list.RevokedIds, id)
			} else if _, isRevoked := slices.BinarySearch(list.RevokedIds, id); !isRevoked {
				list.Tokens = append(list.Tokens, new(pb.Token))
				return decodeMessage(iterator, list.Tokens[len(list.Tokens)-1])
			}
			return nil
		})
	})
}
