package openai

import "github.com/go-json-experiment/json"

// APIError is the content of an error response.
type APIError struct {
	// Message is empty if the body has none of the known forms.
	Message string
	// IsQuotaExhausted distinguishes the 429 that only a payment ends from a rate limit.
	IsQuotaExhausted bool
}

// ParseError reads {"error":{"message",...}}, {"error":"message"} or {"message",...}.
func ParseError(body []byte) APIError {
	var fields map[string]any
	if json.Unmarshal(body, &fields, jsonOptions) != nil {
		return APIError{}
	}
	switch nested := fields["error"].(type) {
	case string:
		return APIError{Message: nested}
	case map[string]any:
		fields = nested
	}
	const quotaCode = "insufficient_quota"
	message, _ := fields["message"].(string)
	return APIError{Message: message, IsQuotaExhausted: fields["code"] == quotaCode || fields["type"] == quotaCode}
}
