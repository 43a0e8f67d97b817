# The town of BenchmarkLlama, which supplies the agents, the step count and the URL.
seed: 1
world: {width: 80, height: 40} # meters
radius: 6
max_speed: 1
max_neighbors: 4
model:
  kind: openai
  openai:
    model: smollm2
    system_prompt: You are {{.Agent.ID}}. {{.Agent.Private.persona}} Speak in one short sentence.
    prompt: |
      It is step {{.Step}}. You are at ({{.Agent.X}}, {{.Agent.Y}}).
      {{range .Neighbors}}{{.ID}} {{with .Says}}says {{json .}}{{else}}is here{{end}}.
      {{end}}What do you do next?
    # Under a JSON schema, this model writes 60 tokens or more. A grammar without white space
    # keeps a reply near AI Metropolis's mean of 22 tokens.
    structured_output: false
    extra_body:
      grammar: |
        root ::= "{\"say\":\"" [A-Za-z ,.?]{1,32} "\",\"destination\":{\"x\":" [1-7]? [0-9] ",\"y\":" [1-3]? [0-9] "}}"
