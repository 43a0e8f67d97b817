# daily.yaml with walls, buses, phones, news, a total that agents react to, and agents who arrive or leave.
# It is valid with any lookahead.
seed: 42
steps: 5000
world: {width: 200000, height: 200000} # centimeters: a 2 km square
radius: 1000
max_speed: 200
lookahead: 4
counter_names: [outings]
agents:
  generate: {count: 20000}
model:
  kind: stub
  stub:
    venues: 1000
    gathering: {agents: 3000, radius: 4000, first_step: 132, steps: 72, period: 864}
    routine: {day_steps: 288, memory_bytes_per_step: 40}
    city:
      rooms: true # houses and venues
      commuter_share: 0.03
      commuter_speed_factor: 50
      message_share: 0.05 # of the calls, to Zipf-distributed recipients
      news_period: 48 # everyone follows the news agent
      total: true # the more agents go out, the more stay at home
      transients: 500 # half arrive, half leave
      transient_steps: 5000
