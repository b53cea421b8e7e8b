# A bucket's credentials

**The problem.** An independent check ran three public reports against mocks. All three lay in the library `object_store` 0.14.3.

| Input | Before | After |
|---|---|---|
| The service that renews credentials fails for 25 s, while the old ones are valid for four more minutes | 45 of 110 requests were refused, and traces waited 80 s | None of 110, and 8.2 s |
| The bucket rejects a session before its stated expiry | Every later request was refused | None of 120 |
| Google's credentials file has the type `external_account` | `etg init` failed with "unknown variant" | The token is exchanged |

## Renewing

The library renews in the last four or five minutes, under a lock for which every request waits. It does not show when credentials expire, and its cache cannot be emptied.

| Option | Why, or why not |
|---|---|
| Each provider's own SDK | Three large dependencies, and other variables than the documented ones |
| Our own fetching for each way to get credentials | There are about a dozen, and none can be tried against the real service here |
| **One wrapper around whatever provider the library makes** | It needs no expiry: it asks the provider in the background, and keeps the last answer |

A first version had a wrapper for each handle. But a process opens the store and the log apart, and the second handle then had nothing to go on with. All now share one.

The wrapper asks at most every 2 s, and only while requests are made. So a process that was idle for long first sends credentials that have expired. That needs no rule of its own, since it is a rejection.

A response of 400, 401 or 403 has a new provider built, at most every 10 s, and the request is sent again if the credentials have changed. Without that repetition a receiver would refuse a request, which counts as a fault and delays all traces.
S3 reports an expired token with 400, and gives a `HEAD` no body, so the status alone must do. Deletions and listings by prefix are left to their callers' retries.

**Cost.** A process that lacks a permission fetches credentials every 10 s. A rejected request waits up to 3 s longer for its error. Requests for credentials no longer count as requests to the bucket.

## Google's external accounts

The exchange is two requests, so it is written here (`federation.rs`). The other issuer's token may be in a file or at a URL, and a service account may be impersonated. Sources on AWS's metadata service and programs as sources are refused by name.

## Soft deletion

It is on by default, and keeps all that is deleted for seven days. At 2M spans/s that would be 121 TB of log (calculated). The XML API does not show it, so the start asks the JSON API for the bucket's settings.
The usual roles for objects may not read those. It then lists soft-deleted objects, which Google's client libraries document to fail without that policy. If neither answers, the warning says so.

None of this has run against a real cloud. **Tests:** `program`'s `credentials`, and `credentials::tests` in `etg-store`.
