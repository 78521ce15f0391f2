# Interfaces for operators of many tenants

An evaluation with 40,000 tenants found these gaps. The options were compared by reasoning; none was timed.

| gap | chosen | rejected |
|---|---|---|
| Beyond 1,000 distinct uses a minute, the audit log had `"tenant":"*"` | No cap. Only admin tokens add entries, at most one per token, tenant and kind in a minute. The gateway's unit lifts journald's rate limit, which would drop records instead. | A cap per token still hides a backup token's own accesses. Records with many tenants are delayed, so a crash loses them. |
| The audit log had only a token's id | The name is looked up when an admin token is used. | A field in `Grant` would be copied by every tenant request. |
| The tenant list was one response of 14 MB | The cursor is a name, and a page has every tenant of its names. Without `limit` the list stays whole, and `ListTenants` sends none, because a gateway of 33871786 refuses it. Each page still decodes the whole directory. | A cursor of name and state repeats or skips a tenant that is deleted or restored between pages. |
| `X-Request-Id` and `traceparent` were ignored | Valid values are copied behind one pointer of the `Exchange`, which outlasts a suspension. Other requests pay one pass over their fields, and no allocation. | 400 for an invalid value would fail requests to which a proxy adds its own format. |
| Clients could not know the idle timeout | `Keep-Alive` in every response on a reusable connection: 25 bytes. HAProxy's example removes it, as its own timeout is shorter. | Only in the first response: a client may evaluate each response by itself. |
| Tenants could not see their request counts | `?requests=true`, which asks the root leader behind a read barrier. | Always including them would make `/v1/usage` fail without a root leader, and the TypeScript client reads its rate limit there. |

## Not built

Counts of each key of a bulk request, and byte-hours. Keeping the existing fields needs new columns in `metering.Counts`, which is the layout of the gateway's counts file, of its
reports and of the root group's totals; each needs a form for feature level 2. Byte-hours also need a periodic measurement of every tenant, committed once across changes of the leader.
