package httpapi

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"net/http"
	"path"
	"strings"
)

// A dashboard tab can outlive its server, and then sends its requests to the next owner of the port. So on loopback it
// sends a signature of the server's challenge instead of the token. The dashboard's credentials.js is the client.
const (
	challengeHeader = "Outstep-Challenge"
	signatureScheme = "Outstep-Signature "
	// bodyDigestHeader lets a signature cover a body that has not been read yet.
	bodyDigestHeader = "Outstep-Body-Digest"
)

var processNonce = rand.Text()

// formatChallenge returns a value that is unique to this process and to the address at which it received request.
func formatChallenge(request *http.Request) string {
	return fmt.Sprint(request.Context().Value(http.LocalAddrContextKey), " ", processNonce)
}

// formatSignedMessage returns "" for a request that no signature permits. One signature permits every read. That of an
// input permits only that request, whose request_id makes a repetition add nothing.
func formatSignedMessage(request *http.Request) string {
	isInput, _ := path.Match("/v1/runs/*/inputs", request.URL.Path)
	switch digest := request.Header.Get(bodyDigestHeader); {
	case request.Method == http.MethodGet && strings.HasPrefix(request.URL.Path, "/v1/"):
		return "dashboard " + formatChallenge(request)
	case request.Method == http.MethodPost && isInput && digest != "" && request.URL.Query().Get("request_id") != "":
		return fmt.Sprintf("input %s %s %s", formatChallenge(request), request.URL.RequestURI(), digest)
	default:
		return ""
	}
}

// checkBodyDigest must pass before the body of a request that may be signed is used.
func checkBodyDigest(request *http.Request, body []byte) error {
	actual := sha256.Sum256(body)
	if expected := request.Header.Get(bodyDigestHeader); expected != "" &&
		expected != base64.StdEncoding.EncodeToString(actual[:]) {
		return errUnauthenticated
	}
	return nil
}

// parseSignatures reads the signatures of a request, which are those of an access token if "ID:" precedes them.
// Behind a proxy, a page sends a comma-separated signature for each server that has answered it.
func parseSignatures(request *http.Request) (tokenID string, hasSignature func(key []byte) bool) {
	signatures, isSigned := strings.CutPrefix(request.Header.Get("Authorization"), signatureScheme)
	if !isSigned || formatSignedMessage(request) == "" {
		return "", func([]byte) bool { return false }
	}
	if id, remainder, hasID := strings.Cut(signatures, ":"); hasID {
		tokenID, signatures = id, remainder
	}
	return tokenID, func(key []byte) bool {
		digest := hmac.New(sha256.New, key)
		fmt.Fprint(digest, formatSignedMessage(request))
		expected := base64.StdEncoding.AppendEncode(nil, digest.Sum(nil))
		for signature := range strings.SplitSeq(signatures, ",") {
			if hmac.Equal([]byte(signature), expected) {
				return true
			}
		}
		return false
	}
}
