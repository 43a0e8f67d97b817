package openai

import (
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

// countMinTokens returns a token count that no tokenizer is expected to fall below. Tokenizers split
// text into words before they merge, so the count follows the words. It is capped at the estimate
// from characters, which servers without a tokenizer report.
func countMinTokens(texts ...string) int64 {
	var tokenCount, characterCount float64
	for _, text := range texts {
		var wordTokenCount float64
		var previous rune
		for _, character := range text {
			characterCount++
			if weight := getLetterWeight(character); weight == 0 {
				tokenCount, wordTokenCount = tokenCount+boundWordTokens(wordTokenCount), 0
			} else if character != previous { // one token can hold many repetitions
				wordTokenCount += weight
			}
			previous = character
		}
		tokenCount += boundWordTokens(wordTokenCount)
	}
	return int64(min(tokenCount, characterCount*minTokensPerCharacter))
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
