#!/usr/bin/env bash
# Usage: scripts/require-command.sh COMMAND DEBIAN_PACKAGE...
# Installs the packages if COMMAND is not on the path.
set -euo pipefail
command_name=$1
shift
command -v "$command_name" >/dev/null && exit 0
if ! command -v apt-get >/dev/null; then
  echo "$command_name is not installed; on Debian it comes with: $*" >&2
  exit 1
fi
as_root=(env DEBIAN_FRONTEND=noninteractive)
((EUID == 0)) || as_root=(sudo "${as_root[@]}")
echo "$command_name is not installed; installing: $*" >&2
"${as_root[@]}" apt-get update -qq
"${as_root[@]}" apt-get install -y -qq --no-install-recommends "$@"
