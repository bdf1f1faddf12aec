#!/usr/bin/env bash
# Applies cell.yaml to a temporary API server on loopback, under the restricted pod security standard,
# and waits for the StatefulSet controller to create its pods and claims. No container runs.
# Needs etcd, kube-apiserver, kube-controller-manager, kubectl and openssl on PATH.
set -euo pipefail
manifest=$(cd "$(dirname "$0")" && pwd)/cell.yaml
port=${PORT:-16443}
directory=$(mktemp -d)
trap 'kill -9 $(jobs -p); wait 2> /dev/null; rm -rf "$directory"' EXIT
cd "$directory"
openssl genrsa -out account.key 2048 2> /dev/null
token=$(openssl rand -hex 16)
echo "$token,admin,1,system:masters" > tokens.csv
etcd --listen-client-urls "http://127.0.0.1:$((port + 1))" --advertise-client-urls "http://127.0.0.1:$((port + 1))" \
  --listen-peer-urls "http://127.0.0.1:$((port + 2))" > etcd.log 2>&1 &
kube-apiserver --etcd-servers "http://127.0.0.1:$((port + 1))" --bind-address 127.0.0.1 --advertise-address 127.0.0.1 --secure-port "$port" \
  --endpoint-reconciler-type none --cert-dir certificates --token-auth-file tokens.csv --service-account-issuer sunreach \
  --service-account-key-file account.key --service-account-signing-key-file account.key > server.log 2>&1 &

export KUBECONFIG=$directory/kubeconfig KUBECACHEDIR=$directory/cache
kubectl config set-cluster test --server "https://127.0.0.1:$port" --certificate-authority "$directory/certificates/apiserver.crt" > /dev/null
kubectl config set-credentials admin --token "$token" > /dev/null
kubectl config set-context test --cluster test --user admin --namespace sunreach > /dev/null
kubectl config use-context test > /dev/null
wait_until() {
  for _ in $(seq 120); do "$@" > /dev/null 2>&1 && return; sleep 1; done
  tail ./*.log
  "$@"
}
wait_until kubectl get --raw /readyz
kube-controller-manager --kubeconfig "$KUBECONFIG" --secure-port 0 --leader-elect=false \
  --controllers statefulset-controller,serviceaccount-controller > controller.log 2>&1 &
kubectl create namespace sunreach
kubectl label namespace sunreach pod-security.kubernetes.io/enforce=restricted pod-security.kubernetes.io/warn=restricted
kubectl apply --validate=strict --warnings-as-errors -f "$manifest"
wait_until kubectl get pod/europe-1-{0,1,2} pvc/data-europe-1-{0,1,2}
kubectl get pods,persistentvolumeclaims
