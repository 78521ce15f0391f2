# One tenant's Worker, with its KV binding on the edge process of `make up`. docs/edge.md has the commands.
using Workerd = import "/workerd/workerd.capnp";

const config :Workerd.Config = (
  services = [
    # The Worker may not fetch(). Never allow a Worker the address of the edge process, at which it could name another tenant.
    (name = "internet", network = (allow = [])),

    # Each tenant has a service of this kind. On a real host, the address is "unix:/run/certkv-edge/workerd.sock".
    (name = "kv", external = (
      address = "127.0.0.1:7510",
      http = (injectRequestHeaders = [(name = "X-Tenant-Id", value = embed "tenant-id")]),
    )),

    (name = "worker", worker = (
      modules = [(name = "worker.js", esModule = embed "worker.js")],
      compatibilityDate = "2026-12-01",
      bindings = [(name = "KV", kvNamespace = "kv")],
    )),
  ],
  sockets = [(name = "http", address = "127.0.0.1:8080", http = (), service = "worker")],
);
