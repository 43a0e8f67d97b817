openapi: 3.1.0
info:
  title: outstep HTTP API
  version: "1"
  description: Any server answers for the whole cluster. See http-api.md for guarantees and limits.
security: [{}, {bearer: []}]

paths:
  /v1/runs:
    get:
      summary: List the runs in id order
      parameters:
        - {name: group, in: query, description: Only the runs of this group, schema: {type: string}}
        - {name: label, in: query, description: "Only the runs with this label, as KEY=VALUE; if repeated, with all of them", schema: {type: array, items: {type: string}}}
      responses:
        "200":
          description: The status of every run
          content:
            application/json:
              schema: {$ref: "#/components/schemas/RunList"}
        default: &error {$ref: "#/components/responses/Error"}
  /v1/runs/{run}:
    parameters: [&run {$ref: "#/components/parameters/run"}]
    get:
      summary: Get the status of a run
      parameters: [&uid {$ref: "#/components/parameters/uid"}]
      responses:
        "200":
          description: The status
          content:
            application/json:
              schema: {$ref: "#/components/schemas/RunStatus"}
        default: *error
    put:
      summary: Create a run, or update the settings of an existing one
      description: If the Prefer header is "processing", the server may send status 102 every second until it answers.
      parameters:
        - {name: allow_model_change, in: query, description: "With a JSON body, as the flag of outstep submit", schema: {type: boolean}}
        - {name: new, in: query, description: "With a JSON body, refuse an id that exists", schema: {type: boolean}}
      requestBody:
        required: true
        description: >-
          In JSON, a scenario of at most 256 MiB that names no file and is no fork. Otherwise SubmitRequest messages of
          proto/outstep/v1/coordinator.proto, each of at most 4 MiB and preceded by its length as a varint.
        content: {application/json: {schema: {type: object}}, application/octet-stream: {}}
      responses:
        "200":
          description: The run is saved. A JSON body gets the run's status.
          content:
            application/json:
              schema: {oneOf: [{$ref: "#/components/schemas/RunStatus"}, {$ref: "#/components/schemas/Submission"}]}
        default: *error
  /v1/runs/{run}/control-version:
    get:
      summary: Get the version on which a control request can be conditional, even if no run has this id
      parameters: [*run]
      responses:
        "200":
          description: The version, which changes with each control request and each failover
          content:
            application/json:
              schema: {type: object, properties: {control_version: {type: string}}}
        default: *error
  /v1/runs/{run}/deletion:
    get:
      summary: Check whether the cluster keeps a deleted run with this id until the archive is done with it
      parameters: [*run]
      responses:
        "200":
          description: problem, unless empty, is why that may last
          content:
            application/json:
              schema: {type: object, properties: {is_pending: {type: boolean}, problem: {type: string}}}
        default: *error
  /v1/runs/{run}/pause:
    post:
      summary: Start no more calls
      parameters:
        - *run
        - *uid
        - &control_version {$ref: "#/components/parameters/control_version"}
        - &request_id {$ref: "#/components/parameters/request_id"}
        - name: at_step
          in: query
          description: Pause once every agent is at this step, and let none pass it. "none" withdraws that.
          schema: {type: string}
      responses: &empty
        "200":
          description: An empty object
          content:
            application/json:
              schema: {type: object}
        default: *error
  /v1/runs/{run}/resume:
    post:
      summary: Continue a paused run
      parameters:
        - *run
        - *uid
        - *control_version
        - *request_id
        - {name: allow_model_change, in: query, description: As --allow-model-change, schema: {type: boolean}}
      responses: *empty
  /v1/runs/{run}/cancel:
    post: {summary: End a run and keep its records, parameters: [*run, *uid, *control_version, *request_id], responses: *empty}
  /v1/runs/{run}/delete:
    post:
      summary: Remove a run and its records
      parameters:
        - *run
        - *uid
        - *control_version
        - *request_id
        - {name: purge, in: query, description: Also remove it from the archive., schema: {type: boolean, default: false}}
      responses: *empty
  /v1/runs/{run}/rewind:
    post:
      summary: Return an inconsistent run to a step on which its shards agree
      description: The run stays paused. If the Prefer header is "processing", the server sends status 102 every second until it answers.
      parameters:
        - *run
        - *uid
        - *control_version
        - *request_id
        - name: dry_run
          in: query
          required: true
          description: With true, nothing is changed.
          schema: {type: boolean}
      responses:
        "200":
          description: What was discarded, or with dry_run would be
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Rewind"}
        default: *error
  /v1/runs/{run}/backup:
    get:
      summary: Get a consistent copy of a run
      parameters: [*run, *uid]
      responses:
        "200":
          description: A file as described in docs/internals/storage-format.md
          content: {application/octet-stream: {}}
        default: *error
    put:
      summary: Create a run from a backup of a run with the same id
      description: If the Prefer header is "processing", the server sends status 102 every second until it answers.
      parameters:
        - *run
        - *control_version
        - *request_id
        - name: restore_id
          in: query
          description: A random unsigned 64-bit number. A repeated request with the same one succeeds although the run exists.
          schema: {type: integer}
      requestBody: {required: true, content: {application/octet-stream: {}}}
      responses:
        "200":
          description: The run is saved
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Submission"}
        default: *error
  /v1/runs/{run}/reruns/reserve:
    post:
      summary: Withhold a part of the run's budgets for verify --rerun
      parameters: [*run, *uid]
      requestBody: {required: true, description: ReserveRerunRequest of proto/outstep/v1/coordinator.proto, content: {application/octet-stream: {}}}
      responses:
        "200": {description: Reservation of proto/outstep/v1/run.proto, content: {application/octet-stream: {}}}
        default: *error
  /v1/runs/{run}/reruns/settle:
    post:
      summary: Replace a reservation with what was spent
      parameters: [*run, *uid]
      requestBody: {required: true, description: SettleRerunRequest of proto/outstep/v1/coordinator.proto, content: {application/octet-stream: {}}}
      responses:
        "200": {description: An empty body}
        default: *error
  /v1/runs/{run}/spec:
    get:
      summary: Get the settings of a run
      parameters: [*run, *uid]
      responses:
        "200":
          description: RunSpec of proto/outstep/v1/run.proto, in the Protocol Buffers JSON mapping with the original field names
          content:
            application/json:
              schema: {type: object}
        default: *error
  /v1/runs/{run}/agents:
    get:
      summary: List the agent ids in id order
      parameters: [*run, *uid, {name: step, in: query, schema: {type: integer}}, {name: inherited, in: query, schema: {type: boolean}}]
      responses:
        "200":
          description: The ids
          content:
            application/json:
              schema: {$ref: "#/components/schemas/AgentList"}
        default: *error
  /v1/runs/{run}/agents/{id}/steps/{t}:
    get:
      summary: Get one record
      parameters:
        - *run
        - &id {$ref: "#/components/parameters/id"}
        - &t {$ref: "#/components/parameters/t"}
        - &wait {$ref: "#/components/parameters/wait"}
        - &by {$ref: "#/components/parameters/by"}
        - *uid
      responses:
        "200":
          description: The record
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Record"}
        default: *error
  /v1/runs/{run}/agents/{id}/blockers:
    get:
      summary: Get the chain of steps for which an agent waits
      parameters: [*run, *id, *by, *uid]
      responses:
        "200":
          description: The chain, which begins with the agent. Each entry waits for the next.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Explanation"}
        default: *error
  /v1/runs/{run}/agents/{id}/outputs:
    get:
      summary: List one agent's saved outputs and idle steps in an inclusive range of at most 1,000 steps
      parameters:
        - *run
        - *id
        - {name: first_step, in: query, required: true, schema: {type: integer}}
        - {name: last_step, in: query, required: true, schema: {type: integer}}
        - *by
        - *uid
      responses:
        "200":
          description: Consecutive steps from first_step on, as far as the agent has saved them
          content:
            application/json:
              schema: {$ref: "#/components/schemas/OutputList"}
        default: *error
  /v1/runs/{run}/agents/{id}/inbox/{t}:
    get:
      summary: Get the messages that a call for this step receives
      parameters: [*run, *id, *t, *by, *uid]
      responses:
        "200":
          description: Up to 1,000 messages, in the order of the request's inbox
          content:
            application/json:
              schema:
                type: object
                properties:
                  messages:
                    type: array
                    items: &message
                      type: object
                      properties:
                        to: {type: string}
                        from: {type: string}
                        step: {type: integer, description: The step that sent it}
                        body_json: {type: string, description: The exact JSON text of the body}
        default: *error
  /v1/runs/{run}/undelivered/{t}:
    get:
      summary: List the messages that were sent by this step, and that no call up to it has received
      parameters: [*run, *t, *uid]
      responses:
        "200":
          description: One message a line, by recipient and then in the order of an inbox
          content:
            application/x-ndjson:
              schema: *message
        default: *error
  /v1/runs/{run}/inputs:
    get:
      summary: List the run's inputs in the order of acceptance
      parameters:
        - *run
        - {name: first_index, in: query, schema: {type: integer, default: 0}}
        - *uid
      responses:
        "200":
          description: One input a line. The list is a prefix of every later one.
          content:
            application/x-ndjson:
              schema: &input
                type: object
                properties:
                  agent: {type: [string, "null"], description: Null or absent for all agents}
                  step: {type: integer, description: "The step from which it is due; by default the lowest open one"}
                  body: {description: "Any JSON value of up to 4 KiB; by default null"}
        default: *error
    post:
      summary: Send an input to a running or paused run
      parameters: [*run, *request_id, *uid]
      requestBody: {required: true, content: {application/json: {schema: *input}}}
      responses:
        "200":
          description: The input is saved. A repeated request_id gets the same reply for the life of the run.
          content:
            application/json:
              schema: {type: object, properties: {step: {type: integer}}}
        default: *error
  /v1/runs/{run}/totals:
    get:
      summary: Sum the counters of all agents at each step of an inclusive range of at most 1,000 steps
      parameters:
        - *run
        - {name: first_step, in: query, required: true, schema: {type: integer}}
        - {name: last_step, in: query, required: true, schema: {type: integer}}
        - *uid
      responses:
        "200":
          description: One object for each step. A fork also has the totals of the 63 steps before its first, and answers 404 for earlier ones.
          content:
            application/json:
              schema:
                type: object
                properties:
                  totals: {type: array, items: {type: object, additionalProperties: {type: integer}}}
        default: *error
  /v1/runs/{run}/snapshots/{t}:
    get:
      summary: Get every agent's record at one step
      parameters:
        - *run
        - *t
        - *wait
        - &fields {name: fields, in: query, description: "Comma-separated names, as in outstep export", schema: {type: string}}
        - &box {name: box, in: query, description: "Only the records within x0,y0,x1,y1, inclusive", schema: {type: string}}
        - *uid
      responses:
        "200":
          description: One record a line, in id order
          content:
            application/x-ndjson:
              schema: {$ref: "#/components/schemas/Record"}
        default: *error
  /v1/runs/{run}/stream:
    get:
      summary: Follow a run as server-sent events
      parameters:
        - *run
        - {name: first_step, in: query, description: The default is the run's first step., schema: {type: integer}}
        - {name: Last-Event-ID, in: header, description: "Continue after this step, whatever first_step is. A request with the headers of an EventSource (Accept: text/event-stream and Cache-Control: no-cache) is given ids of the form STEP@CHECKPOINT for it.", schema: {type: string}}
        - *fields
        - *box
        - {name: agent, in: query, description: Send this agent's records as soon as each is saved., schema: {type: string}}
        - name: checkpoint
          in: query
          description: Even if empty, it gives each event the field "checkpoint". Send the latest one, to get 409 if a rollback has replaced steps since.
          schema: {type: string}
        - {name: rewind_id, in: query, description: Answer 409 unless the status has this rewind_id., schema: {type: string}}
        - *uid
      responses:
        "200":
          description: An event for each step, with the step as its id and an array of records as its data. The event "end" follows the last.
          content: {text/event-stream: {}}
        "204": {description: The run has ended before that step}
        default: *error
  /v1/runs/{run}/records:
    get:
      summary: Get the records of an inclusive range of steps in binary
      parameters:
        - *run
        - {name: first_step, in: query, required: true, schema: {type: integer}}
        - {name: last_step, in: query, required: true, schema: {type: integer}}
        - *wait
        - *uid
      responses:
        "200":
          description: Records as encoded in internal/world/record.go, each preceded by its length as a varint, by step and then id order
          content: {application/octet-stream: {}}
        default: *error
  /v1/runs/{run}/scan:
    post:
      summary: Get selected records as they are stored, after a first step with whole values
      parameters: [*run, *uid]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/ScanRequest"}}}}
      responses:
        "200":
          description: Frames as in /records, with spans and deltas, and then an empty frame. Compressed if Accept-Encoding lists zstd
          headers: {Outstep-History: {description: Changes when the run is rewound or a restore of its disks may have replaced selected steps. If some are unsaved it also changes at an election. A value of 16 digits equals any that begins with them., schema: {type: string}}}
          content: {application/octet-stream: {}}
        default: *error
  /v1/runs/{run}/map:
    get:
      summary: Get every agent's position
      parameters:
        - *run
        - name: step
          in: query
          description: Without it, an active run returns each agent's latest saved position, which mixes steps, and an ended run those at min_step.
          schema: {type: integer}
        - name: allow_unsaved
          in: query
          description: Accepts a step above min_step. An agent that has not saved it has the clock -1.
          schema: {type: boolean}
        - *uid
      responses:
        "200":
          description: The positions and their steps, in id order
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Map"}
        default: *error
  /v1/cluster:
    get:
      summary: Describe the servers, shards and workers
      responses:
        "200":
          description: This server's view of the cluster
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Cluster"}
        default: *error
  /v1/cluster/workers:
    get:
      summary: List the connected workers, whose counts begin again when they reconnect
      responses:
        "200":
          description: The workers, ordered by name
          content:
            application/json:
              schema: {$ref: "#/components/schemas/WorkerList"}
        default: *error
  /v1/cluster/health:
    get:
      summary: Get the redundancy of each shard and the state of each server
      responses:
        "200":
          description: This server's view, whatever the status
          content:
            application/json:
              schema: {$ref: "#/components/schemas/ClusterHealth"}
        default: *error
  /v1/cluster/servers:
    get:
      summary: List the addresses of the servers, without contacting any
      parameters:
        - {name: wait, in: query, description: "How long to wait for a map_version other than known_version, such as 5s", schema: {type: string}}
        - {name: known_version, in: query, schema: {type: integer, default: 0}}
      responses:
        "200":
          description: This server's copy of the cluster map
          content:
            application/json:
              schema: {$ref: "#/components/schemas/ServerList"}
        default: *error
  /v1/cluster/membership:
    post:
      summary: Add or decommission servers, or change the replica count
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/MembershipChange"}}}}
      responses:
        "200":
          description: The change is saved. Replicas move afterwards
          content:
            application/json:
              schema: {$ref: "#/components/schemas/MembershipResult"}
        default: *error
  /v1/cluster/init:
    post:
      summary: Create a cluster from empty servers, unless this server has one
      responses:
        "200":
          description: The new or existing cluster
          content:
            application/json:
              schema: {$ref: "#/components/schemas/InitResult"}
        default: *error
  /v1/cluster/recover:
    post:
      summary: Continue each shard without a majority from its greatest surviving log, and remove the lost servers
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/RecoveryRequest"}}}}
      responses:
        "200":
          description: The shards that have lost their majority
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Recovery"}
        default: *error
  /v1/cluster/scrub:
    post:
      summary: Check all stored data for corruption
      description: >-
        The first request with an id starts a pass, and repeating it returns the progress.
        If it is not repeated for 10 s, the pass continues at the background rate.
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/ScrubRequest"}}}}
      responses:
        "200":
          description: The progress of the pass
          content:
            application/json:
              schema: {$ref: "#/components/schemas/ScrubProgress"}
        default: *error
  /v1/groups:
    get:
      summary: List the groups of runs with their spending
      responses:
        "200": {description: In order of name, content: {application/json: {schema: {$ref: "#/components/schemas/GroupList"}}}}
        default: *error
  /v1/groups/{group}:
    put:
      summary: Change the weight or the budgets of a group
      parameters: [{name: group, in: path, required: true, schema: {type: string}}]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/GroupChange"}}}}
      responses: *empty
  /v1/tokens:
    get:
      summary: List the access tokens that are not revoked
      responses:
        "200": {description: The oldest first, content: {application/json: {schema: {$ref: "#/components/schemas/TokenList"}}}}
        default: *error
    post:
      summary: Create an access token
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/TokenRequest"}}}}
      responses:
        "200": {description: The token, content: {application/json: {schema: {$ref: "#/components/schemas/Token"}}}}
        default: *error
  /v1/tokens/{token_id}/revoke:
    post:
      summary: End a token's access within 5 s
      parameters: [{name: token_id, in: path, required: true, schema: {type: string}}]
      responses: *empty
  /healthz:
    get: {summary: Check that the process is alive, security: [], responses: *empty}
  /readyz:
    get: {summary: "Check that every local replica is caught up, voting and in a quorum", security: [], responses: *empty}
  /metrics:
    get:
      summary: Get the metrics of this server and of the runs
      parameters:
        - {name: runs, in: query, schema: {type: boolean, default: true}}
      responses:
        "200": {description: Prometheus text, content: {text/plain: {}}}
        default: *error
  /debug/pprof/profile:
    get:
      summary: Record a CPU profile
      responses: &profile
        "200": {description: As served by Go's net/http/pprof}
        default: *error
  /debug/pprof/trace:
    get: {summary: Record an execution trace, responses: *profile}
  /debug/pprof/{name}:
    get:
      summary: Get a runtime profile, such as heap or goroutine
      parameters: [{name: name, in: path, required: true, schema: {type: string}}]
      responses: *profile

components:
  securitySchemes:
    bearer: {type: http, scheme: bearer, description: Required if the cluster has a token.}
  parameters:
    run: {name: run, in: path, required: true, schema: {type: string, pattern: "^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$"}}
    id: {name: id, in: path, required: true, description: The percent-encoded agent id., schema: {type: string}}
    t: {name: t, in: path, required: true, description: The step., schema: {type: integer}}
    uid: {name: uid, in: query, description: Answer 404 unless the run has this uid., schema: {type: string}}
    control_version: {name: control_version, in: query, description: Answer 409 unless this is the current control version., schema: {type: string}}
    request_id: {name: request_id, in: query, description: A random unsigned 64-bit number. Requests with the same one take effect once., schema: {type: string}}
    by: {name: by, in: query, description: Read id as the agent's index in id order., schema: {enum: [index]}}
    wait: {name: wait, in: query, description: "How long to wait for the step to be saved, from 0s to 1h.", schema: {type: string, default: 0s}}
  responses:
    Error:
      description: A refusal
      content:
        application/json:
          schema: {$ref: "#/components/schemas/ErrorResponse"}
  schemas:
    ErrorResponse:
      type: object
      properties:
        error: {$ref: "#/components/schemas/Error"}
    Error:
      type: object
      properties:
        code:
          type: string
          enum: [invalid_argument, unauthenticated, forbidden, not_found, method_not_allowed, not_saved_yet, invalid_state, version_conflict, unavailable]
        message: {type: string}
    Record:
      type: object
      properties:
        id: {type: string}
        step: {type: integer}
        x: {type: integer}
        "y": {type: integer}
        public: {}
        private: {}
        output: {}
        room: {type: string}
        follows: {type: array, items: {type: string}}
        counters: {type: object, additionalProperties: {type: integer}}
        send: {type: array, items: {type: object, properties: {to: {type: string}, body: {}}}}
        parent: {type: string, description: In a child's first record}
        removed: {type: boolean}
        error: {type: string, description: Why the step was skipped}
    RunList:
      type: object
      properties:
        runs: {type: array, items: {$ref: "#/components/schemas/RunStatus"}}
    RunStatus:
      type: object
      properties:
        id: {type: string}
        uid: {type: string}
        state: &state {type: string, enum: [running, paused, completed, canceled]}
        reason: {type: string}
        last_error: {type: string}
        steps: {type: integer}
        agent_count: {type: integer}
        max_agents: {type: integer}
        living_count: {type: integer, description: Only with max_agents}
        min_step: {type: integer}
        max_step: {type: integer}
        saved_steps: {type: integer}
        idle_steps: {type: integer, description: The part of saved_steps that is idle}
        reused_steps: {type: integer, description: The part of saved_steps that a fork took from its origin}
        skipped_steps: {type: integer, description: The part of saved_steps that has an error in place of a response}
        input_count: {type: integer, description: The length of the run's list of inputs; absent if that is 0}
        time_fraction: {type: number, description: The estimated share of the run's time that the saved steps have taken}
        stalled_seconds: {type: number}
        usage: {type: object, additionalProperties: {type: number}}
        archived_step: {type: [integer, "null"], description: "The archive can restore every step up to this one"}
        usage_incomplete: {type: boolean, description: "An earlier release limited the run to 256 usage names, which it has reached. An export has all usage."}
        first_step: {type: integer}
        pause_step: {type: integer, description: "The step at which every agent stops, or 0"}
        width: {type: integer}
        height: {type: integer}
        max_skew: {type: integer, description: The lowest of the scenario's max_skew and lookahead and message_delay}
        rejected_response: {type: string}
        agents_digest: {type: string, description: The hexadecimal SHA-256 of the submitted initial states and carried messages}
        labels: {type: object, additionalProperties: {type: string}}
        group: {type: string}
        priority: {type: integer}
        rewind_id: {type: string, description: Changes with each rewind and cluster recovery}
        budget: {type: object, additionalProperties: {type: number}, description: The current model.budget}
        rerun_usage: {type: object, additionalProperties: {type: number}, description: What verify --rerun has spent or reserved of each budget}
        service_versions: {type: array, items: {type: string}, description: The values of Outstep-Service-Version that the run saves now}
        changed_settings: {type: array, items: {type: string}, description: "As in Submission, and only from a PUT that has changed any"}
        kept_param_steps: {type: array, items: {type: integer}, description: "As in Submission, and only from a PUT that has kept any"}
        model_changes: {type: array, items: {$ref: "#/components/schemas/ModelChange"}}
        activity: {oneOf: [{$ref: "#/components/schemas/Activity"}, {type: "null"}]}
    ModelChange:
      type: object
      properties:
        min_step: {type: integer}
        max_step: {type: integer}
        description: {type: string}
        kind: {type: string, enum: [settings, service_version, copied_version, urls, served_model]}
    Activity:
      type: object
      properties:
        worker_count: {type: integer}
        slot_count: {type: integer}
        busy_slot_count: {type: integer}
        bottleneck:
          description: What held the run back for most of the last seconds. Empty unless the run is running.
          type: string
          enum: ["", slots, backend, limit, dependencies, outstep]
        running_call_count: {type: integer}
        ready_step_count: {type: integer}
        blocking_steps: &steps {type: array, items: {$ref: "#/components/schemas/StepStatus"}}
        started_call_count: {type: integer}
        hedge_count: {type: integer}
        hedge_win_count: {type: integer}
        prediction_count: {type: integer}
        prediction_hit_count: {type: integer}
        draining_worker_count: {type: integer}
        mean_call_seconds: {type: number, description: "The mean latency of the successful calls, or 0 before the first."}
        cache_warning: {type: string, description: Empty unless the cached share of the prompt tokens has collapsed.}
        current_failure: {oneOf: [{$ref: "#/components/schemas/Failure"}, {type: "null"}]}
    Failure:
      description: The latest failure whose step is not saved yet. A problem of the whole run has only a message.
      type: object
      properties:
        message: {type: string}
        agent_id: {type: string}
        step: {type: integer}
        age_seconds: {type: number, description: The time since the failure}
    StepStatus:
      type: object
      properties:
        agent_id: {type: string}
        step: {type: integer}
        phase: {type: string, enum: [blocked, throttled, ready, running, saving, backoff, paused, completed, unknown]}
        worker: {type: string}
        age_seconds: {type: number, description: "The time since the step's first attempt began, or 0"}
        failure_count: {type: integer}
        cause: {type: string, enum: ["", nearby, followed, traveler, max_skew, lookahead, message_delay, min_step_duration]}
        retry_delay_seconds: {type: number, description: "The remaining time of the phase backoff, or 0"}
    Submission:
      type: object
      properties:
        id: {type: string}
        uid: {type: string}
        state: *state
        created: {type: boolean}
        relaxed_limits: {type: array, items: {type: string}, description: Each limit that the submission raised or removed}
        changed_settings: {type: array, items: {type: string}, description: Each setting that it changed}
        kept_param_steps: {type: array, items: {type: integer}, description: The entries of param_changes that the run keeps although the submission lacks them}
    Rewind:
      type: object
      properties:
        inconsistency: {type: string, description: "Why the shards disagree. If empty, nothing is changed."}
        step: {type: integer, description: The step to which every agent returns.}
        discarded_steps: {type: integer}
    ScanRequest:
      type: object
      properties:
        first_step: {type: integer}
        last_step: {type: integer, description: Inclusive}
        agents:
          description: Ascending ranges [first, end) of indexes in id order. The default is all agents
          type: array
          items: {type: array, items: {type: integer}, minItems: 2, maxItems: 2}
        omit:
          type: object
          properties:
            public: {type: boolean}
            private: {type: boolean}
            output: {type: boolean}
            costs: {type: boolean, description: "The input digest, the latency and the usage"}
        allow_unsaved: {type: boolean, description: Skip unsaved steps instead of answering 409}
        shards: {type: array, items: {type: integer}, description: Ascending. The default is all shards}
        resume_step: {type: integer, description: "With resume_agent, the key before which records are skipped"}
        resume_agent: {type: integer}
    AgentList:
      type: object
      properties:
        ids: {type: array, items: {type: string}}
    Explanation:
      type: object
      properties:
        chain: *steps
    OutputList:
      type: object
      properties:
        outputs: {type: array, items: {$ref: "#/components/schemas/OutputEntry"}}
    OutputEntry:
      description: A call, the initial state, or up to 32 idle steps
      type: object
      properties:
        first_step: {type: integer}
        last_step: {type: integer, description: Inclusive}
        idle: {type: boolean}
        preview: {type: string, description: Up to 1 KiB of the output's JSON text}
        truncated: {type: boolean}
    Map:
      type: object
      properties:
        x: &integers {type: array, items: {type: integer}}
        "y": *integers
        clocks: *integers
        rooms:
          type: object
          additionalProperties: {type: string}
          description: By agent index, for the agents in a room.
    Cluster:
      type: object
      properties:
        dashboard_open: {type: boolean, description: A dashboard has polled this server within 5 s}
        nodes: {type: array, items: {$ref: "#/components/schemas/Node"}}
        shards: {type: array, items: {$ref: "#/components/schemas/Shard"}}
        worker_count: {type: integer}
        slot_count: {type: integer}
        busy_slot_count: {type: integer}
    WorkerList:
      type: object
      properties:
        workers: {type: array, items: {$ref: "#/components/schemas/Worker"}}
    Worker:
      type: object
      properties:
        name: {type: string}
        release: {type: string}
        draining: {type: boolean}
        slot_count: {type: integer}
        busy_slot_count: {type: integer}
        success_count: {type: integer}
        failure_count: {type: integer, description: "Excludes rejections, canceled calls and context probes"}
        rejection_count: {type: integer}
        mean_latency_seconds: {type: number, description: Of about the latest 64 successful calls}
        last_error: {type: string}
    Node:
      type: object
      properties:
        id: {type: integer}
        address: {type: string}
        reachable: {type: boolean}
        ready: {type: boolean}
        free_disk_bytes: {type: integer}
        total_disk_bytes: {type: integer}
    Shard:
      type: object
      properties:
        id: {type: integer}
        leader: {type: integer}
        voters: *integers
        replicas: *integers
    ClusterHealth:
      type: object
      properties:
        status: {type: string, enum: [healthy, degraded, unavailable]}
        problems: {type: array, items: {type: string}, description: Empty exactly if the cluster is healthy}
        tolerated_failures: {type: integer, description: The minimum over the shards}
        server_id: &answering {type: integer, description: The server that answered}
        map_version: {type: integer}
        replica_count: {type: integer}
        healing_delay_seconds: {type: number, description: 0 means never}
        archive_age_seconds: {type: number, description: "The age of the oldest saved step that the archive may lack; 0 without one"}
        servers: {type: array, items: {$ref: "#/components/schemas/ServerHealth"}}
        shards: {type: array, items: {$ref: "#/components/schemas/ShardHealth"}}
    ServerHealth:
      type: object
      properties:
        id: {type: integer}
        address: {type: string}
        zone: {type: string}
        state: {type: string, enum: [active, decommissioning, removed], description: A removed server is safe to switch off}
        up: {type: boolean}
        down_seconds: {type: number, description: The downtime that counts toward the healing delay}
        replica_count: {type: integer}
        leader_count: {type: integer}
        ready: {type: boolean, description: This and the byte counts are zero unless the server is heard directly}
        stored_bytes: {type: integer}
        free_disk_bytes: {type: integer}
        disk_hung: {type: boolean, description: A file operation takes a second or more}
        corruption_count: {type: integer, description: Times that the server has found corruption since it started}
    ShardHealth:
      type: object
      properties:
        id: {type: integer}
        leader: {type: integer}
        voters: *integers
        desired: *integers
        moving: {type: boolean}
        tolerated_failures: {type: integer, description: "Further voters whose failure leaves a majority, or -1 without one"}
        corrupt_replicas: {type: array, items: {$ref: "#/components/schemas/CorruptReplica"}}
        conflict: {type: string, description: "Unless empty, how the replicas differ in data of an earlier release"}
        scrub_time: {type: [string, "null"], format: date-time, description: The earliest end of the last passes over the shard}
    CorruptReplica:
      type: object
      properties:
        server_id: {type: integer}
        cause: {type: string}
    ScrubRequest:
      type: object
      additionalProperties: false
      required: [id]
      properties:
        id: {type: string, description: A random unsigned 64-bit integer other than 0}
        fast: {type: boolean, description: Read at full speed even while runs advance}
    ScrubProgress:
      type: object
      properties:
        done: {type: boolean}
        replica_count: {type: integer}
        verified_replica_count: {type: integer}
        verified_bytes: {type: integer}
        shard_count: {type: integer}
        compared_shard_count: {type: integer}
        compared_bytes: {type: integer, description: "Uncompressed, on one replica of each shard"}
        changing_range_count: {type: integer, deprecated: true, description: Always 0}
        findings: {type: array, items: {type: string}, description: The corruption that the pass has found}
        omissions: {type: array, items: {type: string}, description: What it could not check}
    GroupChange:
      type: object
      additionalProperties: false
      properties:
        weight: {type: [number, "null"], minimum: 0.001, maximum: 1000}
        budget: {type: object, additionalProperties: {type: [number, "null"]}, description: "null removes a budget, and the omitted ones stay"}
        deleted_usage: {type: object, additionalProperties: {type: number}, description: Raises what its deleted runs have spent to at least this}
    Group:
      type: object
      properties:
        name: {type: string}
        weight: {type: number}
        budget: {type: object, additionalProperties: {type: number}}
        usage: {type: object, additionalProperties: {type: number}, description: "Of all its runs, deleted ones included"}
        running_call_count: {type: integer}
    GroupList:
      type: object
      properties:
        groups: {type: array, items: {$ref: "#/components/schemas/Group"}}
    TokenRequest:
      type: object
      additionalProperties: false
      required: [role]
      properties:
        role: &role {type: string, enum: [read, input, write]}
        group: &group {type: string, description: "Unless empty, the token covers only the runs of this group"}
    Token:
      type: object
      properties:
        id: {type: string}
        role: *role
        group: *group
        create_time: {type: string, format: date-time}
        token: {type: string, description: Empty except in the response that creates it}
    TokenList:
      type: object
      properties:
        tokens: {type: array, items: {$ref: "#/components/schemas/Token"}}
    ServerAddress:
      type: object
      properties:
        id: {type: integer, minimum: 1, maximum: 9007199254740991}
        address: {type: string}
    ServerList:
      type: object
      properties:
        server_id: *answering
        cluster_id: {type: string, description: '"0" until the server has joined a cluster'}
        map_version: {type: integer}
        loopback_id: {type: string, description: Equal for processes that share a loopback interface}
        has_leader: {type: boolean, description: Whether the server knows a leader of any shard}
        former_addresses: {type: array, items: {type: string}, description: The addresses of removed servers}
        servers: &addresses {type: array, items: {$ref: "#/components/schemas/ServerAddress"}}
    MembershipChange:
      type: object
      additionalProperties: false
      properties:
        add: *addresses
        decommission: *integers
        replica_count: {type: integer, description: "3 or 5, or 0 to keep the count"}
    MembershipResult:
      type: object
      properties:
        map_version: {type: integer, description: This version and every later one include the change}
    InitResult:
      type: object
      properties:
        created: {type: boolean}
        cluster_id: {type: string}
        servers: *integers
    RecoveryRequest:
      type: object
      additionalProperties: false
      required: [lost, dry_run]
      properties:
        lost: *integers
        dry_run: {type: boolean}
    Recovery:
      type: object
      properties:
        shards: *integers
        sources: *integers
        members: *integers
