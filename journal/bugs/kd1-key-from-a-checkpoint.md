# KD1. A checkpoint gave the nodes' key of an upgraded store

**Status:** fixed

**Found by** a reading of the code, and then shown on the real programs.

**How it showed.** From a checkpoint of `etg cat` alone, `openssl` made a certificate that a collector accepted.

**Cause.** The key is a hash of the store's ID and its `node_secret`, which was 0 in stores from before version 15. `etg migrate` left it at 0 too.

**Fix.** The write that raises the version draws the secret, and so does a migration. Running nodes and the web UI take the new key from the manifest. A node refuses further calls on the connections that were made under the guessable key.

**Cost.** Until there is a secret, nodes read the manifest twice a second. The upgrade that draws it takes a second longer.

**Test.** `upgrades::running_nodes_get_a_key_with_the_upgrade_that_does_not_follow_from_the_stores_id`, and every test of `migrate::`.
