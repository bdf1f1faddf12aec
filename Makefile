# The tools are pinned in tools/*/go.mod, so a target needs only Go and make unless its comment names more.
BUF := go tool -modfile=$(CURDIR)/tools/generate/go.mod buf
GOLANGCI_LINT := go tool -modfile=$(CURDIR)/tools/lint/go.mod golangci-lint run --allow-parallel-runners
PACKAGES ?= ./...
OTHER_MODULES := tools/generate experiments/lossy-link/candidates
GENERATED_SDK_DIRECTORIES := sdk/csharp/src/Generated sdk/typescript/src/generated
VERSION ?=
BUILD := CGO_ENABLED=0 go build -trimpath -ldflags "-X github.com/sulvane/sunreach/internal/process/version.release=$(VERSION)"
RELEASE_PLATFORMS := linux/amd64 linux/arm64 darwin/arm64

.PHONY: build release test test-without-race test-alerts check-model fuzz simulate mutate lint lint-go lint-api lint-generated lint-shell generate

build:
	$(BUILD) -o bin/sunreach ./cmd/sunreach

# Only a release is profile-guided, because that recompiles every dependency.
# journal/write-path.md has the gain and how the profile was collected.
release:
	@[ -n "$(VERSION)" ] || { echo "usage: make release VERSION=v1.2.3"; exit 1; }
	for platform in $(RELEASE_PLATFORMS); do \
	  export GOTOOLCHAIN=auto GOOS=$${platform%/*} GOARCH=$${platform#*/}; \
	  $(BUILD) -pgo=cmd/sunreach/node.pgo -o dist/sunreach-$(VERSION)-$$GOOS-$$GOARCH ./cmd/sunreach || exit 1; \
	done
	cd dist && sha256sum sunreach-$(VERSION)-* > SHA256SUMS

# Needs the Go vulnerability database, so it is not part of .ci/run.
.PHONY: check-advisories
check-advisories:
	GOTOOLCHAIN=auto go run golang.org/x/vuln/cmd/govulncheck@v1.11.0 $(GOVULNCHECK_FLAGS) ./cmd/... ./client/...

# The tests of S3 start rclone 1.65 or later if it is on the PATH, and otherwise use a directory or are skipped.
# On 2 cores the simulator's tests take longer than the default timeout.
test:
	go test -race -timeout 90m $(TEST_FLAGS) $(PACKAGES)

# Runs the packages whose tests have the build constraint !race, the model checks among them.
test-without-race:
	go test -timeout 90m $(TEST_FLAGS) $$(grep -rl --include='*_test.go' '^//go:build.*!race' api client cmd internal | sed 's|\(.*\)/.*|./\1|' | sort -u)

# Needs Prometheus's promtool.
test-alerts:
	promtool test rules deploy/alerts_test.yml

# Runs the model checks of the restart quarantine. MODEL_FLAGS=-slow adds the larger bounds.
check-model:
	go test ./internal/lab/recoverymodel ./internal/lab/deletionmodel -timeout 0 $(MODEL_FLAGS)

# Runs SEED_COUNT seeds of the deterministic simulator. SEED alone replays one.
simulate:
	go run ./cmd/sunreach simulate $(SIMULATE_FLAGS) --seed $(or $(SEED),1) --seed-count $(or $(SEED_COUNT),$(if $(SEED),1,10000))

# Runs each fuzz test of PACKAGES for FUZZ_TIME. `make test` runs only their seed corpora.
FUZZ_TIME ?= 30s
fuzz:
	@status=0; for package in $$(go list $(PACKAGES)); do \
	  for name in $$(go test -list '^Fuzz' $$package | grep '^Fuzz'); do \
	    echo "$$package $$name"; \
	    go test -run '^$$' -fuzz "^$$name$$" -fuzztime $(FUZZ_TIME) -fuzzminimizetime 100x $$package || status=1; \
	  done; \
	done; exit $$status

# Lists changes to PACKAGES that pass their tests. MUTATE_FLAGS=-help lists the options.
mutate:
	go run ./tools/mutate $(MUTATE_FLAGS) $(PACKAGES)

lint: lint-go lint-api lint-generated lint-defects

