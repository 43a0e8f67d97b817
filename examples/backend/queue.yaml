# A server that runs 32 calls at once and queues the rest, abandoned calls included.
#   outstep bench examples/backend/queue.yaml --workers 8 --slots 500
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
      finish_abandoned: true
