package main

// An upgrade in place under load, from the release that OLD_ETG names.

import (
	"os"
	"slices"
	"syscall"
)

// release is the program that nodes and commands run. Readers always run the new one.
func (w *World) release() string {
	if w.Upgrades && !w.isUpgraded.Load() {
		return os.Getenv("OLD_ETG")
	}
	return w.program
}

// upgrade records the replacement of all nodes as one outage, as the two releases cannot work together. The exporter and the page go first.
func upgrade(replace func(*World)) func(*World) {
	return func(w *World) {
		w.during(Fault{How: "upgrade", Effect: Outage}, w.all(""), func() {
			w.isUpgraded.Store(true)
			w.backend.exporters[0].signal(syscall.SIGKILL)
			w.page.signal(syscall.SIGKILL)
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
