# One day of ../daily.yaml with a tenth of its agents, area, venues and plaza.
seed: 42
steps: 288
world: {width: 63246, height: 63246} # centimeters
radius: 1000
max_speed: 200
agents:
  generate: {count: 2000}
model:
  kind: stub
  stub:
    venues: 100
    gathering: {agents: 300, radius: 1265, first_step: 132, steps: 72, period: 864}
    routine: {day_steps: 288, memory_bytes_per_step: 40}
