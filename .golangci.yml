version: "2"

run:
  tests: true
  allow-parallel-runners: true

linters:
  default: standard # errcheck, govet, ineffassign, staticcheck, unused
  enable:
    - copyloopvar
    - durationcheck
    - errorlint
    - intrange
    - lll
    - misspell
    - nilnesserr
    - nosprintfhostport
    - revive
    - unconvert
    - usestdlibvars
    - wastedassign
  settings:
    lll:
      line-length: 120
      tab-width: 4
    misspell:
      locale: US
    revive:
      rules:
        - name: exported
          arguments: [disable-stuttering-check, disable-checks-on-constants]
        - name: error-return
        - name: error-naming
        - name: indent-error-flow
        - name: package-comments
        - name: receiver-naming
        - name: superfluous-else
        - name: unreachable-code
  exclusions:
    presets:
      - std-error-handling
    rules:
      - linters: [errcheck]
        source: '(^\s*|case |\{ )<-' # waiting for a goroutine

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
