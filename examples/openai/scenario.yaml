# Six villagers, played by any OpenAI-compatible server. See docs/guides/openai.md.
seed: 1
steps: 20
world: {width: 60, height: 40} # meters
radius: 6
max_speed: 4
max_neighbors: 8 # bounds the prompt's length
agents:
  file: agents.jsonl
model:
  kind: openai
  url: http://127.0.0.1:8000/v1
  budget: {tokens: 500000} # the run pauses here
  openai:
    model: my-model # the name that your server lists under /v1/models
    max_memories: 10
    max_idle_steps: 15 # a silent villager walks or waits without a call, until someone comes near or speaks
    # Servers cache prompt prefixes, so the text that changes least comes first.
    system_prompt: |
      You live in a village with a bakery at (10, 10), a well at (30, 20) and a pier at (55, 35).
      Only people within {{.World.Radius}} meters hear you. Speak in one short sentence, and be silent when alone.
      You are {{.Agent.ID}}, {{.Agent.Private.persona}}.
    prompt: |
      {{range .Memories -}}
      You remember from step {{.Step}}: {{.Text}}
      {{end}}
      It is step {{.Step}}. You are at ({{.Agent.X}}, {{.Agent.Y}})
      {{- with .Destination}}, walking to ({{.X}}, {{.Y}}){{end}}.
      {{- range .Neighbors}}
      {{.ID}} the {{.Public.job}} is at ({{.X}}, {{.Y}}){{with .Says}} and says {{json .}}{{end}}.
      {{- else}}
      Nobody is nearby.
      {{- end}}

      What do you do next?
