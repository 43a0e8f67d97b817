# 36 taverns with a whole scene in each step. Start `.venv/bin/python scenes.py` first, which also writes the agents file.
seed: 42
steps: 24
world: {width: 6, height: 6}
radius: 1
max_speed: 0
agents:
  file: scenes-agents.jsonl
model:
  kind: http
  url: http://127.0.0.1:9000/step
