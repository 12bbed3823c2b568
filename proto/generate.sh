#!/bin/sh
# Regenerates the Go code beside each .proto file, or beside those named.
# Needs protoc, protoc-gen-go and protoc-gen-go-grpc.
set -eu
cd "$(dirname "$0")/.."
[ $# -gt 0 ] || set -- core/proto/*/*.proto proto/*/*.proto
protoc --go_out=. --go_opt=paths=source_relative --go-grpc_out=. --go-grpc_opt=paths=source_relative "$@"
