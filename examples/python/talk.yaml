# The day of daily.yaml, with conversations. Start `.venv/bin/python talk.py` first, which also writes the agents file.
seed: 42
steps: 576 # two for each tick of 5 minutes
world: {width: 63246, height: 63246}
radius: 1000
max_speed: 200
agents:
  file: daily-agents.jsonl
model:
  kind: http
  url: http://127.0.0.1:9000/step
