# About 100,000 agents, a quarter of whom are replaced in each step, so that the run has about 1,000,000 ids.
seed: 42
steps: 36
world: {width: 447214, height: 447214} # the density of town.yaml
radius: 1000
max_speed: 200
max_agents: 2000000
agents:
  generate: {count: 100000}
model:
  kind: stub
  stub:
    venues: 5000
    population: {birth_share: 0.25, removal_share: 0.25}
