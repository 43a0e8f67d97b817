// Package filelimit reads the limit on a process's open files, and names it in errors.
package filelimit

import (
	"errors"
	"fmt"
	"math"
	"syscall"
)

// Limit is a number of file descriptors.
type Limit int

// Get returns this process's soft limit, which the Go runtime raises to the hard limit at startup.
func Get() Limit {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // fails only for an unknown resource
	if limit.Cur+1 == limit.Max {
		limit.Cur++ // The runtime stays one below. Messages name the number that the operator has set.
	}
	return Limit(min(limit.Cur, math.MaxInt32))
}

// Describe names the limit and the settings that raise it.
func (limit Limit) Describe() string {
	return fmt.Sprintf("the limit on open files is %d; raise it with ulimit -n, or LimitNOFILE under systemd", limit)
}

// IsExceeded reports whether err comes from a lack of file descriptors.
func IsExceeded(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
}

// AnnotateError adds the name of the limit to an error for which IsExceeded is true.
func AnnotateError(err error) error {
	switch {
	case errors.Is(err, syscall.EMFILE):
		return fmt.Errorf("%w: %s", err, Get().Describe())
	case errors.Is(err, syscall.ENFILE):
		return fmt.Errorf("%w: raise the machine's limit on open files (fs.file-max on Linux)", err)
	}
	return err
}
