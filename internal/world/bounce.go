package world

import "github.com/go-json-experiment/json/jsontext"

// BuildBounceBody returns the body of the notice that a sender of kind openai gets for a message to unknownID.
func BuildBounceBody(unknownID string) []byte {
	body, _ := jsontext.AppendQuote(nil, "Not delivered: no agent has the id "+unknownID) // unknownID is valid UTF-8.
	return body
}
