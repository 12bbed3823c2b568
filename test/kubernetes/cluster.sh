#!/usr/bin/env bash
# Runs a command beside a real Kubernetes cluster of four machines, m1 to m4, each a zone of its own.
#
#   test/kubernetes/cluster.sh TOOLS WORK COMMAND...
#
# TOOLS is the folder of install.sh, and WORK an empty one. It needs root, iproute2, nftables and openssl.
#
# Everything runs in new namespaces of the network, mounts and processes, and so ends with the command. It makes no
# cgroup and changes no setting of the host, so pods' limits are not enforced. The command has kubectl and reaches
# Services, in 10.96.0.0/16. It must first load the image local.test/pause:1 into each machine, through
# WORK/mN/containerd.sock.
#
# Only logs go to the disk. Images, and WORK/disks for volumes, take 2 GB of memory. On a disk that the machines shared,
# each container's end would sync all of it, and so stall every node at once.
set -euo pipefail
if (($$ != 1)) && [[ $1 != --machine ]]; then
  exec unshare --net --mount --pid --fork --mount-proc --kill-child bash "$(realpath "$0")" "$(realpath "$1")" "$(realpath "$2")" "${@:3}"
fi

await() {
  for _ in {1..600}; do
    "$@" &>/dev/null && return
    sleep 0.2
  done
  echo "gave up waiting for: $*" >&2
  exit 2
}

machines=(1 2 3 4)

# The kubelet insists on some settings of the kernel, and would change them. So these namespaces show it files that have
# its values. They also show the cgroups as read-only.
protect_host() {
  local mount setting
  mount -t tmpfs tmpfs /run
  for mount in $(findmnt -rn -o TARGET -R /sys/fs/cgroup); do
    mount -o remount,bind,ro "$mount"
  done
  for setting in vm/overcommit_memory=1 vm/panic_on_oom=0 kernel/panic=10 kernel/panic_on_oops=1 \
    kernel/keys/root_maxkeys=1000000 kernel/keys/root_maxbytes=25000000; do
    echo "${setting#*=}" >"/run/${setting//\//.}"
    mount --bind -o ro "/run/${setting//\//.}" "/proc/sys/${setting%=*}"
  done
}

start_control_plane() {
  local token
  token=$(openssl rand -hex 16)
  echo "$token,admin,admin,system:masters" >tokens
  openssl genrsa -out accounts.key 2048
  ip link set lo up
  ip link add switch up type bridge
  ip addr add 10.0.0.1/24 dev switch
  etcd --data-dir /run/etcd &>etcd.log &
  kube-apiserver --etcd-servers http://127.0.0.1:2379 --cert-dir certs --advertise-address 10.0.0.1 --token-auth-file tokens \
    --authorization-mode RBAC --service-cluster-ip-range 10.96.0.0/16 --kubelet-preferred-address-types InternalIP \
    --service-account-issuer local --service-account-{,signing-}key-file=accounts.key &>apiserver.log &
  await test -s certs/apiserver.crt
  kubectl config set-cluster test --server https://10.0.0.1:6443 --certificate-authority "$PWD/certs/apiserver.crt"
  kubectl config set-credentials admin --token "$token"
  kubectl config set-context test --cluster test --user admin
  kubectl config use-context test
  await kubectl get --raw /readyz
  kube-controller-manager --kubeconfig "$KUBECONFIG" --leader-elect=false --service-account-private-key-file accounts.key \
    --root-ca-file certs/apiserver.crt &>controllers.log &
  kube-scheduler --kubeconfig "$KUBECONFIG" --leader-elect=false &>scheduler.log &
}

start_machines() {
  local n
  for n in "${machines[@]}"; do
    ip netns add "m$n"
    ip link add "m$n" master switch up type veth peer eth0 netns "m$n"
    ip route add "10.244.$n.0/24" via "10.0.0.1$n"
    nsenter --net="/run/netns/m$n" unshare --mount --uts bash "$0" --machine "$tools" "$n" &>"m$n.log" &
  done
  ip route add 10.96.0.0/16 via 10.0.0.14
  for n in "${machines[@]}"; do
    await kubectl wait --for condition=Ready --timeout 1s "node/m$n"
  done
}

