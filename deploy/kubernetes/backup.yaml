# The secret `worldcut-s3` has the key s3.toml: see docs/backup.md. The secret `worldcut-backup` has
# the directory of a machine with a manager: see docs/runbook.md.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: worldcut-backup-follow
spec:
  replicas: 1
  selector:
    matchLabels: { app: worldcut-backup-follow }
  template:
    metadata:
      labels: { app: worldcut-backup-follow }
    spec:
      automountServiceAccountToken: false
      securityContext: { runAsUser: 10000, runAsNonRoot: true, fsGroup: 10000 }
      containers:
        - name: follow
          image: worldcut:0.1.0
          workingDir: /var/lib/worldcut
          env:
            - { name: LOCATION, value: "s3://BUCKET/world" }
          command:
            - sh
            - -ec
            - |
              checksum=$(sha256sum </secret/directory.tar)
              install-directory . </secret/directory.tar
              # The kubelet updates a replaced secret, and starts the container again once it exits.
              while sleep 2 && kill -0 ${$} 2>/dev/null; do
                [ "$(sha256sum </secret/directory.tar)" = "$checksum" ] || kill ${$}
              done &
              exec worldcut --dir . backup follow "$LOCATION" --s3-credentials /s3/s3.toml
          volumeMounts:
            - { name: scratch, mountPath: /var/lib/worldcut }
            - { name: directory, mountPath: /secret, readOnly: true }
            - { name: s3, mountPath: /s3, readOnly: true }
      volumes:
        - { name: scratch, emptyDir: {} }
        - { name: directory, secret: { secretName: worldcut-backup } }
        - { name: s3, secret: { secretName: worldcut-s3 } }
---
# Deletes old copies. The daily verification reads the whole newest one, so this reads little.
apiVersion: batch/v1
kind: CronJob
metadata:
  name: worldcut-backup
spec:
  schedule: "*/5 * * * *"
  concurrencyPolicy: Forbid
  jobTemplate:
    spec:
      # WorldcutBackupJobFailed fires until the failed Job is deleted.
      ttlSecondsAfterFinished: 3600
      template:
        spec:
          restartPolicy: Never
          automountServiceAccountToken: false
          securityContext: { runAsUser: 10000, runAsNonRoot: true, fsGroup: 10000 }
          containers:
            - name: prune
              image: worldcut:0.1.0
              env:
                - { name: LOCATION, value: "s3://BUCKET/world" }
              command:
                - sh
                - -ec
                - worldcut backup prune "$LOCATION" --s3-credentials /s3/s3.toml --scrub-seconds 1
              volumeMounts:
                - { name: s3, mountPath: /s3, readOnly: true }
          volumes:
            - { name: s3, secret: { secretName: worldcut-s3 } }
---
# Downloads the whole newest copy and recounts it. It needs no cluster.
apiVersion: batch/v1
kind: CronJob
metadata:
  name: worldcut-backup-verify
spec:
  schedule: "17 4 * * *"
  concurrencyPolicy: Forbid
  jobTemplate:
    spec:
      ttlSecondsAfterFinished: 82800
      backoffLimit: 1
      template:
        spec:
          restartPolicy: Never
          automountServiceAccountToken: false
          securityContext: { runAsUser: 10000, runAsNonRoot: true, fsGroup: 10000 }
          containers:
            - name: verify
              image: worldcut:0.1.0
              env:
                - { name: LOCATION, value: "s3://BUCKET/world" }
              command:
                - sh
                - -ec
                - worldcut backup verify "$LOCATION" --s3-credentials /s3/s3.toml
              volumeMounts:
                - { name: s3, mountPath: /s3, readOnly: true }
          volumes:
            - { name: s3, secret: { secretName: worldcut-s3 } }
