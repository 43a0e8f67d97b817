package model

import (
	"cmp"
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"sync"
	"time"

	"outstep/internal/pb"
)

const (
	// After n consecutive failures an endpoint is avoided for minAvoidance << min(n-1, maxAvoidanceShift).
	minAvoidance      = 500 * time.Millisecond
	maxAvoidanceShift = 6
	// Shorter credentials are not redacted from a service's text, where they would match by chance.
	minSecretBytes = 4
)

// endpoint is one URL of a model service.
type endpoint struct {
	url *url.URL
	// name is the scheme and host, the only parts of url that messages may contain.
	name string
	// authorization is the Authorization header, unless empty.
	authorization string
	// apiKey is empty unless authorization holds it.
	apiKey string
	// secrets are redacted from messages, in case the service echoes them.
	secrets []string

	// Guarded by balancer.mutex.
	runningCount int
	failureCount int // consecutive
	avoidUntil   time.Time
}

func parseEndpoints(addresses []string) ([]*endpoint, error) {
	endpoints := make([]*endpoint, len(addresses))
	for index, address := range addresses {
		parsed, err := url.Parse(address)
		if err != nil || (parsed.Scheme != "http" && parsed.Scheme != "https") || parsed.Hostname() == "" {
			// err quotes the address, which may contain credentials.
			return nil, fmt.Errorf("model URL %d must have the form http://HOST[:PORT]/PATH or https://HOST[:PORT]/PATH", index+1)
		}
		endpoints[index] = newEndpoint(parsed)
	}
	return endpoints, nil
}

func newEndpoint(address *url.URL) *endpoint {
	target := &endpoint{url: address, name: address.Scheme + "://" + address.Host}
	target.addSecrets(address.RawQuery)
	for _, values := range address.Query() {
		target.addSecrets(values...)
	}
	if user := address.User; user != nil {
		password, _ := user.Password()
		encoded := base64.StdEncoding.EncodeToString([]byte(user.Username() + ":" + password))
		target.authorization = "Basic " + encoded
		target.addSecrets(encoded, cmp.Or(password, user.Username()))
		address.User = nil
	}
	return target
}

func (target *endpoint) addSecrets(secrets ...string) {
	for _, secret := range secrets {
		if len(secret) >= minSecretBytes {
			target.secrets = append(target.secrets, secret)
		}
	}
}

func (target *endpoint) getAvoidance() time.Duration {
	return minAvoidance << min(target.failureCount-1, maxAvoidanceShift)
}

// balancer sends each call to the least busy endpoint that has not failed recently.
type balancer struct {
	mutex     sync.Mutex
	endpoints []*endpoint
}

// acquireEndpoint always returns an endpoint: if all are avoided, the one whose avoidance ends first.
func (balancer *balancer) acquireEndpoint(now time.Time) *endpoint {
	balancer.mutex.Lock()
	defer balancer.mutex.Unlock()
	// Ties are broken uniformly, so that 1-slot workers balance without coordination.
	best, tieCount := balancer.endpoints[0], 1
	for _, candidate := range balancer.endpoints[1:] {
		switch cmp.Or(
			cmp.Compare(max(candidate.avoidUntil.Sub(now), 0), max(best.avoidUntil.Sub(now), 0)),
			cmp.Compare(candidate.runningCount, best.runningCount),
		) {
		case -1:
			best, tieCount = candidate, 1
		case 0:
			if tieCount++; rand.IntN(tieCount) == 0 {
				best = candidate
			}
		}
	}
	best.runningCount++
	if best.failureCount > 0 && !best.avoidUntil.After(now) {
		// This call probes the endpoint; the others keep avoiding it.
		best.avoidUntil = now.Add(best.getAvoidance())
	}
	return best
}

// releaseEndpoint records the end of a call; failure is nil if it succeeded.
func (balancer *balancer) releaseEndpoint(target *endpoint, failure *Error, now time.Time) {
	balancer.mutex.Lock()
	defer balancer.mutex.Unlock()
	target.runningCount--
	switch {
	case failure == nil || failure.Status == http.StatusOK:
		target.failureCount, target.avoidUntil = 0, time.Time{}
	case failure.Outcome != pb.Outcome_OUTCOME_CANCELED:
		target.failureCount++
		target.avoidUntil = now.Add(max(target.getAvoidance(), failure.RetryAfter))
	}
}
