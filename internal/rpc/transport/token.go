package transport

import (
	"crypto/hmac"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"

	"outstep/internal/watchedfile"
)

var errInvalidToken = errors.New("the token must consist of printable ASCII characters without spaces")

func isInvalidToken(token string) bool {
	return strings.ContainsFunc(token, func(character rune) bool { return character <= ' ' || character > '~' })
}

// WatchTokenFile replaces Token with the lines of path, and follows its changes. The first line is sent, and a second
// is accepted too, so that processes can change their token one at a time.
func (security *Security) WatchTokenFile(path string) (err error) {
	security.fileTokens, err = watchedfile.Load(func(contents ...[]byte) (tokens []string, _ error) {
		for line := range strings.Lines(strings.TrimPrefix(string(contents[0]), "\ufeff")) {
			if token := strings.TrimSpace(line); token != "" {
				tokens = append(tokens, token)
			}
		}
		switch {
		case len(tokens) == 0:
			return nil, fmt.Errorf("%s is empty", path)
		case slices.ContainsFunc(tokens, isInvalidToken):
			return nil, errInvalidToken
		case len(tokens) > 2:
			return nil, fmt.Errorf("%s has %d lines, but may have only one token and a second one", path, len(tokens))
		}
		return tokens, nil
	}, path)
	if err != nil {
		return newConfigError("--token-file: %w", err)
	}
	security.Token = security.fileTokens.Get()[0]
	return nil
}

// OverrideToken replaces Token and any token file, unless token is empty.
func (security *Security) OverrideToken(token string) {
	if token != "" {
		security.Token, security.fileTokens = token, nil
	}
}

// ListTokens returns the accepted tokens, beginning with the one to send, or nil without a token.
func (security Security) ListTokens() []string {
	if security.Token == "" {
		return nil
	}
	tokens := []string{security.Token}
	if security.fileTokens != nil {
		tokens = slices.Clone(security.fileTokens.Get())
	}
	for index := 0; security.tokenScope != "" && index < len(tokens); index++ {
		digest := hmac.New(sha256.New, []byte(tokens[index]))
		digest.Write([]byte(security.tokenScope))
		tokens[index] = hex.EncodeToString(digest.Sum(nil))
	}
	return tokens
}

// GetAuthorization returns the value of the Authorization header to send, or "" without a token.
func (security Security) GetAuthorization() string {
	if security.Token == "" {
		return ""
	}
	return "Bearer " + security.ListTokens()[0]
}

// IsAuthorized reports whether a request with this Authorization header may proceed.
func (security Security) IsAuthorized(authorization string) bool {
	if security.Token == "" {
		return true
	}
	scheme, token, _ := strings.Cut(authorization, " ")
	// Comparing digests reveals neither the token's content nor its length through timing.
	actual := sha256.Sum256([]byte(token))
	isEqual := func(accepted string) bool {
		expected := sha256.Sum256([]byte(accepted))
		return subtle.ConstantTimeCompare(expected[:], actual[:]) == 1
	}
	return strings.EqualFold(scheme, "Bearer") && slices.ContainsFunc(security.ListTokens(), isEqual)
}
