package store

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"outstep/internal/pb"
	"outstep/internal/world"
)

// Summaries, the message index, the registry and their digests are functions of the records, so a repair computes
// those that no replica can read.
// The index needs that most: its tables overlap, so one damaged block fails the reads of keys in other tables too.

// derivedPageBytes bounds the memory of derivePage, which reads a period's records once for each page.
const derivedPageBytes = 32 << 20

func isDerivedPrefix(prefix byte) bool {
	return prefix == prefixSummary || prefix == prefixMessage || prefix == prefixLife ||
		slices.Contains(bucketDigestPrefixes, prefix)
}

// derivePage is readPage for a derived prefix. The page ends within the period of messages in which it starts.
func (s *salvager) derivePage(section section, maxBytes int) (*pb.Page, error) {
	prefix, uid := section.Start[0], section.run.uid
	startStep := decodeRecordKey(slices.Concat(section.Start, make([]byte, recordKeyBytes))).Step
	periodStart := getPeriodStart(max(startStep, section.run.firstStep))
	periodEnd := periodStart + messagePeriodSteps - 1
	sorter, digests := &pageSorter{KeyRange: section.KeyRange, maxBytes: maxBytes}, digestTable{}
	sorter.End = getLowerKey(section.End, makeRangeAbove(prefix, uid, periodEnd).Start[:stepKeyBytes])
	source := *s
	source.onLostRecords = nil // A digest of incomplete records would hide the loss.
	err := source.visitRange(makeStepRange(prefixRecord, uid, periodStart, periodEnd), func(key, value []byte) error {
		payload, err := decodeValue(key, value)
		return cmp.Or(err, deriveEntries(uid, payload, digests, sorter.addKey))
	})
	for bucket, digest := range digests {
		sorter.addKey(bucket.appendDigestKey(nil), digest.appendTo(nil))
	}
	sorter.sortEntries()
	page := &pb.Page{End: sorter.End, AppliedIndex: s.store.GetAppliedIndex()}
	for _, entry := range sorter.entries {
		page.Keys, page.Values = append(page.Keys, entry.key), append(page.Values, entry.value)
	}
	return page, err
}

// deriveEntries passes the summaries and index entries of encoded records to addEntry, and adds all to digests.
func deriveEntries(uid world.RunUID, records []byte, digests digestTable, addEntry func(key, value []byte)) error {
	return decodeRecords(records, func(record *world.Record, encoded []byte) error {
		summary := appendStoredSummary(nil, record, len(encoded))
		digests.addRecord(uid, record, encoded, summary)
		if len(summary) > 0 {
			addEntry(appendRecordKey(nil, prefixSummary, uid, record.AgentStep), summary)
		}
		if entry := buildLifeEntry(uid, record); entry.key != nil {
			addEntry(entry.key, entry.value)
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

func (sorter *pageSorter) addKey(key, payload []byte) {
	if bytes.Compare(key, sorter.Start) < 0 || bytes.Compare(key, sorter.End) >= 0 {
		return
	}
	value := appendValue(nil, key, payload)
	sorter.entries = append(sorter.entries, pageEntry{key, value})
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
