# One cell of three nodes. For each further cell, replace "europe-1" throughout. docs/kubernetes.md has the steps.
#
# Nothing here holds a node's initial data: a pod on a blank volume waits for load-node.sh.
apiVersion: v1
kind: Service
metadata:
  name: europe-1
spec:
  # Clients and peers address each node by name. Nodes must find each other before they are ready.
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: sunreach, app.kubernetes.io/instance: europe-1}
  ports:
    - {name: peer, port: 7400}
    - {name: grpc, port: 7401}
    - {name: http, port: 7402}
    - {name: monitoring, port: 7403}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: europe-1
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: sunreach, app.kubernetes.io/instance: europe-1}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: europe-1
spec:
  # The cell's size is in the world's topology. Scaling this set adds no capacity, and can stop the cell.
  replicas: 3
  serviceName: europe-1
  # A cell serves only once all of its nodes have started.
  podManagementPolicy: Parallel
  # `sunreach restart` orders the restarts, because it also waits for the region and its search index.
  updateStrategy: {type: OnDelete}
  persistentVolumeClaimRetentionPolicy: {whenDeleted: Retain, whenScaled: Retain}
  selector:
    matchLabels: {app.kubernetes.io/name: sunreach, app.kubernetes.io/instance: europe-1}
  template:
    metadata:
      labels: {app.kubernetes.io/name: sunreach, app.kubernetes.io/instance: europe-1}
    spec:
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 30
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: topology.kubernetes.io/zone
              labelSelector:
                matchLabels: {app.kubernetes.io/name: sunreach, app.kubernetes.io/instance: europe-1}
      initContainers:
        - name: wait-for-directory
          image: busybox:1.37
          command: [sh, -c, 'until [ -e node/node.toml ]; do echo "the volume is blank: run load-node.sh"; sleep 2; done']
          workingDir: /var/lib/sunreach
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/sunreach}
      containers:
        - name: node
          # Build it from deploy/Containerfile, and name your copy here.
          image: sunreach:v1.0.0
          args: [node, --config, /var/lib/sunreach/node/node.toml]
          ports:
            - {name: peer, containerPort: 7400}
            - {name: grpc, containerPort: 7401}
            - {name: http, containerPort: 7402}
            - {name: monitoring, containerPort: 7403}
          # There is no liveness probe: a node exits by itself on a fatal error, and killing a
          # slow one while a peer is down would stop the cell.
          readinessProbe:
            httpGet: {path: /readyz, port: monitoring}
            periodSeconds: 2
            timeoutSeconds: 2
          # There is no CPU limit, because throttling stalls the node.
          resources:
            requests: {cpu: "8", memory: 32Gi}
            limits: {memory: 32Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/sunreach}
        # The node's image has no shell. `kubectl exec` uses this one to replace token-keys.toml.
        - name: files
          image: busybox:1.37
          command: [sh, -c, 'trap exit TERM; sleep infinity & wait']
          workingDir: /var/lib/sunreach
          resources:
            requests: {cpu: 10m, memory: 16Mi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/sunreach}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        # Two processes must never run one node.
        accessModes: [ReadWriteOncePod]
        resources:
          requests: {storage: 1Ti}
