# A tag such as v0.1.0 runs the tests, builds every archive, and leaves a draft release for a person to publish.
name: release

on:
  push:
    tags: ["v*"]

permissions:
  contents: read

env:
  RUSTUP_TOOLCHAIN: "1.95.0"

jobs:
  test:
    runs-on: ubuntu-24.04
    container:
      image: rust:1.95.0-bookworm
      # Some tests make network namespaces.
      options: --privileged
    steps:
      - uses: actions/checkout@v4
      - uses: actions/setup-node@v4
        with: { node-version: 22 }
      - name: The tag is the version, and the changelog has it
        run: |
          grep --fixed-strings --line-regexp "version = \"${GITHUB_REF_NAME#v}\"" Cargo.toml
          grep "^## ${GITHUB_REF_NAME#v} " CHANGELOG.md
      - run: .ci/run
      - run: cargo xtask advisories
      - run: cargo xtask package

  # What differs between systems, on the systems themselves.
  system:
    strategy:
      matrix:
        os: [windows-latest, macos-latest]
    runs-on: ${{ matrix.os }}
    steps:
      - uses: actions/checkout@v4
      - run: rustup toolchain install --profile minimal ${{ env.RUSTUP_TOOLCHAIN }}
      - run: cargo test --locked --package driftmoor-os --package driftmoor-store
      - run: cargo test --locked --package driftmoor --lib -- --skip port_mapping

  dist:
    strategy:
      matrix:
        include:
          - os: ubuntu-24.04
            systems: linux-x64 linux-arm64 windows-x64
            targets: aarch64-unknown-linux-gnu,x86_64-pc-windows-gnu
          - os: macos-latest
            systems: macos-arm64 macos-x64
            targets: aarch64-apple-darwin,x86_64-apple-darwin
    runs-on: ${{ matrix.os }}
    steps:
      - uses: actions/checkout@v4
      - uses: actions/setup-node@v4
        with: { node-version: 22 }
      - run: rustup toolchain install --profile minimal ${{ env.RUSTUP_TOOLCHAIN }} --target ${{ matrix.targets }}
      - if: runner.os == 'Linux'
        run: sudo apt-get update && sudo apt-get install --yes gcc-mingw-w64-x86-64
      - run: cargo xtask dist ${{ matrix.systems }}
      - uses: actions/upload-artifact@v4
        with:
          name: ${{ matrix.os }}
          path: target/dist/driftmoor-*

  draft:
    needs: [test, system, dist]
    runs-on: ubuntu-24.04
    permissions:
      contents: write
    steps:
      - uses: actions/checkout@v4
      - uses: actions/download-artifact@v4
        with: { path: dist, merge-multiple: true }
      - run: cd dist && sha256sum driftmoor-* > SHA256SUMS
      - run: awk '/^## /{n++} n==1' CHANGELOG.md | tail --lines +2 > notes.md
      - run: gh release create "$GITHUB_REF_NAME" dist/* --draft --verify-tag --notes-file notes.md
        env:
          GH_TOKEN: ${{ github.token }}
