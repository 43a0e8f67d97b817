package scenario

import (
	"bytes"
	"errors"
	"fmt"
	"io"
)

// maxAgentBytes allows for whitespace within values of the largest size.
const maxAgentBytes = 16 << 20

var (
	errAgentTooLarge = fmt.Errorf("one agent exceeds %d bytes; check for an unclosed quote or bracket", maxAgentBytes)
	errInvalidUTF8   = errors.New("the text is not valid UTF-8; save the file as UTF-8")
)

// lineReader converts a parser's offsets to line numbers, and bounds the text that the parser buffers for one agent.
type lineReader struct {
	source io.Reader
	// pending is the text that was read from offset on. Its first byte is on line.
	pending bytes.Buffer
	offset  int64
	line    int
}

func newLineReader(source io.Reader) *lineReader {
	return &lineReader{source: newTextReader(source), line: 1}
}

// Read is called only once the parser has consumed its buffer, so all of pending belongs to the current agent.
func (reader *lineReader) Read(buffer []byte) (int, error) {
	allowedBytes := maxAgentBytes + 1 - reader.pending.Len()
	if allowedBytes <= 0 {
		return 0, errAgentTooLarge
	}
	byteCount, err := reader.source.Read(buffer[:min(len(buffer), allowedBytes)])
	reader.pending.Write(buffer[:byteCount])
	return byteCount, err
}

// discardBefore moves to offset, unless the reader is already past it.
func (reader *lineReader) discardBefore(offset int64) {
	discarded := reader.pending.Next(int(max(0, offset-reader.offset)))
	reader.offset += int64(len(discarded))
	reader.line += bytes.Count(discarded, []byte("\n"))
}

// discardSeparators moves to the next JSON token.
func (reader *lineReader) discardSeparators() {
	text := reader.pending.Bytes()
	reader.discardBefore(reader.offset + int64(len(text)-len(bytes.TrimLeft(text, ", \t\r\n"))))
}
