package settings

import (
	"maps"
	"regexp"
	"slices"
	"strings"
	"unicode"
)

const maxLabelCount, maxLabelValueBytes = 64, 256

// A key has no '=', which separates it from the value in --label and --set.
var labelKeyPattern = regexp.MustCompile(`^[A-Za-z0-9_][A-Za-z0-9._/-]{0,63}$`)

func validateLabels(labels map[string]string) error {
	if len(labels) > maxLabelCount {
		return NewKeyError("labels", "has %d keys; the limit is %d", len(labels), maxLabelCount)
	}
	for _, key := range slices.Sorted(maps.Keys(labels)) {
		if !labelKeyPattern.MatchString(key) {
			return NewKeyError("labels", "key %.80q must have 1 to 64 ASCII letters, digits, '.', '_', '/' or '-', "+
				"and start with a letter, a digit or '_'", key)
		}
		if value := labels[key]; len(value) > maxLabelValueBytes || strings.ContainsFunc(value, unicode.IsControl) {
			return NewKeyError("labels", "the value of %q must have at most %d bytes and no control character",
				key, maxLabelValueBytes)
		}
	}
	return nil
}
