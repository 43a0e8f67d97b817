package openai

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/test/fixtures/knownbug"
)

func TestADraftIsRefusedSomeLinesBelowItsHeading(t *testing.T) {
	_, err := parseReply("Draft:\nThought: hungry\nAction: "+`{"say":"hi"}`, replyFormat{rules: testRules, revision: 3})
	require.Error(t, err)
}

func TestADraftIsRefusedSomeLinesBelowAHeadingInAnUnlistedLanguage(t *testing.T) {
	_, err := parseReply("Luonnos:\nAjatus: nälkä\nAction: "+`{"say":"hi"}`, replyFormat{rules: testRules, revision: 3})
	require.Error(knownbug.ExpectFailure(t), err)
}

func TestAnUnusualHarmlessLabelIsAccepted(t *testing.T) {
	_, err := parseReply("Seuraava toiminto:\n"+`{"say":"hi"}`, replyFormat{rules: testRules, revision: 3})
	require.NoError(knownbug.ExpectFailure(t), err)
}
