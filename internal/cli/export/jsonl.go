package export

import (
	"bufio"
	"io"

	"outstep/internal/rpc/projection"
	"outstep/internal/world"
)

const outputBufferBytes = 256 << 10

type jsonLinesWriter struct {
	output *bufio.Writer
	ids    []string
	fields []*projection.Field
	line   []byte
}

// NewJSONLinesWriter writes one object for each record. ids holds the run's agent ids in id order.
func NewJSONLinesWriter(output io.Writer, ids []string, fields []*projection.Field) Writer {
	return &jsonLinesWriter{output: bufio.NewWriterSize(output, outputBufferBytes), ids: ids, fields: fields}
}

func (writer *jsonLinesWriter) WriteRecord(record *world.Record) error {
	writer.line = append(projection.AppendJSON(writer.line[:0], writer.fields, record, writer.ids), '\n')
	_, err := writer.output.Write(writer.line)
	return err
}

func (writer *jsonLinesWriter) Finish() error {
	return writer.output.Flush()
}
