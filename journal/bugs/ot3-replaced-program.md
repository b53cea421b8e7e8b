# OT3. A node that died was restarted as the program that had been copied into place

**Status:** fixed

**Found by** an independent check of the operator's tools.

**How it showed.** The file of a running `etg up` was replaced with another release, and a node was killed. Its successor could not work with the others, and the output stopped.

**Cause.** The supervisor started nodes by the program's path.

**Fix.** If that path is no longer the running file, it starts them from `/proc/self/exe`. So does a node after a suspension.

**Test.** `upgrades::a_node_that_dies_is_restarted_as_the_release_of_its_supervisor_although_that_file_was_replaced`.
