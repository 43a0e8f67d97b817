package httpapi

import (
	"crypto/sha256"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"outstep/internal/pb"
	"outstep/internal/rpc/api"
	"outstep/internal/world/settings"
)

// maxTokenCount bounds the list that each server reads once a second while such tokens are in use.
const maxTokenCount = 10_000

var roleNames = map[pb.Role]string{
	pb.Role_ROLE_READ: "read", pb.Role_ROLE_INPUT: "input", pb.Role_ROLE_WRITE: "write",
}

func convertToken(token *pb.Token) api.Token {
	return api.Token{
		ID: api.FormatTokenID(token.GetId()), Role: roleNames[token.GetRole()], Group: token.GetGroup(),
		CreateTime: time.Unix(token.GetCreatedUnixSeconds(), 0).UTC(),
	}
}

// serveTokenCreation is safe to repeat, since nobody knows the text of a token whose response was lost.
func (handler *handler) serveTokenCreation(writer http.ResponseWriter, request *http.Request) error {
	var body api.TokenRequest
	if err := readJSONBody(writer, request, &body); err != nil {
		return err
	}
	token := &pb.Token{Id: rand.Uint64(), CreatedUnixSeconds: time.Now().Unix(), Group: body.Group}
	for role, name := range roleNames {
		if name == body.Role {
			token.Role = role
		}
	}
	if token.GetRole() == pb.Role_ROLE_NONE {
		return newError(api.CodeInvalidArgument, "role must be read, input or write, got %.50q", body.Role)
	}
	if err := settings.ValidateGroupName(body.Group); err != nil && body.Group != "" {
		return newError(api.CodeInvalidArgument, "%v", err)
	}
	if handler.Security.Token == "" {
		return newError(api.CodeInvalidArgument,
			"this cluster has no token, so it admits everyone; restart its servers with OUTSTEP_TOKEN or --token-file")
	}
	list, err := handler.Cluster.ListTokens(request.Context())
	if err != nil {
		return err
	}
	if len(list.GetTokens()) >= maxTokenCount {
		return newError(api.CodeInvalidState, "the cluster is at its limit of %d tokens; revoke some", maxTokenCount)
	}
	created := convertToken(token)
	created.Text = api.GenerateTokenText(token.GetId())
	hash := sha256.Sum256([]byte(created.Text))
	token.Hash = hash[:]
	command := &pb.Command{Kind: &pb.Command_PutToken{PutToken: token}}
	if err := handler.Cluster.Propose(request.Context(), 0, command); err != nil {
		return newError(api.CodeUnavailable, "the token was not saved: %v", err)
	}
	return writeJSON(writer, created)
}

// serveTokenList lists the oldest first.
func (handler *handler) serveTokenList(writer http.ResponseWriter, request *http.Request) error {
	list, err := handler.Cluster.ListTokens(request.Context())
	if err != nil {
		return err
	}
	var response api.TokenList
	for _, token := range list.GetTokens() {
		response.Tokens = append(response.Tokens, convertToken(token))
	}
	slices.SortStableFunc(response.Tokens, func(a, b api.Token) int { return a.CreateTime.Compare(b.CreateTime) })
	return writeJSON(writer, response)
}

func (handler *handler) serveRevocation(writer http.ResponseWriter, request *http.Request) error {
	id, isValid := api.ParseTokenID(request.PathValue("token_id"))
	if !isValid { // The value may be a token, so the message omits it.
		return newError(api.CodeInvalidArgument, "a token's id has 16 lowercase hexadecimal digits")
	}
	list, err := handler.Cluster.ListTokens(request.Context())
	if err != nil {
		return err
	}
	hasID := func(token *pb.Token) bool { return token.GetId() == id }
	if slices.ContainsFunc(list.GetTokens(), hasID) {
		command := &pb.Command{Kind: &pb.Command_RevokeToken{RevokeToken: id}}
		if err := handler.Cluster.Propose(request.Context(), 0, command); err != nil {
			return newError(api.CodeUnavailable, "the revocation may not have been saved: %v", err)
		}
	} else if !slices.Contains(list.GetRevokedIds(), id) {
		return newError(api.CodeNotFound, "no token has the id %s", api.FormatTokenID(id))
	}
	return writeJSON(writer, struct{}{})
}
