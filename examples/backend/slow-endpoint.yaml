# One of four endpoints is 5 times slower than the others.
#   outstep bench examples/backend/slow-endpoint.yaml --workers 60 --slots 1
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
      endpoints: 4
      changes:
        - {endpoint: 4, slowdown: 5}
