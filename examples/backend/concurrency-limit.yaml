# A service that answers 429 above 200 open calls.
#   outstep bench examples/backend/concurrency-limit.yaml --workers 8 --slots 500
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
      limits: {concurrent_calls: 200}
