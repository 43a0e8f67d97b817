package feed

import (
	"outstep/internal/rpc/projection"
	"outstep/internal/world"
)

// pageBytes is the size from which a page takes no further record.
const pageBytes = 64 << 10

// Page holds consecutive resolved records of one step. It is immutable once a viewer can see it.
type Page struct {
	Step world.Step
	// BeginsStep and EndsStep mark the first and the last page of a step.
	BeginsStep, EndsStep bool

	// nextAgent is the agent with which the step continues, unless EndsStep is set.
	nextAgent world.AgentIndex
	// endsAgent marks the last page of a single agent that is removed.
	endsAgent bool
	// recordDigest is 0 unless the page is of a single agent.
	recordDigest uint64
	records      []byte
	// entries lets a viewer skip the records outside its box without decoding them.
	entries []pageEntry
}

type pageEntry struct {
	position world.Position
	offset   int32
}

func (page *Page) addRecord(position world.Position, encoded []byte) {
	page.entries = append(page.entries, pageEntry{position, int32(len(page.records))})
	page.records = append(page.records, encoded...)
}

// CountBytes returns the page's size in memory.
func (page *Page) CountBytes() int {
	const overheadBytes, entryBytes = 256, 12
	return overheadBytes + cap(page.records) + entryBytes*cap(page.entries)
}

// VisitRecords decodes each record within box into record, and calls visit.
func (page *Page) VisitRecords(box projection.Box, record *world.Record, visit func()) error {
	for _, entry := range page.entries {
		if box.Contains(entry.position) {
			if _, err := world.DecodeRecord(page.records[entry.offset:], record); err != nil {
				return err
			}
			visit()
		}
	}
	return nil
}
