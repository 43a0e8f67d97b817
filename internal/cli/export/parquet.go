package export

import (
	"io"
	"runtime"
	"slices"

	"github.com/parquet-go/parquet-go"

	"outstep/internal/rpc/projection"
	"outstep/internal/world"
)

const (
	// rowGroupBytes is the size of the encoded records at which a row group ends.
	rowGroupBytes = 32 << 20
	// maxPendingRowGroups bounds the row groups in memory, each compressed by its own goroutine.
	maxPendingRowGroups = 4
	// valuesPerWrite bounds how far large values can overfill a page.
	valuesPerWrite = 64
)

type parquetWriter struct {
	output   redirectedWriter
	file     *parquet.GenericWriter[any]
	ids      world.AgentIDs
	idValues []parquet.Value
	fields   []*projection.Field
	records  []byte             // the encoded records of the next row group
	pending  []*pendingRowGroup // in file order
}

type pendingRowGroup struct {
	writer  *parquet.ConcurrentRowGroupWriter
	records []byte
	result  chan error
}

// orderedGroup keeps columns in the user's order; parquet.Group sorts them by name.
type orderedGroup struct {
	parquet.Group
	names []string
}

func (group orderedGroup) Fields() []parquet.Field {
	return slices.SortedFunc(slices.Values(group.Group.Fields()), func(a, b parquet.Field) int {
		return slices.Index(group.names, a.Name()) - slices.Index(group.names, b.Name())
	})
}

// NewParquetWriter writes one row for each record, with JSON values as strings.
// ids holds the run's agent ids in id order.
func NewParquetWriter(output io.Writer, ids []string, fields []*projection.Field) Writer {
	columns := orderedGroup{Group: parquet.Group{}}
	// Version 1 pages with plain and dictionary encoding are the subset that every reader supports.
	options := []parquet.WriterOption{parquet.Compression(&parquet.Zstd), parquet.DataPageVersion(1)}
	for _, field := range fields {
		columns.names = append(columns.names, field.Name)
		switch {
		case field.GetInteger != nil:
			columns.Group[field.Name] = parquet.Int(64)
		case field.IsJSON():
			columns.Group[field.Name] = parquet.Encoded(parquet.String(), &parquet.Plain)
			// Minimum and maximum statistics of JSON text are useless for filtering, and each may take 1 MiB.
			options = append(options, parquet.SkipPageBounds(field.Name), parquet.SkipPageStatistics(field.Name))
		default:
			columns.Group[field.Name] = parquet.Encoded(parquet.String(), &parquet.RLEDictionary)
		}
	}
	writer := &parquetWriter{output: redirectedWriter{output}, ids: ids, fields: fields}
	options = append(options, parquet.NewSchema("record", columns))
	writer.file = parquet.NewGenericWriter[any](&writer.output, options...)
	for _, id := range ids {
		writer.idValues = append(writer.idValues, parquet.ByteArrayValue([]byte(id)))
	}
	return writer
}

func (writer *parquetWriter) WriteRecord(record *world.Record) error {
	writer.records = world.AppendRecord(writer.records, record)
	if len(writer.records) < rowGroupBytes {
		return nil
	}
	writer.startRowGroup()
	return writer.commitRowGroups(min(maxPendingRowGroups, runtime.GOMAXPROCS(0)) - 1)
}

func (writer *parquetWriter) Finish() error {
	if len(writer.records) > 0 {
		writer.startRowGroup()
	}
	if err := writer.commitRowGroups(0); err != nil {
		return err
	}
	return writer.closeFile()
}

func (writer *parquetWriter) startRowGroup() {
	group := &pendingRowGroup{writer.file.BeginRowGroup(), writer.records, make(chan error, 1)}
	writer.pending, writer.records = append(writer.pending, group), nil
	go func() { group.result <- writer.encodeRowGroup(group) }()
}

// commitRowGroups writes the oldest row groups until at most maxPendingCount remain.
func (writer *parquetWriter) commitRowGroups(maxPendingCount int) error {
	for len(writer.pending) > maxPendingCount {
		group := writer.pending[0]
		if err := <-group.result; err != nil {
			return err
		}
		if _, err := group.writer.Commit(); err != nil {
			return err
		}
		writer.pending, writer.records = slices.Delete(writer.pending, 0, 1), group.records[:0]
	}
	return nil
}

func (writer *parquetWriter) encodeRowGroup(group *pendingRowGroup) (err error) {
	var records [valuesPerWrite]world.Record
	var values [valuesPerWrite]parquet.Value
	for remaining := group.records; len(remaining) > 0; {
		rowCount := 0
		for ; rowCount < len(records) && len(remaining) > 0; rowCount++ {
			remaining, err = world.DecodeRecord(remaining, &records[rowCount])
			if err != nil {
				return err
			}
		}
		for column, columnWriter := range group.writer.ColumnWriters() {
			for row := range rowCount {
				values[row] = writer.getValue(writer.fields[column], &records[row])
			}
			if _, err := columnWriter.WriteRowValues(values[:rowCount]); err != nil {
				return err
			}
		}
	}
	return nil
}

func (writer *parquetWriter) getValue(field *projection.Field, record *world.Record) parquet.Value {
	switch {
	case field.GetInteger != nil:
		return parquet.Int64Value(field.GetInteger(record))
	case field.IsJSON():
		return parquet.ByteArrayValue(field.EncodeJSON(record, writer.ids))
	case record.ID != nil:
		return parquet.ByteArrayValue(record.ID)
	default:
		return writer.idValues[record.Agent]
	}
}
