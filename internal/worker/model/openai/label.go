package openai

import (
	"regexp"
	"slices"
	"strings"
	"unicode"
)

const candidateNames = `(?:option|candidate|alternative|example)`

var (
	// leadInPattern matches the text after the last line break, end of a sentence or token such as <|message|>.
	leadInPattern = regexp.MustCompile(`[^\n.!?…。！？؟।|]*\z`)
	// wordlessLinesPattern matches the last lines if they have no letter, such as a rule or the marker of a list item.
	wordlessLinesPattern = regexp.MustCompile(`\n\PL*\z`)
	// headingPattern matches a last line that has a final colon, is bold or is a heading, and any markers after it.
	headingPattern = regexp.MustCompile(`(?m)(?:[:：]|^#.*|^\*\*+[^*\n]*\*\*|^__[^_\n]*__)(?:[-=*_>+.\s]|^\d+[.)])*\z`)
	// draftSectionPattern matches a line that only names a draft. Its section lasts until finalLabelPattern.
	draftSectionPattern = regexp.MustCompile(`(?im)^[^\pL\n]*(?:(?:first|second|rough|initial|my|erster) )?` +
		`(?:draft|entwurf|brouillon|borrador|rascunho|bozza|черновик|草稿|下書き|초안)` +
		`(?: (?:action|answer|reply|response|json|\pL|\(.*\)))?[^\pL\n]*$`)
	// candidateSectionPattern matches a line that only names a candidate, if one paragraph of fields is all that
	// follows. Ordinary reasoning lists candidates too, before it states its choice.
	candidateSectionPattern = regexp.MustCompile(`(?im)^(?:[^\pL\n]*` + candidateNames + `(?: \pL)?|` +
		`\*\*` + candidateNames + ` \d+:?\*\*:? \*\*[^*\n]*\*\*)\PL*(?:\n.*[:：].*)*\PL*\z`)
	// finalLabelPattern matches the text up to the last label that ends such a section.
	finalLabelPattern = regexp.MustCompile(`(?im)\A(?s:.*)(?:\bfinale?|revised|endgültige|definitiva|` +
		`итоговый|окончательный|最终|最終|최종|\bhere(?:['’]s| is) (?:my|the) final[\pL ]*\.)` +
		` ?\pL*(?: \(?(?:is|json|object|output|answer|action)\)?)*[ *_\r]*(?:[:：]|$)`)
	// finalTagPattern matches a tag that has the effect of such a label.
	finalTagPattern = regexp.MustCompile(`(?i)<final(?:_answer)?>`)
	// negatedFinalPattern matches a word of finalLabelPattern that is negated or postponed.
	negatedFinalPattern = regexp.MustCompile(
		`(?i)(?:(?:\bnot|n['’]t|\bto be) (?:yet |my |the |a )*|\bnon-)(?:final|revised)`)
	// numericItemPattern matches a list item with a numeric value, such as a price, which is no heading.
	numericItemPattern = regexp.MustCompile(`(?m)^ *[-*•] .*[:：][^\pL\n]*\d[^\pL\n]*$`)
	// innerPeriodPattern matches a period that ends no sentence, with the text after it in group 1.
	innerPeriodPattern = regexp.MustCompile(`\b(?:Mrs?|Ms|Dr|Prof|St)\.|\.( *[\p{Ll}\d])`)
	// labelWordPattern matches a number, a word, or about as much of a script that has no spaces.
	labelWordPattern = regexp.MustCompile(
		`\pN+|[\p{Han}\p{Hiragana}\p{Katakana}]{1,2}|[\p{Thai}\p{Lao}\p{Khmer}\p{Myanmar}]{1,5}|[\pL\pM]+`)

	// answerWords must have no word that marks a draft in any label of three, such as first, possible, plan, or a
	// negation. Phrases in a script without spaces are listed whole, since labelWordPattern splits them by length.
	answerWords = slices.Concat(answerTags, splitLabelWords(`
		a an the this that my our your s m ll i it is am are as in of for to and with here you go do does will
		sure ok okay alright certainly course so then now thus therefore hence assistant agent character
		next current chosen selected updated corrected revised fixed valid formatted requested resulting complete
		object actions decision choice result conclusion solution move step turn day
		say says decide decides decided choose chooses chose respond responds responding replies replying answers
		antwort aktion ausgabe entscheidung ergebnis meine die nächste endgültige finale hier ist
		réponse sortie décision résultat ma mon la l prochaine suivante voici
		respuesta acción salida decisión resultado mi siguiente próxima
		resposta ação saída decisão minha risposta azione decisione mia prossima antwoord actie mijn volgende
		ответ действие решение результат мой моё мое следующее итоговый окончательный
		回答 答案 回复 输出 行动 动作 决定 结果 最终 我的 下一步 下一步行动 下一步动作
		応答 返答 出力 行動 結果 最終 次の アクション 답변 응답 출력 행동 최종 다음`))
)

func splitLabelWords(text string) []string {
	return labelWordPattern.FindAllString(strings.ToLower(text), -1)
}

// endsInDraftSection reports whether the end of text is under a heading that is known to mark a draft. An unknown one
// cannot count at that distance, because ordinary reasoning has headings too.
func endsInDraftSection(text string) bool {
	text = finalLabelPattern.ReplaceAllString(negatedFinalPattern.ReplaceAllString(text, "not"), "")
	return draftSectionPattern.MatchString(numericItemPattern.ReplaceAllString(text, "")) ||
		candidateSectionPattern.MatchString(text)
}

// endsWithUnknownLabel reports whether text ends with a few words that form no sentence, and that name neither the
// answer nor the agent. Labels of drafts cannot be listed for every language, so only those of answers are. A known
// label counts only if any heading directly above it is known too.
func endsWithUnknownLabel(text, agentID string) bool {
	const maxLabelCount = 8
	for range maxLabelCount {
		isUnknown, above := readLastLabel(text, agentID)
		if isUnknown || !headingPattern.MatchString(above) {
			return isUnknown
		}
		text = above
	}
	return true
}

// readLastLabel returns the lines above a known label that ends text, and otherwise none.
func readLastLabel(text, agentID string) (isUnknown bool, above string) {
	const maxLabelWords = 3
	text = strings.TrimSpace(wordlessLinesPattern.ReplaceAllString(text, ""))
	words := splitLabelWords(leadInPattern.FindString(innerPeriodPattern.ReplaceAllString(text, " $1")))
	if len(words) == 0 || len(slices.DeleteFunc(slices.Clone(words), isNumber)) > maxLabelWords {
		return false, ""
	}
	idWords := splitLabelWords(agentID)
	for index, word := range words {
		isKnown := slices.Contains(answerWords, word) || slices.Contains(idWords, word)
		if isNumber(word) || index == len(words)-1 && (word == "a" || word == "i") {
			isKnown = isOwnNumber(word, words[:index], idWords)
		}
		if !isKnown {
			return true, ""
		}
	}
	return false, text[:max(strings.LastIndexByte(text, '\n'), 0)]
}

func isNumber(word string) bool { return strings.ContainsFunc(word, unicode.IsNumber) }

// isOwnNumber reports whether number, which may be a letter as in "Choice A", is that of the step or of the agent.
// Any other enumerates candidates or names another agent.
func isOwnNumber(number string, earlierWords, idWords []string) bool {
	if len(earlierWords) == 0 {
		return slices.Equal(idWords, []string{number})
	}
	previous := earlierWords[len(earlierWords)-1]
	return previous == "step" || previous == "turn" || previous == "day" ||
		slices.Contains(idWords, number) && (previous == "agent" || slices.Contains(idWords, previous))
}
