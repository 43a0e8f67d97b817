package discovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"outstep/internal/rpc/api"
	"outstep/internal/rpc/transport"
)

const testClusterID = 7

// buildList gives addresses[i] the id i + 1, and omits the empty ones.
func buildList(senderID, version uint64, addresses ...string) *api.ServerList {
	list := &api.ServerList{
		ServerID: senderID, ClusterID: testClusterID, MapVersion: version, LoopbackID: transport.GetLoopbackID(),
		HasLeader: true,
	}
	for index, address := range addresses {
		if address != "" {
			list.Servers = append(list.Servers, api.ServerAddress{ID: uint64(index + 1), Address: address})
		}
	}
	return list
}

func TestAGivenAddressWinsUntilItsServerMoves(t *testing.T) {
	directory := NewDirectory([]string{"proxy:1", "proxy:2", "retired:1"}, transport.Security{})
	directory.AddList("proxy:1", buildList(1, 1, "a:1", "b:1", "c:1"))
	directory.RecordFailure("retired:1")
	require.Empty(t, directory.ListLearned())

	directory.AddList("proxy:2", buildList(2, 1, "a:1", "b:1", "c:1"))
	directory.RecordFailure("proxy:2")
	require.Equal(t, []string{"c:1"}, directory.ListLearned())

	directory.AddList("c:1", buildList(3, 2, "a:1", "moved:1", "c:1"))
	require.Equal(t, []string{"moved:1", "c:1"}, directory.ListLearned())
}

func TestAnOlderListOnlyAddsUnseenAddresses(t *testing.T) {
	directory := NewDirectory([]string{"a:1"}, transport.Security{})
	directory.AddList("a:1", buildList(1, 1, "a:1", "b:1"))
	directory.AddList("b:1", buildList(2, 9, "", "", "c:1"))
	directory.AddList("a:1", buildList(1, 1, "a:1", "b:1"))
	require.Equal(t, []string{"c:1"}, directory.ListLearned())

	directory.AddList("a:1", buildList(1, 2, "a:1", "b:1", "", "d:1"))
	require.Equal(t, []string{"c:1", "d:1"}, directory.ListLearned())
}

func TestTheTokenGoesToNoUnsafeAddress(t *testing.T) {
	token := transport.Security{Token: "secret"}
	plaintext := transport.Security{Token: "secret", AllowPlaintext: true}
	for name, test := range map[string]struct {
		security             transport.Security
		given, listed, other string
		isLearned            bool
	}{
		"on one machine":              {token, "localhost:1", "127.0.0.1:1", "127.0.0.1:2", true},
		"through a tunnel":            {token, "localhost:9", "127.0.0.1:1", "127.0.0.1:2", false},
		"tunnel with the same port":   {plaintext, "localhost:1", "a:1", "127.0.0.1:2", false},
		"loopback of another machine": {plaintext, "a:1", "127.0.0.1:1", "[::1]:2", false},
		"unspecified host":            {plaintext, "a:1", "a:1", "0.0.0.0:2", false},
		"empty host":                  {plaintext, "a:1", "a:1", ":2", false},
		"unencrypted off loopback":    {token, "127.0.0.1:1", "127.0.0.1:1", "b:1", false},
		"on a trusted network":        {plaintext, "a:1", "a:1", "b:1", true},
		"malformed":                   {plaintext, "a:1", "a:1", "b", false},
	} {
		directory := NewDirectory([]string{test.given}, test.security)
		directory.AddList(test.given, buildList(1, 1, test.listed, test.other))
		require.Equal(t, test.isLearned, len(directory.ListLearned()) > 0, name)
	}
}

func TestATunnelThatKeepsThePortLeadsToNoLoopbackAddress(t *testing.T) {
	for _, loopbackID := range []uint64{0, transport.GetLoopbackID() + 1} {
		directory := NewDirectory([]string{"127.0.0.1:1"}, transport.Security{Token: "secret"})
		list := buildList(1, 1, "127.0.0.1:1", "127.0.0.1:2")
		list.LoopbackID = loopbackID
		directory.AddList("127.0.0.1:1", list)
		require.True(t, directory.IsUsable("127.0.0.1:1"))
		require.Empty(t, directory.ListLearned())
	}
}
