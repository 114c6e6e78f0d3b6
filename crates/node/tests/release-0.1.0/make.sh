#!/bin/bash
# Usage: make.sh PROGRAM. Replaces the files beside this script with what that program writes.
set -euo pipefail
program=$(realpath "$1") here=$(dirname "$(realpath "$0")") work=$(mktemp -d) pids=()
trap 'kill -9 "${pids[@]}" 2>/dev/null || true; rm -rf "$work"' EXIT
cd "$work"

as() { "$program" --dir "$@"; }
soon() { for _ in {1..150}; do "$@" >/dev/null 2>&1 && return; sleep 0.2; done; "$@"; }
shows() { as "${@:2}" | grep -i "$1"; }
key() { as "$1" status --json | grep -oP '"peer": ?"\K\w+' | sed -n 1p; }
# The peers find each other again by these addresses, which no other test has.
host() {
    "$program" --dir "$@" --name "$1" --listen "127.48.0.$((${#pids[@]} + 1)):17470" --http 127.0.0.1:0 \
        --dht off --lan off --map-port never --marks "$work/marks" --state "$work/state" >"$1.out" 2>&1 &
    pids+=($!)
    soon as "$1" look
}

host Ada new --local --sandbox --cells 9
as Ada invite >invite
for name in Bob Cy Rogue; do host $name join "$(cat invite)"; done
as Ada appoint "$(key Bob)"
soon as Bob ban "$(key Rogue)"
soon shows "$(key Rogue | cut -c1-8)" Cy bans
key Rogue >banned
kill -9 "${pids[3]}" || true
as Ada tables | sed "s/^items = \[/&\n{ id = 'glider', name = 'Glider' },/" >tables.toml
as Ada patch tables.toml
soon shows glider Cy tables
printf 'a mural' >mural
soon as Ada act gather
as Bob act write "in the logbook"
as Cy act paint mural
as Ada act say "before the backup"
as Ada backup backup
as Ada key export --anyway >exported-key
as Bob act say "after the backup"
sleep 1
kill -9 "${pids[@]::3}"
wait || true
rm -f ./*/lock ./*/api.url

for name in Ada Bob Cy banned invite backup exported-key; do
    rm -rf "${here:?}/$name"
    cp -r $name "$here"
done
