package scenario

import (
	"cmp"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"go.yaml.in/yaml/v4"
)

var (
	// The tags of the JSON types, except for !!null, which discards the text after it.
	allowedTags = []string{"!!str", "!!int", "!!float", "!!bool", "!!map", "!!seq"}
	// labelKeys take arbitrary text, as do promptKeys and jsonValueKeys. No other value can contain " #".
	labelKeys         = []string{"agents.file", "from.edits", "model.version"}
	promptKeys        = []string{"model.openai.prompt", "model.openai.system_prompt"}
	nonFinitePattern  = regexp.MustCompile(`^[-+]?(NaN|nan|Infinity|inf)$`)
	numberSignPattern = regexp.MustCompile(`^#\d`)
	hashWordPattern   = regexp.MustCompile(`^#[\pL\d]`)
	// leadingCommentPattern matches a line in which a comment, group 2, directly follows a key, group 1, or a '-'.
	leadingCommentPattern = regexp.MustCompile(
		`^\s*(?:-\s+)*(?:-|("[^"]*"|'[^']*'|[^\s#"'\[{](?:[^\s:]|:\S|\s+[^\s#:])*)\s*:)\s+(#.*?)\s*$`)
)

// ambiguityChecker refuses valid YAML in which the parser would silently drop a part of what was
// typed as a value: the text after ',' in "{tokens: 500,000}", or after '#' in "prompt: Villager #7".
type ambiguityChecker struct {
	*source
	isAliased map[*yaml.Node]bool
	// isScanned has the keys for which findIndentedComment has read the lines.
	isScanned map[string]bool
	// isLineScanned has the lines that findLeadingComment has read, which may each hold many values.
	isLineScanned map[int]bool
	// isContinuationScanned is the same for findCommentedContinuation.
	isContinuationScanned map[int]bool
}

func checkAmbiguities(source *source) error {
	checker := ambiguityChecker{source, map[*yaml.Node]bool{}, map[string]bool{}, map[int]bool{}, map[int]bool{}}
	walkNodes(source.root, func(node *yaml.Node) { checker.isAliased[node.Alias] = true })
	return checker.checkValue("", nil, source.root)
}

// checkValue takes a nil keyNode for the root and for the elements of a list.
func (checker ambiguityChecker) checkValue(key string, keyNode, node *yaml.Node) error {
	if text, role := checker.findDroppedText(key, keyNode, node); text != "" {
		return checker.newError(node.Line, key,
			"YAML reads %.64q as %s, not as a part of the value; put the value in quotes", text, role)
	}
	if checker.isForeignLiteral(key, node) {
		return checker.newError(node.Line, key,
			"%.64s is not valid JSON; write null or a finite number, or put it in quotes if it is text", node.Value)
	}
	if node.Kind == yaml.MappingNode {
		return checker.checkMapping(key, node)
	}
	for _, element := range node.Content {
		if err := checker.checkValue(key, nil, element); err != nil {
			return err
		}
	}
	return nil
}

// isForeignLiteral reports whether YAML reads as text what a serializer may have written for another type, such as NaN
// or None. In a JSON file, that is any unquoted word.
func (checker ambiguityChecker) isForeignLiteral(key string, node *yaml.Node) bool {
	isJSONFile := !checker.isOverride && strings.EqualFold(filepath.Ext(checker.name), ".json")
	return node.Kind == yaml.ScalarNode && node.Style == 0 && node.Tag == "!!str" &&
		(isJSONFile || isInJSONValue(key) && nonFinitePattern.MatchString(node.Value))
}

func (checker ambiguityChecker) checkMapping(key string, mapping *yaml.Node) error {
	linesByName, isFlow := map[string]int{}, mapping.Style&yaml.FlowStyle != 0
	for pair := range slices.Chunk(mapping.Content, 2) {
		name, line := pair[0].Value, pair[0].Line
		// In a block mapping, an empty value selects the default. A limit on usage has none.
		isUsageLimit := key == "model.budget" || strings.HasPrefix(key, "model.max_usage_per_")
		lacksValue := isEmptyValue(pair[1]) && (isFlow || isUsageLimit)
		switch {
		case pair[0].Kind != yaml.ScalarNode:
			return checker.newError(line, key, "a key must be a name, got %s; "+
				"put a string that starts with '{' in quotes", describeNode(pair[0]))
		case lacksValue && strings.Contains(name, ":"):
			return checker.newError(line, key, "key %.64q has no value; put a space after ':'", name)
		case lacksValue:
			return checker.newError(line, key, "key %.64q has no value; expected KEY: VALUE, "+
				"with no ',' in a number or in an unquoted string", name)
		case isPlainScalar(pair[0]) && name == "<<":
			return checker.newError(line, key, "merge keys are not supported")
		case isPlainScalar(pair[0]) && isFlow && strings.Contains(name, " "):
			return checker.newError(line, key, "key %.64q has a space; put it in quotes, "+
				"or remove the ',' from the value before it", name)
		case linesByName[name] != 0:
			return checker.newError(line, key, "duplicate key %.64q, first defined on line %d", name, linesByName[name])
		}
		linesByName[name] = line
		if err := checker.checkValue(joinKey(key, name), pair[0], pair[1]); err != nil {
			return err
		}
	}
	return nil
}

