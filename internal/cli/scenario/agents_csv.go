package scenario

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"

	"outstep/internal/world"
)

// cellEncoder appends the JSON value of a cell, which is valid UTF-8.
type cellEncoder func(buffer []byte, cell string) ([]byte, error)

type csvScanner struct {
	layout    fileLayout
	delimiter rune
	// names, encoders and isPadded have an element for each column, once the header is read.
	names    []string
	encoders []cellEncoder
	// isPadded is set if a space precedes the name, except for ids, which are trimmed.
	isPadded []bool
	// members are those of the current row, and buffer holds their values.
	members []member
	buffer  []byte
	// totalsLine is that of the latest row if it follows another and its id matches totalsLabelPattern, or else 0.
	totalsLine int
}

// totalsLabelPattern matches the labels that spreadsheets give to a row of totals, in several languages.
var totalsLabelPattern = regexp.MustCompile(`(?i)^\s*((grand |sub)?totals?|sum|summe|gesamt|(gesamt)?ergebnis|` +
	`total (général|general|geral)|totale|totaal|итого?|合计|总计|合計|集計)\s*:?\s*$`)

var bareReturnPattern = regexp.MustCompile(`^[^\r\n]*\r[^\r\n]`)

// scanCSVAgents reads a header and then one agent from each row. It skips rows whose cells are all blank.
func scanCSVAgents(path string, reader io.Reader, layout fileLayout, delimiter rune, visit agentVisitor) error {
	lines, scanner := newLineReader(reader), csvScanner{layout: layout, delimiter: delimiter}
	rows := csv.NewReader(&cellLimitReader{source: lines, delimiter: byte(delimiter)})
	rows.Comma, rows.FieldsPerRecord, rows.ReuseRecord = delimiter, -1, true
	for {
		lines.discardBefore(rows.InputOffset())
		cells, err := rows.Read()
		if scanner.names == nil && bareReturnPattern.Match(lines.pending.Bytes()) {
			return locateError(path, lines.line, errors.New("lines end in CR alone; save the file with LF or CRLF"))
		}
		if syntax, ok := errors.AsType[*csv.ParseError](err); ok {
			return locateError(path, syntax.StartLine, fmt.Errorf("invalid CSV: %w; put the whole cell in quotes, "+
				"with no space outside them, and double each quote inside it, or set agents.delimiter if it is not %q",
				syntax.Err, delimiter))
		}
		switch {
		case errors.Is(err, io.EOF) && scanner.totalsLine != 0:
			return locateError(path, scanner.totalsLine, errors.New(
				"the last row seems to hold totals; remove it, or if it is an agent, move it above another row"))
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return locateError(path, lines.line, err)
		}
		line, _ := rows.FieldPos(0)
		if err := scanner.readRow(line, cells, visit); err != nil {
			return locateError(path, line, err)
		}
	}
}

func (scanner *csvScanner) readRow(line int, cells []string, visit agentVisitor) (err error) {
	for _, cell := range cells {
		if err := checkControlCharacters(cell); err != nil {
			return err
		}
	}
	switch {
	case !slices.ContainsFunc(cells, func(cell string) bool { return strings.TrimSpace(cell) != "" }):
		return nil
	case slices.ContainsFunc(cells, func(cell string) bool { return !utf8.ValidString(cell) }):
		return errInvalidUTF8
	case scanner.names == nil:
		return scanner.readHeader(cells)
	case len(cells) != len(scanner.names):
		return fmt.Errorf("the row has %d cells and the header has %d; give each column one cell, "+
			"and put a cell that contains the delimiter in quotes", len(cells), len(scanner.names))
	}
	if err := scanner.checkRowBoundaries(cells); err != nil {
		return err
	}
	scanner.totalsLine = 0
	// Without a column of ids, such a label is in the first column.
	id := cells[max(0, slices.Index(scanner.names, scanner.layout.Columns.getIDColumn()))]
	if scanner.members != nil && totalsLabelPattern.MatchString(id) {
		scanner.totalsLine = line
	}
	scanner.members, scanner.buffer = scanner.members[:0], scanner.buffer[:0]
	for index, cell := range cells {
		name, start := scanner.names[index], len(scanner.buffer)
		if name == "" && cell == "" { // Spreadsheets export unused columns.
			continue
		}
		scanner.buffer, err = scanner.encoders[index](scanner.buffer, cell)
		if err == nil && scanner.isPadded[index] && bytes.HasPrefix(scanner.buffer[start:], []byte(`" `)) {
			err = errors.New("the header and this cell have a space after the delimiter; " +
				"remove those spaces, or only the header's if they belong to the values")
		}
		if err != nil {
			return fmt.Errorf("column %.64q: %w", name, err)
		}
		scanner.members = append(scanner.members, member{name: name, value: scanner.buffer[start:]})
	}
	return visit(line, scanner.members)
}

