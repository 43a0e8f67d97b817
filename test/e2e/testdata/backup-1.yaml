seed: 7
steps: 12
world: {width: 20000, height: 20000}
radius: 3000
max_speed: 200
agents:
  generate: {count: 8}
model:
  kind: stub
  stub: {time_scale: 0.01}
