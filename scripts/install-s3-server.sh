#!/usr/bin/env bash
# Usage: scripts/install-s3-server.sh PREFIX
# Installs SeaweedFS, the S3-compatible server of test/backup, as PREFIX/bin/weed.
set -euo pipefail
[[ -x $1/bin/weed ]] && exit 0
if ! command -v micromamba >/dev/null; then
  echo "micromamba is not installed, so the test of backups to a bucket will be skipped" >&2
  exit 0
fi
micromamba create --yes --quiet --prefix "$1" --override-channels --channel conda-forge seaweedfs=4.18
