# The town of BenchmarkLlama, which supplies the agents and the URL.
seed: 1
steps: 8
world: {width: 80, height: 40} # meters
radius: 6
max_speed: 1
max_neighbors: 4
model:
  kind: openai
  openai:
    model: smollm2
    max_memories: 2
    system_prompt: You are {{.Agent.ID}}. {{.Agent.Private.persona}} Speak in one short sentence.
    prompt: |
      {{range .Memories}}You remember: {{.Text}}
      {{end}}It is step {{.Step}}. You are at ({{.Agent.X}}, {{.Agent.Y}}).
      {{range .Neighbors}}{{.ID}} {{with .Says}}says {{json .}}{{else}}is here{{end}}.
      {{end}}What do you do next?
    # The adapter's schema with bounded strings, which a model this small often fails to end.
    extra_body:
      response_format:
        type: json_schema
        json_schema:
          name: action
          schema:
            type: object
            properties:
              say: {type: string, maxLength: 40}
              destination:
                type: object
                properties:
                  x: {type: integer, minimum: 0, maximum: 79}
                  "y": {type: integer, minimum: 0, maximum: 39}
                required: [x, "y"]
                additionalProperties: false
              remember: {type: string, maxLength: 30}
            required: [say, destination, remember]
            additionalProperties: false
