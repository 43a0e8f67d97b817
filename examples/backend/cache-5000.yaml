# The festival on 20 endpoints that cache the prompts of 5,000 agents in all. A hit takes 0.35 of a miss.
#   outstep bench examples/backend/cache-5000.yaml --workers 50 --slots 20 --time-scale 0.1
seed: 42
steps: 600
world: {width: 200000, height: 200000}
radius: 1000
max_speed: 200
agents:
  generate: {count: 20000}
model:
  kind: stub
  stub:
    venues: 1000
    gathering: {agents: 3000, radius: 4000, first_step: 240, steps: 120}
    backend:
      endpoints: 20
      cache: {agents: 250, hit_latency_ratio: 0.35}
