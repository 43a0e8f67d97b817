# A server that needs a batch of 128 calls, at 4 times the latency, to reach its capacity of 32 calls/s.
#   outstep bench examples/backend/batch.yaml --workers 8 --slots 500
seed: 42
steps: 2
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
      concurrency: 128
      batch_slowdown: 4
      overload: share
      finish_abandoned: true
