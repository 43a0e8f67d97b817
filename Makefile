# CONTRIBUTING.md describes these tasks.
.PHONY: build test test-long test-python race lint lint-python generate check-generated alerts llama faults \
	fault-binaries simulate planted-bugs worker-memory test-real-time test-virtual-time race-real-time race-virtual-time \
	race-simulation

SEED_COUNT ?= 100000

build:
	go build -o bin/outstep ./cmd/outstep

test:
	go test ./...

test-long:
	OUTSTEP_LONG_TESTS=1 go test ./...

# OUTSTEP_PIP enables the test that installs the package, which needs a package index.
test-python:
	python3 -m pytest -q
	OUTSTEP_PIP=1 go test ./test/e2e -run Python -count 1

# "make lint" allows no goroutine in these packages or their tests, so the race detector could find nothing there.
SEQUENTIAL_PACKAGES = $(addprefix internal/schedule/,admission budget catalog dispatch numeric order routing)

# No test of these packages waits for a real timeout, so .ci/run gives them only idle cores.
VIRTUAL_TIME_PACKAGES = ./internal/schedule/... ./internal/world/... ./internal/cli/scenario ./internal/server/backup \
	./internal/server/archive \
	$(addprefix ./internal/analysis/,backend baseline lockstep planner workload) \
	./internal/storage/consensus ./internal/storage/placement ./test/admission ./test/simulation
# list_packages prints the packages of its first argument that are not in its second.
list_packages = $$(go list $(1) | grep -vxF "$$(go list $(2))")
# The longest packages start first.
REAL_TIME_PACKAGES = $(call list_packages,./test/e2e ./test/knownbugs ./internal/storage/... ./test/... ./..., \
	$(VIRTUAL_TIME_PACKAGES))
SEED_TESTS = 'TestSeeds|ServiceVersions'

# These two and "make simulate" together run what "make test-long" does.
test-real-time:
	OUTSTEP_LONG_TESTS=1 go test -timeout 30m $(REAL_TIME_PACKAGES)

test-virtual-time:
	OUTSTEP_LONG_TESTS=1 go test -timeout 1h -skip $(SEED_TESTS) $(VIRTUAL_TIME_PACKAGES)

# -short only lowers the number of seeds and cases.
RACE_TEST = OUTSTEP_LONG_TESTS=1 go test -race -short -vet=off -timeout 1h
race: race-real-time race-virtual-time race-simulation

# The fault cases run separately built binaries, in which the detector would see nothing.
race-real-time:
	$(RACE_TEST) -skip TestSelectedFaults $(REAL_TIME_PACKAGES)

race-virtual-time:
	$(RACE_TEST) $(call list_packages,$(VIRTUAL_TIME_PACKAGES),./test/simulation $(addprefix ./,$(SEQUENTIAL_PACKAGES)))

# A simulation has one goroutine. Concurrent seeds of each kind reveal any state that simulations share.
race-simulation:
	$(RACE_TEST) ./test/simulation -run TestSeeds

# No linter of golangci-lint can forbid the go statement.
lint:
	go tool -modfile=tools/lint/go.mod golangci-lint run --allow-parallel-runners ./...
	! grep -nE '(^|[{;])\s*go [[:alnum:]_.(]+\(' $(addsuffix /*.go,$(SEQUENTIAL_PACKAGES))

lint-python:
	ruff check .
	ruff format --check .
	mypy .

generate:
	go generate ./...

check-generated:
	before=$$(find internal -name '*.pb.go' | sort | xargs sha256sum) && go generate ./... && \
	test "$$before" = "$$(find internal -name '*.pb.go' | sort | xargs sha256sum)" || \
	{ echo "the generated code differs from proto/; run make generate and commit the result" >&2; exit 1; }

alerts:
	promtool check config --syntax-only deploy/prometheus/prometheus.yaml
	promtool check rules deploy/prometheus/alerts.yaml
	promtool test rules deploy/prometheus/alerts_test.yaml

llama:
	directory=$$(tools/llama/install) && OUTSTEP_LLAMA=$$directory go test ./test/e2e -run LlamaServer -count 1 -v

# A case is up to six servers with their workers and proxies, and gets a little over two cores.
# The matrix takes about 22 minutes on 32 cores. The timeout leaves room for builds and slow disks.
# Without a package argument, go test prints each failure at once.
# TestSelectedFaults belongs to "make test-long". Its cases would run before the matrix, on a few cores.
# In SOLITARY_FAULT, a restarted voter's rollback check takes 1.5 s of a limit of 2 s, so no other case runs beside it.
SOLITARY_FAULT = TestMembership/3on3-plaza-varying-conservative-idle_random_overlapping_with_hung_disks
faults:
	OUTSTEP_FAULTS=full go test -C test/faults -count 1 -run '$(SOLITARY_FAULT)' -timeout 30m
	OUTSTEP_FAULTS=full go test -C test/faults -count 1 -skip 'TestSelectedFaults|$(SOLITARY_FAULT)' \
		-timeout $$((60 + 360 / $$(nproc)))m -parallel $$(((7 * $$(nproc) + 15) / 16))

# With OUTSTEP_FAULTS_BINARIES, "make faults" then builds nothing.
fault-binaries:
	OUTSTEP_FAULTS=full go test ./test/faults -count 1 -run TestBinariesBuild -timeout 0

simulate:
	OUTSTEP_LONG_TESTS=1 go test -C test/simulation -run $(SEED_TESTS) -timeout 0 -keep-going \
		-seed-count $(SEED_COUNT) -idle-seed-count $(SEED_COUNT) -membership-seed-count $(SEED_COUNT) \
		-region-seed-count $(SEED_COUNT) -disk-seed-count $(SEED_COUNT) -remote-seed-count $(SEED_COUNT) \
		-volume-seed-count $(SEED_COUNT) -path-seed-count 200 -report-seed-count 200 -skip-seed-count 100 \
		-version-seed-count 100 -input-seed-count 200 -round-seed-count 70

planted-bugs:
	OUTSTEP_LONG_TESTS=1 go test -C test/simulation -run Planted -plant-bugs -count 1 -timeout 0

worker-memory:
	go test ./test/memory -bench . -benchtime 1x -timeout 0
