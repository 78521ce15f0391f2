# `invalid_https_certificate_is_loaded`: a bad file replaces a valid certificate

**Found by** an independent model tester of library contracts.

**Symptom.** After the certificate file was replaced by a truncated chain or an expired one, every verifying client failed, under a healthy status.

**Cause.** `tls.LoadX509KeyPair` skips an incomplete PEM block after the leaf, and ignores the validity period.

**Fix.** Every certificate that begins in the file must decode. A leaf outside its validity period does not replace one inside it. That refusal ends when the new leaf becomes valid or the current one expires, and it never prevents a start, so a wrong clock causes no outage.
A file that ends between two certificates looks like a shorter chain, and is still loaded: a gateway does not know its clients' roots.
The first version also counted a certificate that was commented out, so a gateway with such a file did not start (`commented_certificate_stops_gateway`, found by an independent model tester of the fix). A block now counts only at the start of a line.

**Cost.** None.

**Test.** `TestInvalidFileDoesNotReplaceAValidCertificate` fails without the fix.
