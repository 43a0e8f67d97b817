package model

import (
	"bytes"
	"slices"

	"outstep/internal/world"
)

// minLargeResponseBytes is the size from which an outline saves more than it costs.
const minLargeResponseBytes = 4 << 10

// parseLargeResponse is ParseResponse, but validates only the part of private that differs from the agent's previous
// value. It returns false if the response is invalid or package outline does not support that value.
func parseLargeResponse(body []byte, rules world.Rules, attempt *Attempt, counterNames ...string) (Result, bool) {
	if len(body) < minLargeResponseBytes {
		return Result{}, false
	}
	text := findMemberValue(body, "private")
	scanned, ok := attempt.PrivateOutline.ScanNext(text)
	if !ok {
		return Result{}, false
	}
	private := scanned.GetValue()
	otherMembers := slices.Concat(body[:len(body)-len(text)], []byte("[]"), text[len(private):])
	result, err := ParseResponse(otherMembers, rules, attempt.Request, counterNames...)
	result.Private, result.PrivateOutline = private, scanned
	return result, err == nil
}

// findMemberValue returns the suffix of a JSON object that starts with the value of a member, or nil.
func findMemberValue(object []byte, name string) []byte {
	decoder := getDecoder(object)
	defer decoders.Put(decoder)
	if opening, err := decoder.ReadToken(); err != nil || opening.Kind() != '{' {
		return nil
	}
	for decoder.PeekKind() == '"' {
		token, err := decoder.ReadToken()
		if err == nil && token.String() == name {
			return bytes.TrimLeft(object[decoder.InputOffset():], jsonWhitespace+":")
		}
		if err != nil || decoder.SkipValue() != nil {
			break
		}
	}
	return nil
}
