# `from_hash` accepted a storage id

**Symptom.** `from_hash` with the storage id of a value of up to 8 KiB got 200, and the key then got 503 for ever, because its head had a hash that no body has.
Found by reading, and confirmed by trying all 65,535 other prefixes of one hash on a cluster: exactly one was accepted.

**Cause.** The search matched a compact reference by the fingerprint of the storage id, and took the head's hash from the request. Storage nodes verify only 240 bits, and a copy moves no bytes through the gateway, so nothing checked the other 16.

**Fix.** The reference of a head with a chosen prefix stores the two replaced bytes. With 1 million keys, a key takes 124.8 bytes in place of 122.7.
A flag alone would cost almost nothing, but the hint of another hash could still lead to the reference. Verifying the body on the gateway would cost each such copy a fetch.

**Test.** `TestStorageIDWithAChosenPrefixIsNoHashOfAValue`.
