# An interrupted S3 response ended a command

`s3_response_body_not_retried` was found by an independent model tester of library contracts.

- **Symptom.** One connection that closed inside a response body failed `verify` or `restore`, and a silent one hung them.
- **Cause.** minio-go retries and times out only until the response header.
- **Fix.** The transport reads each whole response, so the library's retries also cover bodies and listings. A connection that moves no byte for 60 s fails, also in an upload.
- **Cost.** One more copy of each response in memory.
- **Test.** `TestInterruptedResponseIsRepeated`.
