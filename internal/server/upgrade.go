package server

import (
	"net/http"

	"outstep/internal/rpc/api"
	"outstep/internal/storage/replica"
	"outstep/internal/storage/store"
)

// announceUpgrade sets api.UpgradingHeader while a local replica makes progress in computing its digests.
func announceUpgrade(host *replica.Host[*store.Store], shardCount int, next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		for shard := range shardCount {
			local, exists := host.GetHandle(shard).GetLocalStateMachine()
			if exists && local.AwaitsComparison() && local.GetDigestReport().GetIsIncomplete() &&
				local.GetDamage() == nil {
				writer.Header().Set(api.UpgradingHeader, "true")
			}
		}
		next.ServeHTTP(writer, request)
	})
}
