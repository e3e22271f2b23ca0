# The last release tag; without one, the commit's time and hash, which sort in order.
VERSION ?= $(shell git describe --tags --match 'v[0-9]*' --dirty 2>/dev/null || \
	TZ=UTC git log -1 --date=format-local:%Y%m%d%H%M --format=v0.6.0~%cd.%h 2>/dev/null || echo v0.6.0~dev)
LDFLAGS := -X cleave/internal/serve.Version=$(VERSION)

# Runs a command with PostgreSQL's programs at hand, installing them if need be.
WITH_POSTGRES := scripts/with-postgres

.PHONY: build build-tests race test finds clients lint vet golangci-lint pyflakes demo bench chaos dist clean

build:
	go build -ldflags '$(LDFLAGS)' -o bin/ ./cmd/...

# ONLY is a regular expression for the tests' names.
test:
	scripts/install-test-tools python3-psycopg python3-yaml iproute2 nftables procps faketime pgbackrest
	$(WITH_POSTGRES) go run ./test/run $(TESTFLAGS) '$(value ONLY)'

build-tests:
	go run ./test/run -build

race:
	$(MAKE) test TESTFLAGS=-race

finds:
	$(MAKE) test ONLY=test/finds:

clients:
	scripts/install-clients
	PATH="$(CURDIR)/bin:$$PATH" $(WITH_POSTGRES) go test ./test/clients -v -count 1 -parallel 2 -timeout 30m -all

lint: vet golangci-lint pyflakes

vet:
	go vet ./...

golangci-lint:
	go tool -modfile=tools/go.mod golangci-lint run ./...

pyflakes:
	scripts/install-test-tools pyflakes3
	pyflakes3 test/finds

demo bench chaos: build
	$(WITH_POSTGRES) bin/shop $@ $(ARGS)

dist: build
	scripts/dist '$(VERSION)'

clean:
	rm -rf bin dist
