package openai

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"
)

// APIError is the content of an error response.
type APIError struct {
	// HasCode is false if the error is only a text.
	HasCode bool
	Message string
	// Status is the HTTP status that the content implies, or 0. Gateways report errors under status 200.
	Status int
	// IsQuotaExhausted distinguishes the 429 that only a payment ends from a rate limit.
	IsQuotaExhausted bool
	// MayBeQuotaExhausted marks insufficient_quota. OpenAI means an exhausted quota by it, and Alibaba,
	// with the same message apart from its link, a limit per minute.
	MayBeQuotaExhausted bool
	// IsRepeatable marks an error that the same request would cause again, although its status may be 500.
	IsRepeatable bool
}

func (apiError *APIError) Error() string { return apiError.Message }

var (
	// quotaPattern matches codes and no prose, because messages about rate limits mention quotas too.
	quotaPattern = regexp.MustCompile(`insufficient_(balance|credit|fund)|budget_exceeded|` +
		`billing_(hard_limit|limit|not_active|error)|` +
		`credit_balance_exhausted|spend_limit_exceeded|exceeded_current_quota|terminal_quota|payment_required`)
	// paymentPattern matches the messages that make insufficient_quota unambiguous.
	paymentPattern = regexp.MustCompile(`(?i)credit|balance|platform\.openai\.com`)
	// If it cannot parse what the model generated, llama.cpp answers 500, and Groq and Cerebras answer 400.
	unparsedReplyPattern = regexp.MustCompile(`Failed to parse input|output that does not match the expected|` +
		`(?i:failed_generation|(json_validate|output_parse|tool_use)_failed|failed to (generate|validate) JSON|` +
		`generated JSON does not match)`)
	// llama.cpp also answers 500 if the chat template refuses a role.
	systemRolePattern = regexp.MustCompile(`(?i)\bsystem\b.{0,40}(not supported|not enabled|unsupported)|` +
		`(not support|unsupported|invalid role).{0,40}\bsystem\b|roles must alternate`)
)

// impliedStatuses classify an error without a numeric code by its code, type and message.
var impliedStatuses = []struct {
	pattern *regexp.Regexp
	status  int
}{
	{regexp.MustCompile(`(?i)rate.?limit|too.many.requests|resource.exhausted`), 429},
	{regexp.MustCompile(`(?i)overloaded|unavailable|\bloading\b`), 503},
	{regexp.MustCompile(`(?i)server.error|internal.error|api_error|time.?out|timed out|try again`), 500},
}

// ParseError reads {"error":{"message",...}}, {"error":"message"} or {"message",...}, also under the "detail"
// in which FastAPI wraps an error. It returns nil for other bodies.
func ParseError(body []byte) *APIError {
	var fields map[string]any
	if json.Unmarshal(body, &fields, jsonOptions) != nil {
		return nil
	}
	for _, name := range []string{"detail", "error"} {
		switch nested := fields[name].(type) {
		case string:
			fields["message"] = nested
		case map[string]any:
			maps.Copy(fields, nested)
		}
	}
	if apiError := parseErrorFields(fields); apiError.Message != "" {
		return apiError
	}
	return nil
}

func parseErrorFields(fields map[string]any) *APIError {
	apiError := &APIError{}
	var codes []string
	for _, name := range []string{"code", "status", "type"} {
		if fields[name] != nil {
			code := strings.ToLower(fmt.Sprint(fields[name]))
			if status, _ := strconv.Atoi(code); status >= 400 && status <= 599 {
				apiError.Status = cmp.Or(apiError.Status, status)
			}
			codes = append(codes, code)
		}
	}
	message, _ := fields["message"].(string)
	codeList := strings.Join(codes, " ")
	for _, implied := range impliedStatuses {
		if apiError.Status == 0 && implied.pattern.MatchString(codeList+" "+message) {
			apiError.Status = implied.status
		}
	}
	apiError.Message = cmp.Or(message, codeList)
	apiError.MayBeQuotaExhausted = strings.Contains(codeList+" "+message, "insufficient_quota")
	apiError.IsQuotaExhausted = quotaPattern.MatchString(codeList+" "+message) ||
		apiError.MayBeQuotaExhausted && paymentPattern.MatchString(message)
	apiError.HasCode = len(codes) > 0
	apiError.IsRepeatable = systemRolePattern.MatchString(message) || unparsedReplyPattern.MatchString(message)
	return apiError
}

const unparsedReplyCause = "the server could not parse it"

// ExplainRefusal returns the text to put before the description of a refused request, or "".
func ExplainRefusal(body []byte) string {
	if unparsedReplyPattern.Match(body) {
		return replyErrorPrefix + unparsedReplyCause + ": "
	}
	return SuggestSetting(body)
}

// SuggestSetting returns the text that names the setting which removes a request field that body names, or "".
func SuggestSetting(body []byte) string {
	for _, hint := range settingHints {
		if hint.pattern.Match(body) {
			return "the server may need model.openai." + hint.setting + ": "
		}
	}
	return ""
}

// schemaErrorPattern matches the names of the feature, of its implementations, and of the schema's rarer keywords.
var schemaErrorPattern = regexp.MustCompile(`(?i)response.?format|schema|structured.output|json.mode|grammar|` +
	`guided.(json|decoding)|constrained.decoding|additional_?properties|any_?of|` +
	`["'\x60](m(in|ax)imum|strict)\\?["'\x60]`)

var settingHints = []struct {
	pattern *regexp.Regexp
	setting string
}{
	{systemRolePattern, "system_role=user"},
	{regexp.MustCompile(`\bseed\b`), "omit_fields=[seed]"},
	{regexp.MustCompile(`stream_options|include_usage`), "omit_fields=[stream_options]"},
	{regexp.MustCompile(`(?i)\bstream(ing)?\b.{0,60}support|support.{0,60}\bstream`), "stream=false"},
	{schemaErrorPattern, "structured_output=false"},
	// A message about the context length can name this field too.
	{
		regexp.MustCompile(`(?i)(unsupported|unknown|unrecognized|extra).*max_completion_tokens`),
		"max_tokens_field=max_tokens",
	},
}
