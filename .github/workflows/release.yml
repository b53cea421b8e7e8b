# A tag such as v0.1.0 makes a draft of a release, which a maintainer then publishes.
name: Release
on:
  push:
    tags: ["v*"]
permissions:
  contents: write

jobs:
  packages:
    runs-on: ubuntu-24.04
    # The packages need this system's C library or a newer one. The check makes namespaces.
    container:
      image: rust:1.95.0-bookworm
      options: --privileged
    steps:
      - uses: actions/checkout@v4
      - run: git config --global --add safe.directory "$PWD"
      - run: apt-get update && apt-get install -y --no-install-recommends gh iproute2 jq python3-venv systemd
      - run: deploy/release/build
      - name: The tag names the version
        run: test -e "target/dist/etg-chart-${GITHUB_REF_NAME#v}.tgz"
      - name: The reference is current
        run: tar -C /tmp -xf target/dist/etg-*-linux.tar.gz && /tmp/etg-*-linux/etg reference | diff docs/reference.md -
      - run: deploy/release/check
      - run: gh release create "$GITHUB_REF_NAME" --draft --verify-tag --notes-file CHANGELOG.md target/dist/*
        env:
          GH_TOKEN: ${{ github.token }}
