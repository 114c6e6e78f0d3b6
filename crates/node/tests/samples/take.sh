#!/usr/bin/env bash
# Takes a sample of what this release writes, for every later one to read (../processes/samples.rs).
#
#     crates/node/tests/samples/take.sh 0.1.0
#
# Take one for each release, and never take an old one again. The keys in them are for nothing else.
set -euo pipefail
cd "$(dirname "$0")"
sample=$1
cargo build --package driftmoor
PATH="${CARGO_TARGET_DIR:-$(dirname "$(cargo locate-project --workspace --message-format plain)")/target}/debug:$PATH"
mkdir "$sample"
cargo run --package driftmoor-fuzz -- --sample >"$sample/messages"
scratch=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null || true; rm -r "$scratch"' EXIT
export DRIFTMOOR_DIR=$sample/folder DRIFTMOOR_MARKS=$scratch

driftmoor new --listen 127.0.0.1:0 --name Ada >/dev/null &
until driftmoor act say "from an island left behind" 2>/dev/null; do sleep 0.2; done
driftmoor act gather
driftmoor act sail 77
driftmoor act gather
driftmoor act write "dear diary"
echo "a mural" >"$scratch/mural"
driftmoor act paint "$scratch/mural"
# The first island falls asleep as a checkpoint, and this one is still in the log.
sleep 8
driftmoor act say "from an earlier release"

driftmoor look --json >"$sample/look.json"
driftmoor invite >"$sample/invite"
driftmoor key export >"$sample/exported-key"
kill $! && wait $!
rm "$DRIFTMOOR_DIR"/{lock,api.url}
