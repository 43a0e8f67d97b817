package export

import (
	"bufio"
	"io"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"

	"outstep/internal/world"
)

const outputBufferBytes = 256 << 10

type jsonLinesWriter struct {
	output     *bufio.Writer
	ids        []string
	appendLine func(buffer []byte, id string, record *world.Record, ids world.AgentIDs) []byte
	line       []byte
}

// NewJSONLinesWriter writes one object for each record. ids holds the run's agent ids in id order.
func NewJSONLinesWriter(output io.Writer, ids []string, fields []*Field) Writer {
	writer := &jsonLinesWriter{
		output: bufio.NewWriterSize(output, outputBufferBytes), ids: ids, appendLine: world.AppendRecordJSON,
	}
	// SelectFields returns a part of allFields itself only if the user named no field.
	if &fields[0] != &allFields[0] {
		writer.appendLine = func(buffer []byte, id string, record *world.Record, ids world.AgentIDs) []byte {
			return appendFields(buffer, fields, id, record, ids)
		}
	}
	return writer
}

func (writer *jsonLinesWriter) WriteRecord(record *world.Record) error {
	writer.line = append(writer.appendLine(writer.line[:0], writer.ids[record.Agent], record, writer.ids), '\n')
	_, err := writer.output.Write(writer.line)
	return err
}

func (writer *jsonLinesWriter) Finish() error {
	return writer.output.Flush()
}

func appendFields(buffer []byte, fields []*Field, id string, record *world.Record, ids world.AgentIDs) []byte {
	separator := byte('{')
	for _, field := range fields {
		buffer = append(append(append(buffer, separator, '"'), field.Name...), '"', ':')
		separator = ','
		switch {
		case field.getInteger != nil:
			buffer = strconv.AppendInt(buffer, field.getInteger(record), 10)
		case field.getJSON != nil:
			buffer = append(buffer, field.encodeJSON(record, ids)...)
		default:
			buffer, _ = jsontext.AppendQuote(buffer, id) // ids are valid UTF-8
		}
	}
	return append(buffer, '}')
}
