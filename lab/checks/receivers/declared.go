package main

// Senders that keep what an operator has declared of them, and what a lost receiver may then cost.

import (
	"context"
	"slices"
)

const (
	declaredRetry = 6.0  // --sender-retry
	quickTimeout  = 2.5  // of a try under that declaration. The next goes to another receiver within a second
	forgotten     = 60.0 // under --failover, nothing is late or marked from so long after a receiver is lost
)

func balanced(s *Setup)   { s.Backoff, s.Lag, s.Declared = true, 4.5, "--balanced" }
func failover(s *Setup)   { s.Backoff, s.Lag, s.Declared = true, 4.5, "--failover=10s" }
func quickRetry(s *Setup) { s.Declared = "--sender-retry=6s" }

func (s Setup) failsOver() bool      { return s.Declared == "--failover=10s" }
func (s Setup) retriesQuickly() bool { return s.Declared == "--sender-retry=6s" }

// loseZone cuts off one node of each role, and the assembler is the leader.
func loseZone(length float64) func(*World) {
	return func(w *World) {
		w.cut(slices.Concat(w.one("leader"), w.one("collector"), w.one("receiver")), "all", "both", length)
	}
}

// replaceReceiver starts a receiver at a new address. The balancer drops the oldest at once, which is stopped 15 s later.
func replaceReceiver(w *World) {
	old := w.all("receiver")[0]
	w.start(w.newNode("receiver"))
	w.layout.Lock()
	old.removed = true
	w.layout.Unlock()
	old.listed.Store(false)
	w.meanwhile(func() {
		w.during(Fault{How: "replacement", Effect: Drain}, nil, func() { rest(15); w.terminate(old) })
	})
}

// limitTry ends a try as the declared senders do: after a short time, or when the balancer drops its receiver for another.
func (w *World) limitTry(try context.Context, l *link) (context.Context, func()) {
	if w.retriesQuickly() {
		return context.WithTimeout(try, seconds(quickTimeout))
	}
	limited, end := context.WithCancel(try)
	if w.failsOver() {
		go func() {
			for ; limited.Err() == nil; rest(0.1) {
				if !l.to.listed.Load() && slices.ContainsFunc(w.all("receiver"), func(n *Node) bool { return n.listed.Load() }) {
					l.cancel()
				}
			}
		}()
	}
	return limited, end
}

// judgeDeclared holds a trace to the declaration, if one receiver was lost and nothing else happened in its last two minutes.
func (v *verdict) judgeDeclared(l *life, reach float64) {
	faults := v.faults(l.began-120, l.out, Drain)
	if len(faults) != 1 || faults[0].Effect != OneReceiver || !faults[0].silences() || openEnd(l.Trace, l.has) {
		return
	}
	wait, marked := l.out-l.lastAcked-v.stalled(l.lastAcked, l.out)-reach-overReach, l.marked("receiver_outage")
	if v.Setup.failsOver() && l.began > faults[0].From+forgotten && (marked || wait > 0) {
		kind := "late or marked a minute after a receiver was lost"
		if !marked && wait <= 2.5 && l.out > faults[0].To {
			kind = "unmarked, but up to 2.5 s late once the receiver is back"
		}
		v.broken("R64", kind, "%s", v.story(l))
	}
	if v.Setup.retriesQuickly() && (marked || wait > declaredRetry) {
		v.broken("R65", "marked, or late by more than --sender-retry", "%s", v.story(l))
	}
}
