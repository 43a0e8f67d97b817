# One of four endpoints accepts calls and never answers.
#   outstep bench examples/backend/hung-endpoint.yaml --workers 60 --slots 1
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
        - {endpoint: 4, hang: true}
