# A service that allows 4 calls/s, and asks for a pause of 10 s after each rejection.
#   outstep bench examples/backend/retry-after.yaml --workers 1 --slots 8
seed: 42
steps: 1
world: {width: 63000, height: 63000}
radius: 1000
max_speed: 200
agents:
  generate: {count: 2000}
model:
  kind: stub
  stub:
    venues: 100
    backend:
      limits: {calls_per_second: 4, burst: 40, retry_after_seconds: 10}
