# The town of daily.yaml with walls, buses, messages, news, a market, and arrivals and departures.
# Start `.venv/bin/python city.py` first, which also writes the agents file.
seed: 42
steps: 288
world: {width: 63246, height: 63246}
radius: 1000
max_speed: 200
lookahead: 4
params: {lookahead: 4} # tells city.py how long a commuter must walk before the bus leaves
counter_names: [buyers]
agents:
  file: city-agents.jsonl
model:
  kind: http
  url: http://127.0.0.1:9000/step
