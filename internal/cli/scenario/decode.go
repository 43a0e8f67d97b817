package scenario

import (
	"cmp"
	"fmt"
	"maps"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v4"
)

// keyLocations maps the dotted path of every key with a value to its "file:line".
//
// Package yaml parses the text and converts scalars. Mappings are assigned here
// because validation needs the location of each key, and because the errors of
// package yaml name Go types instead of keys.
type keyLocations map[string]string

func (keys keyLocations) hasKey(key string) bool { return keys[key] != "" }

// locateKey returns the location of key, or else of its nearest enclosing section.
func (keys keyLocations) locateKey(key string) string {
	for !keys.hasKey(key) {
		key = key[:max(0, strings.LastIndexByte(key, '.'))]
	}
	return keys[key]
}

// maxKeyBytes exceeds the length of every dotted path in the schema.
const maxKeyBytes = 100

// joinKey returns the dotted path of name within section. It truncates the path, which bounds its cost.
func joinKey(section, name string) string {
	key := strings.TrimPrefix(section+"."+name, ".")
	return key[:min(len(key), maxKeyBytes)]
}

// decodeDocument returns the scenario file with the overrides applied.
func decodeDocument(path string, content []byte, overrides []*source) (*document, keyLocations, error) {
	file, err := parseFile(path, content)
	if err != nil {
		return nil, nil, err
	}
	decoder := nodeDecoder{keyLocations{"": file.formatLocation(1)}, file, map[*yaml.Node]*source{}}
	root := file.root
	for _, override := range overrides {
		walkNodes(override.root, func(node *yaml.Node) { decoder.overridesByNode[node] = override })
		root, err = decoder.mergeOverride("", root, override.root)
		if err != nil {
			return nil, nil, err
		}
	}
	decoded := newDocument()
	decoded.removedAgents = file.agentList
	return decoded, decoder.keys, decoder.decodeValue("", root, root, reflect.ValueOf(decoded))
}

type nodeDecoder struct {
	keys keyLocations
	// A node belongs to file unless overridesByNode has it.
	file            *source
	overridesByNode map[*yaml.Node]*source
}

func (decoder nodeDecoder) getSource(node *yaml.Node) *source {
	return cmp.Or(decoder.overridesByNode[node], decoder.file)
}

func (decoder nodeDecoder) newError(key string, node *yaml.Node, format string, arguments ...any) error {
	return decoder.getSource(node).newError(node.Line, key, format, arguments...)
}

// decodeValue assigns node to target. A null counts as an absent key.
func (decoder nodeDecoder) decodeValue(key string, keyNode, node *yaml.Node, target reflect.Value) error {
	node = resolveAlias(node)
	if node.ShortTag() == "!!null" {
		if key == changedParamsKey { // The key is required, and null removes params from the requests.
			target.Set(reflect.New(target.Type().Elem()))
		}
		return nil
	}
	if key != "" {
		decoder.keys[key] = decoder.getSource(keyNode).formatLocation(keyNode.Line)
	}
	if target.Kind() == reflect.Pointer {
		if target.IsNil() {
			target.Set(reflect.New(target.Type().Elem()))
		}
		target = target.Elem()
	}
	switch {
	case jsonValueKeys[key]:
		encoded, err := decoder.encodeJSONValue(key, node)
		target.SetString(encoded)
		return err
	case node.Kind == yaml.MappingNode && (target.Kind() == reflect.Struct || target.Kind() == reflect.Map):
		return decoder.decodeMapping(key, node, target)
	case node.Kind == yaml.SequenceNode && target.Kind() == reflect.Slice:
		target.Set(reflect.MakeSlice(target.Type(), len(node.Content), len(node.Content)))
		for index, element := range node.Content {
			if err := decoder.decodeValue(key, keyNode, element, target.Index(index)); err != nil {
				return err
			}
		}
		return nil
	case node.Kind == yaml.ScalarNode && decodeScalar(node, target):
		return nil
	default:
		return decoder.newError(key, node, "expected %s, got %s", describeType(target.Type()), describeNode(node))
	}
}

