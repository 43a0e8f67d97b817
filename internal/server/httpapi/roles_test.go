package httpapi

import (
	"context"
	"crypto/sha256"
	"errors"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/rpc/api"
	"outstep/internal/server/tokens"
)

// routesByRole lists every route under the lowest role that may use it.
var routesByRole = map[pb.Role]string{
	pb.Role_ROLE_NONE: `GET /healthz, GET /readyz`,
	pb.Role_ROLE_READ: `GET /v1/runs, GET RUN, GET RUN/spec, GET RUN/control-version,
		GET RUN/deletion, GET RUN/backup, GET RUN/map,
		GET RUN/agents, GET RUN/agents/{id}/steps/{t}, GET RUN/agents/{id}/blockers, GET RUN/agents/{id}/outputs,
		GET RUN/agents/{id}/inbox/{t}, GET RUN/undelivered/{t}, GET RUN/totals, GET RUN/snapshots/{t}, GET RUN/stream,
		GET RUN/records, POST RUN/scan, GET /v1/cluster, GET /v1/cluster/health, GET /v1/cluster/servers,
		GET /v1/cluster/workers, GET /metrics,
		GET /v1/groups, GET RUN/inputs`,
	pb.Role_ROLE_INPUT: `POST RUN/inputs`,
	pb.Role_ROLE_WRITE: `PUT RUN, PUT RUN/backup, POST RUN/pause, POST RUN/resume, POST RUN/cancel, POST RUN/delete,
		POST RUN/rewind, POST RUN/reruns/reserve, POST RUN/reruns/settle`,
	pb.Role_ROLE_CLUSTER: `POST /v1/cluster/init, POST /v1/cluster/membership, POST /v1/cluster/recover,
		POST /v1/cluster/scrub, GET /v1/tokens, POST /v1/tokens, POST /v1/tokens/{token_id}/revoke,
		PUT /v1/groups/{group}, GET /debug/pprof/profile, GET /debug/pprof/trace, GET /debug/pprof/{name}`,
}

// tokenStore has one token of each role, whose id is the role.
type tokenStore struct {
	texts map[pb.Role]string
	// list is nil while no quorum answers.
	list      atomic.Pointer[pb.TokenList]
	readCount atomic.Int64
}

func addTokens(handler *handler) *tokenStore {
	store, list := &tokenStore{texts: map[pb.Role]string{pb.Role_ROLE_CLUSTER: "secret"}}, &pb.TokenList{}
	for _, role := range slices.Sorted(maps.Keys(roleNames)) {
		store.texts[role] = api.GenerateTokenText(uint64(role))
		hash := sha256.Sum256([]byte(store.texts[role]))
		list.Tokens = append(list.Tokens, &pb.Token{Id: uint64(role), Hash: hash[:], Role: role})
	}
	store.texts[pb.Role_ROLE_NONE] = api.GenerateTokenText(uint64(pb.Role_ROLE_WRITE)) // the id, but not the text
	store.list.Store(list)
	handler.Security.Token = "secret"
	handler.Tokens = tokens.NewCache(func(context.Context) (*pb.TokenList, error) {
		store.readCount.Add(1)
		if list := store.list.Load(); list != nil {
			return list, nil
		}
		time.Sleep(2500 * time.Millisecond)
		return nil, errors.New("no quorum")
	})
	return store
}

func (store *tokenStore) sendRequest(handler http.Handler, role pb.Role, method, path string) int {
	return sendRequest(handler, method, path, map[string]string{"Authorization": "Bearer " + store.texts[role]})
}

func TestEveryRouteAdmitsExactlyItsRoles(t *testing.T) {
	requiredRoles := map[string]pb.Role{}
	for role, routes := range routesByRole {
		for name := range strings.SplitSeq(strings.ReplaceAll(routes, "RUN", "/v1/runs/{run}"), ",") {
			requiredRoles[strings.TrimSpace(name)] = role
		}
	}
	handler := newTestHandler(t, "")
	store := addTokens(handler)
	synctest.Test(t, func(t *testing.T) {
		for index, route := range handler.routes {
			name := route.method + " " + route.pattern
			required, isKnown := requiredRoles[name]
			require.True(t, isKnown, "add %s to routesByRole", name)
			handler.routes[index].serve = func(http.ResponseWriter, *http.Request) error { return nil }
			for role := range store.texts {
				expected := http.StatusOK
				if role < required {
					expected = map[bool]int{true: http.StatusUnauthorized, false: http.StatusForbidden}[role == 0]
				}
				actual := store.sendRequest(handler, role, route.method, route.pattern)
				require.Equal(t, expected, actual, "%s %v", name, role)
			}
		}
	})
}

func TestATokenWorksAtOnceAndOnlyWhileAQuorumConfirmsIt(t *testing.T) {
	for name, test := range map[string]struct {
		list   *pb.TokenList
		status int
	}{"revoked": {&pb.TokenList{}, http.StatusUnauthorized}, "cut off": {nil, http.StatusServiceUnavailable}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				reader, _ := newReadingHandler(2)
				store := addTokens(reader.(*handler))
				getStatus := func() int { return store.sendRequest(reader, pb.Role_ROLE_READ, "GET", runPath+"/spec") }
				list := store.list.Swap(&pb.TokenList{})
				require.Equal(t, http.StatusUnauthorized, getStatus())
				store.list.Store(list)
				require.Equal(t, http.StatusOK, getStatus())

				var viewers []*viewer
				for range 50 {
					viewers = append(viewers,
						new(viewer).start(t, reader, "", "Authorization", "Bearer "+store.texts[pb.Role_ROLE_READ]))
				}
				time.Sleep(time.Minute)
				require.Equal(t, "", viewers[0].outcome.Load())
				require.Less(t, store.readCount.Load(), int64(70))
				store.list.Store(test.list)
				time.Sleep(5 * time.Second)
				for _, viewer := range viewers {
					require.Equal(t, "aborted", viewer.outcome.Load())
				}
				require.Equal(t, test.status, getStatus())
			})
		})
	}
}
