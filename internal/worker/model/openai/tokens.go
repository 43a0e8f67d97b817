package openai

import (
	"strings"
	"unicode"
	"unicode/utf8"
)

// Tokens per unit of text. Each is well below what tokenizers achieve on
// average (journal/openai-adapter.md), so their sum is a lower bound in practice.
const (
	minTokensPerWord      = 3.0 / 4
	minTokensPerCharacter = 1.0 / 4
	// In these scripts no space separates the words.
	minTokensPerIdeograph      = 1.0 / 4
	minTokensPerUnspacedLetter = 1.0 / 8
	minTokensPerLetter         = 1.0 / 16
)

// maxTokensPerLetter applies to ASCII letters and spaces. Any other byte may be a token.
const maxTokensPerLetter = 1.0 / 3

// tokenBounds is the inclusive range in which every tokenizer's count for some text is expected.
type tokenBounds struct {
	min, max int64
	// length is min without its cap. Unlike the cap, it does not vary with the width of words and numbers.
	length int64
	// byteCount bounds the count in every language, whereas max assumes English.
	byteCount int64
}

// computeTokenBounds caps the lower bound at the estimate from characters, which servers without a tokenizer report.
func computeTokenBounds(texts ...string) tokenBounds {
	var minCount, maxCount, characterCount float64
	var byteCount int64
	for _, text := range texts {
		byteCount += int64(len(text))
		for field := range strings.FieldsSeq(text) {
			minCount += countMinTokens(field)
		}
		for _, character := range text {
			characterCount++
			if character == ' ' || character < utf8.RuneSelf && unicode.IsLetter(character) {
				maxCount += maxTokensPerLetter
			} else {
				maxCount += float64(utf8.RuneLen(character))
			}
		}
	}
	return tokenBounds{
		min: int64(min(minCount, characterCount*minTokensPerCharacter)), max: int64(maxCount), length: int64(minCount),
		byteCount: byteCount,
	}
}

// countMinTokens takes text without whitespace. Tokenizers split at whitespace before they merge, and
// mostly at punctuation too. So a field with any word has a whole token, and the count follows its words.
func countMinTokens(field string) (tokenCount float64) {
	var wordTokenCount float64
	var previous rune
	for _, character := range field {
		if weight := getLetterWeight(character); weight == 0 {
			tokenCount, wordTokenCount = tokenCount+boundWordTokens(wordTokenCount), 0
		} else if character != previous { // one token can hold many repetitions
			wordTokenCount += weight
		}
		previous = character
	}
	tokenCount += boundWordTokens(wordTokenCount)
	if tokenCount == 0 {
		return 0
	}
	return max(tokenCount, 1)
}

func boundWordTokens(tokenCount float64) float64 {
	if tokenCount == 0 {
		return 0
	}
	return max(tokenCount, minTokensPerWord)
}

// getLetterWeight returns the tokens that character adds to its word, or 0 if it separates words.
func getLetterWeight(character rune) float64 {
	switch {
	case character != '\'' && character != '’' &&
		!unicode.IsLetter(character) && !unicode.IsDigit(character) && !unicode.IsMark(character):
		return 0
	case character < utf8.RuneSelf:
		return minTokensPerLetter
	case unicode.In(character, unicode.Han, unicode.Hiragana, unicode.Katakana):
		return minTokensPerIdeograph
	case unicode.In(character, unicode.Thai, unicode.Lao, unicode.Khmer, unicode.Myanmar):
		return minTokensPerUnspacedLetter
	default:
		return minTokensPerLetter
	}
}
