# 200 villagers whose logic is village.py. Start `.venv/bin/python village.py` first.
seed: 7
steps: 200
world: {width: 130, height: 90} # tiles
metric: chebyshev # a diagonal move counts as one tile
radius: 3
max_speed: 1
agents:
  file: village-agents.jsonl
model:
  kind: http
  url: http://127.0.0.1:9000/step
  version: "1" # change it with your code, so that a run cannot mix two versions by accident
