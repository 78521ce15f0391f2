# Routes accepted input that they ignored (fixed)

- **Found by:** A review that sent one route's parameters to another.
- **Symptom:** `?ttl=` on a get, `?force=` on a tenant's deletion and a namespace's `jurisdiction` got 200 and had no effect. A copy sent with `curl -d ''` got the content type of a form.
  A search of all routes found more: any parameter of the usage, `locate`, the scrape targets, the metrics, the namespaces' gets and a bulk get; `force=yes` and `order=size`;
  a body on a get, a key's delete and four admin posts; unknown fields of a bulk get and of `POST /v1/keys`; `If-Match` on a list; and `Content-Type` on a renewal.
- **Cause:** Each handler called the checks that its author thought of, so a forgotten call accepted everything.
- **Fix:** Each route declares its methods, and each method its parameters, write headers and body (`httpio.Route`). The dispatcher checks them before the handler runs. JSON bodies are decoded strictly.
- **Still accepted:**

  | Input | Why |
  |---|---|
  | anything on `/healthz`, `/readyz` and `/status` | Probes add parameters against caches, and use `OPTIONS`. No input can change the answer. |
  | the body `{}` where none is declared | Some JSON clients send it for no body. |
  | the other fields of a list's entry in `POST /v1/keys` | Passing a page back is natural, and the version implies them. |
  | a form's `Content-Type` on a copy, which then keeps the source's | curl adds it. Values that curl uploaded have that type, and a client library must be able to set it, so it applies with `X-Write-Deadline`. |
  | the `Content-Type` of a form, of JSON or of `fetch` on a renewal | HTTP libraries add it to every request. |

- **Tests:** `TestEveryOperationRefusesUndeclaredInput`, which reads the OpenAPI file, `TestRoutesRefuseUndeclaredFieldsAndValues` and `TestCopyIgnoresTheTypeOfItsEmptyForm`.
