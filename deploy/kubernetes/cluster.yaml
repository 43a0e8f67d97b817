# docs/operations/kubernetes.md creates the namespace and the secrets. Pods read these values when they start.
apiVersion: v1
kind: ConfigMap
metadata: {name: outstep, namespace: outstep}
data:
  PEERS: "1=server-1.servers.outstep.svc:7400,\
    2=server-2.servers.outstep.svc:7400,\
    3=server-3.servers.outstep.svc:7400"
  OUTSTEP_SERVERS: "server-1.servers.outstep.svc:7400,\
    server-2.servers.outstep.svc:7400,\
    server-3.servers.outstep.svc:7400"
  # Fixed when the cluster is created.
  SHARDS: "1"
---
apiVersion: v1
kind: Service
metadata: {name: servers, namespace: outstep}
spec:
  clusterIP: None
  # A server becomes ready only after it has reached its peers by name.
  publishNotReadyAddresses: true
  selector: {app: outstep-server}
  ports: [{name: api, port: 7400}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: servers, namespace: outstep}
spec:
  maxUnavailable: 1
  # Otherwise no pod could be replaced while all are unready, as after a wrong image.
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels: {app: outstep-server}
