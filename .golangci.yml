version: "2"
run:
  allow-parallel-runners: true
linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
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
