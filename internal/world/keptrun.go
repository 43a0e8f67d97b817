package world

import (
	"strconv"
	"strings"
)

const keptRunPrefix = "kept-"

// FormatKeptID returns the id under which an operator deletes the records that a rollback has left of an unlisted run.
func (uid RunUID) FormatKeptID() string { return keptRunPrefix + uid.String() }

// ParseKeptID is the inverse of FormatKeptID.
func ParseKeptID(id string) (uid RunUID, ok bool) {
	number, err := strconv.ParseUint(strings.TrimPrefix(id, keptRunPrefix), 16, 64)
	return RunUID(number), err == nil && id == RunUID(number).FormatKeptID()
}
