# An object under "First draft:" was saved as the action

**Found.** A model tester of the connectors varied the label `Draft:`, which was refused.

**Cause.** The pattern matched only a line of one word, and nothing looked at the words after the object.

**Fix.** Revision 2 refuses a last line that introduces a draft or example, and a later line that begins by taking the object back. The
patterns know only English, and cannot know every phrase; `structured_output`, the default, leaves no room for prose.

Revision 3 inverts the list for labels. Up to three words before the object that end no sentence are refused in every language, unless all are
words for the answer.

**Cost.** A harmless label with an unlisted word costs a retry, which asks for the object without a label.

**A regression.** A model tester of this fix found that the language of a code fence, such as `js`, counted as a label, and the period of an
abbreviation as the end of a sentence. Neither does now.

**A second regression.** The list of answer words was so short that `Next action:`, `Decision:` and the agent's own name were refused, and a
model that kept its label paused the run. The list now has the usual words of such labels in eleven languages, and the words of the agent's id.
`TestReply_LabelOfTheAnswerOrOfItsAgentIsAccepted` and `TestObjectUnderAHarmlessLabelIsSaved` cover it. Accepting a label that survives a
retry was rejected on paper, since a model can repeat a draft too.

**A third regression.** A model tester of that change had `Choice A:`, `Solution 1:`, `The format is:` and `a0007 says:`, from another agent, saved. Digits
were dropped before the comparison, and a last `A` passed as an article. A number or such a letter must now belong to the step or to the agent's id, and
`format` has left the list, so `JSON format:` costs a retry. `TestReply_LabelOfACandidateOrOfAnotherAgentIsRefused` covers it.

**Markdown.** A model tester of the clients put `>`, `-`, `1.` or `---` between `Entwurf:` and the object, which was saved, because only the last line was
read. Last lines without a letter are now skipped. `TestReply_LabelIsFoundAcrossMarkdownPunctuation` covers it.

**Tests.** `TestReply_DraftInSeveralWordsOrWithdrawnIsRefused`, `TestReply_UnknownLabelIsRefusedFromRevision3` and
`TestDraftLabelInAnotherLanguageIsRecognized`.

**Remaining.** "Das ist nur ein erster Entwurf." and "Das ist meine Antwort." differ only in meaning. A rule that refuses the first without knowing the
language also refuses the second, and the guide promises that whole sentences are accepted, which a prompt that asks for reasoning needs.
`TestSentenceThatAnnouncesADraftInAnotherLanguageIsRecognized` is expected to fail.
A harmless label with an unlisted word cannot be told from that of a draft either, so `TestAnUnusualHarmlessLabelIsAccepted` is too.
A run keeps its revision, so `TestDraftLabelInAnotherLanguageIsRecognizedInRevision2` is expected to fail too.

**A known label hid an unknown one.** A model tester of that rule got `Draft:` above `Next action:` saved, since only the last line was read,
and `A)` for the agent `a0000`. A heading directly above a known label must now be known too, and a lone letter or number must be the whole
id (`TestReply_AcceptedLabelHidesNoEarlierOne`).

The next model tester found that this rule missed bold headings, took `Position:` above a line of numbers for one, refused `## Day 3`, and took
quadratic time. It now reads at most eight stacked labels.
A third tester got a draft saved across a list marker, and two bold fields on one line refused; both are corrected. A harmless bold heading
such as `**Thinking**` directly above the label now costs a retry.

**Headings further up.** `__Draft__`, a plain `Draft` or `Option 1` line, and a heading above a number or above other lines still hid a draft.
`label_test.go` collects the replies of the model testers and model-written variants. Two general rules without a word list were tried first, on
44 replies to refuse and 26 to accept.

| Rule | Drafts saved | Ordinary replies refused |
| --- | --- | --- |
| Only a heading directly above a known label counts | 17 | 0 |
| Every short line above a known label must be known | 5 | 11 |
| Every short heading in the reply must be known | 7 | 18 |
| **The first rule, and headings that are known to name a draft** | 0 | 0 |

`Thought:`, `## Reasoning` and `Plan:` have the same form as `Entwurf:`, so only a list can tell them apart. A line that only names a draft, in one
of ten languages, now covers everything up to a label such as `Final answer:`. A line such as `Option 1` covers only the fields below it, since ordinary
reasoning lists options too. The new rule only adds refusals. A reply with a section `Draft` and then a plain `Action:` costs a retry.
A model tester of the clients added `***Draft***` and `**Option 1:** **Leave**`, which the correction for two bold fields had let through.
A distant heading with any other word is still missed, so `TestADraftIsRefusedSomeLinesBelowAHeadingInAnUnlistedLanguage` is expected to fail.

**False refusals.** A model tester of that change paused runs with replies that earlier versions had saved. The rule for a bold title matched the sentence
`Option 2 is the **best choice**.`, the price `- Draft: 3` opened a section, and `My final answer is:` or `<final_answer>` did not end one, although
`Not final` did. A title must now follow a bold number directly, and a final label may have further known words but no negation
(`TestReply_SentenceOrListItemOpensNoSection` and `TestReply_OnlyAnAffirmedFinalLabelEndsADraftSection`). A plain `## Answer` below `## Draft` still costs a retry.

**Bold options.** The correction for ordinary replies again let "not a final JSON object" and a wholly bold `**Option 1: Go**` pass, as a model tester of that
change found. The first is now refused. Matching the second also refused an ordinary decision below two compared options, so that attempt was undone.
`TestReply_ANegatedFinalLabelEndsNoDraftSection` and `TestReply_AnActionBelowComparedOptionsIsAccepted` cover both. A draft below such an option, below the
list item `- Draft: 1`, or below a sentence that mentions `<final>`, is still saved. `TestReply_ObjectDirectlyBelowABoldOptionIsRefused` is expected to fail.

## The rule that replaced all of this

Each of the nine corrections above moved the boundary between harmless prose and a draft, and the next tester crossed it from one side or the other. The
boundary is one of meaning, so no list can hold it. The reply now has no prose at all: after reasoning markers and one code fence it is exactly one object,
in every revision. `allow_prose` is the user's statement that the model's prose is harmless, and then no text is interpreted. `label.go`, its word
lists in eleven languages, and all regular expressions of the reply parser but two are deleted, together with the tests of their boundaries that are named above.
`TestParseReply_AcceptsProseOnlyWithAllowProse` and `TestParseReply_RefusesAnyTextBesideTheObject` replace them.

| Option | Why not |
| --- | --- |
| Apply the rule only in a new revision | Older runs would keep saving drafts, and the lists would have to stay. |
| Keep the lists under `allow_prose` | They would still refuse harmless labels, with no setting left to accept them. |
| Accept `<answer>` and `</s>` | That is a list again. A server that leaks such tokens needs `allow_prose`. |

**Cost.** A run without `structured_output` whose model wrote a sentence before the object now pays for a retry, which asks for the object alone, or pauses
with a reason that names `allow_prose`. That hint is cut from the retry's prompt. `verify --rerun` of such an older run needs the setting too.
