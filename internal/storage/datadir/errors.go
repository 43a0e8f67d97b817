package datadir

import (
	"errors"
	"fmt"

	"outstep/internal/filelimit"
)

// ErrCorrupt reports that data which was once durable is damaged or missing.
var ErrCorrupt = errors.New("is corrupt")

// WrapIOError names the activity that failed, and reports a disk failure unless file descriptors ran out.
func WrapIOError(activity string, err error) error {
	switch {
	case err == nil:
		return nil
	case filelimit.IsExceeded(err):
		return fmt.Errorf("out of file descriptors while %s: %w", activity, err)
	default:
		return fmt.Errorf("disk failure while %s: %w", activity, err)
	}
}
