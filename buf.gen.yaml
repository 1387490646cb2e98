# Regenerate with: go tool -modfile=tools/buf.mod buf generate
version: v2
inputs:
  - directory: internal/format/wire
plugins:
  - local: [go, tool, -modfile=tools/buf.mod, protoc-gen-go]
    out: internal/format/wire
    opt: paths=source_relative
