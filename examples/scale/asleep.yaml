# 20,000 agents, 3,000 of them in the plaza, that call the model at step 1 and are idle from then on.
# With --set model.stub.sleep.wake=change, each idle step also needs the readiness rule and the wake test.
seed: 42
steps: 2000
world: {width: 200000, height: 200000} # centimeters: a 2 km square
radius: 1000
max_speed: 200
agents:
  generate: {count: 20000}
model:
  kind: stub
  stub:
    venues: 1000
    gathering: {agents: 3000, radius: 4000, first_step: 0, steps: 5000}
    sleep: {steps: 100000, wake: never}
    time_scale: 0
