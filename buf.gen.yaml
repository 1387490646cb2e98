# Regenerate with: go tool -modfile=tools/buf.mod buf generate
version: v2
inputs:
  - directory: internal/wire
plugins:
  - local: [go, tool, -modfile=tools/buf.mod, protoc-gen-go]
    out: internal/wire
    opt: paths=source_relative
