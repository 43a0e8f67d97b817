# A server whose capacity of 128 calls/s halves after 90 s, and doubles 90 s later.
#   outstep bench examples/backend/capacity-change.yaml --workers 8 --slots 500
seed: 42
steps: 7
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
      finish_abandoned: true
      changes:
        - {at_seconds: 90, capacity_factor: 0.5}
        - {at_seconds: 180, capacity_factor: 1}
