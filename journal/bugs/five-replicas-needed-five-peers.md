# `--replicas 5` needed five peers even to join a cluster

A model tester of recovery started a new server with the cluster's usual flags and the two survivors as its peers. It exited, because the
command line was checked as if it always created a cluster. Now fewer peers than replicas only keep a server from creating one, and its
log says so while it waits. Tests: `TestFewerPeersThanReplicasJoinAClusterButCreateNone`, `TestServerWithFiveReplicasMayListFewerPeers`.
