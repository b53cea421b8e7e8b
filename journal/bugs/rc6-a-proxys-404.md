# RC6. A proxy's 404 or maintenance page halted the cluster

**Status:** fixed

**Found by** an independent record of requests against every promise.

**How it showed.** A proxy before the S3 server answered 404 to everything for half a second at a time. After 5 to 14 such outages a node exited, and `etg accept-gap` began to set sound windows aside. After a 200, receivers exited because the store seemed finished.

**Cause.** Every 404 without `NoSuchBucket` counted as an absent object, and every 200 as the bucket's.

**Fix.** One place sees each HTTP answer (`store/src/bucket/answers.rs`). A 404 counts only with the code of an absent key. A success counts only with a strong `ETag` and no type of a web page, or with the XML of a listing or a copy. All else is a failed request. The end of a store takes its checksum.
The 404 for a `HEAD` has no code. To confirm each with a `GET` would have doubled the requests of every poll, and to confirm only before a halt would have needed a list of all such places. So a look at an object is now a `GET` of its first byte.
The first version demanded an `ETag` of every write, and so failed on the copies of a rewind.

**Cost.** A look at an empty object that exists takes two requests.

**Test.** `providers::nothing_is_given_up_and_no_node_exits_for_the_answers_of_a_proxy`, and the tests of `answers.rs`. Real S3, Google and Azure were not tried, only versitygw, Azurite and a mock.
