package openai

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"

	"github.com/go-json-experiment/json/jsontext"
)

// A reply is accepted only in the form
//
//	reasoning* object
//
// where one code fence may enclose the object. Reasoning is delimited by markers and may contain anything. Other text
// could call the object a draft in any language, so only model.openai.allow_prose permits it. That text contains no
// brace, so nothing is ever chosen among several candidates.

const reasoningNames = `(?:\w+:)?(?:think|thinking|thoughts?|reasoning|reflection|analysis|scratch_?pad)`

var (
	// markerPattern matches a closing marker of reasoning in group 1, or an opening one.
	markerPattern = regexp.MustCompile(`(?i)^(?:(` +
		`[<\[◁]/` + reasoningNames + `[>\]▷]|<\|end_(?:of_thought|thinking)\|>|<channel\|>|` +
		`<\|channel\|>final(?: ?<\|constrain\|>json)?(?:<\|message\|>)?)|` +
		`<` + reasoningNames + `>|(?-i:\[THINK\])|◁think▷|<\|(?:begin_of_thought|start_thinking)\|>|` +
		`<\|channel\|>analysis|<\|channel>thought)`)
	// bareObjectPattern matches the text outside reasoning, with {} in place of the object.
	bareObjectPattern = regexp.MustCompile("^(?:{}|(?:`{3,}|~{3,}) *[\\w+-]*\\s*{}\\s*(?:`{3,}|~{3,}))$")

	errNoObject    = errors.New("no valid JSON object")
	errManyObjects = errors.New("expected exactly one JSON object, and no other braces")
	errProse       = errors.New("the JSON object must be the whole reply, without other text" +
		hintPrefix + "allow_prose=true")
)

// parseReply extracts and validates the action in a completion's content.
func parseReply(content string, format replyFormat) (action, error) {
	scanner := replyScanner{text: []byte(content), readBudget: maxReadsPerByte * len(content)}
	if err := scanner.scanText(); errors.Is(err, errNoObject) {
		return action{}, fmt.Errorf("%w with the keys %s", err, format.describeKeys())
	} else if err != nil {
		return action{}, err
	}
	if !format.allowsProse && !bareObjectPattern.Match(bytes.TrimSpace(scanner.outsideText)) {
		return action{}, errProse
	}
	return parseAction(scanner.object, format)
}

// maxReadsPerByte keeps scanning linear although each brace of a malformed object starts another read.
const maxReadsPerByte = 16

// replyScanner separates reasoning, prose and JSON objects. A marker inside a valid object is text.
type replyScanner struct {
	text       []byte // not yet scanned
	readBudget int    // bytes that reads of malformed objects may still cover

	reasoningDepth int
	hasMarker      bool

	// These describe the text outside reasoning. object is the last one. outsideText has {} in place of each.
	object, outsideText []byte
	objectCount         int
	hasStrayBrace       bool
}

func (scanner *replyScanner) scanText() error {
	for len(scanner.text) > 0 {
		if scanner.readBudget < 0 {
			return errNoObject
		}
		var marker [][]byte
		if first := scanner.text[0]; first == '<' || first == '[' || first == "◁"[0] {
			marker = markerPattern.FindSubmatch(scanner.text[:min(len(scanner.text), maxMarkerBytes)])
		}
		if marker != nil {
			if err := scanner.scanMarker(marker[0], marker[1] != nil); err != nil {
				return err
			}
		} else if !scanner.scanObject() {
			scanner.scanByte()
		}
	}
	switch {
	case scanner.reasoningDepth > 0:
		return errors.New("the reasoning does not end, so there is no final action")
	case scanner.objectCount == 0:
		return errNoObject
	case scanner.objectCount > 1 || scanner.hasStrayBrace:
		return errManyObjects
	}
	return nil
}

const maxMarkerBytes = 64

func (scanner *replyScanner) scanMarker(marker []byte, isClosing bool) error {
	switch {
	case !isClosing && scanner.objectCount > 0:
		return errors.New("reasoning follows the JSON object, which must come last")
	case !isClosing:
		scanner.reasoningDepth++
	case scanner.reasoningDepth > 0:
		scanner.reasoningDepth--
	case !scanner.hasMarker:
		// Some chat templates put the opening marker into the prompt, so all text so far was reasoning.
		*scanner = replyScanner{text: scanner.text, readBudget: scanner.readBudget}
	default:
		return fmt.Errorf("%s closes no reasoning", marker)
	}
	scanner.text, scanner.hasMarker = scanner.text[len(marker):], true
	return nil
}

// scanObject reports whether the text begins with a valid JSON object, and if so consumes it.
func (scanner *replyScanner) scanObject() bool {
	if scanner.text[0] != '{' {
		return false
	}
	object, err := jsontext.NewDecoder(bytes.NewBuffer(scanner.text), jsonOptions).ReadValue()
	if syntaxError, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		scanner.readBudget -= int(syntaxError.ByteOffset)
	}
	if err != nil {
		return false
	}
	if scanner.reasoningDepth == 0 {
		scanner.object = scanner.text[:len(object)]
		scanner.objectCount++
		scanner.outsideText = append(scanner.outsideText, "{}"...)
	}
	scanner.text = scanner.text[len(object):]
	return true
}

func (scanner *replyScanner) scanByte() {
	character := scanner.text[0]
	scanner.text = scanner.text[1:]
	switch {
	case scanner.reasoningDepth > 0:
	case character == '{' || character == '}':
		scanner.hasStrayBrace = true
	default:
		scanner.outsideText = append(scanner.outsideText, character)
	}
}
