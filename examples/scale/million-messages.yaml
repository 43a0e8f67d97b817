# million.yaml with the messages and the total of ../city.yaml.
seed: 42
steps: 30
world: {width: 1414214, height: 1414214} # centimeters: a 14 km square
radius: 1000
max_speed: 200
lookahead: 4
counter_names: [outings]
agents:
  generate: {count: 1000000}
model:
  kind: stub
  stub:
    venues: 50000
    gathering: {agents: 3000, radius: 4000, first_step: 0, steps: 5000}
    city: {message_share: 0.05, total: true}
    time_scale: 0
