# `make generate` runs this. `out` is relative to the root of the repository.
version: v2
plugins:
  - local: node_modules/.bin/protoc-gen-es
    out: sdk/typescript/src/generated
    opt: [target=ts, import_extension=js]
inputs:
  - directory: ../../api
    exclude_paths: [../../api/sunreach/v1/admin_service.proto]
