package openai

import (
	"bytes"
	jsonv1 "encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"text/template"
)

// templateFunctions give templates JSON's view of agents' values. The predefined functions of these names
// would print null as <nil> and an object as map[age:30].
var templateFunctions = template.FuncMap{
	"json":     formatJSON,
	"print":    bindPrinter(fmt.Sprint),
	"println":  bindPrinter(fmt.Sprintln),
	"html":     bindPrinter(template.HTMLEscaper),
	"js":       bindPrinter(template.JSEscaper),
	"urlquery": bindPrinter(template.URLQueryEscaper),

	// instrumentList inserts this, convertKey and checkCondition.
	"printValue": printValue,
}

var errNullValue = errors.New("the value is null; put {{with}} around it, or print it with json")

// decodeObject decodes a saved object, or returns nil. Numbers keep their spelling.
func decodeObject(encoded []byte) (object map[string]any) {
	object, _ = decodeValue(encoded).(map[string]any)
	return object
}

func decodeValue(encoded []byte) (value any) {
	decoder := jsonv1.NewDecoder(bytes.NewReader(encoded))
	decoder.UseNumber()
	_ = decoder.Decode(&value) // a saved value is valid JSON, or empty for null
	return adjustTypes("", value)
}

// adjustTypes makes the number 0 false for {{if}}, which takes a jsonv1.Number for a string that is not empty.
// It also marks the strings under the keys that a model writes. key is that of value, or "".
func adjustTypes(key string, value any) any {
	switch value := value.(type) {
	case string:
		if key == "says" || key == "text" {
			return freeText(value)
		}
	case jsonv1.Number:
		if strings.Trim(string(value), "-0.") == "" {
			return 0
		}
	case map[string]any:
		for key, member := range value {
			value[key] = adjustTypes(key, member)
		}
	case []any:
		for index, element := range value {
			value[index] = adjustTypes("", element)
		}
	}
	return value
}

func formatJSON(value any) (string, error) {
	var text strings.Builder
	encoder := jsonv1.NewEncoder(&text)
	encoder.SetEscapeHTML(false)
	err := encoder.Encode(value)
	return strings.TrimSuffix(text.String(), "\n"), err
}

func isNull(value any) bool {
	reflected := reflect.ValueOf(value)
	kind := reflected.Kind()
	return value == nil || (kind == reflect.Pointer || kind == reflect.Map) && reflected.IsNil()
}

// convertValue returns a string or a bool unchanged, a number as a number, and any other value as JSON text.
func convertValue(value any) (any, error) {
	if spelling, ok := value.(jsonv1.Number); ok {
		return number{string(spelling)}, nil
	}
	switch reflected := reflect.ValueOf(value); {
	case isNull(value):
		return nil, errNullValue
	case reflected.Kind() == reflect.String || reflected.Kind() == reflect.Bool:
		return value, nil
	case reflected.CanInt() || reflected.CanUint() || reflected.CanFloat():
		return number{fmt.Sprint(value)}, nil
	default:
		return formatJSON(value)
	}
}

// printValue ends each printing action. Its first argument is the action's source, which errors quote.
func printValue(_ string, value any) (any, error) { return convertValue(value) }

func bindPrinter(printer func(...any) string) func(...any) (string, error) {
	return func(values ...any) (text string, err error) {
		for index, value := range values {
			values[index], err = convertValue(value)
			if err != nil {
				return "", err
			}
		}
		text = printer(values...)
		if len(text) > maxMessageBytes { // a variable could grow without being written
			return "", errLongMessage
		}
		return text, nil
	}
}

var errUnsuitableFormat = errors.New("the format does not suit its arguments")

func printFormatted(formatValue any, values ...any) (string, error) {
	format := fmt.Sprint(formatValue) // a string or a freeText
	const errorMarker = "%!"          // begins what package fmt prints for a verb that does not suit its operand
	text, err := bindPrinter(func(values ...any) string { return fmt.Sprintf(format, values...) })(values...)
	if strings.Contains(text, errorMarker) && !strings.Contains(format, "%%") &&
		!strings.Contains(fmt.Sprint(values...), "%") {
		return "", fmt.Errorf("%w: %.200s", errUnsuitableFormat, text)
	}
	return text, err
}

// printChecked first formats without any literal '%', in whose presence printFormatted recognizes no error.
func printChecked(format any, values ...any) (string, error) {
	probes := slices.Clone(values)
	for index, value := range values {
		if converted, _ := convertValue(value); reflect.ValueOf(converted).Kind() == reflect.String {
			probes[index] = strings.ReplaceAll(fmt.Sprint(converted), "%", "")
		}
	}
	if _, err := printFormatted(strings.ReplaceAll(fmt.Sprint(format), "%%", ""), probes...); err != nil {
		return "", err
	}
	return printFormatted(format, values...)
}

// number is a number that suits the integer, floating-point and string verbs of package fmt.
type number struct{ spelling string }

func (number number) getFloat() float64 {
	value, _ := strconv.ParseFloat(number.spelling, 64) // infinite on overflow
	return value
}

func (number number) Format(state fmt.State, verb rune) {
	var operand any = number.spelling
	integer, err := strconv.ParseInt(number.spelling, 10, 64)
	if strings.ContainsRune("eEfFgG", verb) {
		operand = number.getFloat()
	} else if err == nil && strings.ContainsRune("bcdoxX", verb) {
		operand = integer
	}
	fmt.Fprintf(state, fmt.FormatString(state, verb), operand)
}
