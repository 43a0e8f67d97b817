package coordinatorserver

import (
	"context"
	"errors"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/schedule/dispatch"
)

func TestResolver_KeepsAddressesThroughSubsetsAndFailures(t *testing.T) {
	var answer []netip.Addr
	resolver := &hostResolver{lookUp: func(context.Context, string, string) ([]netip.Addr, error) {
		if answer == nil {
			return nil, errors.New("no such host")
		}
		return answer, nil
	}}
	now := time.Now()
	for _, test := range []struct {
		delay            time.Duration
		answer, expected []string
	}{
		{0, nil, nil},
		{time.Second, []string{"::ffff:192.0.2.2", "2001:db8::2"}, []string{"192.0.2.2"}},
		{time.Second, []string{"192.0.2.1"}, []string{"192.0.2.1", "192.0.2.2"}},
		{time.Hour, nil, []string{"192.0.2.1", "192.0.2.2"}},
		{time.Second, []string{"2001:db8::2"}, []string{"2001:db8::2"}},
	} {
		now, answer = now.Add(test.delay), nil
		for _, text := range test.answer {
			answer = append(answer, netip.MustParseAddr(text))
		}
		require.Equal(t, dispatch.AddressesByHost{"model.test": test.expected},
			resolver.resolveHosts(t.Context(), now, time.Minute, []string{"model.test"}))
	}
	require.Empty(t, resolver.resolveHosts(t.Context(), now, time.Minute, nil))
}
