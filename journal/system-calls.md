# Sockets and system calls

**Problem.** On these virtual machines a thread wakeup costs 10 to 30 µs, more than a small request's own work. The first profile showed the Go
runtime's monitor thread at 5% of all CPU: every system call of an idle process wakes it, and it then polls every 20 µs.

| change | gain by itself | kept |
|---|---|---|
| Raw `recvfrom` and `sendto` on non-blocking sockets, which the scheduler is not told about | Not separable from noise: one run each on an overloaded 5-core machine gave 126 and 141 µs per operation before and after | Yes. The dispatcher needs non-waiting calls anyway. |
| Moving a deadline's timer only when needed | Not measured alone; the calls were 1.2% of the profile | No. The dispatcher sets no timer unless it waits. |
| Joining fasthttp's two writes of a large response with `sendmsg` | Not measured | No. With buffers per batch and not per connection, a 68 KiB buffer does the same. |
| A 256 KiB buffer below TLS, which otherwise makes a system call per 16 KiB record | In the first version, so never measured alone | Yes |
| Cubic in place of the machine's BBR | 43 to 46 against 43 to 47 µs per operation, three runs | No |

The monitor thread is still woken by `fdatasync` and `pread`; see [runtime-tuning.md](runtime-tuning.md).
