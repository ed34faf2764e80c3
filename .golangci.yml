version: "2"
run:
  allow-parallel-runners: true
linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - errorlint
    - gocognit
    - gocritic
    - intrange
    - misspell
    - modernize
    - nolintlint
    - revive
    - unconvert
    - usetesting
  settings:
    # The layers of docs/design/architecture.md. Tests and their helper packages may import any of them.
    depguard:
      rules:
        platform:
          files: ["**/internal/platform/**", "!$test"]
          list-mode: lax
          allow: [github.com/pinchain/pinchain/internal/platform]
          deny:
            - { pkg: github.com/pinchain/pinchain, desc: internal/platform is the lowest layer }
        bitcoin:
          files: ["**/internal/bitcoin/**", "!$test"]
          list-mode: lax
          allow:
            - github.com/pinchain/pinchain/internal/bitcoin
            - github.com/pinchain/pinchain/internal/platform
          deny:
            - { pkg: github.com/pinchain/pinchain, desc: internal/bitcoin is below the protocol }
        protocol:
          files: ["**/internal/protocol/**", "!$test"]
          list-mode: lax
          allow:
            - github.com/pinchain/pinchain/internal/bitcoin
            - github.com/pinchain/pinchain/internal/platform
            - github.com/pinchain/pinchain/internal/protocol
          deny:
            - { pkg: github.com/pinchain/pinchain, desc: internal/protocol is below the client and the node }
        public:
          files: ["${config-path}/client/**", "${config-path}/contracts/**", "!$test"]
          list-mode: lax
          allow:
            - github.com/pinchain/pinchain/internal/bitcoin
            - github.com/pinchain/pinchain/internal/platform
            - github.com/pinchain/pinchain/internal/protocol
          deny:
            - { pkg: github.com/pinchain/pinchain/internal, desc: a public package must not link the node }
        anchor-rules:
          files: ["**/internal/node/anchor/*.go", "**/internal/node/anchor/{publisher,tracker}/*.go", "!$test"]
          deny:
            - { pkg: github.com/pinchain/pinchain/internal/node/execution, desc: execution imports the anchor rules }
        below-rpc:
          files: ["**/internal/node/*/**", "!**/internal/node/rpc/**", "!$test"]
          deny:
            - { pkg: github.com/pinchain/pinchain/internal/node/rpc, desc: only the node's wiring imports the RPC server }
        product:
          files: ["**/internal/{node,lend,portal,audit}/**", "!**/*test/*.go", "!$test"]
          deny:
            - { pkg: github.com/pinchain/pinchain/internal/operator, desc: the operator's tools import the node and not the reverse }
            - { pkg: github.com/pinchain/pinchain/internal/devnet, desc: the devnet imports the node and not the reverse }
            - { pkg: github.com/pinchain/pinchain/internal/powsim, desc: the node must not depend on the simulated external chain }
        shipped:
          files: ["**/cmd/pinchain/**", "**/internal/{node,lend,portal,audit,operator,devnet,powsim}/**", "!**/*test/*.go", "!$test"]
          deny:
            - { pkg: github.com/pinchain/pinchain/internal/simulation, desc: test tools import the product and not the reverse }
            - { pkg: github.com/pinchain/pinchain/internal/testtools, desc: test tools import the product and not the reverse }
    gocognit:
      min-complexity: 30
    nolintlint:
      require-explanation: true
      require-specific: true
  exclusions:
    paths:
      - node_modules
    rules:
      # A writer checks Close explicitly; a deferred Close only releases a handle.
      - linters: [errcheck]
        source: 'defer .*\.Close\(\)$'
      - linters: [errcheck]
        source: 'fmt\.Fprint'
formatters:
  enable:
    - gofumpt
    - goimports
  settings:
    goimports:
      local-prefixes:
        - github.com/pinchain/pinchain
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
