# Runs the functions stage_NAME of the script that sources this, and prints the output of each in one piece.

records=$(mktemp -d)
trap 'rm -rf "$records"' EXIT

step() {
    printf '\n== %s\n' "$*"
    "$@"
}

# What is left of this stage yields the processor to tests, some of which have deadlines.
give_way() {
    renice --priority 19 --pid $BASHPID >/dev/null
}

# Runs the stage, unless it has been begun elsewhere.
run_once() {
    mkdir "$records/$1" 2>/dev/null || return 0
    local began=$SECONDS
    # Errors end a stage only if it runs as a job: a shell ignores them in anything whose status it tests.
    (cd "$checkout"; stage_"$1") >"$records/$1/output" 2>&1 </dev/null &
    wait $! && outcome=passed || outcome=FAILED
    flock "$records" cat <(printf '\n==== %s\n' "$1") "$records/$1/output" >&4
    printf '%-10s %s after %d s\n' "$1" $outcome $((SECONDS - began)) >"$records/$1/draft"
    mv "$records/$1/draft" "$records/$1/outcome"
}

# Waits for these stages, and fails unless all have passed.
after() {
    for needed in "$@"; do
        run_once "$needed"
        behind "$needed"
        grep --quiet ' passed ' "$records/$needed/outcome" || { echo "not run, since $needed failed" && exit 1; }
    done
}

# Waits for this stage if it has been begun, however it ends.
behind() {
    until [ ! -d "$records/$1" ] || [ -e "$records/$1/outcome" ]; do sleep 0.2; done
}

run_stages() {
    checkout=$PWD
    exec 4>&1
    for stage in "$@"; do
        declare -F "stage_$stage" >/dev/null || { echo "there is no stage $stage" >&2 && exit 2; }
    done
    for stage in "$@"; do
        run_once "$stage" &
        [ "$(nproc)" -ge 16 ] || wait
    done
    wait
    for stage in "$@"; do
        grep --quiet ' passed ' "$records/$stage/outcome" && continue
        printf '\n==== the end of %s, which failed\n' "$stage"
        grep --after-context 3 --max-count 10 ' panicked at ' "$records/$stage/output" || true
        tail --lines 25 "$records/$stage/output"
    done
    printf '\n==== after %d s, with %s of the disk free\n' $SECONDS "$(df --human-readable --output=avail . | tail --lines 1 | xargs)"
    local status=0
    for stage in "$@"; do
        cat "$records/$stage/outcome"
        grep --quiet ' passed ' "$records/$stage/outcome" || status=1
    done
    return $status
}
