package main

// An upgrade in place under load, from a release whose receivers work beside the new ones (PREVIOUS_ETG), or from an older one (OLD_ETG).

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
)

// release is the program that nodes and commands run. Readers always run the new one.
func (w *World) release() string {
	if w.Release != "" && !w.isUpgraded.Load() {
		return w.Release
	}
	return w.program
}

func (w *World) releaseOf(n *Node) string {
	if n.isUpgraded.Load() {
		return w.program
	} else if w.isSwapping.Load() {
		return w.Release
	}
	return w.release()
}

// manifest identifies the state of the object that holds the store's version. Only a rise of the version rewrites that object.
func (w *World) manifest() *string {
	var content string
	if w.Bucket {
		content = fmt.Sprint(w.bucket.manifestWrites.Load())
	} else {
		content = string(must(os.ReadFile(w.store + "/manifest")))
	}
	return &content
}

// isOutdated says whether a process was right to exit: it ran the older release, the version has risen, and it said so.
func (w *World) isOutdated(program, lastWords string) bool {
	old := w.oldManifest.Load()
	return old != nil && program == w.Release && strings.Contains(lastWords, "written by a newer etg") && *w.manifest() != *old
}

// judgeNewReaders demands answers after a swap. The other judges demand that those, and the exports, have no gap.
func (v *verdict) judgeNewReaders() {
	for _, f := range v.Faults {
		if f.How != swapping {
			continue
		}
		if !slices.ContainsFunc(v.Statuses, func(s Status) bool { return s.From > f.To && s.Failure == "" }) {
			v.broken("R28", "the new release never gave a status", "after %.1f", f.To)
		}
		if v.Setup.Counts && !slices.ContainsFunc(v.Scrapes, func(s Scrape) bool { return s.From > f.To }) {
			v.broken("R73", "the new release never gave span metrics", "after %.1f", f.To)
		}
	}
}

// replaceReaders gives commands, exporters and the page the new release.
func (w *World) replaceReaders() { w.giveReaders(true) }

// giveReaders gives them the new release, or the previous one.
func (w *World) giveReaders(isNew bool) {
	if w.isUpgraded.Swap(isNew) == isNew {
		return
	}
	for i := range w.backend.exporters {
		w.backend.exporters[i].signal(syscall.SIGKILL)
	}
	w.page.signal(syscall.SIGKILL)
}

// swap records the time in which both releases run. Like a drain, that excuses nothing.
func swap(replace func(*World)) func(*World) {
	return func(w *World) {
		w.oldManifest.Store(w.manifest())
		w.isSwapping.Store(true)
		w.during(Fault{How: swapping, Effect: Drain}, nil, func() { replace(w); finishUpgrade(w) })
		w.isSwapping.Store(false)
	}
}

// withoutOutput records a time in which the previous release may lack a collector or an assembler. It ends as the last old process is replaced.
func withoutOutput(replace func(*World)) func(*World) {
	return func(w *World) {
		w.during(Fault{How: "neither release has all roles", Effect: Stop}, nil, func() { replace(w); w.replaceReaders() })
	}
}

const swapping = "swap of releases"

// replaceInTurn drains the nodes, and starts the new release in their place. Traces may wait once the last old worker of a role goes.
func (w *World) replaceInTurn(nodes []*Node, afterEach func(*Node)) {
	replace := func(n *Node) {
		n.isUpgraded.Store(true)
		w.restart(n)
		rest(w.Lag)
		afterEach(n)
	}
	for at, n := range nodes {
		if n.Role != "receiver" && !slices.ContainsFunc(nodes[at+1:], func(it *Node) bool { return it.Role == n.Role }) {
			withoutOutput(func(*World) {
				for _, n := range nodes[at:] {
					replace(n)
				}
			})(w)
			return
		}
		replace(n)
	}
}

// rollOut replaces the nodes in any order.
func rollOut(w *World) {
	var order []*Node
	for left := w.all(""); len(left) > 0; {
		at := w.dice(len(left))
		order = append(order, left[at])
		left = slices.Delete(left, at, at+1)
	}
	w.replaceInTurn(order, func(*Node) {})
}

// rollOutInOrder follows the manual: the receivers, then the readers, and then the collectors and the assemblers.
func rollOutInOrder(w *World) {
	receivers := w.all("receiver")
	w.replaceInTurn(slices.Concat(receivers, w.all("collector"), w.all("assembler")), func(n *Node) {
		if n == receivers[len(receivers)-1] {
			w.replaceReaders()
		}
	})
}

// rollOutAndBack replaces all but one collector and one assembler, and then goes back to the previous release.
func rollOutAndBack(w *World) {
	before := *w.manifest()
	w.isSwapping.Store(true)
	w.during(Fault{How: swapping, Effect: Drain}, nil, func() {
		for _, isNew := range []bool{true, false} {
			w.giveReaders(isNew)
			for _, n := range slices.Concat(w.all("receiver"), w.all("collector")[1:], w.all("assembler")[1:]) {
				n.isUpgraded.Store(isNew)
				w.restart(n)
				rest(w.Lag)
			}
			rest(15)
		}
	})
	if *w.manifest() != before {
		w.incident("R94", "the version has risen although the previous release still had all roles", "")
	}
}

// mixReleases upgrades one node of each role, and then causes random faults.
func mixReleases(length float64) func(*World) {
	return func(w *World) {
		for _, role := range []string{"receiver", "collector", "assembler"} {
			chosen := w.one(role)
			chosen[0].isUpgraded.Store(true)
			w.kill(chosen, 0)
		}
		for until := now() + length; now() < until; rest(4) {
			w.randomFault([]string{"receiver", "collector", "assembler", "leader", "leader"})
		}
	}
}

func killOldNodes(w *World) {
	for _, n := range w.all("") {
		if !n.isUpgraded.Swap(true) {
			w.kill([]*Node{n}, 0)
			rest(3)
		}
	}
}

// finishUpgrade runs `etg upgrade`, which must succeed without --force soon after the last old process has gone.
func finishUpgrade(w *World) {
	w.during(Fault{How: "etg upgrade", Effect: Drain}, nil, func() {
		w.replaceReaders()
		for until := now() + 30; ; rest(2) {
			output, err := w.etg("upgrade").CombinedOutput()
			if w.say("etg upgrade: %s", output); err == nil {
				return
			} else if now() > until {
				w.incident("R94", "`etg upgrade` refuses although no old process is left", string(output))
				return
			}
		}
	})
}

// upgrade records the replacement of all nodes as one outage, as the two releases cannot work together. The exporter and the page go first.
func upgrade(replace func(*World)) func(*World) {
	return func(w *World) {
		w.oldManifest.Store(w.manifest())
		w.during(Fault{How: "upgrade", Effect: Outage}, w.all(""), func() {
			w.replaceReaders()
			replace(w)
		})
	}
}

func allAtOnce(w *World) {
	w.each(w.all(""), w.terminate)
	w.each(w.all(""), w.start)
}

// oneByOne restarts half of the collectors, the assemblers, the other collectors and the receivers.
func oneByOne(w *World) {
	collectors := w.all("collector")
	half := len(collectors) / 2
	for _, n := range slices.Concat(collectors[:half], w.all("assembler"), collectors[half:], w.all("receiver")) {
		w.restart(n)
	}
}

// inAnyOrder kills the nodes one at a time, and starts the new release in their place.
func inAnyOrder(w *World) {
	for left := w.all(""); len(left) > 0; rest(5) {
		at := w.dice(len(left))
		w.kill(left[at:at+1], 0)
		left = slices.Delete(left, at, at+1)
	}
}