# run_machine runs in a machine's own namespaces. Its address is 10.0.0.1N, and its pods' are in 10.244.N.0/24.
run_machine() {
  local n=$1 other folder
  mkdir -p "m$n/cni" "m$n/log"
  cd "m$n"
  hostname "m$n"
  ip link set lo up
  ip link set eth0 up
  ip addr add "10.0.0.1$n/24" dev eth0
  ip route add 10.96.0.0/16 dev eth0
  for other in "${machines[@]}"; do
    ((other == n)) || ip route add "10.244.$other.0/24" via "10.0.0.1$other"
  done
  sysctl -q net.ipv4.ip_forward=1 net.ipv4.conf.{all,eth0}.send_redirects=0 # of this network namespace
  for folder in /run /var/lib; do
    mount -t tmpfs tmpfs "$folder"
  done
  mount --bind log /var/log
  mount --make-rshared /

  printf '#!/bin/sh\nexec runc --rootless=true "$@"\n' >runc # so that it does without cgroups
  chmod +x runc
  cat >cni/pods.conflist <<END
{"cniVersion": "1.0.0", "name": "pods", "plugins": [{"type": "bridge", "isDefaultGateway": true, "hairpinMode": true,
  "ipam": {"type": "host-local", "subnet": "10.244.$n.0/24"}}]}
END
  cat >containerd.toml <<END
version = 2
grpc.address = "$PWD/containerd.sock"
disabled_plugins = ["io.containerd.internal.v1.opt"]
[plugins."io.containerd.grpc.v1.cri"]
sandbox_image = "local.test/pause:1"
disable_cgroup = true
disable_apparmor = true
restrict_oom_score_adj = true
cni = {bin_dir = "$tools/debian/usr/lib/cni", conf_dir = "$PWD/cni"}
containerd.runtimes.runc = {runtime_type = "io.containerd.runc.v2", options = {BinaryName = "$PWD/runc"}}
END
  cat >kubelet.yaml <<END
apiVersion: kubelet.config.k8s.io/v1beta1
kind: KubeletConfiguration
containerRuntimeEndpoint: unix://$PWD/containerd.sock
volumePluginDir: $PWD/plugins
authentication: {anonymous: {enabled: true}, webhook: {enabled: false}}
authorization: {mode: AlwaysAllow}
cgroupsPerQOS: false
enforceNodeAllocatable: []
protectKernelDefaults: true
failSwapOn: false
oomScoreAdj: 0
makeIPTablesUtilChains: false
imageGCHighThresholdPercent: 100
evictionHard: {nodefs.available: 100Mi}
resolvConf: ""
END
  containerd --config containerd.toml &>containerd.log &
  await ctr --address containerd.sock version
  kubelet --config kubelet.yaml --kubeconfig "$KUBECONFIG" --root-dir "$PWD/kubelet" --cert-dir certs --node-ip "10.0.0.1$n" \
    --node-labels "topology.kubernetes.io/zone=z$n" &>kubelet.log &
  kube-proxy --kubeconfig "$KUBECONFIG" --proxy-mode nftables --cluster-cidr 10.244.0.0/16 --oom-score-adj 0 \
    --conntrack-{max-per-core,tcp-timeout-established,tcp-timeout-close-wait}=0 &>proxy.log &
  wait
}

if [[ $1 == --machine ]]; then
  tools=$2
  run_machine "$3"
  exit
fi
tools=$1 work=$2
export PATH=$tools/conda/bin:$tools/debian/usr/bin:$tools/debian/usr/sbin:$PATH
export KUBECONFIG=$work/kubeconfig KUBECACHEDIR=$work/cache HELM_CACHE_HOME=$work/helm HELM_CONFIG_HOME=$work/helm
unset {http,https}_proxy {HTTP,HTTPS}_PROXY # Nothing outside can be reached.
(
  cd "$work"
  protect_host
  mount --mkdir -t tmpfs tmpfs disks
  start_control_plane
  start_machines
) >/dev/null
"${@:3}"
