# A server with a capacity of 32 calls/s, whose latency grows with the number of open calls.
#   outstep bench examples/backend/share.yaml --workers 8 --slots 500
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
      concurrency: 32
      overload: share
      finish_abandoned: true
