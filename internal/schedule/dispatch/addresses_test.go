package dispatch

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"outstep/internal/pb"
	"outstep/internal/schedule/routing"
)

func TestEachAddressOfADNSURLIsAnEndpoint(t *testing.T) {
	const first, second, callsPerEndpoint = "192.0.2.1", "192.0.2.2", 4
	service := newServiceWithoutRuns(t, 4, 16)
	model := &pb.Model{Urls: []string{"dns+http://Model.test/step"}, CallsPerEndpoint: callsPerEndpoint}
	service.addColdRun(200, 100, model)
	require.Equal(t, []string{"model.test"}, service.ListModelHosts())
	callCounts, downAddress := map[string]int{}, "none"
	service.respond = func(start Start) (time.Duration, *pb.CallReport) {
		if start.ModelAddress == downAddress {
			return time.Millisecond, &pb.CallReport{Outcome: pb.Outcome_OUTCOME_UNREACHABLE}
		}
		callCounts[start.ModelAddress]++
		return respondInASecond(start)
	}
	requireFullRate := func(addresses ...string) {
		t.Helper()
		const seconds = 20
		service.serveCalls(10 * time.Second)
		clear(callCounts)
		service.serveCalls(seconds * time.Second)
		require.Equal(t, addresses, slices.Sorted(maps.Keys(callCounts)))
		for _, count := range callCounts {
			require.InDelta(t, seconds*callsPerEndpoint, count, 2*callsPerEndpoint)
		}
	}
	setAddresses := func(addresses ...string) {
		service.SetModelAddresses(routing.AddressesByHost{"model.test": addresses})
	}

	requireFullRate() // The first lookup has not ended.
	setAddresses()
	requireFullRate("")
	setAddresses(first)
	requireFullRate(first)
	setAddresses(first, second)
	requireFullRate(first, second)
	downAddress = first
	requireFullRate(second)
	downAddress = "none"
	requireFullRate(first, second)
	setAddresses(second)
	requireFullRate(second)
	require.Empty(t, service.Pauses)
}

func TestAnAddedAddressSharesTheCallsOfUnevenLatency(t *testing.T) {
	const first, second = "192.0.2.1", "192.0.2.2"
	for seed := range uint64(8) {
		service, random := newServiceWithoutRuns(t, 2, 100), rand.New(rand.NewPCG(seed, 0))
		service.addColdRun(2000, 100, &pb.Model{Urls: []string{"dns+http://model.test/step"}})
		callCounts := map[string]int{}
		service.respond = func(start Start) (time.Duration, *pb.CallReport) {
			callCounts[start.ModelAddress]++
			_, report := respondInASecond(start)
			return time.Duration(0.3 / (1 - random.Float64()*(1-0.3/8)) * float64(time.Second)), report
		}
		service.SetModelAddresses(routing.AddressesByHost{"model.test": {first}})
		service.serveCalls(15 * time.Second)
		service.SetModelAddresses(routing.AddressesByHost{"model.test": {first, second}})
		service.serveCalls(15 * time.Second)
		clear(callCounts)
		service.serveCalls(20 * time.Second)
		require.InEpsilon(t, callCounts[first], callCounts[second], 0.5, "seed %d", seed)
	}
}
