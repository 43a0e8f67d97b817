package openai

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"outstep/test/fixtures/knownbug"
)

// checkLabeledReplies takes replies in which @ stands for the object.
func checkLabeledReplies(t *testing.T, isAccepted bool, replies ...string) {
	for _, reply := range replies {
		content := strings.Replace(reply, "@", `{"say":"hi"}`, 1)
		_, err := parseReply(content, replyFormat{rules: testRules, revision: 3, agentID: "a0000"})
		assert.Equal(t, isAccepted, err == nil, "%q: %v", reply, err)
	}
}

func TestReply_ObjectUnderADraftHeadingIsRefused(t *testing.T) {
	checkLabeledReplies(t, false,
		// The label directly precedes the object.
		"Entwurf:\n> @", "Entwurf:\n- @", "Entwurf:\n1. @", "Entwurf\n---\n@", "Draft:\n> @", "**Draft**\n@",
		"Choice A:\n@\nChoice B is to stay silent. I take B.", "Solution 1:\n@", "Action 1:\n@", "Possible action:\n@",
		"The format is:\n@\nI have nothing to say this turn.", "Response format:\n@", "a0007 says:\n@",
		"Agent 7 chose:\n@\nI stay silent.",
		// A label of the answer stands in between.
		"Draft:\nStep 1: @", "Draft:\nNext action: @", "Draft:\nAction: @", "Draft:\na) @", "Possible actions:\n- A: @",
		"Options:\nA) @\nB) Stay silent.\nI take B.", "**Draft**\nAction: @", "**Option 1**\nAction: @",
		"### Option 1\nAction: @", "Draft:\n1.\nAction: @", "Options:\n1)\nAction: @", "Draft:\n...\nAction: @",
		"Draft:\n+\nAction: @", "__Draft__\nAction: @", "__Luonnos__\nAction: @", "### Option\n1\nAction: @",
		"Draft:\n1\nAction: @", "Option 1\nAction: @", "Candidate B\nAction: @", "Draft\nNext action: @",
		"Entwurf\nAktion: @", "Draft\r\nAction: @",
		"***Draft***\nAction: @", "***Luonnos***\nAction: @", "**Draft *1***\nAction: @", "**Option** **1**\nAction: @",
		"**Option 1:** **Leave**\nAction: @", "Draft:\n  1.\nAction: @", "Draft:\n•\nAction: @",
		"**Draft**.\nAction: @",
		// The heading is further up.
		"Draft:\nThought: hungry\nAction: @", "## First draft\n\nI am hungry.\n\n```json\n@\n```",
		"Bo is near.\n\n**Option 2**\n\nThought: hungry\nAction:\n```json\n@\n```", "Черновик:\nЯ голоден.\n@",
		"草稿：\n我饿了。\n@", "Draft:\nThought: my final errand is bread\nAction: @",
		"Final answer:\nI wait.\nDraft 2:\nI greet Bo.\n@", "Draft (not final):\nThought: hungry\nAction: @",
	)
}

func TestReply_ObjectAfterOrdinaryReasoningIsAccepted(t *testing.T) {
	checkLabeledReplies(t, true,
		"Position:\n(3, 4)\nAction: @", "Time:\n08:00\nAction: @", "Age:\n42\nAction: @", "## Day 3\nAction: @",
		"**Location:** **Cafe**\n**Action:** @", "**Mood:** **happy**\nAction: @", "Hungry\nAction: @",
		"__Mood:__ __happy__\nAction: @", "Thought:\nI am hungry.\nAction: @",
		"## Reasoning\n\nBo is near.\n\n## Action\n\n```json\n@\n```", "Plan:\n- Look around\n- Greet Bo\nAction: @",
		"Gedanke:\nIch habe Hunger.\nAktion: @", "Menu:\n- draft beer\n- bread\nAction: @",
		"Options:\n1. Go home.\n2. Greet Bo.\nAction: @", "Option 1: go home\nOption 2: greet Bo\nAction: @",
		"Best option:\nI greet Bo.\nAction: @", "Option 1:\nGo home.\n\nOption 2:\nGreet Bo.\n\nDecision: @",
		"Option 1:\nGo home.\nOption 2:\nGreet Bo.\nI choose the second.\nAction: @",
		"Draft:\nI could wave.\n\nFinal answer: @", "## Draft\nI could wave.\n## Final\n@",
		"Draft:\nI could wave.\nHere is my final action:\n@", "Draft:\nI could wave.\nRevised action: @",
		"Entwurf:\nIch winke.\nEndgültige Antwort: @", "草稿：\n我饿了。\n最终答案：@", "Final draft\nAction: @",
		"**Option 1:** go home\n**Option 2:** greet Bo\nAction: @", "<think>\nDraft:\nI could wave.\n</think>\n@",
	)
}

func TestReply_SentenceOrListItemOpensNoSection(t *testing.T) {
	checkLabeledReplies(t, true,
		"Option 1 is best because I am **hungry**.\n@", "Option 2 is the **best choice**.\n\nHere is my action:\n@",
		"**Option 2** is the **best choice**.\n@",
		"Option 1: **leave**\nOption 2: **stay**\n\nI choose the first, so here is my action:\n@",
		"Bo offers these drinks:\n- Cider: 2\n- Draft: 3\nI will buy a cider.\nAction: @",
	)
}

func TestReply_OnlyAnAffirmedFinalLabelEndsADraftSection(t *testing.T) {
	const draft = "Draft:\nI could wave.\n"
	checkLabeledReplies(t, true,
		draft+"My final answer is:\n@", draft+"Here is the final JSON object:\n@", draft+"Here is my final answer.\n@",
		draft+"## Final JSON Output\n@", draft+"Final answer (JSON):\n@", draft+"<final_answer>@</final_answer>",
		draft+"I do not want to wait, so here is my final answer:\n@",
	)
	checkLabeledReplies(t, false,
		"Draft\nNot final\nAction: @", "Draft\nTo be revised later\nAction: @", draft+"This is not my final answer:\n@",
		draft+"I will think before my final answer.\n@", draft+"<answer>@</answer>", "- Draft 2:\nI could wave.\n@",
	)
}

func TestReply_ANegatedFinalLabelEndsNoDraftSection(t *testing.T) {
	checkLabeledReplies(t, false, "Draft:\nThis is not a final JSON object:\n@", "Draft:\nA non-final JSON object:\n@")
}

func TestReply_AnActionBelowComparedOptionsIsAccepted(t *testing.T) {
	checkLabeledReplies(t, true,
		"**Option 1: Go**\nPros: water\n**Option 2: Stay**\nPros: rest\nDecision: I stay.\nAction: @")
}

func TestReply_ObjectDirectlyBelowABoldOptionIsRefused(t *testing.T) {
	_, err := parseReply("**Option 1: Go to the well**\n"+`{"say":"hi"}`,
		replyFormat{rules: testRules, revision: 3, agentID: "a0000"})
	assert.Error(knownbug.ExpectFailure(t), err)
}
