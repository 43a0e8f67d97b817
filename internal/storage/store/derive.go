package store

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// Summaries and the message index are functions of the records, so a repair computes those that no replica can read.
// The index needs that most: its tables overlap, so one damaged block fails the reads of keys in other tables too.

// derivedPageBytes bounds the memory of derivePage, which reads a period's records once for each page.
const derivedPageBytes = 32 << 20

func isDerivedPrefix(prefix byte) bool { return prefix == prefixSummary || prefix == prefixMessage }

// derivePage is readPage for a derived prefix. The page ends within the period of messages in which it starts.
func (s *salvager) derivePage(section section, maxBytes int) (*pb.Page, error) {
	prefix, uid := section.Start[0], section.run.uid
	startStep := decodeRecordKey(slices.Concat(section.Start, make([]byte, recordKeyBytes))).Step
	periodStart := getPeriodStart(max(startStep, section.run.firstStep))
	makePeriodRange := func(prefix byte) pebble.KeyRange {
		return pebble.KeyRange{
			Start: makeRangeAbove(prefix, uid, periodStart-1).Start,
			End:   makeRangeAbove(prefix, uid, periodStart+messagePeriodSteps-1).Start,
		}
	}
	sorter := &pageSorter{KeyRange: section.KeyRange, maxBytes: maxBytes}
	sorter.End = getLowerKey(section.End, makePeriodRange(prefix).End)
	err := s.visitRange(makePeriodRange(prefixRecord), func(_, value []byte) error {
		return deriveEntries(uid, value, sorter.addKey)
	})
	sorter.sortEntries()
	page := &pb.Page{End: sorter.End, AppliedIndex: s.store.GetAppliedIndex()}
	for _, entry := range sorter.entries {
		page.Keys, page.Values = append(page.Keys, entry.key), append(page.Values, entry.value)
	}
	return page, err
}

// deriveEntries passes the summaries and index entries of encoded records to addEntry.
func deriveEntries(uid world.RunUID, records []byte, addEntry func(key, value []byte)) error {
	return decodeRecords(records, func(record *world.Record, encoded []byte) error {
		if summary := appendStoredSummary(nil, record, len(encoded)); len(summary) > 0 {
			addEntry(appendRecordKey(nil, prefixSummary, uid, record.AgentStep), summary)
		}
		var queue writeQueue
		queue.addMessages(uid, record)
		for _, queued := range queue.messages {
			addEntry(appendMessageKey(nil, prefixMessage, uid, queued.mailboxKey), queued.body)
		}
		return nil
	})
}

// pageSorter collects the keys within its range in any order. It lowers the end of the range to stay below maxBytes.
type pageSorter struct {
	pebble.KeyRange
	entries             []pageEntry
	usedBytes, maxBytes int
}

type pageEntry struct{ key, value []byte }

func (entry pageEntry) equals(other pageEntry) bool {
	return bytes.Equal(entry.key, other.key) && bytes.Equal(entry.value, other.value)
}

func (sorter *pageSorter) addKey(key, value []byte) {
	if bytes.Compare(key, sorter.Start) < 0 || bytes.Compare(key, sorter.End) >= 0 {
		return
	}
	sorter.entries = append(sorter.entries, pageEntry{key, slices.Clone(value)})
	sorter.usedBytes += len(key) + len(value)
	if sorter.usedBytes <= sorter.maxBytes {
		return
	}
	sorter.sortEntries()
	for last := len(sorter.entries) - 1; last > 0 && sorter.usedBytes > sorter.maxBytes/2; last-- {
		entry := sorter.entries[last]
		sorter.entries, sorter.End = sorter.entries[:last], entry.key
		sorter.usedBytes -= len(entry.key) + len(entry.value)
	}
}

func (sorter *pageSorter) sortEntries() {
	slices.SortFunc(sorter.entries, func(a, b pageEntry) int { return bytes.Compare(a.key, b.key) })
}
