#!/usr/bin/env bash
# Usage: scripts/generate.sh [FILE.proto...]
# Regenerates the Go code of the named schemas, or of all. Needs protoc (Debian: protobuf-compiler).
set -euo pipefail
cd "$(dirname "$0")/.."
(($#)) || mapfile -t schemas < <(find internal -name '*.proto' | sort)
protoc \
  --plugin=protoc-gen-go="$(go tool -n protoc-gen-go)" \
  --plugin=protoc-gen-go-vtproto="$(go tool -n protoc-gen-go-vtproto)" \
  --go_out=. --go_opt=paths=source_relative \
  --go-vtproto_out=. --go-vtproto_opt=paths=source_relative,features=marshal+unmarshal+unmarshal_unsafe+size+clone+equal+pool \
  --go-vtproto_opt=pool=github.com/corvane/certkv/internal/cluster/wire.{IndexEntry,Command,LoggedCommand,ReceiptCheck} \
  "$@" "${schemas[@]}"
# The generated decoders have a local variable named wire, which would hide the package of that name.
sed -i -E 's/^\twire "/\twirepb "/; s/\bwire\.([A-Z])/wirepb.\1/g' internal/control/root/state_vtproto.pb.go
gofmt -w internal/control/root/state_vtproto.pb.go
