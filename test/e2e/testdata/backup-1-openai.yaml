seed: 7
steps: 12
world: {width: 9, height: 9}
radius: 3
max_speed: 1
agents: {file: backup-openai.csv, columns: {private: [sick, age]}}
model:
  kind: openai
  url: http://model.invalid/v1
  budget: {calls: 20, prompt_tokens: 100000}
  openai:
    model: small
    max_memories: 4
    system_prompt: 'You are {{.Agent.ID}}.'
    prompt: |
      {{if .Agent.Private.sick}}sick{{end}} {{lt .Agent.Private.age "10"}} {{eq .Agent.Private.age 10}}
      {{range .Neighbors}}{{printf "%s: %q" .ID .Says}} {{json .Public}} {{and .Says (slice .Says 0 4)}} {{end}}
      {{range .Memories}}{{.Step}} {{.Text}} {{len .Text}} {{end}}