// checkRowBoundaries refuses a row that is likely a header, or several rows of a TSV file without quoting.
func (scanner *csvScanner) checkRowBoundaries(cells []string) error {
	isName := func(cell, name string) bool { return strings.TrimSpace(strings.TrimPrefix(cell, "\ufeff")) == name }
	if len(cells) > 1 && slices.EqualFunc(cells, scanner.names, isName) {
		return errors.New("the row repeats the header; remove it")
	}
	for _, cell := range cells {
		if lineBreakCount := strings.Count(cell, "\n"); scanner.delimiter == '\t' && len(cells) > 1 &&
			lineBreakCount > 0 && strings.Count(cell, "\t") == lineBreakCount*(len(cells)-1) {
			return fmt.Errorf("the quoted cell %.64q seems to contain further rows; if its first quote is text, "+
				"put the cell in quotes and double that one, or else remove the tabs from the cell", cell)
		}
	}
	return nil
}

func (scanner *csvScanner) readHeader(cells []string) error {
	if strings.HasSuffix(cells[len(cells)-1], "\r") {
		return errors.New(`lines end in CR CR LF; save the file with LF or CRLF, in Python with open(..., newline="")`)
	}
	for _, cell := range cells {
		name := strings.TrimSpace(cell)
		scanner.names = append(scanner.names, name)
		scanner.encoders = append(scanner.encoders, scanner.layout.selectEncoder(name))
		isID := name == scanner.layout.Columns.getIDColumn()
		scanner.isPadded = append(scanner.isPadded, !isID && strings.HasPrefix(cell, " "))
	}
	idColumn := scanner.layout.Columns.getIDColumn()
	if slices.Contains(scanner.names, idColumn) || scanner.layout.IDs == idsFromRows {
		return nil
	}
	if index := strings.IndexAny(cells[0], ",;\t|"); index >= 0 && len(cells) == 1 {
		return fmt.Errorf("the first row must name the columns, but is the single cell %.64q; remove it if it is "+
			"not the header, or else set agents.delimiter: %q", cells[0], cells[0][index:index+1])
	}
	return fmt.Errorf("the first row must name the columns, but %s lacks %.64q; remove any row above the header, "+
		"or %s", formatNames(scanner.names), idColumn, idAdvice)
}

// selectEncoder never infers a type from a cell, which would turn the name "null" or the code "1e5" into another value.
func (layout fileLayout) selectEncoder(name string) cellEncoder {
	switch columns := layout.Columns; {
	case slices.Contains(layout.listPositionColumns(), name):
		return appendNumberCell
	case slices.Contains(columns.JSON, name), columns.isWholeValue(name), layout.isAttribute(name) && name != "room":
		return appendJSONCell
	default:
		return jsontext.AppendQuote[string]
	}
}

var thousandsPattern = regexp.MustCompile(`^[1-9]\d{0,2}\.000$`)

// appendNumberCell appends a string if cell is no number, so that parseCoordinate describes the error.
func appendNumberCell(buffer []byte, cell string) ([]byte, error) {
	cell = strings.TrimSpace(cell)
	if integer, err := strconv.ParseInt(cell, 10, 64); err == nil {
		return strconv.AppendInt(buffer, integer, 10), nil
	}
	if thousandsPattern.MatchString(cell) {
		return nil, fmt.Errorf("the '.' in %s may be a decimal point or a thousands separator; write only digits", cell)
	}
	if value := jsontext.Value(cell); value.Kind() == '0' && value.IsValid() {
		return append(buffer, cell...), nil
	}
	return jsontext.AppendQuote(buffer, cell)
}

func appendJSONCell(buffer []byte, cell string) ([]byte, error) {
	switch word := strings.TrimSpace(cell); {
	case word == "":
		return append(buffer, "null"...), nil
	case strings.EqualFold(word, "true"), strings.EqualFold(word, "false"): // spreadsheets write TRUE, and pandas True
		return strconv.AppendBool(buffer, strings.EqualFold(word, "true")), nil
	}
	value, err := world.CompactValue([]byte(cell))
	if err != nil {
		return nil, fmt.Errorf("%.64q is not valid JSON; to read the column as text, list it in "+
			"agents.columns.public or agents.columns.private and not in agents.columns.json", cell)
	}
	return append(buffer, value...), nil
}
