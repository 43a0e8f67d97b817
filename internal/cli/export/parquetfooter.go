package export

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"

	"github.com/parquet-go/parquet-go/encoding/thrift"
)

// redirectedWriter lets the destination of a parquet.GenericWriter change.
type redirectedWriter struct{ io.Writer }

// closeFile ends the file with a footer that refers to no page index. For a column with parquet.SkipPageBounds,
// parquet-go v0.32.1 writes an index in which every page has only empty strings, so a reader that trusts it skips all
// pages. Its own reader panics if only some columns have an index.
func (writer *parquetWriter) closeFile() error {
	const lengthBytes, magic = 4, "PAR1"
	var tail bytes.Buffer
	output := writer.output.Writer
	writer.output.Writer = &tail
	if err := writer.file.Close(); err != nil {
		return err
	}
	metadata := writer.file.File().Metadata()
	for _, group := range metadata.RowGroups {
		for index := range group.Columns {
			column := &group.Columns[index]
			column.ColumnIndexOffset, column.ColumnIndexLength = 0, 0
			column.OffsetIndexOffset, column.OffsetIndexLength = 0, 0
		}
	}
	footer, err := thrift.Marshal(new(thrift.CompactProtocol), metadata)
	if err != nil {
		return err
	}
	// A file ends with the footer, its length and magic.
	footerEnd := tail.Len() - lengthBytes - len(magic)
	tail.Truncate(footerEnd - int(binary.LittleEndian.Uint32(tail.Bytes()[footerEnd:])))
	length := binary.LittleEndian.AppendUint32(nil, uint32(len(footer)))
	_, err = output.Write(slices.Concat(tail.Bytes(), footer, length, []byte(magic)))
	return err
}
