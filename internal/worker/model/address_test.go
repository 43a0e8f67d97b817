package model

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCall_ReplacesAnExpiredConnectionWithoutSendingOnIt(t *testing.T) {
	clientAddresses := make(chan string, 16)
	service := startService(t, func(writer http.ResponseWriter, request *http.Request) {
		if _, err := io.Copy(io.Discard, request.Body); err == nil {
			clientAddresses <- request.RemoteAddr
		}
		fmt.Fprint(writer, "{}")
	})
	caller, seen := newTestCaller(t, newTestSpec(service.URL), nil), map[string]bool{}
	var used *connection
	ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{
		GotConn: func(info httptrace.GotConnInfo) { used = info.Conn.(*connection) },
	})
	for _, size := range []int{1, 1, 1 << 20, 1} {
		attempt, events := newTestAttempt(), make(chan string, 8)
		attempt.Request.Agent.Private = []byte(`"` + strings.Repeat("a", size) + `"`)
		attempt.OnConnected, attempt.OnStarted = func() { events <- "connected" }, func() { events <- "started" }
		_, err := caller.Call(ctx, attempt)
		require.NoError(t, err)
		require.Len(t, events, 2)
		require.Len(t, clientAddresses, 1)
		seen[<-clientAddresses] = true
		require.WithinRange(t, used.expiryTime, time.Now(), time.Now().Add(minLifetime*3/2))
		used.expiryTime = time.Now().Add(-time.Second)
	}
	require.Len(t, seen, 4)
}

func TestDial_SpreadsConnectionsOverTheAddressesThatAccept(t *testing.T) {
	first, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer first.Close()
	_, port, _ := net.SplitHostPort(first.Addr().String())
	second, err := net.Listen("tcp", net.JoinHostPort("127.0.0.2", port))
	if err != nil {
		t.Skip("needs a second loopback address:", err)
	}
	lookUp := func(context.Context, string, string) ([]netip.Addr, error) {
		return []netip.Addr{netip.MustParseAddr("::ffff:127.0.0.1"), netip.MustParseAddr("127.0.0.2")}, nil
	}
	chooser, dialer := &addressDialer{lookUp: lookUp}, net.Dialer{Timeout: time.Minute}
	countAddresses := func() int {
		reached := map[string]bool{}
		for range 30 {
			dialed, err := chooser.dialAddress(t.Context(), dialer, "tcp", first.Addr().String())
			require.NoError(t, err)
			reached[dialed.RemoteAddr().String()] = true
			dialed.Close()
		}
		return len(reached)
	}
	require.Equal(t, 2, countAddresses())
	chooser.required = netip.MustParseAddr("127.0.0.2")
	require.Equal(t, 1, countAddresses())
	second.Close()
	_, err = chooser.dialAddress(t.Context(), dialer, "tcp", first.Addr().String())
	require.ErrorContains(t, err, "127.0.0.2", "the failure must count against that address")
	chooser = &addressDialer{lookUp: lookUp, required: netip.MustParseAddr("127.0.0.3")}
	require.Equal(t, 1, countAddresses(), "the name lacks the required address, and one of its own refuses")
}

func TestCall_SendsADNSURLTheCredentialsOfItsPlainForm(t *testing.T) {
	spec, requests := startCompletionService(t, greeting)
	variables := environment{apiKeyVariable: testAPIKey, baseURLVariable: spec.Model.Urls[0]}
	spec.Model.Urls[0] = "dns+" + spec.Model.Urls[0]
	attempt := newTestAttempt()
	attempt.ModelAddress = "127.0.0.3" // which the host does not have
	_, err := newTestCaller(t, spec, variables).Call(t.Context(), attempt)
	require.NoError(t, err)
	require.Equal(t, "Bearer "+testAPIKey, (<-requests).Header.Get("Authorization"))
}
