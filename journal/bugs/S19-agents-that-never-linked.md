# S19: Two ways in which an agent never linked

Found by: a tester of the libraries.

| | The example agent | `tidewell sunspec` |
| --- | --- | --- |
| **Showed** | After its expired certificate was refused, it never dialled again. | With an Ed25519 key it showed no certificate. |
| **Cause** | A TLS alert at a read ends Paho's thread. | Its MQTT client took BoringSSL, which is on the class path for nodes. |
| **Fix** | A link whose thread has failed is made anew, with the certificates read again. | It uses the JDK's TLS. |

**Cost.** None.

**Test.** `RenewedCertificateTest`.
