package model

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/worker/outline"
	"outstep/internal/world"
)

func TestParseLargeResponse_AgreesWithFullParsing(t *testing.T) {
	private := "[" + strings.Repeat(`{"text":"a memory"},`, 300) + "1]"
	rules, attempt := world.Rules{Width: 9, Height: 9, MaxSpeed: 2}, &Attempt{Request: &world.Request{Step: 1}}
	attempt.PrivateOutline, _ = outline.Outline{}.ScanNext([]byte(private))
	for template, isSupported := range map[string]bool{
		`{"private":@}`: true,
		` {"x":1,"public":{"private":[2]}, "priv\u0061te" : [@,@] ,"output":@} `: true,
		`{"output":@}`: false, `{"private":[@, 1]}`: false, `{"output":@,"private":null}`: false,
		`{"private":@,"private":@}`: false, `{"private"@}`: false, `{"private"::@}`: false, `{"private":@.5}`: false,
		`{"private":@`: false, `{"private":@}x`: false, `{"private":[@,]}`: false, `{"private":@,"x":5}`: false,
		`["private",@]`: false, "{\"private\":[@,\"\xff\"]}": false,
	} {
		body := []byte(strings.ReplaceAll(template, "@", private))
		result, isParsed := parseLargeResponse(body, rules, attempt)
		require.Equal(t, isSupported, isParsed, template)
		if isParsed {
			expected, err := ParseResponse(body, rules, attempt.Request)
			require.NoError(t, err, template)
			clear(body)
			expected.PrivateOutline = result.PrivateOutline
			require.Equal(t, expected, result, template)
		}
	}
}
