package world

import (
	"errors"
	"fmt"
	"runtime/debug"
)

// RunPanic is the value of a panic in code that worked only on one run.
type RunPanic struct {
	Run   RunUID
	Cause any
	Stack []byte
}

func (failure *RunPanic) Error() string { return fmt.Sprint(failure.Cause) }

// TagPanic must be deferred. It continues any panic with a *RunPanic, unless that already has one.
func (uid RunUID) TagPanic() {
	if cause := recover(); cause != nil {
		panic(uid.WrapPanic(cause))
	}
}

// WrapPanic takes the result of recover, within the deferred function.
func (uid RunUID) WrapPanic(cause any) *RunPanic {
	if err, isError := cause.(error); isError {
		if tagged, isTagged := errors.AsType[*RunPanic](err); isTagged {
			return tagged
		}
	}
	return &RunPanic{uid, cause, debug.Stack()}
}
