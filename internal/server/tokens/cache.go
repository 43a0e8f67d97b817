// Package tokens keeps a server's recent copy of the cluster's access tokens.
//
// A token is accepted from a copy whose linearizable read began at most maxAge ago, so a server that is cut off
// accepts none. It is refused only from one whose read began after the request, so a new token works at once.
package tokens

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"outstep/internal/pb"
)

const (
	maxAge = time.Second
	// minReadInterval bounds the load that requests with unknown tokens cause.
	minReadInterval = 50 * time.Millisecond
)

// Cache is safe for concurrent use.
type Cache struct {
	listTokens func(context.Context) (*pb.TokenList, error)
	latest     atomic.Pointer[reading]
	reads      singleflight.Group
}

type reading struct {
	startTime time.Time
	tokens    []*pb.Token
}

// NewCache takes a linearizable read that has a timeout of its own.
func NewCache(listTokens func(context.Context) (*pb.TokenList, error)) *Cache {
	cache := &Cache{listTokens: listTokens}
	cache.latest.Store(&reading{})
	return cache
}

// FindToken returns nil if the token was revoked or never existed.
func (cache *Cache) FindToken(ctx context.Context, id uint64) (*pb.Token, error) {
	compareID := func(token *pb.Token, id uint64) int { return cmp.Compare(token.GetId(), id) }
	for requestTime := time.Now(); ; {
		latest := cache.latest.Load()
		index, exists := slices.BinarySearchFunc(latest.tokens, id, compareID)
		switch {
		case exists && requestTime.Sub(latest.startTime) < maxAge:
			return latest.tokens[index], nil
		case !exists && latest.startTime.After(requestTime):
			return nil, nil
		}
		select {
		case result := <-cache.reads.DoChan("", cache.readTokens):
			if result.Err != nil {
				return nil, result.Err
			}
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (cache *Cache) readTokens() (any, error) {
	time.Sleep(minReadInterval - time.Since(cache.latest.Load().startTime))
	startTime := time.Now()
	list, err := cache.listTokens(context.Background()) // One read serves all callers, so none may cancel it.
	if err == nil {
		cache.latest.Store(&reading{startTime, list.GetTokens()})
	}
	return nil, err
}
