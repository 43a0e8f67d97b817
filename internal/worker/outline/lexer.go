package outline

const (
	emptyStack = 1
	maxDepth   = 63
	// afterBackslash is the value of lexer.escapeBytes while the length of an escape is unknown.
	afterBackslash = -1
)

type status uint8

const (
	statusIncomplete status = iota
	statusComplete
	// statusUnsupported follows whitespace between tokens, or nesting beyond maxDepth.
	statusUnsupported
)

// lexer follows the strings and brackets of a text up to offset.
type lexer struct {
	// stack is a 1 bit, followed by a bit for each open bracket: 1 for an object and 0 for an array.
	stack  uint64
	offset int32
	// lastByte is the latest byte outside strings, or a closing quote. In a string, it tells a name from a value.
	lastByte byte
	inString bool
	// escapeBytes is the number of bytes that the current escape still lacks.
	escapeBytes int8
}

// determinesParser reports whether the lexer's state determines the state of a JSON parser at the same offset. Inside
// a number, for example, it does not.
func (state lexer) determinesParser() bool {
	return state.escapeBytes == 0 && (state.inString || state.lastByte == ',')
}

func (state lexer) hasStateOf(other lexer) bool {
	other.offset = state.offset
	return state == other
}

var isStringDelimiter = [256]bool{'"': true, '\\': true}

// advance stops at the end of text or of the value.
func (state *lexer) advance(text []byte) status {
	for offset := int(state.offset); offset < len(text); offset++ {
		if state.inString && state.escapeBytes == 0 {
			for offset < len(text)-1 && !isStringDelimiter[text[offset]] {
				offset++
			}
		}
		if state.inString {
			state.addStringByte(text[offset])
		} else if !state.addStructuralByte(text[offset]) {
			return statusUnsupported
		}
		if state.stack == emptyStack && !state.inString {
			state.offset = int32(offset + 1)
			return statusComplete
		}
	}
	state.offset = int32(len(text))
	return statusIncomplete
}

func (state *lexer) addStringByte(character byte) {
	switch {
	case state.escapeBytes > 0:
		state.escapeBytes--
	case state.escapeBytes == afterBackslash && character == 'u':
		state.escapeBytes = 4
	case state.escapeBytes == afterBackslash:
		state.escapeBytes = 0
	case character == '\\':
		state.escapeBytes = afterBackslash
	case character == '"':
		state.inString, state.lastByte = false, character
	}
}

func (state *lexer) addStructuralByte(character byte) (isSupported bool) {
	switch character {
	case '"':
		state.inString = true
		return true
	case ' ', '\t', '\r', '\n':
		return false
	case '[', '{':
		if state.stack>>maxDepth != 0 {
			return false
		}
		state.stack <<= 1
		if character == '{' {
			state.stack |= 1
		}
	case ']', '}':
		state.stack >>= 1
	}
	state.lastByte = character
	return true
}
