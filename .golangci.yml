version: "2"
linters:
  default: standard
  enable: [copyloopvar, depguard, errorlint, forbidigo, lll, misspell, nolintlint, unconvert]
  settings:
    lll: {line-length: 120, tab-width: 4}
    forbidigo:
      forbid:
        - pattern: ^time\.(Now|Since|Until|Sleep|After|AfterFunc|Tick|NewTimer|NewTicker)$
          msg: a pure package takes the time as an argument
    # The layers of docs/internals/architecture.md. Each rule lists the only internal packages that a layer may import.
    depguard:
      rules:
        pure:
          files:
            - "**/internal/world/**"
            - "**/internal/pb/**"
            - "**/internal/schedule/**"
            - "**/internal/storage/consensus/**"
            - "**/internal/storage/placement/**"
            - "**/internal/worker/calltable/**"
            - "**/internal/analysis/backend/**"
            - "!$test"
          deny:
            - {pkg: context, desc: &pure "a pure package has no goroutine, clock or I/O"}
            - {pkg: google.golang.org/grpc, desc: *pure}
            - {pkg: net$, desc: *pure}
            - {pkg: net/http, desc: *pure}
            - {pkg: os, desc: *pure}
            - {pkg: sync, desc: *pure}
            - {pkg: golang.org/x/sync, desc: *pure}
            - {pkg: outstep/internal/atomicfile, desc: *pure}
            - {pkg: outstep/internal/contexts, desc: *pure}
            - {pkg: outstep/internal/filelimit, desc: *pure}
            - {pkg: outstep/internal/forkjoin, desc: *pure}
            - {pkg: outstep/internal/logbuffer, desc: *pure}
            - {pkg: outstep/internal/rpc, desc: *pure}
            - {pkg: outstep/internal/sockets, desc: *pure}
            - {pkg: outstep/internal/watchedfile, desc: *pure}
        # These are the Makefile's SEQUENTIAL_PACKAGES, tests included.
        sequential:
          files: ["**/internal/schedule/{admission,budget,catalog,dispatch,numeric,order,routing}/*.go"]
          deny:
            - {pkg: sync, desc: &sequential "make race skips this package, so its tests start no goroutine"}
            - {pkg: golang.org/x/sync, desc: *sequential}
            - {pkg: outstep/internal/forkjoin, desc: *sequential}
            - {pkg: outstep/test/fixtures/executors, desc: *sequential}
        world:
          list-mode: lax
          files: ["**/internal/world/**", "**/internal/pb/**", "!$test"]
          allow: [outstep/internal/world, outstep/internal/pb]
          deny: &other-layers [{pkg: outstep/, desc: "not in a lower layer; see docs/internals/architecture.md"}]
        schedule:
          list-mode: lax
          files: ["**/internal/schedule/**", "!$test"]
          allow: [outstep/internal/world, outstep/internal/pb, outstep/internal/cpucache, outstep/internal/schedule]
          deny: *other-layers
        # The dispatcher's parts never import it: dispatch -> order -> routing -> admission, and dispatch -> budget.
        admission-and-budget:
          list-mode: lax
          files: ["**/internal/schedule/{admission,budget,numeric}/**"]
          allow: [outstep/internal/schedule/numeric]
          deny: &other-parts [{pkg: outstep/internal/schedule, desc: not a dependency of this part of the scheduler}]
        routing:
          list-mode: lax
          files: ["**/internal/schedule/routing/**"]
          allow: [outstep/internal/schedule/admission, outstep/internal/schedule/numeric]
          deny: *other-parts
        order:
          list-mode: lax
          files: ["**/internal/schedule/order/**", "!$test"]
          allow:
            - outstep/internal/schedule/numeric
            - outstep/internal/schedule/routing
            - outstep/internal/schedule/scoreboard
          deny: *other-parts
        above-dispatch:
          files:
            - "**/internal/**"
            - "!**/internal/schedule/{budget,dispatch,order,routing}/**"
          deny:
            - {pkg: outstep/internal/schedule/budget, desc: &dispatch-only only the dispatcher drives its parts}
            - {pkg: outstep/internal/schedule/order, desc: *dispatch-only}
            - {pkg: outstep/internal/schedule/routing, desc: *dispatch-only}
        utilities:
          files:
            - "**/internal/atomicfile/**"
            - "**/internal/contexts/**"
            - "**/internal/cpucache/**"
            - "**/internal/filelimit/**"
            - "**/internal/forkjoin/**"
            - "**/internal/logbuffer/**"
            - "**/internal/sockets/**"
            - "**/internal/watchedfile/**"
            - "!$test"
          deny: *other-layers
        rpc:
          files: ["**/internal/rpc/**", "!$test"]
          deny: [{pkg: outstep/internal/storage, desc: &layer "not in a lower layer; see docs/internals/architecture.md"}]
        below-server:
          files: ["**/internal/rpc/**", "**/internal/storage/**", "!$test"]
          deny:
            - {pkg: outstep/internal/schedule, desc: *layer}
            - {pkg: outstep/internal/server, desc: *layer}
            - {pkg: outstep/internal/worker, desc: *layer}
            - {pkg: outstep/internal/analysis, desc: *layer}
        server:
          files: ["**/internal/server/**", "!$test"]
          deny: [{pkg: outstep/internal/worker, desc: *layer}, {pkg: outstep/internal/analysis, desc: *layer}]
        worker:
          files: ["**/internal/worker/**", "!$test"]
          deny:
            - {pkg: outstep/internal/schedule, desc: *layer}
            - {pkg: outstep/internal/storage, desc: *layer}
            - {pkg: outstep/internal/server, desc: *layer}
            - {pkg: outstep/internal/analysis, desc: *layer}
        analysis:
          files: ["**/internal/analysis/**", "!$test"]
          deny:
            - {pkg: outstep/internal/storage, desc: *layer}
            - {pkg: outstep/internal/server, desc: *layer}
            - {pkg: outstep/internal/worker, desc: *layer}
        reference:
          files: ["**/internal/analysis/lockstep/**", "!$test"]
          deny: [{pkg: outstep/internal/schedule, desc: the reference shares no code with what it checks}]
        below-cli:
          files: ["**/internal/**", "!**/internal/cli/**", "!$test"]
          deny: [{pkg: outstep/internal/cli, desc: *layer}]
        product:
          files: ["**/internal/**", "!$test"]
          deny:
            - {pkg: outstep/test, desc: &test-only test-only code belongs under test/}
            - {pkg: testing, desc: *test-only}
  exclusions:
    presets: [std-error-handling]
    rules:
      - {linters: [forbidigo], path-except: "^internal/(world|pb|schedule|storage/(consensus|placement)|worker/calltable|analysis/backend)/"}
      - {linters: [forbidigo], path: _test\.go$}
issues: {max-issues-per-linter: 0, max-same-issues: 0}
formatters:
  enable: [gofmt]
