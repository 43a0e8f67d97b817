package scenario

import (
	"errors"
	"fmt"
	"io"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// The byte order mark decides the encoding. Two rules then expose text that was appended in the other encoding: no text
// has a control character, and the last UTF-16 code unit of a file has the byte of one, as every line break does.

var errUnterminatedUTF16 = errors.New("the file is UTF-16 and does not end in a line break, so its end cannot be " +
	"told from appended UTF-8 text; save it as UTF-8, or end it with a line break")

// isControl excludes whitespace.
func isControl(character rune) bool { return character < '\t' || '\r' < character && character < ' ' }

func checkControlCharacters(text string) error {
	if index := strings.IndexFunc(text, isControl); index >= 0 {
		return fmt.Errorf("the text has the control character %U; remove it, or save the whole file as UTF-8 if it "+
			"has UTF-16 rows", text[index])
	}
	return nil
}

// newTextReader converts source to UTF-8 without a byte order mark.
func newTextReader(source io.Reader) io.Reader {
	return transform.NewReader(&utf16EndChecker{source: source}, unicode.BOMOverride(transform.Nop))
}

// utf16EndChecker returns errUnterminatedUTF16 instead of io.EOF if that applies.
type utf16EndChecker struct {
	source io.Reader
	// head has the first two bytes, and tail the last two.
	head, tail string
	byteCount  int
}

func (checker *utf16EndChecker) Read(buffer []byte) (int, error) {
	byteCount, err := checker.source.Read(buffer)
	checker.byteCount += byteCount
	checker.head += string(buffer[:min(byteCount, 2-len(checker.head))])
	checker.tail += string(buffer[max(0, byteCount-2):byteCount])
	checker.tail = checker.tail[max(0, len(checker.tail)-2):]
	isUTF16 := checker.byteCount > 2 && (checker.head == "\xff\xfe" || checker.head == "\xfe\xff")
	isTerminated := checker.byteCount%2 == 0 && strings.ContainsFunc(checker.tail, isControl)
	if errors.Is(err, io.EOF) && isUTF16 && !isTerminated {
		err = errUnterminatedUTF16
	}
	return byteCount, err
}
