# The festival on 12 GPUs with continuous batching. The model is a roofline estimate for an 8B model on an H200,
# and was not measured on a GPU.
#   outstep plan examples/backend/gpu.yaml --gpus 8,12,32
#   outstep bench examples/backend/gpu.yaml --steps 50 --workers 8 --slots 500 --time-scale 0.05
seed: 42
steps: 600
world: {width: 200000, height: 200000}
radius: 1000
max_speed: 200
agents:
  generate: {count: 20000}
model:
  kind: stub
  stub:
    venues: 1000
    gathering: {agents: 3000, radius: 4000, first_step: 240, steps: 120}
    backend:
      endpoints: 12
      gpu: {pool_tokens: 900000}
