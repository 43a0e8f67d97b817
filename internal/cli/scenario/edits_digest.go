package scenario

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"outstep/internal/world"
)

// ComputeDigest returns pb.ForkOrigin.edits_digest, which does not depend on the order or the layout of the file.
// Digests are stored, so the hashed bytes must never change.
func (edits *Edits) ComputeDigest() []byte {
	if edits == nil {
		return nil
	}
	digest, compareIDs := sha256.New(), func(a, b edit) int { return strings.Compare(a.ID, b.ID) }
	for _, entry := range slices.SortedFunc(slices.Values(edits.entries), compareIDs) {
		attributes := cmp.Or(entry.Attributes, &world.NamedAttributes{})
		fmt.Fprintf(digest, "%x %t %d %d %x %x %x %x %x\n", entry.ID,
			[]bool{entry.isRemoval, entry.hasX, entry.hasY, entry.hasRoom, entry.hasFollows, entry.hasCounters},
			entry.Position.X, entry.Position.Y, entry.Public, entry.Private,
			attributes.Room, attributes.Follows, []byte(attributes.Counters))
	}
	return digest.Sum(nil)
}
