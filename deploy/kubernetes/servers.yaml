apiVersion: apps/v1
kind: StatefulSet
metadata: {name: server, namespace: outstep}
spec:
  serviceName: servers
  replicas: 3
  # A pod's ordinal is its --id, and 0 is no valid id.
  ordinals: {start: 1}
  # `outstep cluster init` needs all servers, and none is ready before it, so the default policy would start only one.
  podManagementPolicy: Parallel
  # With that policy, a rolling update would delete the last pod even while another is not ready, and so lose the
  # quorum. After a change of the template, run ./update-servers. The null removes the defaults of a rolling update.
  updateStrategy: {type: OnDelete, rollingUpdate: null}
  minReadySeconds: 10
  selector:
    matchLabels: {app: outstep-server}
  template:
    metadata:
      labels: {app: outstep-server}
    spec:
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: outstep-server}
      containers:
        - name: server
          image: registry.example.com/outstep:1
          args:
            - server
            - --id=$(NODE_ID)
            - --peers=$(PEERS)
            - --shards=$(SHARDS)
            - --listen=0.0.0.0:7400
            - --data-dir=/data/outstep
            # Longer than a volume takes to move to another node.
            - --healing-delay=10m
            - --token-file=/etc/outstep/client/token
            - --tls-ca=/etc/outstep/client/ca.pem
            - --tls-cert=/etc/outstep/server/tls.crt
            - --tls-key=/etc/outstep/server/tls.key
          # The secret may have OUTSTEP_ARCHIVE and the AWS variables of docs/operations/backup.md.
          envFrom: [{configMapRef: {name: outstep}}, {secretRef: {name: outstep-archive, optional: true}}]
          env:
            - name: NODE_ID
              valueFrom:
                fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}
          ports: [{name: api, containerPort: 7400}]
          # There is no liveness probe: a server that cannot continue exits by itself.
          readinessProbe:
            httpGet: {path: /readyz, port: api, scheme: HTTPS}
            periodSeconds: 2
          resources:
            requests: {cpu: 4, memory: 8Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: client, mountPath: /etc/outstep/client}
            - {name: server, mountPath: /etc/outstep/server}
      volumes:
        - {name: client, secret: {secretName: client}}
        - {name: server, secret: {secretName: server}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
