package scenario

import (
	"bytes"
	"errors"
	"fmt"
	"io"
)

// maxMemberCount bounds the cells of a CSV row and the keys of a JSON agent, each of which takes about 100 bytes
// of memory even if it is empty.
const maxMemberCount = 100_000

var errTooManyMembers = fmt.Errorf("one agent has more than %d columns or keys", maxMemberCount)

// cellLimitReader fails at a row of more than maxMemberCount cells, before package csv has split it.
type cellLimitReader struct {
	source         io.Reader
	delimiter      byte
	isQuoted       bool
	delimiterCount int
}

func (reader *cellLimitReader) Read(buffer []byte) (int, error) {
	byteCount, err := reader.source.Read(buffer)
	for index, character := range buffer[:byteCount] {
		switch {
		case character == '"':
			reader.isQuoted = !reader.isQuoted
		case reader.isQuoted:
		case character == '\n':
			reader.delimiterCount = 0
		case character == reader.delimiter:
			reader.delimiterCount++
			if reader.delimiterCount >= maxMemberCount {
				return index, errTooManyMembers
			}
		}
	}
	return byteCount, err
}

// checkEntryCount refuses a file of more than maxCount entries in constant memory, and otherwise rewinds it. It leaves
// any other error to the scan that builds the entries, and also a pipe, which can be read only once.
func checkEntryCount(
	file io.ReadSeeker, maxCount int, noun string, scanEntries func(io.Reader, agentVisitor) error,
) error {
	if _, err := file.Seek(0, io.SeekStart); err != nil {
		return nil //nolint:nilerr // file is a pipe.
	}
	var bound entryBound
	_, _ = io.Copy(&bound, file)
	if max(bound.lineCount, bound.objectCount) > maxCount {
		if _, err := file.Seek(0, io.SeekStart); err != nil {
			return err
		}
		entryCount, errTooMany := 0, fmt.Errorf("more than %d %s", maxCount, noun)
		err := scanEntries(file, func(int, []member) error {
			entryCount++
			if entryCount > maxCount {
				return errTooMany
			}
			return nil
		})
		if errors.Is(err, errTooMany) {
			return err
		}
	}
	_, err := file.Seek(0, io.SeekStart)
	return err
}

// entryBound bounds the entries of a file without parsing it: each follows a line break or starts an object.
type entryBound struct{ lineCount, objectCount int }

func (bound *entryBound) Write(text []byte) (int, error) {
	bound.lineCount += bytes.Count(text, []byte("\n"))
	bound.objectCount += bytes.Count(text, []byte("{"))
	return len(text), nil
}
