openapi: 3.0.3
info:
  title: certkv
  version: "1"
  description: >-
    The native tenant API and the admin API of a certkv gateway. docs/api.md explains their guarantees.
    Every request may send X-Request-Id (1 to 128 ASCII letters, digits and ._:;=+/@|-) and a W3C traceparent.
    The response repeats them, unless they are invalid.
servers:
  - url: http://127.0.0.1:7400
    description: The first gateway of a local cluster.
security:
  - tenantToken: []
  - scopedTokenInQuery: []
tags:
  - {name: tenant, description: The token selects the tenant.}
  - {name: admin, description: Needs an admin token.}
  - {name: health, description: Needs no token.}

paths:
  /v1/keys/{key}:
    parameters:
      - $ref: "#/components/parameters/TenantID"
      - $ref: "#/components/parameters/ServerTiming"
      - $ref: "#/components/parameters/Timeout"
      - name: key
        in: path
        required: true
        description: The rest of the path, percent-decoded once and never normalized.
        schema: {$ref: "#/components/schemas/Key"}
    get:
      operationId: getValue
      summary: Get a value
      tags: [tenant]
      parameters:
        - $ref: "#/components/parameters/Wait"
        - $ref: "#/components/parameters/AsOf"
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/IfNoneMatch"
        - $ref: "#/components/parameters/Range"
        - $ref: "#/components/parameters/IfRange"
        - $ref: "#/components/parameters/CacheTTL"
        - $ref: "#/components/parameters/CachedHash"
        - $ref: "#/components/parameters/RenewConfirmation"
      responses:
        "200": {$ref: "#/components/responses/Value"}
        "206": {$ref: "#/components/responses/Value"}
        "304": {description: "The version matches If-None-Match, or the hash X-Cached-Hash."}
        default: {$ref: "#/components/responses/Error"}
    head:
      operationId: describeValue
      summary: Get the headers of a value
      tags: [tenant]
      parameters:
        - $ref: "#/components/parameters/Wait"
        - $ref: "#/components/parameters/AsOf"
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/IfNoneMatch"
      responses:
        "200": {$ref: "#/components/responses/Value"}
        "304": {description: The version matches If-None-Match.}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: putValue
      summary: Replace a key's value, content type, metadata and expiry
      tags: [tenant]
      parameters:
        - $ref: "#/components/parameters/TTL"
        - $ref: "#/components/parameters/ExpiresAt"
        - $ref: "#/components/parameters/Metadata"
        - $ref: "#/components/parameters/ContentHash"
        - $ref: "#/components/parameters/ContentDigest"
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/IfNoneMatch"
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/WriteDeadline"
        - $ref: "#/components/parameters/RenewDeadline"
        - $ref: "#/components/parameters/RenewAffinity"
      requestBody: {$ref: "#/components/requestBodies/Value"}
      responses:
        "200": {$ref: "#/components/responses/PutResult"}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: copyValue
      summary: Put a value that the tenant stores, without an upload, or increment the key
      tags: [tenant]
      parameters:
        - $ref: "#/components/parameters/Increment"
        - $ref: "#/components/parameters/FromKey"
        - $ref: "#/components/parameters/AsOf"
        - $ref: "#/components/parameters/FromHash"
        - $ref: "#/components/parameters/Metadata"
        - $ref: "#/components/parameters/TTL"
        - $ref: "#/components/parameters/ExpiresAt"
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/IfNoneMatch"
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/WriteDeadline"
        - $ref: "#/components/parameters/RenewDeadline"
        - $ref: "#/components/parameters/RenewAffinity"
      responses:
        "200": {$ref: "#/components/responses/CopyOrCounter"}
        default: {$ref: "#/components/responses/Error"}
    patch:
      operationId: renewExpiry
      summary: Change a live key's expiry
      tags: [tenant]
      parameters:
        - $ref: "#/components/parameters/TTL"
        - $ref: "#/components/parameters/ExpiresAt"
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/IfNoneMatch"
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/WriteDeadline"
        - $ref: "#/components/parameters/RenewDeadline"
        - $ref: "#/components/parameters/RenewAffinity"
      responses:
        "200": {$ref: "#/components/responses/WriteResult"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteValue
      summary: Delete a key
      tags: [tenant]
      parameters:
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/IfNoneMatch"
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/WriteDeadline"
        - $ref: "#/components/parameters/RenewDeadline"
        - $ref: "#/components/parameters/RenewAffinity"
      responses:
        "204": {description: The key is absent now.}
        default: {$ref: "#/components/responses/Error"}

  /v1/key:
    description: The same operations, also for the keys "." and "..", which URL parsers rewrite in a path.
    parameters:
      - $ref: "#/components/parameters/TenantID"
      - $ref: "#/components/parameters/ServerTiming"
      - $ref: "#/components/parameters/Timeout"
      - {name: key, in: query, required: true, schema: {$ref: "#/components/schemas/Key"}}
    get:
      operationId: getValueByQuery
      summary: Get a value
      tags: [tenant]
      parameters:
        - $ref: "#/components/parameters/Wait"
        - $ref: "#/components/parameters/AsOf"
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/IfNoneMatch"
        - $ref: "#/components/parameters/Range"
        - $ref: "#/components/parameters/IfRange"
        - $ref: "#/components/parameters/CacheTTL"
        - $ref: "#/components/parameters/CachedHash"
        - $ref: "#/components/parameters/RenewConfirmation"
      responses:
        "200": {$ref: "#/components/responses/Value"}
        "206": {$ref: "#/components/responses/Value"}
        "304": {description: "The version matches If-None-Match, or the hash X-Cached-Hash."}
        default: {$ref: "#/components/responses/Error"}
    head:
      operationId: describeValueByQuery
      summary: Get the headers of a value
      tags: [tenant]
      parameters:
        - $ref: "#/components/parameters/Wait"
        - $ref: "#/components/parameters/AsOf"
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/IfNoneMatch"
      responses:
        "200": {$ref: "#/components/responses/Value"}
        "304": {description: The version matches If-None-Match.}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: putValueByQuery
      summary: Replace a key's value, content type, metadata and expiry
      tags: [tenant]
      parameters:
        - $ref: "#/components/parameters/TTL"
        - $ref: "#/components/parameters/ExpiresAt"
        - $ref: "#/components/parameters/Metadata"
        - $ref: "#/components/parameters/ContentHash"
        - $ref: "#/components/parameters/ContentDigest"
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/IfNoneMatch"
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/WriteDeadline"
        - $ref: "#/components/parameters/RenewDeadline"
        - $ref: "#/components/parameters/RenewAffinity"
      requestBody: {$ref: "#/components/requestBodies/Value"}
      responses:
        "200": {$ref: "#/components/responses/PutResult"}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: copyValueByQuery
      summary: Put a value that the tenant stores, without an upload, or increment the key
      tags: [tenant]
      parameters:
        - $ref: "#/components/parameters/Increment"
        - $ref: "#/components/parameters/FromKey"
        - $ref: "#/components/parameters/AsOf"
        - $ref: "#/components/parameters/FromHash"
        - $ref: "#/components/parameters/Metadata"
        - $ref: "#/components/parameters/TTL"
        - $ref: "#/components/parameters/ExpiresAt"
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/IfNoneMatch"
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/WriteDeadline"
        - $ref: "#/components/parameters/RenewDeadline"
        - $ref: "#/components/parameters/RenewAffinity"
      responses:
        "200": {$ref: "#/components/responses/CopyOrCounter"}
        default: {$ref: "#/components/responses/Error"}
    patch:
      operationId: renewExpiryByQuery
      summary: Change a live key's expiry
      tags: [tenant]
      parameters:
        - $ref: "#/components/parameters/TTL"
        - $ref: "#/components/parameters/ExpiresAt"
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/IfNoneMatch"
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/WriteDeadline"
        - $ref: "#/components/parameters/RenewDeadline"
        - $ref: "#/components/parameters/RenewAffinity"
      responses:
        "200": {$ref: "#/components/responses/WriteResult"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteValueByQuery
      summary: Delete a key
      tags: [tenant]
      parameters:
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/IfNoneMatch"
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/WriteDeadline"
        - $ref: "#/components/parameters/RenewDeadline"
        - $ref: "#/components/parameters/RenewAffinity"
      responses:
        "204": {description: The key is absent now.}
        default: {$ref: "#/components/responses/Error"}

  /v1/keys:
    parameters:
      - $ref: "#/components/parameters/TenantID"
      - $ref: "#/components/parameters/ServerTiming"
      - $ref: "#/components/parameters/Timeout"
    delete:
      operationId: deletePrefix
      summary: Delete one page of the keys with a prefix
      tags: [tenant]
      parameters:
        - {name: prefix, in: query, schema: {type: string}}
        - {name: all, in: query, description: Permits an empty prefix., schema: {type: boolean}}
        - {name: cursor, in: query, schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 1000}}
      responses:
        "200": {$ref: "#/components/responses/Deletion"}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: deleteVersions
      summary: Delete the keys that still have the given versions
      tags: [tenant]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [delete]
              properties:
                delete:
                  type: array
                  maxItems: 1000
                  items: {type: object, required: [key, version], properties: {key: {type: string}, version: {type: string}}}
      responses:
        "200": {$ref: "#/components/responses/Deletion"}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: listKeys
      summary: List keys in byte order
      tags: [tenant]
      parameters:
        - name: prefix
          in: query
          description: Lists only the keys that start with it. Repeat it with each cursor.
          schema: {type: string}
        - name: delimiter
          in: query
          description: Groups the keys that contain it after the prefix.
          schema: {type: string}
        - name: start_after
          in: query
          description: Lists only greater keys.
          schema: {type: string}
        - {name: start, in: query, description: "The lowest key, in either order.", schema: {type: string}}
        - {name: end, in: query, description: "Lists only lower keys, in either order.", schema: {type: string}}
        - {name: reverse, in: query, description: Lists in descending order. It excludes start_after., schema: {type: boolean}}
        - {name: values, in: query, description: Adds each value of up to 32 KiB. Each is billed as a read., schema: {type: boolean}}
        - $ref: "#/components/parameters/AsOf"
        - name: cursor
          in: query
          description: The cursor of the previous page.
          schema: {type: string}
        - name: limit
          in: query
          description: The size of the page.
          schema: {type: integer, minimum: 1, maximum: 1000, default: 1000}
      responses:
        "200":
          description: One page. Without a delimiter or values, it is full unless it is the last.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/KeyPage"}
        default: {$ref: "#/components/responses/Error"}

  /v1/changes:
    get:
      operationId: listChanges
      summary: List the changes after a cursor, or take the current cursor
      tags: [tenant]
      parameters:
        - $ref: "#/components/parameters/TenantID"
        - $ref: "#/components/parameters/Timeout"
        - $ref: "#/components/parameters/Wait"
        - {name: prefix, in: query, schema: {type: string}}
        - {name: cursor, in: query, description: From a response for the same prefix., schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 1000}}
      responses:
        "200":
          description: The changes of each key are in order.
          content:
            application/json:
              schema:
                type: object
                required: [changes, cursor, has_more]
                properties:
                  changes:
                    type: array
                    items:
                      type: object
                      required: [key, version, is_deleted]
                      properties:
                        key: {$ref: "#/components/schemas/Key"}
                        version: {type: string, description: "For a deletion or an expiry, the removed version."}
                        is_deleted: {type: boolean}
                  cursor: {type: string}
                  has_more: {type: boolean, description: Later changes may already exist.}
        default: {$ref: "#/components/responses/Error"}
  /v1/versions:
    get:
      operationId: listVersions
      summary: List the versions in a key's history
      tags: [tenant]
      parameters:
        - $ref: "#/components/parameters/TenantID"
        - $ref: "#/components/parameters/Timeout"
        - {name: key, in: query, required: true, schema: {$ref: "#/components/schemas/Key"}}
        - {name: cursor, in: query, description: From a response for the same key., schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 1000}}
      responses:
        "200":
          description: Newest first.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/VersionPage"}
        default: {$ref: "#/components/responses/Error"}
  /v1/batch:
    parameters:
      - $ref: "#/components/parameters/TenantID"
      - $ref: "#/components/parameters/ServerTiming"
      - $ref: "#/components/parameters/Timeout"
    post:
      operationId: sendBatch
      summary: Send up to 128 independent gets, heads, puts and deletes
      description: >-
        Both bodies are frames: a 16-bit id, a 16-bit header size and a 32-bit body size, all big-endian, then the header and the body.
        A response has its request's id.
        A request's header is `METHOD TARGET` and header fields, each ended by CRLF. A frame's body is up to 32 KiB, and the request up to 256 KiB.
      tags: [tenant]
      requestBody:
        required: true
        content:
          application/vnd.certkv.batch:
            schema: {type: string, format: binary}
      responses:
        "200":
          description: One frame per operation, in the order of completion. Its header is an HTTP/1.1 status line and header fields.
          content:
            application/vnd.certkv.batch:
              schema: {type: string, format: binary}
        default: {$ref: "#/components/responses/Error"}

  /v1/stream:
    get:
      operationId: openStream
      summary: Turn the connection into a duplex stream for the requests of any tenants
      description: >-
        The token only opens the stream. Each request on it has a token of its own, and is any other operation with the tag tenant,
        except a batch. docs/streams.md defines the frames.
      tags: [tenant]
      parameters:
        - {name: Connection, in: header, required: true, schema: {type: string, example: Upgrade}}
        - {name: Upgrade, in: header, required: true, schema: {type: string, enum: [certkv-stream/1]}}
      responses:
        "101":
          description: Frames follow in both directions.
        default: {$ref: "#/components/responses/Error"}

  /v1/atomic:
    parameters:
      - $ref: "#/components/parameters/TenantID"
      - $ref: "#/components/parameters/ServerTiming"
      - $ref: "#/components/parameters/Timeout"
    post:
      operationId: writeAtomically
      summary: Apply all puts and deletes if all checks hold, and otherwise none
      description: It gets 409 unless the tenant has has_atomic_writes.
      tags: [tenant]
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/WriteDeadline"
        - $ref: "#/components/parameters/RenewDeadline"
        - $ref: "#/components/parameters/RenewAffinity"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/AtomicWrite"}
      responses:
        "200":
          description: The write is committed. Every put has this version.
          content:
            application/json:
              schema:
                type: object
                required: [version]
                properties: {version: {$ref: "#/components/schemas/Version"}}
        default: {$ref: "#/components/responses/Error"}

  /v1/tokens:
    parameters:
      - $ref: "#/components/parameters/TenantID"
      - $ref: "#/components/parameters/ServerTiming"
      - $ref: "#/components/parameters/Timeout"
    post:
      operationId: createScopedToken
      summary: Sign a token for one key or prefix
      description: It permits no more than the caller's token, and ends with it. It is not stored.
      tags: [tenant]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              description: Has exactly one of key and prefix.
              required: [operations]
              properties:
                key: {$ref: "#/components/schemas/Key"}
                prefix: {type: string, description: An empty one covers all keys.}
                operations: {type: array, minItems: 1, items: {type: string, enum: [read, write, delete, list]}}
                ttl: {type: integer, minimum: 1, maximum: 604800, default: 600, description: Seconds.}
                max_bytes: {type: integer, minimum: 1, description: Bounds each value that the token writes.}
      responses:
        "200":
          description: The token.
          content:
            application/json:
              schema:
                type: object
                required: [token, expires_at]
                properties:
                  token: {type: string}
                  expires_at: {type: integer, format: int64, description: Unix seconds.}
        default: {$ref: "#/components/responses/Error"}

  /v1/usage:
    parameters:
      - $ref: "#/components/parameters/TenantID"
      - $ref: "#/components/parameters/ServerTiming"
      - $ref: "#/components/parameters/Timeout"
    get:
      operationId: getUsage
      summary: Get the tenant's usage and limits
      tags: [tenant]
      parameters:
        - {name: requests, in: query, schema: {type: boolean}, description: "Adds the billed requests since the tenant's creation, which need the root group."}
      responses:
        "200":
          description: A limit of 0 means unlimited.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/OwnUsage"}
        default: {$ref: "#/components/responses/Error"}

  /healthz:
    get:
      operationId: checkHealth
      summary: Check that the process answers
      tags: [health]
      security: []
      responses:
        "200":
          description: The gateway is running.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Health"}
        default: {$ref: "#/components/responses/Error"}

  /readyz:
    get:
      operationId: checkReadiness
      summary: Check that the gateway can serve tenants
      tags: [health]
      security: []
      responses:
        "200":
          description: The gateway is ready.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Health"}
        default: {$ref: "#/components/responses/Error"}

  /metrics:
    get:
      operationId: getMetrics
      summary: Get Prometheus metrics
      tags: [admin]
      security: [{adminToken: []}]
      parameters:
        - $ref: "#/components/parameters/DiagnosticsNode"
      responses:
        "200":
          description: The text exposition format.
          content:
            text/plain:
              schema: {type: string}
        default: {$ref: "#/components/responses/Error"}

  /debug/pprof/{profile}:
    get:
      operationId: getProfile
      summary: Get a profile of Go's net/http/pprof, which also defines the other parameters
      tags: [admin]
      security: [{adminToken: []}]
      parameters:
        - {name: profile, in: path, required: true, schema: {type: string}}
        - $ref: "#/components/parameters/DiagnosticsNode"
      responses:
        "200":
          description: The profile.
        default: {$ref: "#/components/responses/Error"}

  /status:
    get:
      operationId: getStatusPage
      summary: Get the status page, which asks for a token
      tags: [health]
      security: []
      responses:
        "200":
          description: An HTML document.

  /v1/admin/status:
    get:
      operationId: getStatus
      summary: Get the state of the cluster
      tags: [admin]
      security: [{adminToken: []}]
      responses:
        "200":
          description: The state.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Status"}
        default: {$ref: "#/components/responses/Error"}

  /v1/admin/missing:
    get:
      operationId: listMissing
      summary: List the keys whose body is on no reachable node
      tags: [admin]
      security: [{adminToken: []}]
      parameters:
        - {name: cursor, in: query, description: From the previous page., schema: {type: string}}
      responses:
        "200":
          description: The keys.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/MissingList"}
        default: {$ref: "#/components/responses/Error"}

  /v1/admin/locate:
    get:
      operationId: locateKey
      summary: Find and verify the copies of a key's value
      tags: [admin]
      security: [{adminToken: []}]
      parameters:
        - name: tenant
          in: query
          required: true
          description: The tenant's name.
          schema: {type: string}
        - name: key
          in: query
          required: true
          description: The key.
          schema: {$ref: "#/components/schemas/Key"}
        - name: first
          in: query
          description: With `true`, the reply follows the first intact copy, and may omit the others.
          schema: {type: boolean}
      responses:
        "200":
          description: The nodes that re-hashed their copy for this request.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Location"}
        default: {$ref: "#/components/responses/Error"}

  /v1/admin/scrape-targets:
    get:
      operationId: listScrapeTargets
      summary: List control and storage nodes for Prometheus's HTTP service discovery
      tags: [admin]
      security: [{adminToken: []}]
      responses:
        "200":
          description: One target group for each node.
          content:
            application/json:
              schema: {type: array, items: {$ref: "#/components/schemas/TargetGroup"}}
        default: {$ref: "#/components/responses/Error"}

  /v1/admin/reconcile:
    post:
      operationId: reconcileAll
      summary: Repair and collect every placement group
      description: >-
        With the header X-Report-Progress, an admin POST that takes over 250 ms gets status 200 and the type message/http.
        That body has a line feed for each 250 ms, and then the real response.
      tags: [admin]
      security: [{adminToken: []}]
      responses:
        "200":
          description: Every group is done.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/ReconcileResult"}
        default: {$ref: "#/components/responses/Error"}

  /v1/admin/settings:
    get:
      operationId: getSettings
      summary: Get the settings
      tags: [admin]
      security: [{adminToken: []}]
      responses:
        "200":
          description: The settings.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Settings"}
        default: {$ref: "#/components/responses/Error"}
    patch:
      operationId: updateSettings
      summary: Change the given settings
      tags: [admin]
      security: [{adminToken: []}]
      parameters: [{$ref: "#/components/parameters/Signature"}]
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Settings"}
      responses:
        "200":
          description: All settings.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Settings"}
        default: {$ref: "#/components/responses/Error"}

  /v1/admin/tenants:
    get:
      operationId: listTenants
      summary: List active and deleted tenants
      tags: [admin]
      security: [{adminToken: []}]
      parameters:
        - {name: cursor, in: query, schema: {type: string}}
        - name: limit
          in: query
          description: The number of names in a page, which has every tenant with those names. The default is all.
          schema: {type: integer, minimum: 1, maximum: 10000}
      responses:
        "200":
          description: The tenants, ordered by name.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/TenantList"}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: createTenant
      summary: Create a tenant
      tags: [admin]
      security: [{adminToken: []}]
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/CreateTenantRequest"}
      responses:
        "201":
          description: The tenant and its first token, which cannot be read again.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/CreateTenantResponse"}
        default: {$ref: "#/components/responses/Error"}

  /v1/admin/tenants/{name}:
    parameters:
      - $ref: "#/components/parameters/Name"
    get:
      operationId: getTenant
      summary: Get a tenant with its usage
      tags: [admin]
      security: [{adminToken: []}]
      responses:
        "200":
          description: The tenant.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Tenant"}
        default: {$ref: "#/components/responses/Error"}
    patch:
      operationId: updateTenant
      summary: Change a tenant's limits
      tags: [admin]
      security: [{adminToken: []}]
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/UpdateTenantRequest"}
      responses:
        "200":
          description: The tenant.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Tenant"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteTenant
      summary: Delete a tenant, whose data is purged after tenant_retention
      tags: [admin]
      security: [{adminToken: []}]
      responses:
        "200":
          description: The deleted tenant.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Tenant"}
        default: {$ref: "#/components/responses/Error"}

  /v1/admin/tenants/{name}/restore:
    parameters:
      - $ref: "#/components/parameters/Name"
    post:
      operationId: restoreTenant
      summary: Restore a deleted tenant
      description: The path takes a name, which selects the tenant that was deleted last, or a tenant's id.
      tags: [admin]
      security: [{adminToken: []}]
      responses:
        "200":
          description: The tenant.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Tenant"}
        default: {$ref: "#/components/responses/Error"}

  /v1/admin/tenants/{id}/purge:
    parameters:
      - {name: id, in: path, required: true, description: The tenant's id., schema: {type: string, pattern: "^[0-9a-fA-F]{16}$"}}
    post:
      operationId: purgeTenant
      summary: Purge a deleted tenant now
      description: It is irreversible, and can be repeated. It gets 409 for an active tenant, while collection is paused, and below feature level 3.
      tags: [admin]
      security: [{adminToken: []}]
      responses:
        "202":
          description: The purge has started.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Purge"}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: getPurge
      summary: Get the progress of a tenant's purge
      description: It gets 409 before the purge has started.
      tags: [admin]
      security: [{adminToken: []}]
      responses:
        "200":
          description: The progress.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Purge"}
        default: {$ref: "#/components/responses/Error"}

  /v1/admin/tenants/{name}/tokens:
    parameters:
      - $ref: "#/components/parameters/Name"
    post:
      operationId: createTenantToken
      summary: Create a tenant's token
      tags: [admin]
      security: [{adminToken: []}]
      requestBody:
        content:
          application/json:
            schema: {$ref: "#/components/schemas/CreateTokenRequest"}
      responses:
        "201":
          description: The token, which cannot be read again.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Token"}
        default: {$ref: "#/components/responses/Error"}

  /v1/admin/tenants/{name}/tokens/{id}:
    parameters:
      - $ref: "#/components/parameters/Name"
      - $ref: "#/components/parameters/TokenID"
    delete:
      operationId: revokeTenantToken
      summary: Revoke a tenant's token
      tags: [admin]
      security: [{adminToken: []}]
      responses:
        "204":
          description: The token is revoked.
        default: {$ref: "#/components/responses/Error"}

  /v1/admin/usage:
    get:
      operationId: listUsage
      summary: List the requests, bytes and storage of the tenants that are not purged, by id
      tags: [admin]
      security: [{adminToken: []}]
      parameters:
        - {name: cursor, in: query, schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 10000}}
      responses:
        "200":
          description: One page.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/UsagePage"}
        default: {$ref: "#/components/responses/Error"}

  /v1/admin/tokens:
    get:
      operationId: listAdminTokens
      summary: List the admin tokens
      tags: [admin]
      security: [{adminToken: []}]
      responses:
        "200":
          description: Their ids.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/TokenList"}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: createAdminToken
      summary: Create an admin token, with read_only a monitoring token, or with edge an edge token
      tags: [admin]
      security: [{adminToken: []}]
      requestBody:
        content:
          application/json:
            schema: {$ref: "#/components/schemas/CreateTokenRequest"}
      responses:
        "201":
          description: The token, which cannot be read again.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Token"}
        default: {$ref: "#/components/responses/Error"}

  /v1/admin/tokens/{id}:
    parameters:
      - $ref: "#/components/parameters/TokenID"
    delete:
      operationId: revokeAdminToken
      summary: Revoke an admin token other than the last
      tags: [admin]
      security: [{adminToken: []}]
      responses:
        "204":
          description: The token is revoked.
        default: {$ref: "#/components/responses/Error"}

  /v1/admin/token-secret/rotate:
    post:
      operationId: rotateTokenSecret
      summary: Replace the secret that signs scoped tokens
      tags: [admin]
      security: [{adminToken: []}]
      responses:
        "204":
          description: Every scoped token is revoked.
        default: {$ref: "#/components/responses/Error"}

  /v1/admin/nodes/{name}:
    parameters:
      - $ref: "#/components/parameters/Name"
    delete:
      operationId: removeNode
      summary: Remove a node and revoke its credentials
      tags: [admin]
      security: [{adminToken: []}]
      parameters:
        - name: force
          in: query
          description: Also removes a node that is up and holds data, that may hold the last copy of a value, or whose successor as a voter has yet to join.
          schema: {type: boolean}
        - name: node_id
          in: query
          description: The id in the credentials of a node that never registered. Without it, such a node gets 404.
          schema: {type: integer, minimum: 1}
        - name: cluster_id
          in: query
          description: Required with `node_id`. The organization in the subject of the node's certificate.
          schema: {type: string}
      responses:
        "204":
          description: The node is removed.
        default: {$ref: "#/components/responses/Error"}

  /v1/admin/nodes/{name}/drain:
    parameters:
      - $ref: "#/components/parameters/Name"
    post:
      operationId: drainNode
      summary: Start or stop moving everything off a node
      description: Answers 409 if the other nodes span too few domains to take over.
      tags: [admin]
      security: [{adminToken: []}]
      requestBody:
        content:
          application/json:
            schema: {$ref: "#/components/schemas/DrainRequest"}
      responses:
        "204":
          description: The change is committed.
        default: {$ref: "#/components/responses/Error"}

  /v1/admin/maintenance:
    post:
      operationId: setMaintenance
      summary: Start or end the maintenance of a node or a domain
      tags: [admin]
      security: [{adminToken: []}]
      parameters: [{$ref: "#/components/parameters/Signature"}]
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/MaintenanceRequest"}
      responses:
        "204":
          description: The change is committed.
        default: {$ref: "#/components/responses/Error"}

  /v1/admin/allow-move:
    post:
      operationId: allowMove
      summary: Let storage nodes register at one new address each, within 24 hours
      tags: [admin]
      security: [{adminToken: []}]
      parameters: [{$ref: "#/components/parameters/Signature"}]
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/AllowMoveRequest"}
      responses:
        "204":
          description: The permission is committed.
        default: {$ref: "#/components/responses/Error"}

  /v1/admin/placement-groups/double:
    post:
      operationId: doublePlacementGroups
      summary: Split every placement group in two
      tags: [admin]
      security: [{adminToken: []}]
      responses:
        "200":
          description: The new counts.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/PlacementGroups"}
        default: {$ref: "#/components/responses/Error"}

  /v1/admin/groups:
    post:
      operationId: addGroup
      summary: Add an index group
      tags: [admin]
      security: [{adminToken: []}]
      responses:
        "201":
          description: The new group.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Group"}
        default: {$ref: "#/components/responses/Error"}

  /v1/admin/catalog:
    get:
      operationId: getCatalog
      summary: Get what a backup holds besides keys and values
      tags: [admin]
      security: [{adminToken: []}]
      responses:
        "200":
          description: The catalog.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Catalog"}
        default: {$ref: "#/components/responses/Error"}

  /v1/admin/catalog/directory:
    post:
      operationId: importDirectory
      summary: Add tenants and tokens from a catalog
      tags: [admin]
      security: [{adminToken: []}]
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/ImportDirectoryRequest"}
      responses:
        "204":
          description: The tenants and tokens exist.
        default: {$ref: "#/components/responses/Error"}

  /v1/admin/catalog/generation:
    post:
      operationId: raiseGeneration
      summary: Raise the generation of versions
      tags: [admin]
      security: [{adminToken: []}]
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/RaiseGenerationRequest"}
      responses:
        "204":
          description: Every new version belongs to this generation or a later one.
        default: {$ref: "#/components/responses/Error"}

  /v1/admin/groups/confirm-time:
    post:
      operationId: confirmTime
      summary: Accept a pending step of the control nodes' clocks
      description: A group refuses with 409 unless its median clock is within 60 s of `time`.
      tags: [admin]
      security: [{adminToken: []}]
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/ConfirmTimeRequest"}
      responses:
        "204":
          description: No index group has a pending step.
        default: {$ref: "#/components/responses/Error"}

  /v1/admin/groups/declare-lost:
    post:
      operationId: declareLost
      summary: Continue without control nodes that will never return
      tags: [admin]
      security: [{adminToken: []}]
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/DeclareLostRequest"}
      responses:
        "200":
          description: The affected groups. Without confirm, nothing has changed.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/DeclareLostResponse"}
        default: {$ref: "#/components/responses/Error"}

  /v1/admin/groups/accept-rollback:
    post:
      operationId: acceptRollback
      summary: Continue from control disks that lack committed changes
      tags: [admin]
      security: [{adminToken: []}]
      parameters: [{$ref: "#/components/parameters/Signature"}]
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/AcceptRollbackRequest"}
      responses:
        "200":
          description: The evidence of the rollback. Without confirm or without evidence, nothing has changed.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/AcceptRollbackResponse"}
        default: {$ref: "#/components/responses/Error"}

  /v1/admin/groups/skip-witnesses:
    post:
      operationId: skipWitnesses
      summary: Let restarted control nodes serve without the storage nodes that could show a rollback
      tags: [admin]
      security: [{adminToken: []}]
      parameters: [{$ref: "#/components/parameters/Signature"}]
      responses:
        "204":
          description: The control nodes that answered no longer wait. Nothing is recorded for their next start.
        default: {$ref: "#/components/responses/Error"}

  /v1/admin/ranges:
    get:
      operationId: listRanges
      summary: List the key ranges and their index groups
      tags: [admin]
      security: [{adminToken: []}]
      responses:
        "200":
          description: The ranges in key order.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/RangeList"}
        default: {$ref: "#/components/responses/Error"}

  /v1/admin/ranges/move:
    post:
      operationId: moveRange
      summary: Move a key range to another index group
      tags: [admin]
      security: [{adminToken: []}]
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/MoveRangeRequest"}
      responses:
        "204":
          description: The move is complete.
        default: {$ref: "#/components/responses/Error"}

