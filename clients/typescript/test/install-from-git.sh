#!/usr/bin/env bash
# Installs the client from a git URL into an empty project, which type-checks and runs a program that imports it.
# Needs `npm ci` in clients/typescript.
set -euo pipefail
cd "$(dirname "$0")/../../.."
checkout=$PWD
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT

node - <<'JS'
const assert = require("node:assert/strict");
const [root, client] = [require("./package.json"), require("./clients/typescript/package.json")];
for (const field of ["name", "version", "engines", "sideEffects", "dependencies", "optionalDependencies"]) {
  assert.deepEqual(root[field], client[field], `${field} differs between package.json and clients/typescript/package.json`);
}
JS

# A scratch repository includes the uncommitted changes of the working tree.
git init --quiet "$directory/repository"
git_command=(git --git-dir "$directory/repository/.git" --work-tree "$checkout")
"${git_command[@]}" add .gitignore package.json clients/typescript
"${git_command[@]}" -c user.name=test -c user.email=test@example.com -c commit.gpgsign=false commit --quiet --message client

mkdir "$directory/app"
cd "$directory/app"
echo '{"type": "module"}' >package.json
npm install --no-audit --no-fund "git+file://$directory/repository"
cat >app.ts <<'TS'
import { Client } from "@corvane/certkv";

const client: Client = new Client({ endpoints: ["http://127.0.0.1:7400"], token: "token" });
if (typeof client.getText !== "function") throw new Error("the installed Client has no method getText");
TS
"$checkout/clients/typescript/node_modules/.bin/tsc" --strict --module nodenext --target es2022 app.ts
node app.js
echo "the client installs from a git URL"