func (decoder nodeDecoder) decodeMapping(key string, node *yaml.Node, target reflect.Value) error {
	var fields map[string][]int
	if target.Kind() == reflect.Struct {
		fields = getFieldIndexes(target.Type())
	} else if target.IsNil() {
		target.Set(reflect.MakeMap(target.Type()))
	}
	for pair := range slices.Chunk(node.Content, 2) {
		name := pair[0].Value
		var err error
		switch {
		case target.Kind() == reflect.Map:
			// A null leaves element nil, and SetMapIndex then adds no entry.
			element := reflect.New(reflect.PointerTo(target.Type().Elem())).Elem()
			err = decoder.decodeValue(key, pair[0], pair[1], element)
			target.SetMapIndex(reflect.ValueOf(name), element.Elem())
		case fields[name] != nil:
			err = decoder.decodeValue(joinKey(key, name), pair[0], pair[1], target.FieldByIndex(fields[name]))
		default:
			err = decoder.newError(key, pair[0], "unknown key %.64q; expected %s", name, describeType(target.Type()))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// YAML 1.1 reads 010 as 8 and YAML 1.2 as 10, so such numbers are refused.
var leadingZeroPattern = regexp.MustCompile(`^[-+]?0[0-9_]`)

// decodeScalar reports whether node is a valid value of target's type.
func decodeScalar(node *yaml.Node, target reflect.Value) bool {
	switch {
	case target.Type() == reflect.TypeFor[time.Duration]():
		duration, err := time.ParseDuration(node.Value)
		target.SetInt(int64(duration))
		return err == nil
	case target.Kind() == reflect.String:
		// The spelling is kept, so that version: 1.10 is not 1.1.
		target.SetString(node.Value)
		return true
	case (target.CanInt() || target.CanUint()) && thousandsPattern.MatchString(node.Value):
		return false
	case target.CanInt(), target.CanUint(), target.CanFloat(), target.Kind() == reflect.Bool:
		return !leadingZeroPattern.MatchString(node.Value) && node.Load(target.Addr().Interface()) == nil
	default:
		return false
	}
}

// getFieldIndexes returns the fields of a struct by the names in their json
// tags, which generated protobuf messages have too.
func getFieldIndexes(structType reflect.Type) map[string][]int {
	indexes := map[string][]int{}
	for _, field := range reflect.VisibleFields(structType) {
		if name, _, _ := strings.Cut(field.Tag.Get("json"), ","); name != "" {
			indexes[name] = field.Index
		}
	}
	return indexes
}

func describeType(valueType reflect.Type) string {
	if valueType == reflect.TypeFor[time.Duration]() {
		return "a duration with a unit, such as 60s or 10m"
	}
	switch valueType.Kind() {
	case reflect.Struct:
		return "a mapping with keys among " + strings.Join(slices.Sorted(maps.Keys(getFieldIndexes(valueType))), ", ")
	case reflect.Map:
		return "a mapping"
	case reflect.Slice:
		return "a list"
	case reflect.String:
		return "a string"
	case reflect.Bool:
		return "true or false"
	case reflect.Float64:
		return "a number"
	case reflect.Uint64:
		return "a non-negative integer"
	default:
		return fmt.Sprintf("a %d-bit integer", valueType.Bits())
	}
}

func describeNode(node *yaml.Node) string {
	switch {
	case node.Kind == yaml.MappingNode:
		return "a mapping"
	case node.Kind == yaml.SequenceNode:
		return "a list"
	case node.Kind == yaml.AliasNode:
		return "an alias"
	case node.ShortTag() == "!!str":
		return fmt.Sprintf("the string %.64q", node.Value)
	case leadingZeroPattern.MatchString(node.Value):
		return fmt.Sprintf("%.64q, whose leading zero could mean octal", node.Value)
	case thousandsPattern.MatchString(node.Value):
		return fmt.Sprintf("%q, whose '.' could be a thousands separator", node.Value)
	default:
		return fmt.Sprintf("%.64q", node.Value)
	}
}
