package feed

import (
	"outstep/internal/rpc/projection"
	"outstep/internal/world"
)

// pageBytes is the size from which a page takes no further record.
const pageBytes = 64 << 10

// Page holds consecutive records of one step as JSON, so that a viewer only copies them. It is immutable once a viewer
// can see it.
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
	// records has a comma before each record.
	records []byte
	entries []pageEntry
}

type pageEntry struct {
	position  world.Position
	endOffset int32
}

// recordEncoder holds what turns a run's records into the JSON of one selection of fields.
type recordEncoder struct {
	fields []*projection.Field
	ids    world.AgentIDs
}

func (page *Page) addRecord(encoder recordEncoder, record *world.Record) {
	page.records = projection.AppendJSON(append(page.records, ','), encoder.fields, record, encoder.ids)
	page.entries = append(page.entries, pageEntry{record.Position, int32(len(page.records))})
}

// CountBytes returns the page's size in memory.
func (page *Page) CountBytes() int {
	const overheadBytes, entryBytes = 256, 12
	return overheadBytes + cap(page.records) + entryBytes*cap(page.entries)
}

// AppendRecords appends the records within box to a JSON array, which has none yet if isFirst is set.
func (page *Page) AppendRecords(buffer []byte, box projection.Box, isFirst bool) []byte {
	var offset int32
	for _, entry := range page.entries {
		if box.Contains(entry.position) {
			if isFirst {
				offset, isFirst = offset+1, false
			}
			buffer = append(buffer, page.records[offset:entry.endOffset]...)
		}
		offset = entry.endOffset
	}
	return buffer
}
