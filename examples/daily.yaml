# The festival's town with a daily routine: agents sleep, walk, work and talk, and declare 89% of their steps idle.
# A step is 5 minutes, and step 0 is 6:00. Every third day, 3,000 agents fill the plaza from 17:00 to 23:00.
# Each agent's memory list grows to 200 KB.
seed: 42
steps: 5000
world: {width: 200000, height: 200000} # centimeters: a 2 km square
radius: 1000
max_speed: 200
agents:
  generate: {count: 20000}
model:
  kind: stub
  stub:
    venues: 1000
    gathering: {agents: 3000, radius: 4000, first_step: 132, steps: 72, period: 864}
    routine: {day_steps: 288, memory_bytes_per_step: 40}
