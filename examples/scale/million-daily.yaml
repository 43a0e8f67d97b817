# One day of ../daily.yaml with 1,000,000 agents at the same density, records of 300 B and no latency.
seed: 42
steps: 288
world: {width: 1414214, height: 1414214} # centimeters: a 14 km square
radius: 1000
max_speed: 200
agents:
  generate: {count: 1000000}
model:
  kind: stub
  stub:
    venues: 50000
    gathering: {agents: 3000, radius: 4000, first_step: 132, steps: 72, period: 864}
    routine: {day_steps: 288}
    time_scale: 0
