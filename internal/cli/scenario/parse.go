package scenario

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
	"go.yaml.in/yaml/v4"
	"go.yaml.in/yaml/v4/plugin/loaderlimits"
)

// YAML has two features with which a short text describes a large document:
// aliases, which maxAliasBytes bounds, and tag prefixes, which are refused.
// Reading a scenario therefore takes time and memory linear in these limits.
const (
	maxScenarioBytes = 1 << 20
	// maxAliasBytes bounds the total size of the values that aliases repeat.
	maxAliasBytes = 1 << 20
	// maxDepth bounds the nesting of collections, also through aliases.
	maxDepth = 64
)

// source is a parsed YAML text: the scenario file, or one override.
type source struct {
	// name is the file's path, or describes the override.
	name       string
	isOverride bool
	lines      []string
	root       *yaml.Node
	// agentList, unless nil, is missing from lines and root.
	agentList *agentList
}

func (source *source) formatLocation(line int) string {
	if source.isOverride {
		return source.name
	}
	if list := source.agentList; list != nil && line > list.firstLine {
		line += list.removedLineCount
	}
	return fmt.Sprintf("%s:%d", source.name, max(1, line))
}

func (source *source) newError(line int, key, format string, arguments ...any) error {
	if key != "" {
		key += ": "
	}
	return fmt.Errorf("%s: %s%s%s",
		source.formatLocation(line), key, fmt.Sprintf(format, arguments...), source.explainWhitespace(line))
}

func parseFile(path string, content []byte) (*source, error) {
	content, list, err := splitAgentList(path, content)
	if err != nil {
		return nil, err
	}
	if len(content) > maxScenarioBytes {
		return nil, fmt.Errorf("%s: scenario file exceeds %d bytes, which only %s in JSON may", path,
			maxScenarioBytes, agentListKey)
	}
	content, err = io.ReadAll(newTextReader(bytes.NewReader(content)))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	file := &source{name: path, agentList: list}
	if err := file.parseText(content); err != nil {
		return nil, err
	}
	return file, checkAmbiguities(file)
}

// The parser copies a directive's prefix into every node that uses it, so the directive is refused before parsing.
var tagDirectivePattern = regexp.MustCompile(`(?:^|[\n\r\x{85}\x{2028}\x{2029}\x{feff}])%TAG[ \t]`)

// contentPattern matches a line that is neither blank nor a comment.
var contentPattern = regexp.MustCompile(`(?:^|[\n\r])[ \t]*[^\s#]`)

// lineBreakEscaper escapes the characters that are text in a JSON string, and line breaks in YAML.
var lineBreakEscaper = strings.NewReplacer("\u0085", `\u0085`, "\u2028", `\u2028`, "\u2029", `\u2029`)

// parseText sets source.root from UTF-8 text.
func (source *source) parseText(text []byte) error {
	if match := tagDirectivePattern.FindIndex(text); match != nil {
		return source.newError(1+bytes.Count(text[:match[1]], []byte("\n")), "", "%%TAG directives are not supported")
	}
	text = unescapeSurrogatePairs(text)
	if index := bytes.IndexAny(text, "\u0085\u2028\u2029"); index >= 0 {
		if !jsontext.Value(text).IsValid() {
			character, _ := utf8.DecodeRune(text[index:])
			return source.newError(1+bytes.Count(text[:index], []byte("\n")), "",
				`YAML reads %U as a line break; remove it, or write \u%04[1]x in double quotes`, character)
		}
		text = []byte(lineBreakEscaper.Replace(string(text)))
	}
	source.lines = strings.Split(string(text), "\n")
	if !source.isOverride {
		if !contentPattern.Match(text) {
			return source.newError(1, "", "the scenario is empty")
		} else if bytes.HasPrefix(bytes.TrimSpace(text), []byte("```")) {
			return source.newError(1, "", "the scenario begins with a Markdown fence; remove the lines with ```")
		}
	}
	var document yaml.Node
	depthLimit := yaml.WithPlugin(loaderlimits.New(loaderlimits.DepthValue(maxDepth)))
	if err := yaml.Load(text, &document, depthLimit); err != nil {
		if syntax, ok := errors.AsType[*yaml.LoadError](err); ok {
			return source.newError(syntax.Mark.Line, "", "invalid YAML: %.200s", syntax.Message)
		}
		return fmt.Errorf("%s: %w", source.name, err)
	}
	source.root = document.Content[0]
	return (&aliasMeter{source: source}).visitNode(source.root, nil, 0)
}

// aliasMeter traverses a document as if its aliases were expanded, and stops at the first exceeded limit.
type aliasMeter struct {
	source     *source
	aliasBytes int
}

// visitNode takes the outermost alias through which node is reached, or nil.
func (meter *aliasMeter) visitNode(node, alias *yaml.Node, depth int) error {
	if node.Kind == yaml.AliasNode && alias == nil {
		alias = node
	}
	node = resolveAlias(node)
	if alias != nil {
		// Each node counts at least 1, so that empty collections are bounded too.
		meter.aliasBytes += 1 + len(node.Value)
		if meter.aliasBytes > maxAliasBytes {
			return meter.source.newError(alias.Line, "", "aliases expand to more than %d bytes", maxAliasBytes)
		}
		if depth > maxDepth {
			return meter.source.newError(alias.Line, "",
				"alias %.64q contains itself or exceeds the maximum depth of %d", alias.Value, maxDepth)
		}
	}
	for _, child := range node.Content {
		if err := meter.visitNode(child, alias, depth+1); err != nil {
			return err
		}
	}
	return nil
}

func resolveAlias(node *yaml.Node) *yaml.Node {
	if node.Kind == yaml.AliasNode {
		return node.Alias
	}
	return node
}

// walkNodes calls visit for node and its descendants. It follows no alias.
func walkNodes(node *yaml.Node, visit func(*yaml.Node)) {
	visit(node)
	for _, child := range node.Content {
		walkNodes(child, visit)
	}
}

// The first alternative consumes an escaped backslash, which starts no escape.
var surrogatePairPattern = regexp.MustCompile(`\\\\|(?i:\\ud[89ab]..\\ud[c-f]..)`)

// unescapeSurrogatePairs rewrites the one JSON escape that YAML lacks. Python's
// json.dump, for example, writes every emoji as a surrogate pair.
func unescapeSurrogatePairs(content []byte) []byte {
	if !jsontext.Value(content).IsValid() {
		return content
	}
	return surrogatePairPattern.ReplaceAllFunc(content, func(escape []byte) []byte {
		if string(escape) == `\\` {
			return escape
		}
		character, _ := jsontext.AppendUnquote(nil, `"`+string(escape)+`"`)
		return character
	})
}
