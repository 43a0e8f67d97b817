# A bus, a phone call, a broadcast and a market. Start `.venv/bin/python remote.py` first.
seed: 42
steps: 16
world: {width: 1000, height: 1000}
radius: 10
max_speed: 2
lookahead: 4
counter_names: [demand]
agents:
  file: remote-agents.jsonl
model:
  kind: http
  url: http://127.0.0.1:9000/step
