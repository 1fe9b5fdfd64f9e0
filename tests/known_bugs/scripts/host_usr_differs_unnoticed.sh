#!/bin/bash
# Defect: one host has another version of a Python module below /usr/lib, with equal package lists. A clone on that
#   host imports its host's version, so an item of `flockfork.map` gives another value than in the parent.
# Expected: the parent's version, or a failure that names the file.
. "$(dirname "$0")/../setup.sh" --hosts 2
module_path=$(/usr/bin/python3 -c 'import colorsys; print(colorsys.__file__)')
mkdir -p "changes/$(dirname "${module_path#/usr/}")" && cp "$module_path" "changes/${module_path#/usr/}" || exit 2
[ "${CONTROL:-0}" = 1 ] || echo 'ONE_THIRD = 0.25' >>"changes/${module_path#/usr/}"
cat /proc/sys/kernel/random/uuid >boot_id

# host1 becomes another machine, with an overlay on its /usr.
flockfork local fault host1 kill-daemon >/dev/null || exit 2
# shellcheck disable=SC2016  # The inner shell expands its arguments.
setsid --fork flockfork local exec host1 -- unshare --mount sh -ec '
  mount --bind boot_id /proc/sys/kernel/random/boot_id
  mount -t overlay -o "ro,lowerdir=$PWD/changes:/usr" overlay /usr
  exec flockforkd --config "$0"' "$FLOCKFORK_POOL/host1/flockforkd.toml" &>>"$FLOCKFORK_POOL/host1/log" </dev/null
until [ "$(grep -c ' is ready at ' "$FLOCKFORK_POOL/host1/log")" -gt 1 ]; do
  ((SECONDS < 240)) || exit 2
  sleep 0.1
done

cat >parent.py <<'PYTHON'
import flockfork

def get_constant(_):
    import colorsys
    return round(colorsys.ONE_THIRD, 3)

print(*flockfork.map(get_constant, [0], clone_count=1, timeout=120))
PYTHON
if ! actual=$(timeout 240 flockfork run -- /usr/bin/python3 parent.py 2>errors); then
  grep 'colorsys\.py' errors && exit 0
  exit 2
fi
check_equal "the clone's value" 0.333 "$actual"
exit "$exit_status"
