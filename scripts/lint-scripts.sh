#!/usr/bin/env bash
# Lints the shell, Python, JavaScript and TypeScript sources. Needs ruff, or micromamba to install it; installs the rest.
set -euo pipefail
cd "$(dirname "$0")/.."
scripts/require-command.sh shellcheck shellcheck
scripts/require-command.sh npx nodejs npm
PATH=$PATH:$PWD/.tools/ruff/bin
command -v ruff >/dev/null || micromamba create --yes --quiet --prefix "$PWD/.tools/ruff" --override-channels --channel conda-forge ruff=0.16
git ls-files -z '*.sh' .ci/run | xargs -0 shellcheck
git ls-files -z '*.py' | xargs -0 ruff check --no-cache --select E4,E7,E9,F
git ls-files -z '*.js' '*.mjs' '*.ts' | xargs -0 npx --yes oxlint@1.101.0 --deny-warnings
