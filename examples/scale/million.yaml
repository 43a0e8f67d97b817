# 1,000,000 agents at the density of ../festival.yaml, with a call at every step and no latency.
# 3,000 of them fill the plaza throughout.
seed: 42
steps: 30
world: {width: 1414214, height: 1414214} # centimeters: a 14 km square
radius: 1000
max_speed: 200
agents:
  generate: {count: 1000000}
model:
  kind: stub
  stub:
    venues: 50000
    gathering: {agents: 3000, radius: 4000, first_step: 0, steps: 5000}
    time_scale: 0
