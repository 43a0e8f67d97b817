# The town of BenchmarkLlama, which supplies the agents, the step count and the URL.
seed: 1
world: {width: 16, height: 16} # meters
radius: 6
max_speed: 1
max_neighbors: 4
model:
  kind: openai
  openai:
    model: smollm2
    system_prompt: You are {{.Agent.ID}}. {{.Agent.Private.persona}} Speak in one short sentence.
    prompt: |
      {{range .Memories}}You remember from step {{.Step}}: {{.Text}}
      {{end}}It is step {{.Step}}. You are at ({{.Agent.X}}, {{.Agent.Y}}).
      {{range .Neighbors}}{{.ID}} {{with .Says}}says {{json .}}{{else}}is here{{end}}.
      {{end}}What do you do next?
    # Under a JSON schema, this small model can write until it reaches max_tokens. The grammar
    # bounds both texts, and makes every step add a memory.
    structured_output: false
    extra_body:
      grammar: |
        root ::= "{\"say\":" text ",\"destination\":{\"x\":" number ",\"y\":" number "},\"remember\":" text "}"
        text ::= "\"" [A-Za-z] [A-Za-z ,.?]{0,47} "\""
        number ::= [0-9] | "1" [0-5]
