#!/bin/sh
# Stands in for rustc, and adds libFuzzer's counters to our own crates and to the parsers that they trust. The ciphers
# and hashes are left alone: they would be slow, and their branches say nothing about an input.

# What is not optimised is for a build script or a macro, which could not link to libFuzzer.
case $* in *opt-level=3*) ;; *) exec "$@" ;; esac

case $CARGO_CRATE_NAME in
driftmoor* | engine | raft | serde_json | toml | toml_parser | data_encoding)
    # Every signature holds but one of zeros, so that damage gets past the check.
    exec "$@" --cfg driftmoor_fuzzer_signs -Cpasses=sancov-module -Cllvm-args=-sanitizer-coverage-level=3 \
        -Cllvm-args=-sanitizer-coverage-inline-8bit-counters -Cllvm-args=-sanitizer-coverage-pc-table
    ;;
esac
exec "$@"
