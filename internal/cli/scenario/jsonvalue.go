package scenario

import (
	"strings"

	"github.com/go-json-experiment/json/jsontext"
	"go.yaml.in/yaml/v4"
)

const maxJSONValueBytes = 64 << 10

const changedParamsKey = "param_changes.params"

// jsonValueKeys are the keys that take any value, which the spec holds as compact JSON text.
var jsonValueKeys = map[string]bool{
	"params": true, changedParamsKey: true, "model.openai.extra_body": true, agentListKey: true, inputListKey: true,
}

// isInJSONValue reports whether key is one of jsonValueKeys, or below one.
func isInJSONValue(key string) bool {
	for section := range jsonValueKeys {
		if strings.HasPrefix(key+".", section+".") {
			return true
		}
	}
	return false
}

// encodeJSONValue converts node to JSON with its key order and number spelling.
func (decoder nodeDecoder) encodeJSONValue(key string, node *yaml.Node) (string, error) {
	var text strings.Builder
	if err := decoder.writeJSONValue(jsontext.NewEncoder(&text), key, node); err != nil {
		return "", err
	}
	encoded := strings.TrimSuffix(text.String(), "\n")
	if len(encoded) > maxJSONValueBytes && key != agentListKey && key != inputListKey {
		return "", decoder.newError(key, node, "has %d bytes as JSON; the limit is %d", len(encoded), maxJSONValueBytes)
	}
	return encoded, nil
}

// writeJSONValue relies on the parser's limits on depth and alias expansion.
func (decoder nodeDecoder) writeJSONValue(encoder *jsontext.Encoder, key string, node *yaml.Node) error {
	var err error
	node = resolveAlias(node)
	switch {
	case node.Kind == yaml.MappingNode:
		return decoder.writeJSONChildren(encoder, key, node, jsontext.BeginObject, jsontext.EndObject)
	case node.Kind == yaml.SequenceNode:
		return decoder.writeJSONChildren(encoder, key, node, jsontext.BeginArray, jsontext.EndArray)
	case node.ShortTag() == "!!null":
		err = encoder.WriteToken(jsontext.Null)
	case node.ShortTag() == "!!bool":
		err = encoder.WriteValue(jsontext.Value(strings.ToLower(node.Value)))
	case node.ShortTag() == "!!int" || node.ShortTag() == "!!float":
		err = encoder.WriteValue(jsontext.Value(node.Value))
	default:
		err = encoder.WriteToken(jsontext.String(node.Value))
	}
	if err != nil {
		return decoder.newError(key, node, "%s is not valid in JSON; quote it if it is text", describeNode(node))
	}
	return nil
}

func (decoder nodeDecoder) writeJSONChildren(
	encoder *jsontext.Encoder, key string, node *yaml.Node, begin, end jsontext.Token,
) error {
	err := encoder.WriteToken(begin)
	for index := 0; index < len(node.Content) && err == nil; index++ {
		if child := node.Content[index]; node.Kind == yaml.MappingNode && index%2 == 0 {
			err = encoder.WriteToken(jsontext.String(child.Value))
		} else {
			err = decoder.writeJSONValue(encoder, key, child)
		}
	}
	if err != nil {
		return err
	}
	return encoder.WriteToken(end)
}
