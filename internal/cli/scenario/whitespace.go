package scenario

import (
	"fmt"
	"regexp"
	"strings"
)

// nonASCIISpace matches the characters that look like a space or like nothing, which text from a web page often has.
const nonASCIISpace = `[\x{a0}\x{2000}-\x{200b}\x{202f}\x{205f}\x{2060}\x{3000}\x{feff}]`

// misplacedSpacePattern has one group for each position at which YAML needs an ordinary space or nothing.
var misplacedSpacePattern = regexp.MustCompile(
	`^ *(\t)|(?:^|[-:,{\[]) *(` + nonASCIISpace + `)|(` + nonASCIISpace + `)\s*(?:$|[:#])`)

// explainWhitespace returns the advice to append to an error at line, or "". Such characters are valid in a prompt, so
// they only explain errors. The parser notices a missing ": " at the next key, so the previous line counts too.
func (source *source) explainWhitespace(line int) string {
	for number, checkedCount := min(line, len(source.lines)), 0; number >= 1 && checkedCount < 2; number-- {
		text := source.lines[number-1]
		if content := strings.Trim(text, " \r"); content == "" || content[0] == '#' {
			continue
		}
		checkedCount++
		switch match := misplacedSpacePattern.FindStringSubmatch(text); {
		case match == nil:
		case match[1] == "":
			return fmt.Sprintf("; line %d has a no-break or other special space (%U), so replace it with an "+
				"ordinary space", number, []rune(match[2] + match[3])[0])
		case source.root == nil: // In a document that was parsed, every tab was valid.
			return fmt.Sprintf("; line %d is indented with a tab, so replace it with spaces", number)
		}
	}
	return ""
}
