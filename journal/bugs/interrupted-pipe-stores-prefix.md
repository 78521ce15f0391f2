# Ctrl-C on a pipeline stored a truncated value

`interrupted_pipe_stores_prefix` was found by an independent model tester of the clients and the command line.

- **Symptom.** In 0.2 to 1.2% of runs, SIGINT to `PRODUCER | certkv put KEY` replaced the value by the bytes written so far.
- **Cause.** The signal ends the producer, and the end of the pipe could arrive before the asynchronous cancellation of the context.
- **Fix.** After the end of standard input, `--file` or an imported stream, `interrupt.CheckContext` waits until every signal that was sent has reached `os/signal`, and tests a channel of its own. 3,600 interrupted pipelines then changed nothing.
- **Rejected.** The default signal disposition during the read: the kernel ignores it for process 1 of a container.
- **Cost.** A few system calls. A build with cgo lacks `AllThreadsSyscall`, and waits 50 ms in its place. A producer that dies alone still looks complete, as in any pipeline.
- **Test.** `TestEndOfAnInterruptedPipeIsAnError`.
