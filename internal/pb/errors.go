package pb

import (
	"fmt"
	"strings"
)

// FormatError returns a short text that is valid in a string field, although err may quote damaged data.
func FormatError(err error) string { return strings.ToValidUTF8(fmt.Sprintf("%.500s", err), "?") }
