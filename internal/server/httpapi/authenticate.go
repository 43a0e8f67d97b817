package httpapi

import (
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"net/http"
	"slices"
	"strings"
	"time"

	"outstep/internal/contexts"
	"outstep/internal/pb"
	"outstep/internal/rpc/api"
	"outstep/internal/rpc/transport"
	"outstep/internal/server/tokens"
)

// revocationInterval separates the checks of a long request's token. With the age of the cache and the timeout of
// its read, a revoked token's request ends within 5 s.
const revocationInterval = time.Second

var errUnauthenticated = newError(api.CodeUnauthenticated,
	"the bearer token is missing, wrong or revoked; set OUTSTEP_TOKEN or --token-file")

// Authenticator finds out who has sent a request.
type Authenticator struct {
	Security transport.Security
	Tokens   *tokens.Cache
}

// caller is the sender of a request. Its role is ROLE_NONE exactly if err is set.
type caller struct {
	role pb.Role
	// tokenID is that of an access token, unless role is ROLE_CLUSTER.
	tokenID uint64
	// group, unless empty, is the only one whose runs exist for the caller.
	group string
	err   error
}

type callerKey struct{}

// getCallerGroup takes the context of a request that has been routed.
func getCallerGroup(ctx context.Context) string { return ctx.Value(callerKey{}).(caller).group }

// Authenticate reports whether request has a valid token. The returned request spares the handler a second check.
func (authenticator Authenticator) Authenticate(request *http.Request) (*http.Request, bool) {
	sender := authenticator.findCaller(request)
	return request.WithContext(context.WithValue(request.Context(), callerKey{}, sender)), sender.err == nil
}

func (authenticator Authenticator) findCaller(request *http.Request) caller {
	if sender, isKnown := request.Context().Value(callerKey{}).(caller); isKnown {
		return sender
	}
	authorization := request.Header.Get("Authorization")
	signedID, hasSignature := parseSignatures(request)
	hasClusterSignature := func(token string) bool { return hasSignature([]byte(token)) }
	if authenticator.Security.IsAuthorized(authorization) ||
		slices.ContainsFunc(authenticator.Security.ListTokens(), hasClusterSignature) {
		return caller{role: pb.Role_ROLE_CLUSTER, group: request.Header.Get(api.GroupHeader)}
	}
	idText, isValid := signedID, hasSignature
	if scheme, text, _ := strings.Cut(authorization, " "); strings.EqualFold(scheme, "Bearer") {
		actual := sha256.Sum256([]byte(text))
		idText = api.FindTokenID(text)
		isValid = func(hash []byte) bool { return subtle.ConstantTimeCompare(actual[:], hash) == 1 }
	}
	id, hasID := api.ParseTokenID(idText)
	if !hasID {
		return caller{err: errUnauthenticated}
	}
	token, err := authenticator.findToken(request.Context(), id)
	if err != nil {
		return caller{err: err}
	}
	if !isValid(token.GetHash()) {
		return caller{err: errUnauthenticated}
	}
	return caller{role: token.GetRole(), tokenID: id, group: token.GetGroup()}
}

func (authenticator Authenticator) findToken(ctx context.Context, id uint64) (*pb.Token, error) {
	token, err := authenticator.Tokens.FindToken(ctx, id)
	if token == nil && err == nil {
		err = errUnauthenticated
	}
	return token, err
}

// serveUntilRevoked cancels the request once its access token is revoked, or can no longer be confirmed.
func (authenticator Authenticator) serveUntilRevoked(
	writer http.ResponseWriter, request *http.Request, tokenID uint64, serve serveFunc,
) error {
	ctx, cancel := context.WithCancelCause(request.Context())
	defer cancel(nil)
	defer time.AfterFunc(revocationInterval, func() {
		for ; ctx.Err() == nil; contexts.Sleep(ctx, revocationInterval) {
			if _, err := authenticator.findToken(ctx, tokenID); err != nil {
				cancel(err)
			}
		}
	}).Stop()
	err := serve(writer, request.WithContext(ctx))
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}
