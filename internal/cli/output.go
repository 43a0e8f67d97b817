package cli

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/dustin/go-humanize"
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/term"
)

// escapeText makes untrusted text safe for one line of a terminal. Control
// characters, bidirectional overrides and invalid UTF-8 become Go escapes.
func escapeText(text string) string {
	var escaped strings.Builder
	for len(text) > 0 {
		character, size := utf8.DecodeRuneInString(text)
		if character != utf8.RuneError && strconv.IsGraphic(character) {
			escaped.WriteString(text[:size])
		} else {
			escaped.WriteString(strings.Trim(strconv.Quote(text[:size]), `"`))
		}
		text = text[size:]
	}
	return escaped.String()
}

// escapeLines is escapeText for a message that may have several indented lines.
func escapeLines(text string) string {
	lines := strings.Split(strings.ReplaceAll(strings.TrimSpace(text), "\n\t", "\n  "), "\n")
	for index, line := range lines {
		lines[index] = escapeText(line)
	}
	return strings.Join(lines, "\n")
}

// escapeJSON returns equivalent JSON without the non-graphic characters that JSON strings may contain.
func escapeJSON(encoded []byte) (escaped []byte) {
	for _, character := range string(encoded) {
		if character == '\n' || strconv.IsGraphic(character) {
			escaped = utf8.AppendRune(escaped, character)
			continue
		}
		for _, unit := range utf16.AppendRune(nil, character) {
			escaped = fmt.Appendf(escaped, `\u%04x`, unit)
		}
	}
	return escaped
}

// printJSON writes value as indented JSON.
func printJSON(writer io.Writer, value any) error {
	encoded, err := json.Marshal(value, jsontext.WithIndent("  "), jsontext.AllowInvalidUTF8(true),
		json.Deterministic(true))
	if err == nil {
		_, err = writer.Write(append(escapeJSON(encoded), '\n'))
	}
	return err
}

// printTable writes rows as aligned columns, with every cell escaped.
func printTable(writer io.Writer, rows [][]string) error {
	table := tabwriter.NewWriter(writer, 0, 0, 2, ' ', 0)
	for _, row := range rows {
		cells := make([]string, len(row))
		for index, cell := range row {
			cells[index] = escapeText(cell)
		}
		fmt.Fprintln(table, strings.Join(cells, "\t"))
	}
	return table.Flush()
}

func formatCount[Integer ~int | ~int32 | ~int64](count Integer) string {
	return humanize.Comma(int64(count))
}

// formatDuration rounds duration to about three significant digits.
func formatDuration(duration time.Duration) string {
	switch {
	case duration < time.Second:
		return duration.Round(time.Millisecond).String()
	case duration < time.Minute:
		return duration.Round(100 * time.Millisecond).String()
	case duration < time.Hour:
		return duration.Round(time.Second).String()
	default:
		return strings.TrimSuffix(duration.Round(time.Minute).String(), "0s")
	}
}

func isTerminal(output io.Writer) bool {
	file, ok := output.(*os.File)
	return ok && term.IsTerminal(int(file.Fd()))
}

// protectTerminal returns a writer for JSON lines: output itself, or for a terminal one that applies escapeJSON.
func protectTerminal(output io.Writer) io.Writer {
	if isTerminal(output) {
		return &escapingWriter{output: output}
	}
	return output
}

// escapingWriter holds back an incomplete line, which may end within a character.
type escapingWriter struct {
	output  io.Writer
	pending []byte
}

func (writer *escapingWriter) Write(data []byte) (int, error) {
	writer.pending = append(writer.pending, data...)
	size := bytes.LastIndexByte(writer.pending, '\n') + 1
	_, err := writer.output.Write(escapeJSON(writer.pending[:size]))
	writer.pending = writer.pending[size:]
	return len(data), err
}
