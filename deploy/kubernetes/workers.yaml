apiVersion: apps/v1
kind: Deployment
metadata: {name: worker, namespace: outstep}
spec:
  replicas: 4
  selector:
    matchLabels: {app: outstep-worker}
  template:
    metadata:
      labels: {app: outstep-worker}
    spec:
      # Calls in flight finish after SIGTERM. Keep this at least 10 s above the scenario's model.timeout.
      terminationGracePeriodSeconds: 300
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: worker
          image: registry.example.com/outstep:1
          args:
            - worker
            - --servers=$(OUTSTEP_SERVERS)
            - --slots=64
            - --token-file=/etc/outstep/client/token
            - --tls-ca=/etc/outstep/client/ca.pem
          envFrom:
            - configMapRef: {name: outstep}
            - secretRef: {name: model, optional: true}
          resources:
            requests: {cpu: 500m, memory: 1Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: client, mountPath: /etc/outstep/client}
      volumes:
        - {name: client, secret: {secretName: client}}