.PHONY: lint-defects
lint-defects:
	@status=0; for patch_file in $$(git ls-files 'experiments/defects/*.patch'); do \
	  git apply --check $$patch_file || { echo "$$patch_file no longer applies: refresh it"; status=1; }; \
	done; exit $$status

lint-go:
	go vet $(PACKAGES)
	$(GOLANGCI_LINT) $(PACKAGES)
	for module in $(OTHER_MODULES); do (cd $$module && go vet ./... && $(GOLANGCI_LINT) ./...) || exit 1; done

lint-api:
	cd api && $(BUF) lint && $(BUF) format --diff --exit-code
	cd api && for release in released/*.binpb; do $(BUF) breaking --exclude-imports --against $$release || exit 1; done

# Needs ShellCheck.
lint-shell:
	shellcheck .ci/run $$(git ls-files '*.sh')

# $(call generate_code,DIRECTORY) writes all generated code to its path under DIRECTORY.
generate_code = (cd api && $(BUF) generate --output $(1)) && \
  perl -pi -e 's/for k := range (m\.\w+) \{/for _, k := range listKeysDescending(\1) {/' $(1)/api/sunreach/v1/*_vtproto.pb.go && \
  (cd sdk/typescript && $(BUF) generate --output $(1)) && \
  go run -C tools/generate ./openapi $(1)/bin/openapi.swagger.json $(1)/api/openapi.json && rm $(1)/bin/openapi.swagger.json

# Regenerates the Go, TypeScript and C# code and the OpenAPI document from the schema. Needs Node.js.
generate: sdk/typescript/node_modules
	cd api && $(BUF) format --write
	rm -rf $(GENERATED_SDK_DIRECTORIES)
	$(call generate_code,$(CURDIR))

# Generates into a temporary directory, so that other targets can run meanwhile. Needs Node.js.
lint-generated: sdk/typescript/node_modules
	@output=$$(mktemp -d) && trap 'rm -r "$$output"' EXIT && $(call generate_code,$$output) && \
	  for path in $$(cd $$output && find api -type f) $(GENERATED_SDK_DIRECTORIES); do \
	    diff -rq $$output/$$path $$path || { echo "$$path is out of date: commit the result of make generate"; exit 1; }; \
	  done

# The console's checks need Node.js, and its browser tests need Chromium.
.PHONY: lint-console test-console console-screenshot

internal/operator/console/node_modules: internal/operator/console/package-lock.json
	cd internal/operator/console && npm ci

lint-console: internal/operator/console/node_modules
	cd internal/operator/console && node vendor.js --check && npx biome ci --error-on-warnings

test-console: build internal/operator/console/node_modules
	cd internal/operator/console && node --test --test-timeout=1800000 --test-concurrency=$(or $(BROWSER_COUNT),1) browser/*.test.js

console-screenshot: build internal/operator/console/node_modules
	node internal/operator/console/browser/screenshot.js docs/images/console.png

# The TypeScript client needs Node.js and npm.
.PHONY: build-typescript lint-typescript test-typescript test-typescript-browser

sdk/typescript/node_modules: sdk/typescript/package-lock.json
	cd sdk/typescript && npm ci --no-audit --no-fund && touch node_modules

build-typescript: sdk/typescript/node_modules
	cd sdk/typescript && npm run build

lint-typescript: sdk/typescript/node_modules
	cd sdk/typescript && npm run lint

test-typescript: build build-typescript
	cd sdk/typescript && node --test dist/test/*.test.js

# Needs Chromium.
test-typescript-browser: build-typescript
	cd sdk/typescript && node --test --test-timeout=600000 browser/client.test.js

# The C# client needs the .NET 8 SDK. The conformance suite also needs Node.js and Mono.
.PHONY: lint-csharp test-csharp test-conformance

lint-csharp:
	cd sdk/csharp && dotnet format whitespace --folder --exclude artifacts --verify-no-changes

# The build treats the warnings of the compiler and its analyzers as errors.
test-csharp:
	cd sdk/csharp && dotnet run --disable-build-servers --project test

test-conformance: build-typescript
	go test -count=1 -timeout 60m $(TEST_FLAGS) ./internal/lab/conformance -all-clients
