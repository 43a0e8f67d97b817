# Long memory, conversations and a shared object. Start `.venv/bin/python porting.py` first.
seed: 7
steps: 50
world: {width: 20, height: 20}
metric: chebyshev
radius: 4
max_speed: 1
agents:
  file: porting-agents.jsonl
model:
  kind: http
  url: http://127.0.0.1:9000/step
