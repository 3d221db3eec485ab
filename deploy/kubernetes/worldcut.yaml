# One pod for each machine. A secret would be mounted in all of them, so each new pod waits until
# `install-directory` has put its own credentials on its volume: see docs/runbook.md.
apiVersion: v1
kind: Service
metadata:
  name: worldcut
spec:
  clusterIP: None
  # A node listens on its pod's DNS name, and so must resolve it before the pod is ready.
  publishNotReadyAddresses: true
  selector: { app: worldcut }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: worldcut
spec:
  serviceName: worldcut
  replicas: 4 # the number of --hosts
  podManagementPolicy: Parallel
  # SIGTERM drains a pod. The next one is replaced once this one has been ready for a while.
  updateStrategy: { type: RollingUpdate }
  minReadySeconds: 10
  selector:
    matchLabels: { app: worldcut }
  template:
    metadata:
      labels: { app: worldcut }
    spec:
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 40 # above failure.drain_timeout_ms
      securityContext: { runAsUser: 10000, runAsNonRoot: true, fsGroup: 10000 }
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { app: worldcut }
      containers:
        - name: worldcut
          image: worldcut:0.1.0
          workingDir: /var/lib/worldcut
          command:
            - run-machine
            - sh
            - -c
            - |
              until test -e topology.json; do echo "Waiting for install-directory."; sleep 2; done
              exec worldcut --dir . up --machine "machine-$POD_INDEX"
          env:
            - name: POD_INDEX
              valueFrom:
                fieldRef: { fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']" }
          # There is no liveness probe: the supervisor restarts nodes, and killing a pod costs a rollback.
          readinessProbe:
            exec:
              command: [sh, -c, 'worldcut --dir . machine ready "machine-$POD_INDEX"']
            periodSeconds: 10
            timeoutSeconds: 10
          # There is no CPU limit, because throttling delays ticks.
          resources:
            requests: { cpu: "4", memory: 8Gi }
          volumeMounts:
            - { name: data, mountPath: /var/lib/worldcut }
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 300Gi } # retention uses up to two thirds
---
# An eviction waits until every other pod is ready.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: worldcut
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app: worldcut }
