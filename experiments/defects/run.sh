#!/usr/bin/env bash
# Plants each defect, alone, in a copy of COMMIT (default HEAD), and shows that
# the simulator catches it. Arguments select patches; the default is all of them.
set -euo pipefail
cd "$(dirname "$0")"
seed_count=${SEED_COUNT:-100}
copy=$(mktemp -d)
trap 'rm -rf "$copy"' EXIT
git -C ../.. archive "${COMMIT:-HEAD}" | tar -x -C "$copy"

# Builds the copy and fails if any seed does.
run_seeds() {
  (cd "$copy" && go build -o sunreach ./cmd/sunreach) || exit 1
  "$copy/sunreach" simulate --seed-count "$seed_count" >"$copy/summary" 2>"$copy/failures"
}

if ! run_seeds; then
  echo "the seeds fail without any defect:"
  cat "$copy/failures"
  exit 1
fi
[ $# -gt 0 ] || set -- *.patch
status=0
for patch_file in "$@"; do
  patch --silent --strip 1 --directory "$copy" <"$patch_file"
  rm -f "$copy/summary" "$copy/failures"
  run_seeds || true
  if caught_count=$(grep --count '^seed .* failed' "$copy/failures"); then
    echo "caught ${patch_file%.patch} in $caught_count of $seed_count seeds, for example:"
    sed -n 2p "$copy/failures" | cut -c 1-200
  else
    echo "MISSED ${patch_file%.patch}"
    status=1
  fi
  patch --silent --strip 1 --directory "$copy" --reverse <"$patch_file"
done
exit $status