// findDroppedText returns the text next to a value that may be meant as a part of it, and its role in YAML.
func (checker ambiguityChecker) findDroppedText(key string, keyNode, node *yaml.Node) (text, role string) {
	isPrompt := slices.Contains(promptKeys, key) && keyNode != nil
	isPhrase := (node.Tag == "!!str" || isEmptyValue(node)) && takesText(key) || slices.Contains(labelKeys, key)
	switch {
	case node.Tag == "!" || node.Style&yaml.TaggedStyle != 0 && !slices.Contains(allowedTags, node.Tag):
		return node.Tag, "a tag"
	case node.Value == "" && (node.Style&yaml.FoldedStyle != 0 || node.Style&yaml.LiteralStyle != 0 && !isPrompt):
		return checker.getTextAt(node), "the start of a block of lines"
	case node.Kind == yaml.SequenceNode && node.Style&yaml.FlowStyle != 0 && takesText(key):
		return findCommentedElement(node), "a comment"
	case !isPlainScalar(node):
		return "", ""
	case isPhrase && node.Anchor != "" && !checker.isAliased[node]:
		return "&" + node.Anchor, "an anchor"
	case isPrompt:
		return cmp.Or(node.LineComment, checker.findLeadingComment(keyNode, node),
			checker.findIndentedComment(key, keyNode)), "a comment"
	case checker.isOverride:
		return cmp.Or(node.LineComment, checker.findLeadingComment(keyNode, node)), "a comment"
	case isPhrase:
		// Outside a prompt, '#' and a space is a comment by convention, but "#7" is not.
		for _, comment := range []string{node.LineComment, checker.findLeadingComment(keyNode, node)} {
			if !strings.HasPrefix(strings.TrimLeft(comment, "#")+" ", " ") {
				return comment, "a comment"
			}
		}
		return checker.findCommentedContinuation(keyNode, node), "a comment"
	case takesText(key) && numberSignPattern.MatchString(node.LineComment): // as in "12 #4 Main Street"
		return node.LineComment, "a comment"
	}
	return "", ""
}

// mayBeValue is true for "#ff0000" and "#7 today", and false for "# text", "#key: value" and "#- element".
func mayBeValue(comment string) bool {
	return hashWordPattern.MatchString(comment) && !strings.Contains(comment+" ", ": ")
}

// findCommentedElement returns a comment between the brackets of a list that may be meant as an element.
func findCommentedElement(list *yaml.Node) string {
	for _, element := range list.Content {
		comments := element.HeadComment + "\n" + element.LineComment + "\n" + element.FootComment
		for comment := range strings.SplitSeq(comments, "\n") {
			isNote := comment == element.LineComment || numberSignPattern.MatchString(comment)
			if mayBeValue(comment) && (element.Tag == "!!str" && isPlainScalar(element) || !isNote) {
				return comment
			}
		}
	}
	return ""
}

// findCommentedContinuation returns the first comment among the indented lines of a plain scalar, if it may be text.
func (checker ambiguityChecker) findCommentedContinuation(keyNode, node *yaml.Node) string {
	start := cmp.Or(keyNode, node)
	if start.Line < 1 || start.Line > len(checker.lines) || checker.isContinuationScanned[start.Line] {
		return ""
	}
	checker.isContinuationScanned[start.Line] = true
	column := start.Column
	if keyNode == nil {
		column = countIndentation(checker.lines[start.Line-1]) + 1
	}
	if comment := checker.findCommentBelow(start.Line, column); mayBeValue(comment) {
		return comment
	}
	return ""
}

func countIndentation(line string) int { return len(line) - len(strings.TrimLeft(line, " ")) }

func takesText(key string) bool {
	return isInJSONValue(key) || slices.Contains(labelKeys, key) || slices.Contains(promptKeys, key)
}

// getTextAt returns the remainder of the line from the position of node. That of an empty value follows its ':' or '-'.
func (checker ambiguityChecker) getTextAt(node *yaml.Node) string {
	if node.Line < 1 || node.Line > len(checker.lines) {
		return ""
	}
	line := []rune(checker.lines[node.Line-1])
	return strings.TrimSpace(string(line[min(node.Column-1, len(line)):]))
}

// findLeadingComment returns the comment that stands where a plain scalar would begin.
func (checker ambiguityChecker) findLeadingComment(keyNode, node *yaml.Node) string {
	line := node.Line
	if keyNode != nil {
		line = keyNode.Line
	} else if !isEmptyValue(node) {
		line-- // The line of a '-' that has no value beside it.
	}
	if line < 1 || line > len(checker.lines) || checker.isLineScanned[line] {
		return ""
	}
	checker.isLineScanned[line] = true
	match := leadingCommentPattern.FindStringSubmatch(checker.lines[line-1])
	if match == nil || keyNode == nil && match[1] != "" {
		return ""
	}
	return match[2]
}

// findIndentedComment returns the first comment line that is indented like a continuation of the key's value.
// It skips a repeated key, which the schema refuses, because a scan for each occurrence would take quadratic time.
func (checker ambiguityChecker) findIndentedComment(key string, keyNode *yaml.Node) string {
	if checker.isScanned[key] {
		return ""
	}
	checker.isScanned[key] = true
	return checker.findCommentBelow(keyNode.Line, keyNode.Column)
}

// findCommentBelow returns the first comment in the lines after lineNumber that all begin to the right of column.
func (checker ambiguityChecker) findCommentBelow(lineNumber, column int) string {
	for _, line := range checker.lines[min(lineNumber, len(checker.lines)):] {
		text := strings.TrimSpace(line)
		if text != "" && countIndentation(line) < column {
			break
		}
		if strings.HasPrefix(text, "#") {
			return text
		}
	}
	return ""
}

func isPlainScalar(node *yaml.Node) bool {
	return node.Kind == yaml.ScalarNode && node.Style&^yaml.TaggedStyle == 0
}

func isEmptyValue(node *yaml.Node) bool { return node.Tag == "!!null" && node.Value == "" }
