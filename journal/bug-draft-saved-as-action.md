# An object under "First draft:" was saved as the action

**Found.** A model tester of the connectors varied the label `Draft:`, which was refused.

**Cause.** The pattern matched only a line of one word, and nothing looked at the words after the object.

**Fix.** Revision 2 refuses a last line that introduces a draft or example, and a later line that begins by taking the object back. The
patterns know only English, and cannot know every phrase; `structured_output`, the default, leaves no room for prose.

**Test.** `TestReply_DraftInSeveralWordsOrWithdrawnIsRefused`.

`TestDraftLabelInAnotherLanguageIsRecognized` is expected to fail.
