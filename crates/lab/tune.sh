#!/usr/bin/env bash
# Builds target/tuned/release/driftmoor-lab, which the compiler has laid out by a profile of a few short runs.
# It gives the same digests as the usual build, and is worth its two builds before hours of simulation.
#
# It needs an llvm-profdata of the version that `rustc -vV` names: Debian's llvm-22 has one. PROFDATA may name another.
set -euo pipefail
cd "$(dirname "$0")/../.."
profdata=${PROFDATA:-llvm-profdata-$(rustc -vV | sed -n 's/^LLVM version: \([0-9]*\).*/\1/p')}
command -v "$profdata" >/dev/null || { echo "$profdata is missing: install it, or set PROFDATA" >&2; exit 2; }
work=$PWD/target/profiling
build() { CARGO_INCREMENTAL=0 RUSTFLAGS=$2 cargo build --release -p driftmoor-lab --target-dir "$1"; }

build "$work" "-Cprofile-generate=$work/unused"
rm -rf "$work/counts" "$work"/*.profdata
cat >"$work/short.toml" <<END
warmup = "10s"
duration = "10s"
settle = "5s"
END
# One thread to a process, since threads would fight over the counters. Whether these runs pass does not matter.
play() { LLVM_PROFILE_FILE=$work/counts/%p.profraw RAYON_NUM_THREADS=1 "$work/release/driftmoor-lab" "$@" &>/dev/null; }
for seed in 100 200 300 400; do play swarm --runs 12 --seed $seed --keep-going & done
for seed in 1 2; do play sim "$work/short.toml" --peers 600 --seed $seed --record false --out "$work/run$seed" & done
wait

# Cargo builds afresh only if the profile's name has changed.
profile=$work/$(date +%s).profdata
"$profdata" merge -o "$profile" "$work/counts"
build target/tuned "-Cprofile-use=$profile"
