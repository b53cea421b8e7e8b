# Redacting attributes

A trial as a user found no way to keep personal data out of the store.

| Where | Why not, or why |
|---|---|
| In assemblers | It would cost only the failing traces, and cover Kafka. But the log of requests would keep every value, and a part's digest would depend on a secret |
| **In receivers** | Chosen. Nothing is stored before it. Each request is then rewritten and compressed again, if any of the flags is given |

Decoding with prost was rejected, as it drops unknown fields and refuses text that is not UTF-8. A plain hash of an e-mail address can be reversed by trying addresses, so hashes are keyed.

The flags belong to receivers and not to the store's settings, because the secret must not be in the store. So nothing checks that all receivers have the same. The cost in CPU has not been measured.
