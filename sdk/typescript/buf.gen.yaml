version: v2
clean: true
plugins:
  - local: node_modules/.bin/protoc-gen-es
    out: src/generated
    opt: [target=ts, import_extension=js]
inputs:
  - directory: ../../api
    exclude_paths: [../../api/sunreach/v1/admin_service.proto]
