# OT7. A mistyped reach keeps its correction from applying

**Status:** fixed

**Found by** an independent check of the operator's tools.

**How it showed.** `--reach-time 6M` means months. It was corrected 5 s later, and no trace came out for 2.5 minutes.

**Cause.** Cuts are kept the further apart the longer the reach is, and a shorter reach comes into force only after a further kept cut.

**Fix.** The spacing goes by the requested reach, if that is shorter.

**Cost.** None.

**Tests.** `program reconfigure::a_mistyped_reach_does_not_keep_its_correction_from_applying`.
