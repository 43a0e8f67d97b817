# A social network of 20,000 users. Start `.venv/bin/python feed.py` first, which also writes the agents file.
seed: 42
steps: 200
world: {width: 400, height: 200} # users stand 2 apart, so they see only those that they follow
radius: 1
max_speed: 0
agents:
  file: feed-agents.jsonl
model:
  kind: http
  url: http://127.0.0.1:9000/step
