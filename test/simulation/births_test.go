package simulation

import (
	"flag"
	"slices"
	"testing"
)

var birthSeedCount = flag.Uint64("birth-seed-count", 40, "the number of seeds with births")

func TestSeedsWithBirths(t *testing.T) {
	runSeeds(t, firstBirthSeed+*firstSeed, *birthSeedCount, faults, slices.Concat(commonEvents, []string{
		birthEvent, removalEvent, reusedIndexEvent, extinctionEvent, undecidedEvent, string(messageWake),
		string(arrivalWake),
		string(selectionWake), deliveryEvent, inboxReadEvent, fastMoveEvent, followedEvent, carriedMessageEvent,
	}))
}
