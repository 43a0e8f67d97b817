package model

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"outstep/internal/pb"
	"outstep/test/fixtures/longtest"
)

// startLossyService passes its handler a function after which the service's socket discards every packet.
func startLossyService(t *testing.T, handleCall func(writer http.ResponseWriter, losePath func())) *Caller {
	type connectionKey struct{}
	service := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		raw, err := request.Context().Value(connectionKey{}).(*net.TCPConn).SyscallConn()
		assert.NoError(t, err)
		handleCall(writer, func() {
			assert.NoError(t, raw.Control(func(descriptor uintptr) {
				filter := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}}
				err := unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &filter)
				assert.NoError(t, err)
			}))
		})
	}))
	service.Config.ConnContext = func(ctx context.Context, accepted net.Conn) context.Context {
		return context.WithValue(ctx, connectionKey{}, accepted)
	}
	service.Start()
	t.Cleanup(service.Close)
	return newTestCaller(t, newTestSpec(service.URL), nil)
}

func TestCall_EndsOnALostPathButNotOnASlowService(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	var group sync.WaitGroup // the cases only wait, so they overlap on any number of cores
	for name, runCase := range map[string]func(*testing.T){
		"lost during the call": func(t *testing.T) {
			caller := startLossyService(t, func(_ http.ResponseWriter, losePath func()) {
				losePath()
				<-t.Context().Done()
			})
			require.True(t, requireFailure(t, caller, pb.Outcome_OUTCOME_FAILED).IsPathLost)
		},
		"lost before the request": func(t *testing.T) {
			caller := startLossyService(t, func(writer http.ResponseWriter, losePath func()) {
				fmt.Fprint(writer, "{}")
				time.AfterFunc(idleTimeout/6, losePath) // the response has been acknowledged by then
			})
			for {
				if _, err := caller.Call(t.Context(), newTestAttempt()); err != nil {
					require.True(t, requireOutcome(t, err, pb.Outcome_OUTCOME_FAILED).IsPathLost)
					return
				}
				time.Sleep(idleTimeout / 2)
			}
		},
		"slow to read and to answer": func(t *testing.T) {
			service := startService(t, func(writer http.ResponseWriter, request *http.Request) {
				time.Sleep(pathTimeout + 2*pathProbePeriod)
				_, _ = io.Copy(io.Discard, request.Body)
				fmt.Fprint(writer, `{"private":1}`)
			})
			var calls sync.WaitGroup
			for _, byteCount := range []int{1, 1 << 20} {
				caller, attempt := newTestCaller(t, newTestSpec(service.URL), nil), newTestAttempt()
				attempt.Request.Agent.Private = []byte(strings.Repeat("1", byteCount))
				calls.Go(func() {
					_, err := caller.Call(t.Context(), attempt)
					assert.NoError(t, err)
				})
			}
			calls.Wait()
		},
	} {
		group.Go(func() { t.Run(name, runCase) })
	}
	group.Wait()
}
