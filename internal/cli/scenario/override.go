package scenario

import (
	"reflect"
	"slices"
	"strings"
	"unicode/utf8"

	"go.yaml.in/yaml/v4"
)

// overridePrefix begins the location of an override.
const overridePrefix = "--set "

// parseOverride returns the document that has only the key of text, which has the form KEY=VALUE.
// The value of a string key is verbatim, since the shell has already removed its quotes. Any other is YAML.
func parseOverride(text string) (*source, error) {
	key, value, hasValue := strings.Cut(text, "=")
	// The name omits the value, which may be a URL with credentials.
	override := &source{name: overridePrefix + joinKey("", key), isOverride: true}
	names, isString := splitKey(key)
	switch {
	case !hasValue:
		return nil, override.newError(0, "", "expected KEY=VALUE")
	case !utf8.ValidString(text):
		return nil, override.newError(0, "", "the text is not valid UTF-8")
	case isString && (value != "null" || !hasAlternative(key) && key != "from.edits"):
		override.root = newStringNode(value)
	case strings.TrimSpace(value) != "":
		if err := override.parseText([]byte(value)); err != nil {
			return nil, err
		}
	}
	if override.root == nil || isEmptyValue(override.root) {
		return nil, override.newError(0, "", "the value is empty; null restores the default")
	}
	for _, name := range slices.Backward(names) {
		override.root = &yaml.Node{Kind: yaml.MappingNode, Content: []*yaml.Node{newStringNode(name), override.root}}
	}
	return override, checkAmbiguities(override)
}

// hasAlternative reports whether another key can be set only once key is removed.
func hasAlternative(key string) bool {
	return slices.ContainsFunc(exclusiveKeys, func(pair [2]string) bool { return slices.Contains(pair[:], key) })
}

// listReplacedKeys returns the dotted path of each value that mergeOverride takes whole from an override's mapping.
func listReplacedKeys(prefix string, mapping *yaml.Node) (keys []string) {
	for pair := range slices.Chunk(mapping.Content, 2) {
		key, value := prefix+pair[0].Value, resolveAlias(pair[1])
		if value.Kind == yaml.MappingNode && len(value.Content) > 0 {
			keys = append(keys, listReplacedKeys(joinKey("", key)+".", value)...)
		} else {
			keys = append(keys, key)
		}
	}
	return keys
}

// splitKey returns the names in a dotted path, of which a map's key is the last and may contain dots.
// An unknown key counts as a string, so that the error is about the key and not about its value.
func splitKey(key string) (names []string, isString bool) {
	valueType := reflect.TypeFor[document]()
	for valueType.Kind() == reflect.Struct {
		name, remainder, hasRemainder := strings.Cut(key, ".")
		names, key = append(names, name), remainder
		index := getFieldIndexes(valueType)[name]
		if index == nil {
			return names, true
		}
		if jsonValueKeys[strings.Join(names, ".")] {
			if hasRemainder {
				names = append(names, strings.SplitN(key, ".", maxDepth)...)
			}
			return names, false
		}
		valueType = valueType.FieldByIndex(index).Type
		if valueType.Kind() == reflect.Pointer {
			valueType = valueType.Elem()
		}
		if !hasRemainder {
			return names, valueType.Kind() == reflect.String
		}
	}
	return append(names, key), valueType.Kind() == reflect.Map && valueType.Elem().Kind() == reflect.String
}

func newStringNode(value string) *yaml.Node {
	return &yaml.Node{Kind: yaml.ScalarNode, Style: yaml.DoubleQuotedStyle, Tag: "!!str", Value: value}
}

// isPathMapping reports whether node stands for a name in an override's dotted path. A parsed mapping has a tag.
func isPathMapping(node *yaml.Node) bool { return node.Kind == yaml.MappingNode && node.Tag == "" }

// mergeOverride returns base, the value of key, with the keys of override replaced, or override itself unless that is
// a mapping with keys. nil is an absent value. It modifies neither, because aliases may share their nodes.
func (decoder nodeDecoder) mergeOverride(key string, base, override *yaml.Node) (*yaml.Node, error) {
	override = resolveAlias(override)
	if override.ShortTag() == "!!null" && isInJSONValue(key) && !jsonValueKeys[key] {
		return nil, nil // Elsewhere a null counts as absent, and shows that the key was removed by name.
	}
	if override.Kind != yaml.MappingNode || len(override.Content) == 0 {
		return override, nil
	}
	merged, indexesByName := *override, map[string]int{}
	merged.Content = nil
	decoder.overridesByNode[&merged] = decoder.overridesByNode[override]
	if base != nil {
		switch base = resolveAlias(base); {
		case base.Kind == yaml.MappingNode:
			merged, decoder.overridesByNode[&merged] = *base, decoder.overridesByNode[base]
			merged.Content = slices.Clone(base.Content)
		case base.ShortTag() != "!!null" && isPathMapping(override) && isInJSONValue(key):
			return nil, decoder.newError(key, override,
				"is %s, which has no keys; set the whole value of %s", describeNode(base), key)
		}
	}
	for index := 0; index < len(merged.Content); index += 2 {
		indexesByName[merged.Content[index].Value] = index
	}
	for pair := range slices.Chunk(override.Content, 2) {
		index, exists := indexesByName[pair[0].Value]
		if !exists {
			name, _, _ := strings.Cut(pair[0].Value, "[")
			if listIndex, ok := indexesByName[name]; ok && isPathMapping(override) &&
				resolveAlias(merged.Content[listIndex+1]).Kind == yaml.SequenceNode {
				listKey := joinKey(key, name)
				return nil, decoder.newError(listKey, override, "is a list; set the whole value of %s", listKey)
			}
			index, merged.Content = len(merged.Content), append(merged.Content, nil, nil)
		}
		value, err := decoder.mergeOverride(joinKey(key, pair[0].Value), merged.Content[index+1], pair[1])
		if err != nil {
			return nil, err
		}
		merged.Content[index], merged.Content[index+1] = pair[0], value
		if value == nil {
			merged.Content[index] = nil
		}
	}
	merged.Content = slices.DeleteFunc(merged.Content, func(node *yaml.Node) bool { return node == nil })
	if len(merged.Content)+len(indexesByName) == 0 && isPathMapping(override) {
		return base, nil // Removing an absent key creates no mapping.
	}
	return &merged, nil
}
