#!/usr/bin/env bash
# Builds the three programs so that anybody with the same source gets the same bytes, and prints their hashes.
#
#   deploy/build.sh [ARCH...]      amd64, arm64 or both; the default is this machine's
#   deploy/build.sh darwin_arm64 windows_amd64      only tapseal, to verify evidence on macOS or Windows
#
# The programs go to bin/SYSTEM_ARCH/, and the hashes to bin/SHA256SUMS. It needs only Go, and no Git history.
set -euo pipefail
cd "$(dirname "$0")/.."

# Another version of Go gives other bytes. If the installed Go is not the one in go.mod, it downloads that one.
toolchain=go$(awk '$1 == "go" { print $2 }' go.mod)
go=$(GOTOOLCHAIN=$toolchain go env GOROOT)/bin/go
(($#)) || set -- "$("$go" env GOHOSTARCH)"

# Only the download may use this machine's settings, such as its proxy. go.sum fixes what it fetches.
GOWORK=off "$go" mod download
caches=(GOCACHE="$("$go" env GOCACHE)" GOMODCACHE="$("$go" env GOMODCACHE)")

# The programs state their commit. An archive that Git made has it in deploy/commit, so both give the same bytes.
commit=$(grep -xE '[0-9a-f]{40}' deploy/commit || true)
if [[ -z $commit && -e .git ]] && commit=$(git rev-parse --quiet --verify HEAD); then
  git diff --quiet HEAD || commit+=-modified
fi

programs=()
for target; do
  [[ $target == *_* ]] || target=linux_$target
  packages=(./cmd/tapseal)
  case $target in
  linux_*) packages=(./cmd/... ./core/cmd/...) programs+=("$target"/{tapseal,tapseal-tap,tapseald}) ;;
  windows_*) programs+=("$target/tapseal.exe") ;;
  *) programs+=("$target/tapseal") ;;
  esac
  # The environment starts empty, so that no GOFLAGS, GOAMD64, GOEXPERIMENT or go.work can reach the compiler.
  env -i "${caches[@]}" GOENV=off GOWORK=off GOPROXY=off GOTOOLCHAIN=local CGO_ENABLED=0 \
    GOOS="${target%_*}" GOARCH="${target#*_}" \
    "$go" build -trimpath -buildvcs=false -tags release -ldflags "-X github.com/tapseal/tapseal/core/daemon.commit=$commit" \
    -o "bin/$target/" "${packages[@]}"
done
cd bin
sha256sum "${programs[@]}" | tee SHA256SUMS
