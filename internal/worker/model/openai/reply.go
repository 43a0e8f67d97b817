package openai

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
)

// A reply is accepted only in the form
//
//	reasoning* prose? object prose?
//
// Reasoning is delimited by markers and may contain anything. The prose contains no brace, so
// the reply has exactly one candidate for the action, and nothing is ever chosen among several.
// checkProse then refuses the signs that this object is a draft, or only a part of the action.

const reasoningNames = `(?:\w+:)?(?:think|thinking|thoughts?|reasoning|reflection|analysis|scratch_?pad)`

var (
	// markerPattern matches a closing marker of reasoning in group 1, or an opening one.
	markerPattern = regexp.MustCompile(`(?i)^(?:(` +
		`[<\[◁]/` + reasoningNames + `[>\]▷]|<\|end_(?:of_thought|thinking)\|>|<\|channel\|>final|<channel\|>)|` +
		`<` + reasoningNames + `>|(?-i:\[THINK\])|◁think▷|<\|(?:begin_of_thought|start_thinking)\|>|` +
		`<\|channel\|>analysis|<\|channel>thought)`)

	tagPattern = regexp.MustCompile(`<(/?)([A-Za-z][\w:.-]*)(?:\s[^<>]*)?>|\[(/)([\w -]+)\]`)
	// answerTags may enclose the action. The s is that of the end-of-sequence token </s>.
	answerTags = []string{"action", "answer", "final", "final_answer", "json", "output", "reply", "response", "s"}

	fencePattern = regexp.MustCompile("(?i)```json|`+")
	// keyPattern matches a key of the action in quotes, or as the label of a line.
	keyPattern = regexp.MustCompile(`(?im)(["']|^\W*)(say|destination|remember|wait|send)["'*]*\s*[:=]`)
	// draftLabelPattern matches a last line that is only a label of reasoning.
	draftLabelPattern = regexp.MustCompile(`(?im)^[^\pL\n]*(draft|example|` + reasoningNames + `)\PL*\z`)
	// draftPhrasePattern matches a last line that introduces a draft in several words, unless it has finalPattern.
	draftPhrasePattern = regexp.MustCompile(
		`(?i)\b(?:drafts?|examples?|for instance|e\.g|tentative(?:ly)?|preliminary|first (?:attempt|idea|try))\b` +
			`(?:[^\n]*[:：])?\PL*\z`)
	finalPattern    = regexp.MustCompile(`(?i)\bfinal (?:action|answer|reply|response|version|json)\PL*\z`)
	negationPattern = regexp.MustCompile(`(?i)\bnot\b|n['’]t\b`)
	// withdrawalPattern matches a line that takes back what precedes it.
	withdrawalPattern = regexp.MustCompile(
		`(?im)^\PL*(?:(?:(?:but )?wait|no|hmm+)\s*[,.!…—]|actually\b|on second thought|` +
			`(?:scratch|ignore|disregard) th)`)
	openingFencePattern = regexp.MustCompile("(?:```|~~~) *[\\w+-]*\\s*\\z")
	// The object is inside a sentence if its line continues with continuationPattern, or if a word
	// directly precedes it and more words follow.
	continuationPattern = regexp.MustCompile(`^[ \t]*(\p{Ll}|[,;?…，？]|\.\.)`)
	lastWordPattern     = regexp.MustCompile(`\pL[ \t]*$`)
	wordPattern         = regexp.MustCompile(`\pL`)

	errNoObject    = errors.New("no valid JSON object")
	errManyObjects = errors.New("expected exactly one JSON object, and no other braces")
)

// parseReply extracts and validates the action in a completion's content.
func parseReply(content string, format replyFormat) (action, error) {
	scanner := replyScanner{text: []byte(content), readBudget: maxReadsPerByte * len(content)}
	if err := scanner.scanText(); errors.Is(err, errNoObject) {
		return action{}, fmt.Errorf("%w with the keys %s", err, format.describeKeys())
	} else if err != nil {
		return action{}, err
	}
	if err := checkProse(string(scanner.before), string(scanner.after), format); err != nil {
		return action{}, err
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

	// These describe the text outside reasoning. object is the last one, and before and after surround it.
	object, before, after []byte
	objectCount           int
	hasStrayBrace         bool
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
	case scanner.objectCount == 0:
		scanner.before = append(scanner.before, character)
	default:
		scanner.after = append(scanner.after, character)
	}
}

// checkProse checks the text before and after a reply's only object. A refusal costs one retry, whereas a wrong
// action is saved forever, so each rule refuses the doubtful cases.
func checkProse(before, after string, format replyFormat) error {
	if name := findEnclosingTag(before, after); name != "" {
		return fmt.Errorf("the JSON object is inside the element %.64q", name)
	}
	removeMarkup := func(text string) string {
		return fencePattern.ReplaceAllString(tagPattern.ReplaceAllString(text, "\n"), "")
	}
	leadIn := openingFencePattern.ReplaceAllString(before, "")
	before, after = removeMarkup(before), removeMarkup(after)
	for _, key := range keyPattern.FindAllStringSubmatch(before+"\n"+after, -1) {
		if format.hasKey(strings.ToLower(key[2])) {
			return fmt.Errorf("the key %q is outside the JSON object", key[2])
		}
	}
	if label := draftLabelPattern.FindStringSubmatch(before); label != nil {
		return fmt.Errorf("the JSON object is labeled %.64q, so it may not be the final action", label[1])
	}
	if phrase := draftPhrasePattern.FindString(before); format.revision >= 2 &&
		(phrase != "" && (!finalPattern.MatchString(phrase) || negationPattern.MatchString(phrase)) ||
			withdrawalPattern.MatchString(after)) {
		return errors.New("the text around the JSON object suggests a draft; reply with only the final action")
	}
	if format.revision >= 3 && (endsWithUnknownLabel(removeMarkup(leadIn), format.agentID) ||
		endsInDraftSection(removeMarkup(finalTagPattern.ReplaceAllString(leadIn, "\nfinal:\n")))) {
		return errors.New("the JSON object has a label, which may mark a draft; reply with the final action, unlabeled")
	}
	if continuationPattern.MatchString(after) || lastWordPattern.MatchString(before) && wordPattern.MatchString(after) {
		return errors.New("the JSON object is inside a sentence, so it may not be the final action")
	}
	return nil
}

// findEnclosingTag returns the name of an element around the object that may be reasoning in an unknown format, or "".
func findEnclosingTag(before, after string) string {
	for side, text := range []string{before, after} {
		var names []string
		depths := map[string]int{}
		for _, tag := range tagPattern.FindAllStringSubmatch(text, -1) {
			name := strings.ToLower(tag[2] + tag[4])
			names = append(names, name)
			depths[name]++
			if tag[1]+tag[3] == "/" {
				depths[name] -= 2
			}
		}
		for _, name := range names {
			isEnclosing := side == 0 && depths[name] > 0 || side == 1 && depths[name] < 0
			if isEnclosing && !slices.Contains(answerTags, name) {
				return name
			}
		}
	}
	return ""
}
