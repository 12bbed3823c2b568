#!/usr/bin/env bash
# Installs what cluster.sh runs: Kubernetes and etcd from conda-forge, and a container runtime from Debian 12.
#
#   test/kubernetes/install.sh DIR
#
# It needs micromamba and 1 GB of disk. Debian's packages are only unpacked in DIR, so no service starts. Their versions
# leave Debian's own revision open, since its archive keeps only the latest. A second run does nothing.
set -euo pipefail
recipe=$(sha256sum <"$0")
mkdir -p "${1:?usage: install.sh DIR}"
cd "$1"
if [[ -f recipe.sha256 && $(<recipe.sha256) == "$recipe" ]]; then
  exit 0
fi

if ! command -v micromamba >/dev/null; then
  echo "This needs micromamba: see https://mamba.readthedocs.io/" >&2
  exit 2
fi

echo "Installing Kubernetes in $PWD."
rm -rf recipe.sha256 conda debian downloads
micromamba create --quiet --yes --root-prefix "$PWD/downloads" --prefix "$PWD/conda" --channel conda-forge \
  kubernetes-{server,node,client}=1.34.3 etcd=3.4.16
(cd downloads && apt-get download -qq 'containerd=1.6.20*' 'runc=1.1.5*' 'containernetworking-plugins=1.1.1*' 'busybox-static=1:1.35.0*')
for package in downloads/*.deb; do
  dpkg-deb --extract "$package" debian
done
rm -r downloads
echo "$recipe" >recipe.sha256
