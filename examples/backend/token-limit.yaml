# A service that answers 429 above 200,000 tokens/s, which is about 200 calls/s.
#   outstep bench examples/backend/token-limit.yaml --workers 8 --slots 500
seed: 42
steps: 4
world: {width: 100000, height: 100000}
radius: 1000
max_speed: 200
agents:
  generate: {count: 5000}
model:
  kind: stub
  stub:
    venues: 250
    backend:
      limits: {tokens_per_second: 200000, retry_after_seconds: 1}
