version: "2"
run:
  timeout: 20m
  allow-parallel-runners: true
linters:
  default: standard # errcheck, govet, ineffassign, staticcheck, unused
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - dupl
    - durationcheck
    - errname
    - errorlint
    - forbidigo
    - gocognit
    - gocritic
    - intrange
    - makezero
    - misspell
    - modernize
    - nilnesserr
    - nolintlint
    - reassign
    - revive
    - testifylint
    - unconvert
    - unparam
    - usestdlibvars
    - usetesting
    - wastedassign
  settings:
    depguard: # each folder may import only those below it; see docs/developing.md
      rules:
        base:
          list-mode: lax
          files: ["**/internal/base/**", "!$test", "!**/*test/*.go"]
          allow: [cleave/internal/base]
          deny: [{pkg: cleave/, desc: "is in a higher layer"}]
        pg:
          list-mode: lax
          files: ["**/internal/pg/**", "!$test", "!**/*test/*.go"]
          allow: [cleave/internal/base, cleave/internal/pg]
          deny: [{pkg: cleave/, desc: "is in a higher layer"}]
        sql:
          list-mode: lax
          files: ["**/internal/sql/**", "!$test", "!**/*test/*.go"]
          allow: [cleave/internal/base, cleave/internal/pg, cleave/internal/sql]
          deny: [{pkg: cleave/, desc: "is in a higher layer"}]
        store:
          list-mode: lax
          files: ["**/internal/store/**", "!$test", "!**/*test/*.go"]
          allow: [cleave/internal/base, cleave/internal/pg, cleave/internal/sql, cleave/internal/store]
          deny: [{pkg: cleave/, desc: "is in a higher layer"}]
        commit:
          list-mode: lax
          files: ["**/internal/commit/**", "!$test", "!**/*test/*.go"]
          allow: [cleave/internal/base, cleave/internal/pg, cleave/internal/sql, cleave/internal/store, cleave/internal/commit, cleave/internal/node/wal]
          deny: [{pkg: cleave/, desc: "is in a higher layer"}]
        cross:
          list-mode: lax
          files: ["**/internal/cross/**", "!$test", "!**/*test/*.go"]
          allow: [cleave/internal/base, cleave/internal/pg, cleave/internal/sql, cleave/internal/store, cleave/internal/commit, cleave/internal/cross]
          deny: [{pkg: cleave/, desc: "is in a higher layer"}]
        hot:
          list-mode: lax
          files: ["**/internal/hot/**", "!$test", "!**/*test/*.go"]
          allow: [cleave/internal/base, cleave/internal/pg, cleave/internal/sql, cleave/internal/store, cleave/internal/commit, cleave/internal/cross, cleave/internal/hot]
          deny: [{pkg: cleave/, desc: "is in a higher layer"}]
        router:
          list-mode: lax
          files: ["**/internal/router/**", "!**/internal/router/txn/**", "!$test"]
          deny:
            - {pkg: cleave/internal/commit/barrier, desc: "is reached through router/txn"}
            - {pkg: cleave/internal/commit/cut, desc: "is reached through router/txn"}
            - {pkg: cleave/internal/commit/receipt, desc: "is reached through router/txn"}
            - {pkg: cleave/internal/commit/deadlock, desc: "is reached through router/txn"}
        router-parts: # a part's state is private, and it calls only the parts below it
          list-mode: lax
          files: ["**/internal/router/*/*.go", "!**/internal/router/{front,exec,ddl,deferral}/*.go", "!$test"]
          deny:
            - {pkg: cleave/internal/router/settings, desc: "is beside or above it; declare an interface"}
            - {pkg: cleave/internal/router/clock, desc: "is beside or above it; declare an interface"}
            - {pkg: cleave/internal/router/sequences, desc: "is beside or above it; declare an interface"}
            - {pkg: cleave/internal/router/keys, desc: "is beside or above it; declare an interface"}
        router-upper-parts:
          list-mode: lax
          files: ["**/internal/router/*/*.go", "!**/internal/router/{front,exec}/*.go", "!$test"]
          deny:
            - {pkg: cleave/internal/router/ddl, desc: "is beside or above it; declare an interface"}
            - {pkg: cleave/internal/router/deferral, desc: "is beside or above it; declare an interface"}
            - {pkg: cleave/internal/router/exec, desc: "is above it; declare an interface"}
        roles:
          list-mode: lax
          files: ["**/internal/**", "!**/internal/ops/**", "!**/internal/testkit/**", "!$test", "!**/*test/*.go"]
          deny: [{pkg: cleave/internal/ops, desc: "only commands use it"}, {pkg: cleave/internal/testkit, desc: "is for tests"}]
        product:
          list-mode: lax
          files: ["**/internal/**", "!$test"]
          deny: [{pkg: cleave/examples, desc: "is no part of the product"}]
    errcheck:
      exclude-functions: [fmt.Fprint, fmt.Fprintf, fmt.Fprintln]
    forbidigo: # only internal/pg/wire builds pipelines, and its buffer and its steps are unexported; see docs/developing.md
      analyze-types: true
      forbid:
        - {pattern: '^pgconn\.PgConn\.(StartPipeline|ExecBatch|Frontend)$', msg: "queue on a wire.Conn, or in a pgx.Batch, with a handler"}
        - {pattern: '^pgx\.BatchResults\.(Exec|Query|QueryRow)$', msg: "give each queued query its result's handler"}
        - {pattern: '^(wire|pool)\.Conn\.Hijack$', msg: "queue on the connection"}
      min-complexity: 30
    nolintlint:
      require-explanation: true
      require-specific: true
    revive:
      rules:
        - name: context-as-argument
          arguments: [{allowTypesBefore: "*testing.T,testing.TB"}]
        - name: context-keys-type
        - name: error-naming
        - name: error-return
        - name: errorf
        - name: exported
          arguments: [disableStutteringCheck]
        - name: increment-decrement
        - name: indent-error-flow
        - name: package-comments
        - name: receiver-naming
        - name: superfluous-else
        - name: unreachable-code
        - name: unused-parameter
        - name: var-naming
    usetesting:
      context-background: false # clean-up runs after the test's context has ended
  exclusions:
    presets: [std-error-handling]
    rules: # the rest speak to PostgreSQL as its clients, or by the replication protocol
      - {linters: [forbidigo], path-except: '^internal/(router|cross|hot|commit|store)/'}
      - {linters: [forbidigo], path: '_test\.go$'}
formatters:
  enable: [gofmt, goimports]
  settings:
    goimports:
      local-prefixes: [cleave/]
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
