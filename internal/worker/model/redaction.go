package model

import (
	"encoding/base64"
	"fmt"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"outstep/internal/world/settings"
)

// Every configured value is redacted from errors. Redaction from a successful response alters a record, so it needs
// evidence that the value is a key: a name that means nothing else, or a suggestive name and a generated value.
// A token of unknown purpose may be a key or ordinary text, so a response that contains its value is refused.

// Shorter credentials are not redacted from messages, where they would match by chance.
const minSecretBytes = 4

// placeholderKeyPattern matches keys such as EMPTY and anything, whose redaction would alter ordinary replies.
var placeholderKeyPattern = regexp.MustCompile(`^(.{0,7}|[A-Za-z][a-z]{0,14}|[0-9]{0,15})$`)

var (
	keyNamePattern = regexp.MustCompile(`(?i)(^key|^sig|authorization|(api|access|auth|secret|subscription).?key|` +
		`(^|^x|api|access|auth\w*|bearer|private|secret|security|session).?token|` +
		`secret|password|credentials?|signature|jwt|\bauth)$`)
	labelNamePattern = regexp.MustCompile(`-(Id|Name)$|(Cache|Routing|Partition)-Key$|` +
		`(?i:^(x.)?(start|stop|end|[be]os|pad|trace).?token$)`)
	// markupPattern matches a token of a chat template, such as <|im_end|>.
	markupPattern = regexp.MustCompile(`^(<.*>|\[.*\])$`)
	// generatedValuePattern matches what no name or phrase has: a long word, or letters that alternate with digits.
	generatedValuePattern = regexp.MustCompile(`[A-Za-z0-9]{20}|([A-Za-z]\d.*){3}`)
)

func (credentials *credentials) addNamedSecret(name, value string) {
	credentials.addSecrets(value)
	if labelNamePattern.MatchString(name) || placeholderKeyPattern.MatchString(value) ||
		markupPattern.MatchString(value) {
		return
	}
	if keyNamePattern.MatchString(name) || settings.IsCredentialName(name) && generatedValuePattern.MatchString(value) {
		credentials.keys = append(credentials.keys, compileSecretPattern(value))
	} else if strings.HasSuffix(strings.ToLower(name), "token") {
		token := ambiguousToken{name, compileSecretPattern(value)}
		credentials.ambiguousTokens = append(credentials.ambiguousTokens, token)
	}
}

type ambiguousToken struct {
	name  string
	value *regexp.Regexp
}

func (credentials *credentials) checkAmbiguousTokens(body []byte) error {
	for _, token := range credentials.ambiguousTokens {
		if token.value.Match(body) {
			return fmt.Errorf("the response contains the value of %.64q, which may be a key; stop the model from "+
				"echoing it, or end that name in -Auth-Token to redact the value, or in -Name to save it", token.name)
		}
	}
	return nil
}

// addHeaderSecrets also adds each value of a list of parameters, such as cookies.
func (credentials *credentials) addHeaderSecrets(name, value string) {
	credentials.addNamedSecret(name, value[strings.LastIndexByte(value, ' ')+1:]) // without a scheme such as Bearer
	isSeparator := func(character rune) bool { return strings.ContainsRune(";, ", character) }
	for field := range strings.FieldsFuncSeq(value, isSeparator) {
		if parameterName, secret, _ := strings.Cut(field, "="); generatedValuePattern.MatchString(secret) {
			credentials.addNamedSecret(name+"-"+parameterName, strings.Trim(secret, `"`))
		} else if settings.IsCredentialName(parameterName) {
			credentials.addNamedSecret(parameterName, strings.Trim(secret, `"`))
		}
	}
}

// addUserSecrets returns user as basic authentication encodes it. Services take a key as the name or as the password.
func (credentials *credentials) addUserSecrets(user *url.Userinfo) string {
	password, _ := user.Password()
	encoded := base64.StdEncoding.EncodeToString([]byte(user.Username() + ":" + password))
	credentials.addNamedSecret("authorization", encoded)
	credentials.addNamedSecret("password", password)
	if len(password) < minSecretBytes || generatedValuePattern.MatchString(user.Username()) {
		credentials.addNamedSecret("auth-user", user.Username())
	}
	return encoded
}

// redactKeys returns body itself unless it contains a key.
func (credentials *credentials) redactKeys(body []byte) []byte {
	return redactSecrets(body, credentials.keys)
}

// redactSecrets finds all matches before it replaces any, since one secret can be a part of another.
func redactSecrets(text []byte, secrets []*regexp.Regexp) []byte {
	var matches [][]int
	for _, secret := range secrets {
		matches = append(matches, secret.FindAllIndex(text, -1)...)
	}
	if matches == nil {
		return text
	}
	slices.SortFunc(matches, slices.Compare)
	redacted, end := []byte{}, 0
	for _, match := range matches {
		if match[0] >= end {
			redacted = append(append(redacted, text[end:match[0]]...), redactionMarker...)
		}
		end = max(end, match[1])
	}
	return append(redacted, text[end:]...)
}

// setName makes every part of the URL a secret.
func (credentials *credentials) setName(name string) {
	address := credentials.url
	credentials.name, credentials.isNamed = "worker://"+name, true
	credentials.addSecrets(address.Hostname())
	credentials.addSecrets(strings.Split(address.Path, "/")...)
	for parameter := range strings.SplitSeq(address.RawQuery, "&") {
		credentials.addQuerySecret(parameter)
	}
}

func (credentials *credentials) addQuerySecret(parameter string) {
	value := parameter[strings.IndexByte(parameter, '=')+1:]
	unescaped, _ := url.QueryUnescape(value) // empty if value is malformed
	name := strings.TrimSuffix(parameter, "="+value)
	credentials.addNamedSecret(name, value)
	credentials.addNamedSecret(name, unescaped)
	if parts := strings.Split(parameter, ";"); len(parts) > 1 { // Some servers separate parameters with it.
		for _, part := range parts {
			credentials.addQuerySecret(part)
		}
	}
}

func (credentials *credentials) addSecrets(secrets ...string) {
	for _, secret := range secrets {
		if len(secret) >= minSecretBytes {
			credentials.secrets = append(credentials.secrets, compileSecretPattern(secret))
		}
	}
}

// compileSecretPattern matches secret, also if its punctuation is escaped for JSON, a URL or HTML.
func compileSecretPattern(secret string) *regexp.Regexp {
	var pattern strings.Builder
	for _, character := range secret {
		if unicode.IsLetter(character) || unicode.IsDigit(character) {
			pattern.WriteRune(character)
		} else {
			fmt.Fprintf(&pattern, `(?i:\\*\x{%[1]x}|\\+u%04[1]x|%%%02[1]x|&#?\w+;)`, character)
		}
	}
	return regexp.MustCompile(pattern.String())
}
