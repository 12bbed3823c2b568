# Packs a release, and uploads it as a draft. CONTRIBUTING.md has the steps.
# Nobody needs GoReleaser to check a release: it fails unless its programs are the bytes that deploy/build.sh makes.
version: 2
project_name: tapseal

before:
  hooks:
    - deploy/build.sh amd64 arm64

builds:
  - &program
    id: tapseal
    binary: tapseal
    main: ./cmd/tapseal
    goos: [linux]
    goarch: [amd64, arm64]
    env: [CGO_ENABLED=0]
    flags: [-trimpath, -buildvcs=false, -tags=release]
    ldflags: ["-X github.com/tapseal/tapseal/core/daemon.commit={{ .FullCommit }}"] # the default would stamp in the date
    mod_timestamp: "{{ .CommitTimestamp }}"
    hooks:
      post: cmp {{ .Path }} bin/linux_{{ .Arch }}/{{ .Name }}
  - {<<: *program, id: tapseald, binary: tapseald, main: ./cmd/tapseald}
  - {<<: *program, id: tapseal-tap, binary: tapseal-tap, main: ./core/cmd/tapseal-tap}

archives:
  - builds_info: &fixed {owner: root, group: root, mtime: "{{ .CommitDate }}"}
    files:
      - {src: LICENSE, info: *fixed}
      - {src: "*.md", info: *fixed}
      - {src: "docs/**", info: *fixed}
      - {src: "deploy/**", info: *fixed}

changelog:
  disable: true # CHANGELOG.md is written by hand

release:
  draft: true # it is published once another party has built the same bytes
  prerelease: auto
  extra_files:
    - glob: bin/SHA256SUMS
