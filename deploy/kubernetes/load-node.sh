#!/usr/bin/env bash
# Copies a node's directory to the blank volume of its pod, and then deletes the local data/.
#
# Only `init` and `restore` write data/, and a whole cell that started from it twice would lose every write
# in between. Without it, a later run gives a node that copies its shards from its peers before it serves.
set -euo pipefail
if [ $# -lt 1 ] || [ ! -f "$1/node.toml" ] || [ ! -f "$1/world.toml" ]; then
  echo "usage: $0 WORLD/nodes/NAME [KUBECTL_FLAG...]; the directory needs node.toml and world.toml" >&2
  exit 2
fi
directory=$1
shift

# The pod's name starts the node's address, so no directory reaches another node's pod.
node_id=$(sed -n 's/^node_id = //p' "$directory/node.toml")
pod=$(awk -v id="$node_id" '/^ *\[/ { in_node = 0 } $1 == "id" { in_node = $3 == id } in_node && $1 == "peer_address" { print substr($3, 2) }' "$directory/world.toml" | sed 's/[.:].*//')
[ -n "$pod" ] || { echo "$directory/world.toml has no node with id=$node_id" >&2; exit 2; }
run_in_pod() { kubectl exec -i "$pod" -c wait-for-directory "${kubectl_flags[@]+"${kubectl_flags[@]}"}" -- sh -ec "$1"; }
kubectl_flags=("$@")

tar -c -C "$directory" . | run_in_pod '
  if [ -e node ]; then echo "the volume already has a node directory" >&2; exit 1; fi
  if [ -e staged ]; then cat > /dev/null; exit; fi
  rm -rf partial
  mkdir partial
  tar -x -C partial
  sed -i "s/^\( *monitoring_address = .\)127.0.0.1:/\10.0.0.0:/" partial/node.toml
  sync
  mv partial staged
  sync'

# The node starts only after the local copy is gone, so an interruption at any step is safe to repeat.
if [ -e "$directory/data" ]; then
  mv "$directory/data" "$directory/data.loaded"
  sync
fi
rm -rf "$directory/data.loaded"
run_in_pod 'mv staged node; sync' < /dev/null
echo "Loaded $directory into pod $pod."
