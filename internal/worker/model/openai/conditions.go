package openai

import (
	"cmp"
	"errors"
	"fmt"
	"math/big"
	"regexp"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
)

// Every CSV cell is a string unless the scenario says otherwise, so a string in an agent's state may
// stand for a number or a boolean. The functions here read it that way where only that reading makes
// sense, and refuse it where both do.

// ErrAmbiguousText begins each such refusal.
var ErrAmbiguousText = errors.New("ambiguous text")

// freeText is a string that never stands for another type: an id, or something that a model wrote.
type freeText string

// convertKey lets a freeText index a map.
func convertKey(_ string, value any) any {
	if text, ok := value.(freeText); ok {
		return string(text)
	}
	return value
}

// checkCollection refuses a string that spells a list or an object, since len, index and slice would see its bytes.
func checkCollection(_ string, value any) (any, error) {
	text, _ := value.(string)
	encoded := jsontext.Value(text)
	if (encoded.Kind() == '[' || encoded.Kind() == '{') && encoded.IsValid() || pythonListPattern.MatchString(text) {
		return nil, fmt.Errorf("%w: %.64q is not a list or an object; if it is a CSV cell, list its column in "+
			"agents.columns.json", ErrAmbiguousText, text)
	}
	return value, nil
}

func convertCheckedKey(source string, value any) (any, error) {
	value, err := checkCollection(source, value)
	return convertKey(source, value), err
}

// checkListCondition also refuses a string that spells an empty list or object.
func checkListCondition(source string, value any) (any, error) {
	if text, _ := value.(string); strings.Trim(text, "[]{}() ") == "" {
		if _, err := checkCollection(source, value); err != nil {
			return nil, err
		}
	}
	return checkCondition(source, value)
}

var (
	numberPattern = regexp.MustCompile(`^[-+]?(\d+\.?\d*|\.\d+)([eE][-+]?\d+)?$`)
	digitsPattern = regexp.MustCompile(`\d+`)
	// pythonListPattern matches a list, dictionary, set or tuple as Python and NumPy print them.
	pythonListPattern = regexp.MustCompile(
		`(?s)^\s*([\[{]\s*(['"(\[{]|-?\d|True|False|None|nan\b|np\.).*[\]}]|\(\)|\((['"].*|-?[\d.]+,.*)\))\s*$`)
	// These are the spellings of spreadsheets in several languages, R and pandas.
	truePattern  = regexp.MustCompile(`(?i)^\s*(true|yes|[ty1]|1\.0|wahr|vrai|verdadero)\s*$`)
	falsePattern = regexp.MustCompile(
		`(?i)^\s*(false|no|off|[fn\s]|[-+]?0+([.,]0*)?|falsch|faux|falso|null|none|nan|#?n/?a)\s*$`)
)

// checkCondition refuses a string that looks false, since package template takes every string but "" as true.
func checkCondition(_ string, value any) (any, error) {
	if text, ok := value.(string); ok && falsePattern.MatchString(text) {
		return nil, fmt.Errorf("%w: %.64q would count as true; if it is a CSV cell with a boolean or a number, "+
			"list its column in agents.columns.json, or else compare it with eq or ne", ErrAmbiguousText, text)
	}
	return value, nil
}

// parseNumber accepts a number, or a string that spells one.
func parseNumber(value any) (number, bool) {
	if text, ok := value.(string); ok {
		text = strings.TrimSpace(text)
		return number{text}, numberPattern.MatchString(text)
	}
	parsed, ok := value.(number)
	return parsed, ok
}

func compareNumbers(first, second number) int {
	// Integers above 2^53 can have equal float64 values.
	firstInteger, firstError := strconv.ParseInt(first.spelling, 10, 64)
	secondInteger, secondError := strconv.ParseInt(second.spelling, 10, 64)
	if firstError == nil && secondError == nil {
		return cmp.Compare(firstInteger, secondInteger)
	}
	return cmp.Compare(first.getFloat(), second.getFloat())
}

// compareIntegers is exact at any size, unlike compareNumbers.
func compareIntegers(first, second any) (order int, areIntegers bool) {
	var integers [2]big.Int
	for index, value := range [...]any{first, second} {
		converted, _ := convertValue(value)
		parsed, _ := parseNumber(converted)
		if _, isInteger := integers[index].SetString(parsed.spelling, 10); !isInteger {
			return 0, false
		}
	}
	return integers[0].Cmp(&integers[1]), true
}

// hasType reports whether either value is a T.
func hasType[T any](first, second any) bool {
	_, isFirst := first.(T)
	_, isSecond := second.(T)
	return isFirst || isSecond
}

