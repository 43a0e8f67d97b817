package scenario

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
)

// newJSONDecoder accepts duplicate keys and unpaired surrogate escapes, since nested values are opaque.
func newJSONDecoder(reader io.Reader) *jsontext.Decoder {
	return jsontext.NewDecoder(reader, jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
}

// scanJSONAgents reads a sequence of objects, such as JSON Lines, or an array of objects, or an object keyed by id.
// It adds the path and line to every error, including those of visit.
func scanJSONAgents(path string, reader io.Reader, visit agentVisitor) error {
	lines := newLineReader(reader)
	var prefix bytes.Buffer
	isKeyed := isKeyedByID(io.TeeReader(io.LimitReader(lines.source, maxAgentBytes), &prefix))
	lines.source = io.MultiReader(&prefix, lines.source)
	scanner := jsonScanner{lines: lines, decoder: newJSONDecoder(lines), isKeyed: isKeyed}
	err := scanner.scanFile(visit)
	if syntax, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		err = explainSyntaxError(lines, syntax)
	}
	if err != nil {
		return locateError(path, lines.line, err)
	}
	return nil
}

// isKeyedByID reports whether the text starts with an object of objects. That is no agent, whose id is a scalar.
// If the text is invalid or cut short, the members before that point decide.
func isKeyedByID(reader io.Reader) (isKeyed bool) {
	decoder := newJSONDecoder(reader)
	if token, err := decoder.ReadToken(); err != nil || token.Kind() != '{' {
		return false
	}
	for {
		token, err := decoder.ReadToken()
		if err != nil || token.Kind() == '}' {
			return isKeyed
		}
		name := token.String()
		if kind := decoder.PeekKind(); kind != '{' {
			return isKeyed && kind == jsontext.KindInvalid
		}
		isKeyed = isKeyed || name != "public" && name != "private" && name != "counters"
		if decoder.SkipValue() != nil {
			return isKeyed
		}
	}
}

type jsonScanner struct {
	lines   *lineReader
	decoder *jsontext.Decoder
	isKeyed bool
	// members are those of the current agent, and buffer holds their values.
	members []member
	buffer  []byte
}

func (scanner *jsonScanner) scanFile(visit agentVisitor) error {
	decoder := scanner.decoder
	isEnclosed := scanner.isKeyed || decoder.PeekKind() == '['
	if isEnclosed {
		if _, err := decoder.ReadToken(); err != nil {
			return err
		}
	}
	for agentNumber, previousLine := 1, 0; scanner.findNextValue(); agentNumber++ {
		line := scanner.lines.line
		err := scanner.readAgent()
		if err == nil {
			err = visit(line, scanner.members)
		}
		if err != nil && line == previousLine {
			return fmt.Errorf("entry %d of the file: %w", agentNumber, err)
		} else if err != nil {
			return err
		}
		previousLine = line
	}
	_, err := decoder.ReadToken()
	if isEnclosed && err == nil {
		if scanner.findNextValue() {
			return errors.New("a second JSON value follows the agents; put all agents in one array or object")
		}
		_, err = decoder.ReadToken()
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// findNextValue moves scanner.lines to the next token if that starts a value or is a key.
func (scanner *jsonScanner) findNextValue() bool {
	scanner.lines.discardBefore(scanner.decoder.InputOffset())
	if kind := scanner.decoder.PeekKind(); kind == jsontext.KindInvalid || kind == ']' || kind == '}' {
		return false
	}
	scanner.lines.discardSeparators()
	return true
}

func (scanner *jsonScanner) readAgent() error {
	scanner.members, scanner.buffer = scanner.members[:0], scanner.buffer[:0]
	if scanner.isKeyed {
		if err := scanner.readValue(member{name: "id", isKey: true}); err != nil {
			return err
		}
	}
	if token, err := scanner.decoder.ReadToken(); err != nil {
		return err
	} else if token.Kind() != '{' {
		return fmt.Errorf(`an agent must be a JSON object such as {"id":"ada","x":1,"y":2}, got %.32q`, token.String())
	}
	for {
		token, err := scanner.decoder.ReadToken()
		if err != nil || token.Kind() == '}' {
			return err
		}
		if err := scanner.readValue(member{name: token.String()}); err != nil {
			return err
		}
	}
}

// readValue appends added to scanner.members, with the decoder's next value.
func (scanner *jsonScanner) readValue(added member) error {
	if len(scanner.members) == maxMemberCount {
		return errTooManyMembers
	}
	value, err := scanner.decoder.ReadValue()
	if err != nil {
		return err
	}
	if !utf8.Valid(value) {
		return errInvalidUTF8
	}
	scanner.buffer = append(scanner.buffer, value...)
	added.value = scanner.buffer[len(scanner.buffer)-len(value):]
	scanner.members = append(scanner.members, added)
	return nil
}

// syntaxHints match the text from a syntax error on.
var syntaxHints = []struct {
	pattern *regexp.Regexp
	hint    string
}{
	{regexp.MustCompile(`^(NaN|-?Infinity)\b`), "JSON has no NaN or Infinity, so write null or a finite number"},
	{regexp.MustCompile(`^('|(None|True|False)\b)`), "this is Python syntax, so write the file with json.dumps"},
	{regexp.MustCompile(`^(#|//|/\*)`), "remove the comment"},
	{regexp.MustCompile(`^.?\x00`), "if this text is UTF-16, save the whole file as UTF-8"},
	{regexp.MustCompile(`^,`), "remove the comma, which may only separate the members of an array or object"},
	{regexp.MustCompile(`^` + nonASCIISpace), "replace it with an ordinary space"},
	// The signatures of gzip, Parquet, and ZIP, which includes Excel's files.
	{regexp.MustCompile(`^(\x1f|PAR1|PK\x03\x04)`), "convert the file to uncompressed CSV or JSON"},
}

// explainSyntaxError moves lines from the current agent to the error, unless that is the end of the file.
func explainSyntaxError(lines *lineReader, syntax *jsontext.SyntacticError) error {
	if errors.Is(syntax, io.ErrUnexpectedEOF) {
		return errors.New("invalid JSON: the file ends before a closing quote or bracket")
	}
	previousLine := lines.line
	lines.discardBefore(syntax.ByteOffset)
	_, _ = io.CopyN(io.Discard, lines, int64(len("-Infinity"))) // The decoder may have read only a part of the word.
	for _, candidate := range syntaxHints {
		if candidate.pattern.Match(lines.pending.Bytes()) {
			return fmt.Errorf("invalid JSON: %w; %s", syntax.Err, candidate.hint)
		}
	}
	switch {
	case syntax.JSONPointer == "" && lines.line == 1:
		return fmt.Errorf("invalid JSON: %w; the name of a CSV file must end in .csv or .tsv", syntax.Err)
	case syntax.JSONPointer != "" && previousLine < lines.line || bytes.HasPrefix(lines.pending.Bytes(), []byte("{")):
		return fmt.Errorf("invalid JSON: %w; check the commas, quotes and brackets from line %d on",
			syntax.Err, previousLine)
	default:
		return fmt.Errorf("invalid JSON: %w", syntax.Err)
	}
}
