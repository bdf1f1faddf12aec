# `make generate` runs this. Each `out` is relative to the root of the repository.
version: v2
plugins:
  - local: [go, tool, -modfile=../tools/generate/go.mod, protoc-gen-go]
    out: api
    opt: paths=source_relative
  - local: [go, tool, -modfile=../tools/generate/go.mod, protoc-gen-go-grpc]
    out: api
    opt: paths=source_relative
  - local: [go, tool, -modfile=../tools/generate/go.mod, protoc-gen-go-vtproto]
    out: api
    opt:
      - paths=source_relative
      - features=marshal+unmarshal+unmarshal_unsafe+size+pool
      # The batch stream reuses the most frequent writes.
      - pool=github.com/sulvane/sunreach/api/sunreach/v1.WriteRequest
      - pool=github.com/sulvane/sunreach/api/sunreach/v1.Transfer
      - pool=github.com/sulvane/sunreach/api/sunreach/v1.Exchange
      - pool=github.com/sulvane/sunreach/api/sunreach/v1.Mint
      - pool=github.com/sulvane/sunreach/api/sunreach/v1.Sink
  - local: [go, tool, -modfile=../tools/generate/go.mod, protoc-gen-grpc-gateway]
    out: api
    opt: [paths=source_relative, grpc_api_configuration=http.yaml]
  - local: [go, run, -C, ../tools/generate, ./csharp]
    out: sdk/csharp/src/Generated
    strategy: all
    opt: http_rules=../../api/http.yaml
  # `make generate` converts this document to openapi.json.
  - local: [go, tool, -modfile=../tools/generate/go.mod, protoc-gen-openapiv2]
    out: bin
    strategy: all
    opt:
      - grpc_api_configuration=http.yaml
      - openapi_configuration=openapi.yaml
      - allow_merge=true
      - merge_file_name=openapi
      - json_names_for_fields=false
      - disable_default_errors=true
