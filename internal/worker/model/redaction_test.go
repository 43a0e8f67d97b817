package model

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
)

func TestRedaction_KeepsTheValueOfAHeaderThatIsNoKey(t *testing.T) {
	const speech = "Welcome to the Stoke-on-Trent-festival-2030, Mr McAllister, in sim2-town3-v1. [/INST_END]"
	spec, _ := startCompletionService(t, `{"say":"`+speech+`"}`)
	for _, header := range []string{
		"X-Session-Name: Stoke-on-Trent-festival-2030", "X-Author: McAllister", "X-Cache-Key: Stoke-on-Trent",
		"X-Passenger: Mr McAllister", "Cookie: town=Stoke-on-Trent; session=McAllister",
		"X-Session-Id: sim2-town3-v1", "X-Stop-Token: [/INST_END]", "X-Stop-Token: Stoke-on-Trent",
		"X-Trace-Token: sim2-town3-v1",
	} {
		caller := newTestCaller(t, spec, environment{urlVariable: spec.Model.Urls[0], headersVariable: header})
		result, err := caller.Call(t.Context(), newTestAttempt())
		require.NoError(t, err)
		assert.Equal(t, `{"says":"`+speech+`"}`, string(result.Public), header)
	}
}

func TestRedaction_NeitherAltersNorSavesAValueThatMayBeAKey(t *testing.T) {
	const value = "END_OF_CONVERSATION"
	address := startFixedService(t, 200, `{"output":"`+value+`","usage":{"tokens":7}}`)
	variables := environment{urlVariable: address, headersVariable: "X-Town-Token: " + value}
	_, err := newTestCaller(t, newTestSpec(address), variables).Call(t.Context(), newTestAttempt())
	require.ErrorContains(t, err, "X-Town-Token")
	var failure *Error
	require.ErrorAs(t, err, &failure)
	require.NotContains(t, failure.Message+string(failure.Response), value)
	require.Len(t, failure.Usage, 1)

	for _, name := range []string{"X-Town-Auth-Token", "X-Token", "Private-Token"} {
		variables[headersVariable] = name + ": " + value
		result, err := newTestCaller(t, newTestSpec(address), variables).Call(t.Context(), newTestAttempt())
		require.NoError(t, err)
		require.Contains(t, string(result.Output), redactionMarker)
	}
}

func TestRedaction_RemovesEveryFormOfKeyFromRecordsAndErrors(t *testing.T) {
	const key, escapedKey, echoed = "sk-4f9d8e/7c6b5a", "sk-4f9d8e%2F7c6b5a", `sk-4f9d8e\/7c6b5a`
	completionSpec, _ := startCompletionService(t, `{"say":"`+echoed+`"}`)
	for _, spec := range []*pb.RunSpec{
		completionSpec, newTestSpec(startFixedService(t, 200, `{"output":"`+echoed+`"}`)),
		newTestSpec(startFixedService(t, 403, echoed)),
	} {
		address := spec.Model.Urls[0]
		for _, variables := range []environment{
			{urlVariable: address, headersVariable: "Cookie: sid=" + key + "; region=eu"},
			{urlVariable: address, headersVariable: "X-Gateway-Key: " + key},
			{urlVariable: address, headersVariable: "Authorization: Bearer " + key},
			{urlVariable: address + "?key=" + escapedKey},
			{urlVariable: address + "?v=1;key=" + escapedKey},
			{urlVariable: strings.Replace(address, "//", "//"+escapedKey+":x@", 1)},
		} {
			result, err := newTestCaller(t, spec, variables).Call(t.Context(), newTestAttempt())
			text := string(result.Public) + string(result.Output)
			if err != nil {
				text = err.Error()
			}
			assert.Contains(t, text, redactionMarker, variables)
			assert.NotContains(t, text, "7c6b5a", variables)
		}
	}
}

func TestRedaction_RemovesAKeyThatContainsAnotherSecret(t *testing.T) {
	const key = "sk-prod-eu-1-4f9d8e7c6b5a"
	for status, body := range map[int]string{200: `{"output":"` + key + `"}`, 403: key} {
		address := startFixedService(t, status, body)
		variables := environment{urlVariable: address + "?token=prod-eu-1&key=" + key}
		result, err := newTestCaller(t, newTestSpec(address), variables).Call(t.Context(), newTestAttempt())
		text := fmt.Sprint(string(result.Output), err)
		assert.Contains(t, text, redactionMarker)
		assert.NotContains(t, text, "7c6b5a")
	}
}
