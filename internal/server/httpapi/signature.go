package httpapi

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"net/http"
	"strings"

	"outstep/internal/rpc/transport"
)

// A dashboard tab can outlive its server, and then sends its requests to the next owner of the port. So on loopback it
// sends a signature of the server's challenge instead of the token. The dashboard's credentials.js is the client.
const (
	challengeHeader = "Outstep-Challenge"
	signatureScheme = "Outstep-Signature "
)

var processNonce = rand.Text()

// formatChallenge returns a value that is unique to this process and to the address at which it received request.
func formatChallenge(request *http.Request) string {
	return fmt.Sprint(request.Context().Value(http.LocalAddrContextKey), " ", processNonce)
}

// IsAuthorized reports whether request has the token, or is a GET of the API with a valid signature.
// Behind a proxy, a page sends a comma-separated signature for each server that has answered it.
func IsAuthorized(security transport.Security, request *http.Request) bool {
	authorization := request.Header.Get("Authorization")
	if security.IsAuthorized(authorization) {
		return true
	}
	signatures, isSigned := strings.CutPrefix(authorization, signatureScheme)
	if !isSigned || request.Method != http.MethodGet || !strings.HasPrefix(request.URL.Path, "/v1/") {
		return false
	}
	for _, token := range security.ListTokens() {
		digest := hmac.New(sha256.New, []byte(token))
		fmt.Fprint(digest, "dashboard ", formatChallenge(request))
		expected := base64.StdEncoding.AppendEncode(nil, digest.Sum(nil))
		for signature := range strings.SplitSeq(signatures, ",") {
			if hmac.Equal([]byte(signature), expected) {
				return true
			}
		}
	}
	return false
}