components:
  securitySchemes:
    tenantToken: {type: http, scheme: bearer}
    scopedTokenInQuery: {type: apiKey, in: query, name: access_token, description: Only for a token from POST /v1/tokens.}
    adminToken: {type: http, scheme: bearer, description: "For metrics, the status, usage and the scrape targets, a monitoring token is enough."}

  parameters:
    TenantID:
      name: X-Tenant-Id
      in: header
      description: With an edge or admin token, the id of the tenant to act for.
      schema: {type: string}
    Wait:
      name: wait
      in: query
      description: The seconds for which the response may wait for a change.
      schema: {type: integer, minimum: 0, maximum: 300}
    ServerTiming:
      name: X-Server-Timing
      in: header
      description: With 1, the response has the milliseconds of each stage in Server-Timing.
      schema: {type: string}
    Timeout:
      name: X-Timeout-Ms
      in: header
      description: The milliseconds after which the gateway starts no more work for the request. Every route takes it.
      schema: {type: integer, minimum: 0}
    Signature:
      name: signature
      in: query
      description: >-
        Required after 403 signature_required, while the root group cannot revoke tokens. Ed25519ctx in hexadecimal, by private_key of
        authority.json, with the context "certkv admin request", over the admin token, the method and the path, each in double quotes, and the body, joined by spaces.
      schema: {type: string}
    DiagnosticsNode:
      name: node
      in: query
      description: A control or storage node. The default is this gateway.
      schema: {type: string}
    AsOf:
      name: as_of
      in: query
      description: >-
        Reads the state at this time, in Unix seconds with up to three decimals. In a copy it applies to from_key.
        Outside the tenant's history, the answer is 410 history_unavailable.
      schema: {type: number, minimum: 0}
    FromKey: {name: from_key, in: query, description: The key to copy. It excludes from_hash., schema: {type: string}}
    Increment:
      name: increment
      in: query
      description: |
        Adds this to the key's decimal 64-bit integer, which is 0 for an absent key. Another value, or an overflow, gets 409.
        ttl applies only to a new key. It excludes from_key, from_hash, expires_at, X-Metadata and conditions.
      schema: {type: integer, format: int64}
    FromHash: {name: from_hash, in: query, description: The hash of a value of the tenant., schema: {type: string}}
    Name: {name: name, in: path, required: true, schema: {type: string}}
    TokenID: {name: id, in: path, required: true, schema: {type: string}}
    TTL:
      name: ttl
      in: query
      description: Seconds until the key expires. Excludes expires_at.
      schema: {type: integer, format: int64, minimum: 1}
    ExpiresAt:
      name: expires_at
      in: query
      description: When the key expires, in Unix seconds in the future.
      schema: {type: integer, format: int64, minimum: 1}
    Metadata:
      name: X-Metadata
      in: header
      description: UTF-8 JSON of up to 1,024 bytes.
      schema: {type: string}
    ContentHash:
      name: X-Content-Hash
      in: header
      description: The put gets 400 unless the value has this hash.
      schema: {$ref: "#/components/schemas/Hash"}
    ContentDigest:
      name: Content-Digest
      in: header
      description: The put gets 400 unless it has a sha-256, sha-512 or md5 member (RFC 9530), and the value matches each. Repr-Digest, Digest and Content-MD5 are checked likewise.
      schema: {type: string}
    IfMatch:
      name: If-Match
      in: header
      description: The request gets 412 unless the key has one of these versions, or exists in the case of *.
      schema: {type: string}
    IfNoneMatch:
      name: If-None-Match
      in: header
      description: If the key has one of these versions, or exists in the case of *, a read gets 304 and a write 412.
      schema: {type: string}
    Range:
      name: Range
      in: header
      description: One byte range.
      schema: {type: string}
    IfRange:
      name: If-Range
      in: header
      description: Range applies only if the key has this ETag.
      schema: {type: string}
    WriteDeadline:
      name: X-Write-Deadline
      in: header
      description: >-
        The X-Write-Deadline of a recent response, or none. All attempts of a write carry the same one. A write that it does not
        permit gets its stored result, or 409 with a new deadline.
      schema: {type: string}
    RenewDeadline:
      name: X-Renew-Deadline
      in: header
      description: Adds X-Write-Deadline to the response. Every tenant route accepts it.
      schema: {type: string, example: "1"}
    RenewAffinity:
      name: X-Renew-Affinity
      in: header
      description: Adds X-Affinity, the gateways that the tenant should prefer, to the response. Every tenant route accepts it.
      schema: {type: string, example: "1"}
    CacheTTL:
      name: cache_ttl
      in: query
      description: The seconds of staleness that an edge process may use. A gateway returns the latest value.
      schema: {type: integer, minimum: 0}
    CachedHash:
      name: X-Cached-Hash
      in: header
      description: The hash of a value that the client holds. If the key has it, the response is 304 with all the headers of the value.
      schema: {$ref: "#/components/schemas/Hash"}
    RenewConfirmation:
      name: X-Renew-Confirmation
      in: header
      description: Adds X-Tenant-Id and X-Confirmation-Ms, also to a 404, and for a key with an expiry X-Lifetime-Ms.
      schema: {type: string, example: "1"}
    IdempotencyKey:
      name: Idempotency-Key
      in: header
      description: A write repeated with it within 60 s, or longer for a large put, takes effect once and gets the first result.
      schema: {type: string, maxLength: 256}

  headers:
    ETag: {required: true, description: The version in quotes., schema: {type: string, pattern: '^"[0-9]+"$'}}
    RequestID: {required: true, description: Every response has it., schema: {type: string}}

  requestBodies:
    Value:
      description: 0 to 26,214,400 bytes, stored as sent. Content-Type is kept, up to 256 bytes.
      content:
        "*/*":
          schema: {type: string, format: binary}

  responses:
    WriteResult:
      description: The write is committed.
      content:
        application/json:
          schema:
            type: object
            required: [version, expires_at]
            properties: {version: {type: string}, expires_at: {type: integer, format: int64, nullable: true}}
    CopyOrCounter:
      description: The write is committed.
      content:
        application/json:
          schema:
            type: object
            required: [version]
            properties:
              version: {$ref: "#/components/schemas/Version"}
              expires_at: {type: integer, format: int64, nullable: true, description: Of a copy.}
              value: {type: integer, format: int64, description: The key's value directly after an increment.}
    Deletion:
      description: The listed versions are gone.
      content:
        application/json:
          schema:
            type: object
            required: [deleted_count]
            properties: {deleted_count: {type: integer}, cursor: {type: string, nullable: true}}
    Value:
      description: The value, or with 206 a part of it, under its stored Content-Type.
      headers:
        ETag: {$ref: "#/components/headers/ETag"}
        X-Request-Id: {$ref: "#/components/headers/RequestID"}
        X-Content-Hash: {required: true, schema: {$ref: "#/components/schemas/Hash"}}
        X-Content-Size: {required: true, description: The size of the whole value., schema: {type: integer}}
        X-Metadata: {description: JSON with non-ASCII characters escaped., schema: {type: string}}
        X-Expires-At: {description: Unix seconds., schema: {type: integer, format: int64}}
        X-Lifetime-Ms: {description: The key does not expire within this time of the sending of the request., schema: {type: integer}}
        X-Confirmation-Ms: {description: A cache may accept the token for this time from the sending of the request., schema: {type: integer}}
        Content-Range: {schema: {type: string}}
      content:
        "*/*": {}
    PutResult:
      description: The head is committed, and the value has verified copies in at least 2 failure domains.
      headers:
        ETag: {$ref: "#/components/headers/ETag"}
        X-Request-Id: {$ref: "#/components/headers/RequestID"}
      content:
        application/json:
          schema: {$ref: "#/components/schemas/PutResult"}
    Error:
      description: |
        After 504 the outcome of a write is unknown. After any other error, the request has no effect.
        On a key, 404 means that it is absent. 429 and 503 may be retried.
      headers:
        X-Request-Id: {$ref: "#/components/headers/RequestID"}
        X-Certkv-Error: {required: true, description: "The error's code. A 404 or 503 without it is a proxy's.", schema: {type: string}}
        X-Result-Stored: {description: "1 on the 404 of a copy or renewal, or the 409 of an increment, if all attempts with its Idempotency-Key have this result.", schema: {type: string}}
        Retry-After: {description: "Seconds, with 429 and 503.", schema: {type: integer}}
      content:
        application/json:
          schema: {$ref: "#/components/schemas/ErrorResponse"}

  schemas:
    Key: {type: string, minLength: 1, maxLength: 1024, description: "1 to 1,024 bytes of UTF-8."}
    Version: {type: string, pattern: "^[0-9]+$", description: "Increases with each write of a key, across deletes too."}
    Hash: {type: string, pattern: "^[0-9a-f]{64}$", description: BLAKE3-256 of the value.}
    Duration: {type: string, pattern: "^([0-9.]+(ns|us|µs|ms|s|m|h))+$", example: 1m30s}
    PutResult:
      type: object
      required: [version, hash, size, expires_at]
      properties:
        version: {$ref: "#/components/schemas/Version"}
        hash: {$ref: "#/components/schemas/Hash"}
        size: {type: integer, format: int64}
        expires_at: {type: integer, format: int64, nullable: true, description: "Unix seconds."}
    KeyEntry:
      type: object
      required: [key, version, hash, size, expires_at, metadata]
      properties:
        key: {$ref: "#/components/schemas/Key"}
        version: {$ref: "#/components/schemas/Version"}
        hash: {$ref: "#/components/schemas/Hash"}
        size: {type: integer, format: int64}
        expires_at: {type: integer, format: int64, nullable: true, description: "Unix seconds."}
        metadata: {nullable: true, description: "Any JSON value."}
        content_type: {type: string, description: Absent if the put had none.}
        value: {type: string, format: byte, description: "With values=true, unless size exceeds 32 KiB."}
    KeyPage:
      type: object
      required: [keys, cursor]
      properties:
        keys: {type: array, items: {$ref: "#/components/schemas/KeyEntry"}}
        prefixes: {type: array, items: {type: string}, description: Present with a delimiter.}
        cursor: {type: string, nullable: true, description: "null once the scan is complete."}
    OwnUsage:
      type: object
      required: [key_count, value_bytes, quota_bytes, requests_per_second]
      properties:
        key_count: {type: integer, format: int64}
        value_bytes: {type: integer, format: int64}
        quota_bytes: {type: integer, format: int64}
        requests_per_second: {type: integer, format: int64}
        history_bytes: {type: integer, format: int64, description: "The keys, values and metadata in the history, if there are any."}
        requests: {$ref: "#/components/schemas/RequestCounts"}
        byte_hours: {type: integer, format: int64, description: "With `requests`: the sum of the value and history bytes over time."}
    VersionPage:
      type: object
      required: [versions, complete_since, cursor]
      properties:
        versions: {type: array, items: {$ref: "#/components/schemas/KeyVersion"}}
        complete_since: {type: number, description: The earliest as_of of the key.}
        cursor: {type: string, nullable: true, description: "null on the last page."}
    KeyVersion:
      type: object
      required: [version, written_at, written_at_ms, is_deleted, size, hash, expires_at]
      properties:
        version: {type: string}
        written_at: {type: integer, format: int64, nullable: true, description: "Unix seconds, rounded up. null if it precedes complete_since."}
        written_at_ms: {type: integer, format: int64, nullable: true, description: Unix milliseconds.}
        latest_written_at_ms: {type: integer, format: int64, description: "Only if the cluster's time was uncertain: the write happened between written_at_ms and this."}
        is_deleted: {type: boolean, description: "A delete, or the removal of an expired key."}
        size: {type: integer}
        hash: {type: string, nullable: true}
        expires_at: {type: integer, format: int64, nullable: true}
    Health:
      type: object
      required: [status]
      properties:
        status: {type: string, enum: [ok, ready]}
    ErrorResponse:
      type: object
      required: [error]
      properties:
        error: {$ref: "#/components/schemas/ErrorDetail"}
        failed_checks: {type: array, items: {$ref: "#/components/schemas/Check"}, description: "With the 412 of an atomic write, as they were sent."}
    Check:
      type: object
      required: [key, version]
      properties:
        key: {$ref: "#/components/schemas/Key"}
        version: {type: string, pattern: "^[0-9]+$", nullable: true, description: Null requires that the key is absent.}
    AtomicWrite:
      type: object
      description: Has 1 to 100 distinct keys, and values of up to 1 MiB together. A key may be both checked and written.
      properties:
        checks: {type: array, maxItems: 100, items: {$ref: "#/components/schemas/Check"}}
        deletes: {type: array, maxItems: 100, items: {$ref: "#/components/schemas/Key"}}
        puts:
          type: array
          maxItems: 100
          items:
            type: object
            required: [key, value]
            properties:
              key: {$ref: "#/components/schemas/Key"}
              value: {type: string}
              base64: {type: boolean, description: Whether value is base64.}
              content_type: {type: string}
              metadata: {nullable: true, description: "Any JSON value of up to 1,024 bytes."}
              ttl: {type: integer, format: int64, minimum: 1, description: Seconds.}
    ErrorDetail:
      type: object
      required: [code, message]
      properties:
        code: {type: string}
        message: {type: string}
    Status:
      type: object
      required: [health, epoch, epoch_floor, nodes, groups, placement_groups, missing_body_count, repair, traffic, settings, tenant_count, is_stale, feature_level]
      properties:
        health:
          type: object
          required: [level, reasons]
          properties:
            level: {type: string, enum: [healthy, degraded, critical]}
            reasons: {type: array, items: {type: string}, description: "Critical ones first. Empty only if healthy."}
        busiest_tenants:
          type: array
          description: The 10 tenants with the most requests in the last minute.
          items: {type: object, required: [name, requests], properties: {name: {type: string}, requests: {$ref: "#/components/schemas/RequestCounts"}}}
        refused_tenants:
          type: array
          description: The 10 tenants with the most refused requests in the last minute.
          items:
            type: object
            required: [name, refusal_counts]
            properties:
              name: {type: string}
              refusal_counts: {type: object, additionalProperties: {type: integer, format: int64}, description: "By HTTP status, from 400 on, except 404, 412 and deadline_required."}
        hot_keys:
          type: array
          description: The 15 most requested keys of the last minute, up to 3 of a tenant.
          items:
            type: object
            required: [tenant, request_count]
            properties:
              tenant: {type: string}
              key: {type: string, description: "Absent for a monitoring token."}
              request_count: {type: integer, format: int64, description: "Estimated from a sample."}
        unknown_fields:
          type: array
          description: The fields that lack the reports of nodes. Their values mean nothing.
          items: {type: string, enum: [placement_groups, missing_body_count, repair, traffic]}
        epoch: {type: integer, format: int64}
        epoch_floor: {type: integer, format: int64}
        nodes: {type: array, items: {$ref: "#/components/schemas/Node"}}
        groups: {type: array, items: {$ref: "#/components/schemas/Group"}}
        placement_groups: {$ref: "#/components/schemas/PlacementGroups"}
        missing_body_count: {type: integer, format: int64}
        repair: {$ref: "#/components/schemas/Repair"}
        traffic: {$ref: "#/components/schemas/Traffic"}
        settings: {$ref: "#/components/schemas/Settings"}
        tenant_count: {type: integer, format: int64}
        feature_level: {type: integer, format: int64, description: "Selects the commands and formats in use. It rises once every node supports a higher one."}
        is_stale: {type: boolean, description: "The root group has no leader, and this is one node's last known state."}
        needs_time_confirmation: {type: boolean, description: "The time has stepped by over a week. Keys that expire within the step get 503 until the time is confirmed or the clocks are corrected."}
        problems: {type: array, items: {type: string}, description: "Cluster-wide conditions that need an operator, each with its remedy."}
    Node:
      type: object
      required: [name, role, domain, address, state, body_count, body_bytes, disk_bytes, free_bytes, capacity_bytes, is_disk_failed, is_draining, is_in_maintenance, placement_group_count, replica_count, release, max_feature_level]
      properties:
        name: {type: string}
        role: {type: string, enum: [control, storage, gateway]}
        domain: {type: string}
        address: {type: string}
        state: {type: string, enum: [up, recovering, suspect, dead, draining, unknown]}
        body_count: {type: integer, format: int64}
        body_bytes: {type: integer, format: int64}
        disk_bytes: {type: integer, format: int64}
        free_bytes: {type: integer, format: int64}
        capacity_bytes: {type: integer, format: int64}
        is_disk_failed: {type: boolean}
        is_draining: {type: boolean}
        is_in_maintenance: {type: boolean}
        is_full: {type: boolean}
        is_reporting: {type: boolean, description: "Heartbeats arrive. Otherwise the counts of bodies and bytes are old or 0."}
        report_age: {type: string, description: "A duration such as 1.5s. The status reflects what the node knew, and the writes that it had started, that long ago. Absent if unknown."}
        placement_group_count: {type: integer, format: int64}
        replica_count: {type: integer, format: int64}
        release: {type: string}
        max_feature_level: {type: integer, format: int64}
        problems: {type: array, items: {type: string}, description: "Faults that the node has found, each with its remedy."}
    Group:
      type: object
      required: [id, kind, leader, voters, key_count, value_bytes, reads_per_second, writes_per_second]
      properties:
        id: {type: integer, format: int64}
        kind: {type: string, enum: [root, index]}
        leader: {type: string, description: "Empty if no leader answered. The counts and rates are then unknown."}
        voters: {type: array, items: {type: string}}
        key_count: {type: integer, format: int64}
        value_bytes: {type: integer, format: int64}
        reads_per_second: {type: number}
        writes_per_second: {type: number}
        is_rolled_back: {type: boolean, description: "The index group has lost committed entries, and refuses requests."}
        unmigrated_key_count: {type: integer, format: int64, description: "An estimate of the keys that the group has yet to convert to the current format, after an upgrade."}
        is_creating: {type: boolean, description: "The index group owns no keys, because not all of its voters have started it."}
    PlacementGroups:
      type: object
      required: [total, degraded, unwritable, moving, unconfirmed]
      properties:
        total: {type: integer, format: int64}
        degraded: {type: integer, format: int64}
        unwritable: {type: integer, format: int64}
        moving: {type: integer, format: int64}
        unconfirmed: {type: integer, format: int64, description: Groups in which a loss can be neither confirmed nor excluded. They make missing_body_count a lower bound.}
        unreadable: {type: integer, format: int64, description: Unconfirmed groups whose bodies only nodes that are down have held.}
    Repair:
      type: object
      required: [backlog_bodies, backlog_bytes, bodies_per_second, bytes_per_second]
      properties:
        backlog_bodies: {type: integer, format: int64}
        backlog_bytes: {type: integer, format: int64}
        bodies_per_second: {type: number}
        bytes_per_second: {type: number}
    Traffic:
      type: object
      required: [reads_per_second, writes_per_second, errors_per_second, read_p99_seconds, write_p99_seconds]
      properties:
        reads_per_second: {type: number}
        writes_per_second: {type: number}
        errors_per_second: {type: number}
        read_p99_seconds: {type: number}
        write_p99_seconds: {type: number}
    Settings:
      type: object
      properties:
        repair_delay: {$ref: "#/components/schemas/Duration"}
        reconcile_interval: {$ref: "#/components/schemas/Duration"}
        tenant_retention: {$ref: "#/components/schemas/Duration"}
        repair_bytes_per_second: {type: integer, format: int64, description: "For each storage node and direction; 0 selects the default."}
        is_collection_paused: {type: boolean}
        erasure_period:
          allOf: [{$ref: "#/components/schemas/Duration"}]
          description: Running nodes rewrite the files that hold deleted data within this time. At least 30s, from feature level 3 on. 0s disables that, and a response then omits the field.
    CreateTenantRequest:
      type: object
      description: The settings have the meaning of those of UpdateTenantRequest, and hold from the tenant's first request.
      required: [name]
      properties:
        name: {type: string, pattern: "^[A-Za-z0-9][A-Za-z0-9._-]{0,127}$"}
        title: {type: string, maxLength: 512, description: The title of its Workers KV namespace.}
        requests_per_second: {type: integer, format: int64}
        is_rate_limit_cluster_wide: {type: boolean}
        quota_bytes: {type: integer, format: int64}
        history: {$ref: "#/components/schemas/Duration"}
        has_atomic_writes: {type: boolean}
        allowed_origins: {type: array, items: {type: string}}
        token_name: {type: string, maxLength: 64, description: "The name of the first token."}
    CreateTenantResponse:
      type: object
      required: [name, token, token_id]
      properties:
        name: {type: string}
        token: {type: string}
        token_id: {type: string}
    Tenant:
      type: object
      required: [id, name, state, tokens, requests_per_second, quota_bytes, is_over_quota]
      properties:
        id: {type: string}
        name: {type: string}
        title: {type: string, maxLength: 512, description: The title of its Workers KV namespace.}
        state: {type: string, enum: [active, deleted]}
        tokens: {type: array, items: {$ref: "#/components/schemas/Token"}}
        requests_per_second: {type: integer, format: int64, description: "0 means unlimited."}
        is_rate_limit_cluster_wide: {type: boolean, description: "requests_per_second applies to all gateways together, not to each."}
        quota_bytes: {type: integer, format: int64, description: "0 means unlimited."}
        is_over_quota: {type: boolean}
        has_atomic_writes: {type: boolean}
        history: {$ref: "#/components/schemas/Duration", description: How long replaced and deleted values are kept.}
        allowed_origins: {type: array, items: {type: string}, description: "The origins whose pages may call the tenant's routes, or *."}
        usage: {$ref: "#/components/schemas/Usage"}
        retention_remaining: {$ref: "#/components/schemas/Duration"}
    Usage:
      type: object
      required: [key_count, value_bytes]
      properties:
        key_count: {type: integer, format: int64}
        value_bytes: {type: integer, format: int64}
        history_bytes: {type: integer, format: int64, description: "The keys, values and metadata in the history, if there are any."}
    RequestCounts:
      type: object
      required: [read_count, write_count, list_count, received_bytes, sent_bytes]
      properties:
        read_count: {type: integer, format: int64}
        write_count: {type: integer, format: int64}
        list_count: {type: integer, format: int64}
        received_bytes: {type: integer, format: int64}
        sent_bytes: {type: integer, format: int64}
        read_key_count: {type: integer, format: int64, description: "read_count with a bulk request counted once for each key."}
        written_key_count: {type: integer, format: int64, description: "write_count with a bulk request counted once for each key."}
    TenantUsage:
      type: object
      required: [id, name, state, requests, storage]
      properties:
        id: {type: string}
        name: {type: string}
        state: {type: string, enum: [active, deleted]}
        requests: {$ref: "#/components/schemas/RequestCounts"}
        byte_hours: {type: integer, format: int64, description: "The sum of the value and history bytes over time."}
        storage: {allOf: [{$ref: "#/components/schemas/Usage"}], nullable: true, description: "Null if an index group did not answer."}
    UsagePage:
      type: object
      required: [tenants, cursor]
      properties:
        tenants: {type: array, items: {$ref: "#/components/schemas/TenantUsage"}}
        cursor: {type: string, nullable: true, description: "Null on the last page."}
    TenantList:
      type: object
      required: [tenants]
      properties:
        tenants: {type: array, items: {$ref: "#/components/schemas/Tenant"}}
        cursor: {type: string, description: "Absent on the last page."}
    UpdateTenantRequest:
      type: object
      properties:
        title: {type: string, maxLength: 512, description: The title of its Workers KV namespace.}
        requests_per_second: {type: integer, format: int64, description: "0 means unlimited."}
        is_rate_limit_cluster_wide: {type: boolean, description: "requests_per_second applies to all gateways together, not to each."}
        quota_bytes: {type: integer, format: int64, description: "0 means unlimited."}
        history:
          $ref: "#/components/schemas/Duration"
          description: Keeps replaced and deleted values this long, in whole seconds and for up to 366 days. 0s discards them.
        has_atomic_writes:
          type: boolean
          description: Keeps the tenant in one index group. A move of the tenant without a group_id waits until one group owns it.
        allowed_origins: {type: array, items: {type: string}, description: "Origins such as https://app.example.com, or *. An empty list disables CORS."}
    CreateTokenRequest:
      type: object
      properties:
        name: {type: string, maxLength: 64, description: "A label for lists and the audit log, of up to 64 bytes. It need not be unique."}
        read_only: {type: boolean}
        edge: {type: boolean, description: "Only for POST /v1/admin/tokens."}
    Token:
      type: object
      required: [id, read_only, created_at]
      properties:
        id: {type: string}
        name: {type: string}
        token: {type: string, description: "Only when the token is created."}
        read_only: {type: boolean}
        edge: {type: boolean}
        created_at: {type: string, format: date-time}
    TokenList:
      type: object
      required: [tokens]
      properties:
        tokens: {type: array, items: {$ref: "#/components/schemas/Token"}}
    Location:
      type: object
      required: [hash, copies]
      properties:
        hash: {$ref: "#/components/schemas/Hash"}
        copies: {type: array, items: {$ref: "#/components/schemas/Copy"}}
        unresponsive_nodes: {type: array, items: {type: string}, description: Nodes that may hold a copy but gave no verdict. Empty if `first` has found a copy.}
    Copy:
      type: object
      required: [node, domain]
      properties:
        node: {type: string}
        domain: {type: string}
    MissingList:
      type: object
      required: [missing_body_count, keys, unconfirmed_group_count, unresponsive_nodes, unconfirmed_keys, is_truncated]
      properties:
        missing_body_count: {type: integer, format: int64}
        keys: {type: array, items: {$ref: "#/components/schemas/MissingKey"}}
        unconfirmed_group_count: {type: integer, format: int64, description: Placement groups for which keys may be incomplete.}
        unresponsive_nodes: {type: array, items: {type: string}, description: Nodes that are up and whose answer those groups lack.}
        unconfirmed_keys: {type: array, items: {$ref: "#/components/schemas/MissingKey"}, description: Missing unless an unresponsive node holds their bodies.}
        is_truncated: {type: boolean}
        cursor: {type: string, description: "Continues the search in a large tenant. The last page has none, and its is_truncated holds for all pages."}
    MissingKey:
      type: object
      required: [tenant, key, hash]
      properties:
        tenant: {type: string}
        key: {$ref: "#/components/schemas/Key"}
        hash: {$ref: "#/components/schemas/Hash"}
        is_in_history: {type: boolean, description: The body is that of an earlier version of the key.}
    TargetGroup:
      type: object
      required: [targets, labels]
      properties:
        targets: {type: array, items: {type: string}}
        labels: {type: object, additionalProperties: {type: string}}
    Purge:
      type: object
      required: [tenant_id, are_keys_removed, is_collection_paused]
      properties:
        tenant_id: {type: string}
        tenant_name: {type: string, description: "Only from a POST that finds the tenant. Without it, the purge started earlier or the id is wrong."}
        are_keys_removed: {type: boolean, description: No index group has a key or history of the tenant. The next reconciliation collects its bodies.}
        is_collection_paused: {type: boolean}
    ReconcileResult:
      type: object
      required: [epoch_floor, missing_body_count, skipped_nodes]
      properties:
        epoch_floor: {type: integer, format: int64}
        missing_body_count: {type: integer, format: int64}
        collected_floor: {type: integer, format: int64, description: "Once it has reached the epoch_floor of a reconciliation, all that was garbage at its start is deleted. It is 0 below feature level 3."}
        skipped_nodes: {type: array, items: {type: string}}
    DrainRequest:
      type: object
      properties:
        enabled: {type: boolean, default: true}
    MaintenanceRequest:
      type: object
      properties:
        node: {type: string}
        domain: {type: string, description: "Set either this or node."}
        enabled: {type: boolean, default: true}
    AllowMoveRequest:
      type: object
      properties:
        nodes: {type: array, items: {type: string}}
        all: {type: boolean, description: "Set either this or nodes."}
    AcceptRollbackRequest:
      type: object
      properties:
        confirm: {type: boolean}
    AcceptRollbackResponse:
      type: object
      required: [rollbacks, warning, is_applied]
      properties:
        rollbacks: {type: array, items: {type: string}}
        warning: {type: string}
        is_applied: {type: boolean}
    Catalog:
      type: object
      required: [cluster_id, generation, settings, directory]
      properties:
        cluster_id: {type: string}
        generation: {type: integer, description: The high bits of the versions that the cluster issues.}
        settings: {$ref: "#/components/schemas/Settings"}
        feature_level: {type: integer}
        directory: {type: string, format: byte, description: "The active tenants and the hashes of tokens, as a TenantDelta of tenant.proto."}
    ImportDirectoryRequest:
      type: object
      required: [directory]
      properties:
        directory: {type: string, format: byte, description: "As in Catalog. Tenants without an id are created, and all tokens are added."}
        requires_unique_titles: {type: boolean, description: Refuses to create a tenant with the title of another that is not in title_sharers. It needs feature level 3.}
        title_sharers: {type: array, items: {type: string}, description: Names of tenants.}
    RaiseGenerationRequest:
      type: object
      required: [generation]
      properties:
        generation: {type: integer, minimum: 0}
    ConfirmTimeRequest:
      type: object
      required: [time]
      properties:
        time: {type: string, format: date-time}
    DeclareLostRequest:
      type: object
      required: [nodes]
      properties:
        nodes: {type: array, items: {type: string}}
        stopped_nodes:
          type: array
          items: {type: string}
          description: The silent storage nodes and gateways that are known to be stopped. 409 nodes_silent names those that are required.
        confirm: {type: boolean}
        signature:
          type: string
          format: byte
          description: >-
            Required with confirm while the root group has no leader or cannot revoke tokens. Ed25519ctx by private_key of authority.json, with the context
            "certkv declare-lost", over the admin token and the nodes, joined by line feeds.
    DeclareLostResponse:
      type: object
      required: [groups, warning, is_applied]
      properties:
        groups: {type: array, items: {$ref: "#/components/schemas/AffectedGroup"}}
        warning: {type: string}
        is_applied: {type: boolean}
    AffectedGroup:
      type: object
      required: [id, kind, lost, survivors, may_lose_writes]
      properties:
        id: {type: integer, format: int64}
        kind: {type: string, enum: [root, index]}
        lost: {type: array, items: {type: string}}
        survivors: {type: array, items: {type: string}}
        may_lose_writes: {type: boolean}
    RangeList:
      type: object
      required: [ranges]
      properties:
        ranges: {type: array, items: {$ref: "#/components/schemas/Range"}}
    Range:
      type: object
      required: [start, group_id]
      properties:
        start: {type: string, description: "Hexadecimal: the tenant's 8-byte id, then the key."}
        group_id: {type: integer, format: int64}
    MoveRangeRequest:
      type: object
      properties:
        tenant: {type: string, description: "With it, start and end are this tenant's keys; without, they are hexadecimal as in Range."}
        start: {type: string}
        end: {type: string, description: "Exclusive; empty means the end of the tenant."}
        accept_loss: {type: boolean, description: "Moves only the keys that no group owns after a loss of log entries. They start absent."}
        group_id: {type: integer, format: int64, description: "Optional only for a tenant with atomic writes: the group of its first key."}
