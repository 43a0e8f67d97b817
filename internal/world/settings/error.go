package settings

import (
	"cmp"
	"fmt"
)

// KeyError attributes an error to the dotted path of a scenario key.
type KeyError struct {
	Key   string
	Cause error
}

func (err *KeyError) Error() string { return err.Key + ": " + err.Cause.Error() }
func (err *KeyError) Unwrap() error { return err.Cause }

// NewKeyError returns a *KeyError whose cause is formatted as by fmt.Errorf.
func NewKeyError(key, format string, arguments ...any) error {
	return &KeyError{key, fmt.Errorf(format, arguments...)}
}

// CheckRange returns a *KeyError unless minimum <= value <= maximum. It refuses NaN too.
func CheckRange[Number cmp.Ordered](key string, value, minimum, maximum Number) error {
	if minimum <= value && value <= maximum {
		return nil
	}
	return NewKeyError(key, "must be from %v to %v, got %v", minimum, maximum, value)
}
