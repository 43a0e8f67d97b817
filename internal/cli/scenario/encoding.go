package scenario

import (
	"bytes"
	"errors"
	"io"
	"regexp"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
)

const tailBytes = 4096

var (
	errMixedEncodings = errors.New("the file seems to have both UTF-8 and UTF-16 rows; " +
		"save it in one encoding, with a line break at its end")
	// UTF-16 has a zero byte in each line break and delimiter, and UTF-8 has none.
	utf8RowPattern  = regexp.MustCompile(`^[^\0]{2}.*\n+$|\n.*[,;\t|]|\n.+\n$`)
	utf16RowPattern = regexp.MustCompile(`\0[\n,;\t|]\0|\n\0$`)
	// utf8LinePattern matches CRLF, or a whole line of several ASCII cells.
	utf8LinePattern = regexp.MustCompile(`\r\n|\n[ -~]+[,;\t|][\t -~]+\n`)
	// controlPattern matches a byte that is in no id, but in each UTF-16 letter of scripts such as Cyrillic.
	controlPattern      = regexp.MustCompile(`[\x01-\x09\x0b\x0c\x0e-\x1f]`)
	hiraganaRowsPattern = regexp.MustCompile(`\p{Hiragana}\r?\n\p{Hiragana}{2,}\z`)
)

// encodingChecker fails at the end of a file to which rows were appended in the other supported encoding.
type encodingChecker struct {
	source io.Reader
	// head has the first two bytes, and tail the last tailBytes.
	head, tail []byte
	totalBytes int
	// A complete row has at least delimiterCount of delimiter. The CSV scanner sets these from its header.
	delimiter      string
	delimiterCount int
	hasOneColumn   bool
}

func (checker *encodingChecker) Read(buffer []byte) (int, error) {
	byteCount, err := checker.source.Read(buffer)
	checker.totalBytes += byteCount
	checker.head = append(checker.head, buffer[:min(byteCount, 2-len(checker.head))]...)
	checker.tail = append(checker.tail, buffer[:byteCount]...)
	checker.tail = checker.tail[:copy(checker.tail, checker.tail[max(0, len(checker.tail)-tailBytes):])]
	if errors.Is(err, io.EOF) && checker.isMixed() {
		err = errMixedEncodings
	}
	return byteCount, err
}

func (checker *encodingChecker) isMixed() bool {
	if mark := string(checker.head); mark != "\xff\xfe" && mark != "\xfe\xff" {
		isHighByte := func(character rune) bool { return character < '\t' } // of a UTF-16 letter from Latin to Arabic
		return utf16RowPattern.Match(checker.tail) ||
			checker.hasOneColumn && bytes.ContainsFunc(checker.tail, isHighByte)
	}
	end := checker.tail[bytes.LastIndexByte(checker.tail, 0)+1:]
	if checker.totalBytes%2 == 1 || checker.hasAppendedRow(end) ||
		checker.hasOneColumn && hasAppendedID(end) && !checker.endsInHiraganaRows() {
		return true
	}
	_, lastLines, _ := bytes.Cut(end, []byte("\n")) // tail can begin inside a character
	if !utf8.Valid(lastLines) || !utf8RowPattern.Match(end) {
		return false
	}
	if len(end) == tailBytes || utf8LinePattern.Match(end) {
		return true
	}
	// Many UTF-16 characters contain the byte of a line feed or a delimiter, so only a complete row is evidence.
	rows := end[len(end)%2:] // without the second byte of a character
	return (len(lastLines) > 0 || utf8.Valid(rows)) &&
		bytes.Count(rows, []byte(checker.delimiter)) >= checker.delimiterCount
}

// endsInHiraganaRows reports whether the last two rows of a UTF-16 file of even length end in Hiragana. Most of these
// letters are also two ASCII characters, but an appended id would have to be like r0c0 to continue such a file.
func (checker *encodingChecker) endsInHiraganaRows() bool {
	decoder := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewDecoder()
	text, err := decoder.String(string(checker.head) + string(checker.tail))
	return err == nil && hiraganaRowsPattern.MatchString(text)
}

// hasAppendedID is hasAppendedRow for a file of one column, where no delimiter is evidence. The UTF-8 text must either
// be all of end, or begin with a line break and be longer than two UTF-16 characters.
func hasAppendedID(end []byte) bool {
	end = end[len(end)%2:]
	for rows := end; len(rows) > 0; rows = rows[2:] {
		isCandidate := len(rows) == len(end) || len(rows) > 4 && (rows[0] == '\n' || rows[0] == '\r')
		if isCandidate && utf8.Valid(rows) && !controlPattern.Match(rows) {
			return true
		}
	}
	return false
}

// hasAppendedRow reports whether a UTF-8 line break and a complete row of several cells follow any character of end,
// which is the end of a UTF-16 file of even length.
func (checker *encodingChecker) hasAppendedRow(end []byte) bool {
	for rows := end[len(end)%2:]; len(rows) > 0; rows = rows[2:] {
		if (rows[0] == '\n' || string(rows[:2]) == "\r\n") && utf8.Valid(rows) {
			return checker.delimiterCount > 0 && bytes.Count(rows, []byte(checker.delimiter)) >= checker.delimiterCount
		}
	}
	return false
}
