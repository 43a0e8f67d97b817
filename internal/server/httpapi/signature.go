package httpapi

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"net/http"
	"strings"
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

// parseSignatures reads the signatures of a GET of the API, which are those of an access token if "ID:" precedes them.
// Behind a proxy, a page sends a comma-separated signature for each server that has answered it.
func parseSignatures(request *http.Request) (tokenID string, hasSignature func(key []byte) bool) {
	signatures, isSigned := strings.CutPrefix(request.Header.Get("Authorization"), signatureScheme)
	if !isSigned || request.Method != http.MethodGet || !strings.HasPrefix(request.URL.Path, "/v1/") {
		return "", func([]byte) bool { return false }
	}
	if id, remainder, hasID := strings.Cut(signatures, ":"); hasID {
		tokenID, signatures = id, remainder
	}
	return tokenID, func(key []byte) bool {
		digest := hmac.New(sha256.New, key)
		fmt.Fprint(digest, "dashboard ", formatChallenge(request))
		expected := base64.StdEncoding.AppendEncode(nil, digest.Sum(nil))
		for signature := range strings.SplitSeq(signatures, ",") {
			if hmac.Equal([]byte(signature), expected) {
				return true
			}
		}
		return false
	}
}
