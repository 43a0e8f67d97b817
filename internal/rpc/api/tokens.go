package api

import (
	"crypto/rand"
	"fmt"
	"regexp"
	"strconv"
	"time"
)

// GroupHeader limits a request with the cluster's own token to one group, as if the token had it.
const GroupHeader = "Outstep-Group"

// TokenRequest is the body of POST /v1/tokens.
type TokenRequest struct {
	// Role is read, input or write.
	Role string `json:"role"`
	// Group, unless empty, limits the token to the runs of that group.
	Group string `json:"group"`
}

// Token describes an access token.
type Token struct {
	ID         string    `json:"id"`
	Role       string    `json:"role"`
	Group      string    `json:"group"`
	CreateTime time.Time `json:"create_time"`
	// Text is empty except in the response that creates the token.
	Text string `json:"token"`
}

// TokenList is the response to GET /v1/tokens.
type TokenList struct {
	Tokens []Token `json:"tokens"`
}

// The dashboard's credentials.js has this pattern too.
var tokenPattern = regexp.MustCompile(`^outstep_([0-9a-f]{16})_`)

// GenerateTokenText returns the text of a new access token. It is longer than a block of SHA-256, so HMAC-SHA256
// replaces it with its hash (RFC 2104), and a server can check a dashboard's signature without the text.
func GenerateTokenText(id uint64) string {
	return fmt.Sprintf("outstep_%s_%s%s", FormatTokenID(id), rand.Text(), rand.Text())
}

// FormatTokenID returns the id as users see it.
func FormatTokenID(id uint64) string { return fmt.Sprintf("%016x", id) }

// ParseTokenID takes a result of FormatTokenID.
func ParseTokenID(text string) (id uint64, ok bool) {
	id, err := strconv.ParseUint(text, 16, 64)
	return id, err == nil && FormatTokenID(id) == text
}

// FindTokenID returns the id in the text of an access token, or "".
func FindTokenID(text string) string {
	if match := tokenPattern.FindStringSubmatch(text); match != nil {
		return match[1]
	}
	return ""
}
