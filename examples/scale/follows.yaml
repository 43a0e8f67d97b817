# 100,000 agents at the density of ../festival.yaml, with a call at every step and no latency. Each follows about ten
# others, with power laws for the numbers of both follows and followers, and all follow one that publishes at every step.
seed: 42
steps: 100
world: {width: 447214, height: 447214} # centimeters: a 4.5 km square
radius: 1000
max_speed: 200
agents:
  generate: {count: 100000}
model:
  kind: stub
  stub:
    venues: 5000
    city: {mean_follows: 10, news_period: 1}
    time_scale: 0
