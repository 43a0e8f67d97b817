# One day of 2,000 agents that sleep, walk and talk. Most steps are idle and need no call.
# Start `.venv/bin/python daily.py` first, which also writes the agents file.
seed: 42
steps: 288 # of 5 minutes, from 6:00
world: {width: 63246, height: 63246} # centimeters
radius: 1000
max_speed: 200
agents:
  file: daily-agents.jsonl
model:
  kind: http
  url: http://127.0.0.1:9000/step
