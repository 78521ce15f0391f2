#!/usr/bin/env bash
# Runs released Cloudflare clients, workerd and Chromium against a new local cluster. Needs bin/certkv; installs the rest.
# CERTKV_TEST_PORT selects the cluster's port, and CERTKV_SCREENSHOT_DIRECTORY keeps the status page's screenshots.
set -euo pipefail
cd "$(dirname "$0")"
repository=$(cd ../.. && pwd)

# wrangler needs Node.js 22.19.
PATH=$repository/.tools/node/bin:$PATH
if ! node -e 'const [major, minor] = process.versions.node.split(".").map(Number); process.exit(major * 100 + minor < 2219 ? 1 : 0)' 2>/dev/null; then
  command -v micromamba >/dev/null || { echo "the client tests need Node.js 22.19 or later, or micromamba to install it" >&2; exit 1; }
  micromamba create --quiet --yes --prefix "$repository/.tools/node" --channel conda-forge 'nodejs>=22.19,<23'
  hash -r
fi
[[ -n ${CHROMIUM_PATH:-} ]] || "$repository/scripts/require-command.sh" chromium chromium
[[ node_modules/.package-lock.json -nt package-lock.json ]] || npm ci --no-audit --no-fund
(cd "$repository/clients/typescript" && { [[ node_modules/.package-lock.json -nt package-lock.json ]] || npm ci --no-audit --no-fund; } && npm run build)

export CHROMIUM_PATH=${CHROMIUM_PATH:-$(command -v chromium)}
CERTKV_CLUSTER_DIRECTORY=$(mktemp -d)
export CERTKV_CLUSTER_DIRECTORY
trap '"$repository/bin/certkv" cluster down --dir "$CERTKV_CLUSTER_DIRECTORY"; rm -rf "$CERTKV_CLUSTER_DIRECTORY"' EXIT
"$repository/bin/certkv" cluster up --detach --edges 1 --index-groups 3 --dir "$CERTKV_CLUSTER_DIRECTORY" --port "${CERTKV_TEST_PORT:-12500}" --repair-delay 5s >/dev/null

(cd cloudflarego && go test -count=1 ./...)
npm test