// compareValues orders two numbers or two strings.
func compareValues(first, second any) (int, error) {
	first, firstError := convertValue(first)
	second, secondError := convertValue(second)
	if firstError != nil || secondError != nil {
		return 0, errors.New("cannot compare null")
	}
	firstNumber, isFirstNumber := parseNumber(first)
	secondNumber, isSecondNumber := parseNumber(second)
	if isFirstNumber && isSecondNumber {
		return compareNumbers(firstNumber, secondNumber), nil
	}
	firstText, secondText := fmt.Sprint(first), fmt.Sprint(second)
	order := strings.Compare(firstText, secondText)
	switch {
	case hasType[freeText](first, second) && !hasType[number](first, second):
	case isFirstNumber || isSecondNumber:
		return 0, fmt.Errorf("%w: cannot compare %.64q with %.64q, of which only one is a number",
			ErrAmbiguousText, firstText, secondText)
	case order != strings.Compare(padDigits(firstText), padDigits(secondText)):
		return 0, fmt.Errorf("%w: cannot compare %.64q with %.64q, whose order as text is not that of their numbers; "+
			"write them as plain numbers", ErrAmbiguousText, firstText, secondText)
	}
	return order, nil
}

var (
	// quantityPattern matches all but the letters before a text's first digit or date.
	quantityPattern = regexp.MustCompile(
		`(?is)(\b(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)(r?uary|ch|il|e|y|ust|t|t?ember|ober)?\W+)?\d.*|\PL`)
	// unorderedPattern matches the notations whose digits do not ascend with their value: a negative amount, a
	// fraction, a date that ends with its year, an exponent, and a time of a 12-hour clock.
	unorderedPattern = regexp.MustCompile(`(?i)^(\D*[^\pL\d])?[-−–(]\D{0,4}\d|\d-$|^\D*\d{1,3}/\d|` +
		`^\D*\d\d?([-. ]+(\d\d?|\pL+))?[-., ]+\d{4}\b|^\D*\d\d?[-.]\w+[-.]\d|\de[-+]?\d|\d\s*[ap]\.?m\b`)
)

// compareUnambiguously also refuses two texts whose order depends on numbers, unless they have one notation in which
// the order of the digits is that of the values.
func compareUnambiguously(first, second any) (int, error) {
	if order, areIntegers := compareIntegers(first, second); areIntegers {
		return order, nil
	}
	order, err := compareValues(first, second)
	firstText, _ := first.(string)
	secondText, _ := second.(string)
	if _, isNumber := parseNumber(first); isNumber || order == 0 ||
		!digitsPattern.MatchString(firstText) || !digitsPattern.MatchString(secondText) ||
		quantityPattern.ReplaceAllString(firstText, "") != quantityPattern.ReplaceAllString(secondText, "") {
		return order, err
	}
	if digitsPattern.ReplaceAllString(firstText, "0") != digitsPattern.ReplaceAllString(secondText, "0") ||
		unorderedPattern.MatchString(firstText) || unorderedPattern.MatchString(secondText) {
		return 0, fmt.Errorf("%w: cannot compare %.64q with %.64q, whose order as text may not be that of their "+
			"values; write them as plain numbers, or as in 2030-12-31 17:00", ErrAmbiguousText, firstText, secondText)
	}
	return order, nil
}

// padDigits gives all integers in text one width, so that their order as text is their order by value.
func padDigits(text string) string {
	return digitsPattern.ReplaceAllStringFunc(text, func(digits string) string { return fmt.Sprintf("%020s", digits) })
}

// isEqual treats null as equal only to null, and a number or a boolean as equal to any string that spells it.
func isEqual(first, second any) bool {
	first, firstError := convertValue(first)
	second, secondError := convertValue(second)
	if firstError != nil || secondError != nil {
		return firstError != nil && secondError != nil
	}
	firstNumber, isFirstNumber := parseNumber(first)
	secondNumber, isSecondNumber := parseNumber(second)
	firstText, secondText := fmt.Sprint(first), fmt.Sprint(second)
	matchesBoth := func(pattern *regexp.Regexp) bool {
		return pattern.MatchString(firstText) && pattern.MatchString(secondText)
	}
	switch {
	case hasType[number](first, second) && isFirstNumber && isSecondNumber:
		return compareNumbers(firstNumber, secondNumber) == 0
	case hasType[bool](first, second) && hasType[string](first, second):
		return matchesBoth(truePattern) || matchesBoth(falsePattern)
	default:
		return firstText == secondText
	}
}

// isEqualByValue also treats the numbers 1 and 0, and the string "on", as spellings of a boolean, and compares an id
// with a number by value.
func isEqualByValue(first, second any) bool {
	if !hasType[bool](first, second) {
		first, second = convertKey("", first), convertKey("", second)
		order, _ := compareIntegers(first, second)
		return order == 0 && isEqual(first, second)
	}
	if _, isBoolean := first.(bool); isBoolean {
		first, second = second, first
	}
	converted, _ := convertValue(first)
	if expected, isBoolean := second.(bool); isBoolean {
		if parsed, isNumber := parseNumber(converted); isNumber {
			return expected && parsed.getFloat() == 1 || !expected && parsed.getFloat() == 0
		}
		if text, _ := converted.(string); strings.EqualFold(strings.TrimSpace(text), "on") {
			return expected
		}
	}
	return isEqual(first, second)
}
