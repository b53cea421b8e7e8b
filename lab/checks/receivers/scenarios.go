package main

import (
	"fmt"
	"maps"
	"os"
	"reflect"
	"slices"
	"syscall"
)

type Setup struct {
	Bucket                            bool
	Delay                             float64 // of each request to the bucket
	Receivers, Collectors, Assemblers int
	Up                                []string // if not nil, `etg up` starts the nodes, with these flags
	Backoff                           bool     // senders rest between tries as an OpenTelemetry Collector does by default
	LogApart                          bool     // the log is in a folder, and the store in the bucket
	SameID                            bool
	EdgeNamed                         bool    // --silent-peer names the service that outside callers reach
	OldLimit                          bool    // a receiver with a tiny --log-size has run before
	Lag                               float64 // how late the balancer learns what /readyz says
	Overdraws                         bool    // the disk is small, but has room for the backlog, so no refusal is excused
	Cramped                           bool    // the disk has room for under a minute of traffic, and the operator can add to it
	OneSender                         bool    // all requests share one connection, as behind an agent
	TLS                               bool    // between nodes, and with a token from the senders
	Familiar                          bool    // healthy traces have the spans of the peer that times out, and of the edge service's caller
	Crash                             float64 // until when that peer or that caller is dead. Afterwards it is slow
	Tail                              bool    // of the bucket's requests, 1 in 20 takes five times as long, 1 in 100 a second more, and 1 in 1,000 five seconds more
	Declared                          string  // the flag that declares what the senders do
	Forwards                          bool    // an exporter sends to a backend
	Exporters                         int     // if there are several
	Shares                            int64   // their first --shares
	Counts                            bool    // --span-metrics
	Page                              bool    // `etg query` runs, and is asked
	Samples                           bool    // --policies
	ExportLimit                       int     // --export-limit
	RetainSampled                     float64 // --retain-sampled
	Divided                           bool    // a second `etg query` runs, and both have --divide-indexing
	Standby                           bool    // assemblers have --standby
	Surge                             float64 // by how much the rate rises in the burst
	Release                           string  // the program with which it begins, if that is an earlier release
	OldDisks                          bool    // a node comes back with the disk that it had at the end of its first life
	Unattended                        bool    // no operator gives a full log more room
	Calm                              bool    // its script causes no fault
	Memory, Disk, LogSize, RetainSize int64
	LogHolds                          float64 // seconds of this traffic that a small log surely keeps without a fault
	Reach, Lookback, Hold, Retain     float64
	Seconds, Rate, Copies             float64 // how long new traces begin; spans a second; the share of requests that are sent again
	CopyAfter                         float64 // at most
	OneIn                             int
	Burst                             [2]float64 // when 1 trace in 5 fails
	Mix                               Mix
}

type Scenario struct {
	Name, About string
	Setup
	Script func(*World)
}

type option = func(*Setup)

func bucketOf(delay float64) option  { return func(s *Setup) { s.Bucket, s.Delay = true, delay } }
func lookback(length float64) option { return func(s *Setup) { s.Lookback = length } }
func rate(spans float64) option      { return func(s *Setup) { s.Rate = spans } }
func only(mix Mix) option            { return func(s *Setup) { s.Mix = mix } }
func small(s *Setup)                 { s.Memory = 64 << 20 }
func burst(from, to float64) option  { return func(s *Setup) { s.Burst = [2]float64{from, to} } }
func nodes(receivers, collectors, assemblers int) option {
	return func(s *Setup) { s.Receivers, s.Collectors, s.Assemblers = receivers, collectors, assemblers }
}
func also(shape string, weight int) option {
	return func(s *Setup) { s.Mix = maps.Clone(s.Mix); s.Mix[shape] = weight }
}
func up(receivers int, flags ...string) option {
	return func(s *Setup) { s.Receivers, s.Up = receivers, append([]string{}, flags...) }
}

// logOf gives a log that fills up in about that many seconds. It keeps 70% of that, less the reach and the peaks of the load.
func logOf(length float64) option {
	return func(s *Setup) { s.LogSize, s.LogHolds = int64(length*s.Rate*bytesInLog), max(6, length*0.4-10) }
}

const bytesInLog = 70 // for each span of this traffic

// inTurn causes a fault every so many seconds.
func inTurn(every float64, faults ...func(*World)) func(*World) {
	return func(w *World) {
		for i, fault := range faults {
			w.at(15 + every*float64(i) + w.between(0, 3))
			fault(w)
		}
	}
}

// who is a role for one of its nodes, "leader", a role with an "s" for all its nodes, or "everything".
func (w *World) who(name string) []*Node {
	if name == "everything" {
		return w.all("")
	} else if last := len(name) - 1; name[last] == 's' {
		return w.all(name[:last])
	}
	return w.one(name)
}

func kill(who string, length float64) func(*World) {
	return func(w *World) { w.kill(w.who(who), length) }
}
func pause(who string, length float64) func(*World) {
	return func(w *World) { w.pause(w.who(who), length) }
}
func cut(who, peers, way string, length float64) func(*World) {
	return func(w *World) { w.cut(w.who(who), peers, way, length) }
}
func trouble(kind string, share, length float64) func(*World) {
	return func(w *World) { w.troubleBucket(kind, share, length) }
}
func chaos(threads int, roles ...string) func(*World) {
	return func(w *World) { w.chaos(threads, roles...) }
}
func together(scripts ...func(*World)) func(*World) {
	return func(w *World) {
		for _, script := range scripts {
			w.meanwhile(func() { script(w) })
		}
	}
}
func after(delay float64, fault func(*World)) func(*World) {
	return func(w *World) { rest(delay); fault(w) }
}
func again(every float64, fault func(*World)) func(*World) {
	return func(w *World) {
		for w.at(15); now() < w.Seconds-15; rest(every * w.between(0.7, 1.3)) {
			fault(w)
		}
	}
}

func reconfigureAtRandom(w *World) {
	w.reconfigure(func(s *Settings) {
		switch w.dice(4) {
		case 0:
			s.Reach = []float64{6, 8, 12}[w.dice(3)]
		case 1:
			s.Lookback = []float64{20, 100, 300}[w.dice(3)]
		case 2:
			s.Hold = []float64{10, 60, 90}[w.dice(3)]
		default:
			s.Rule = !s.Rule
		}
	})
}

func resizeAtRandom(w *World) {
	w.resize([]string{"assembler", "assembler", "collector", "receiver"}[w.dice(4)], 1+w.dice(4))
}

func nothing(*World) {}

func scenarios() (all []Scenario) {
	add := func(name, about string, length float64, script func(*World), options ...option) {
		s := Setup{Receivers: 2, Collectors: 3, Assemblers: 3, Memory: 512e6, Disk: 4e9, Reach: 6, Lookback: 300, Hold: 60, Seconds: length, Rate: 3000, Copies: 0.02, CopyAfter: 20, OneIn: 20, Mix: usualMix}
		s.Calm = reflect.ValueOf(script).Pointer() == reflect.ValueOf(nothing).Pointer() || name == "odd-requests"
		for _, it := range options {
			it(&s)
		}
		all = append(all, Scenario{name, about, s, script})
	}
	bucket := bucketOf(0.005)
	workers, everyRole := []string{"collector", "assembler", "leader"}, []string{"collector", "assembler", "leader", "receiver"}
	withBucket := append([]string{"bucket"}, everyRole...)

	add("plants", "no fault; then faults are planted in the record", 60, nothing, also("by rule", 3), also("no callee", 5))
	add("calm-bucket", "no fault, a bucket of 100 ms, a burst", 90, nothing, bucketOf(0.1), burst(30, 60), also("silent peer", 3))
	add("calm-no-hold", "no fault, --hold 0s", 40, nothing, func(s *Setup) { s.Hold = 0 })
	add("odd-requests", "the table of replies", 30, (*World).oddRequests, only(Mix{"ordinary": 1}))
	add("same-id", "three receivers with one ID, and one is killed", 90, inTurn(40, kill("receiver", 10)), nodes(3, 2, 2), func(s *Setup) { s.SameID = true })

	for _, store := range []struct {
		name string
		option
	}{{"folder", func(*Setup) {}}, {"bucket", bucket}} {
		on := func(name string) string { return name + "-" + store.name }
		add(on("takeover"), "one collector, one assembler and the leader are killed, paused and cut off in turn", 240, inTurn(25,
			kill("leader", 14), pause("collector", 14), cut("assembler", "all", "both", 14), pause("leader", 14), kill("collector", 14),
			cut("leader", "all", "both", 14), kill("assembler", 14), cut("collector", "all", "both", 14), pause("assembler", 14)), store.option)
		add(on("one-way"), "one-way cuts between collectors and assemblers", 190, inTurn(28, cut("leader", "nodes", "in", 16), cut("leader", "nodes", "out", 16),
			cut("collector", "nodes", "in", 16), cut("leader", "assembler", "both", 16), cut("assembler", "collector", "out", 16), cut("leader", "collector", "both", 16)), store.option)
		add(on("receiver"), "one receiver is killed for long, paused, and killed briefly", 200, inTurn(65, kill("receiver", 20), pause("receiver", 20), kill("receiver", 0)), store.option)
		add(on("all-workers"), "all collectors and all assemblers are killed and paused", 220, inTurn(50, kill("collectors", 25), kill("assemblers", 25), pause("collectors", 25), pause("assemblers", 25)), store.option)
		add(on("all-receivers"), "all receivers are killed, and paused", 160, inTurn(75, kill("receivers", 25), pause("receivers", 25)), store.option)
		add(on("everything"), "every node is killed, paused, and paused with the senders", 220, inTurn(70, kill("everything", 20), pause("everything", 20), func(w *World) { w.freeze(20) }), store.option)
		add(on("past-lookback"), "outages of 70 s, with a lookback of 45 s", 330, inTurn(105, kill("assemblers", 70), kill("receivers", 70), kill("everything", 70)), store.option, lookback(45))
		add(on("resize"), "nodes of each role are added and removed", 180, again(14, resizeAtRandom), store.option, lookback(100))
		add(on("chaos-workers"), "random overlapping faults of collectors and assemblers, on 64MiB", 300, chaos(3, workers...), store.option, small, lookback(100), burst(100, 160))
	}
	add("rolling-restart", "SIGTERM to one node after the other", 130, again(5, func(w *World) {
		for _, n := range w.all("") {
			if now() < w.Seconds {
				w.restart(n)
			}
		}
	}), bucket)
	add("takeover-slow-bucket", "the leader and a collector are killed and paused, on a bucket of 100 ms", 160, inTurn(28, kill("leader", 14), pause("collector", 14), pause("leader", 14), kill("collector", 14), kill("assembler", 14)), bucketOf(0.1))
	add("workers-lose-bucket", "single collectors and assemblers reach each other, but not the bucket", 140, inTurn(30, cut("leader", "bucket", "both", 18), cut("collector", "bucket", "both", 18),
		cut("assembler", "bucket", "both", 18), cut("leader", "bucket", "in", 18)), bucket)
	add("receiver-loses-bucket", "a receiver is cut off from the bucket, from its replies, and from everything", 210, inTurn(65, cut("receiver", "bucket", "both", 25), cut("receiver", "bucket", "in", 25), cut("receiver", "all", "both", 25)), bucket)
	add("receiver-replies-lost", "none of a receiver's packets reach any sender", 80, inTurn(0, cut("receiver", "senders", "out", 30)))
	add("receiver-loses-senders", "a receiver is cut off from all senders, but still reaches the log", 80, inTurn(0, cut("receiver", "senders", "both", 30)))
	add("receiver-flaps", "one receiver fails again and again", 150, func(w *World) {
		again(6, func(w *World) { w.kill(w.all("receiver")[1:], 3); rest(3); w.pause(w.all("receiver")[1:], 5) })(w)
	})
	second := func(w *World) {
		for _, at := range []float64{60, 120} {
			w.at(at + w.between(0, 10))
			w.pause(w.all("receiver")[1:2], 20)
		}
	}
	add("second-receiver", "a receiver is paused while another has long been refusing", 170, together(second, after(10, func(w *World) { w.cut(w.all("receiver")[2:], "bucket", "both", 150) })), bucket, nodes(3, 2, 2))
	add("second-receiver-flaps", "a receiver is paused while another fails again and again", 170, together(second, again(4, func(w *World) { w.pause(w.all("receiver")[2:], 4) })), nodes(3, 2, 2))
	add("receivers-in-turn", "three receivers are paused one after the other, so that a retry runs into the next fault", 150, again(25, func(w *World) {
		for _, n := range w.all("receiver") {
			w.meanwhile(func() { w.pause([]*Node{n}, 14) })
			rest(w.between(8, 11))
		}
	}), nodes(3, 2, 2))
	add("receiver-gone", "a receiver is dead for 90 s", 160, inTurn(0, kill("receiver", 90)))
	add("receiver-short-pauses", "a receiver is paused for 2 s now and then", 90, again(12, pause("receiver", 2)))
	add("bucket-away", "the bucket is paused, cut off, and answers only errors", 220, inTurn(68, func(w *World) { w.pauseBucket(25) }, cut("everything", "bucket", "both", 25), trouble("errors", 1, 25)), bucketOf(0.05))
	add("bucket-loses-replies", "replies to writes are lost, and writes land late", 260, inTurn(50, trouble("lost replies", 0.2, 30), trouble("late writes", 0.2, 30), trouble("lost replies", 1, 12), trouble("no replies", 0.05, 25)), bucket)
	add("bucket-hangs", "some writes never get a reply, on connections that stay open", 130, inTurn(0, trouble("no replies ever", 0.05, 25)), bucket)
	add("zombie-receiver", "a receiver is paused or cut off for longer than the lookback, while another with its ID replaces it", 220, func(w *World) {
		for _, fault := range []func([]*Node){func(old []*Node) { w.pause(old, 65) }, func(old []*Node) { w.cut(old, "bucket", "both", 65) }} {
			rest(15)
			old := w.all("receiver")[:1]
			w.meanwhile(func() { rest(3); w.resize("receiver", len(w.all("receiver"))+1) })
			fault(old)
			rest(25)
		}
	}, bucket, nodes(1, 2, 2), lookback(10), only(Mix{"ordinary": 8, "slow leaf": 1}), func(s *Setup) { s.SameID = true })
	add("zombie-leader", "the leader is paused or cut off for longer than the retention and the lookback", 260, inTurn(115, pause("leader", 90), cut("leader", "all", "both", 90)),
		bucket, lookback(40), func(s *Setup) { s.Retain = 30 })
	add("leader-flaps", "the leader is killed or paused every few seconds", 150, again(2, func(w *World) {
		[]func(*World){kill("leader", 0), kill("assemblers", 0), pause("leader", w.between(1, 4)), kill("collectors", 0)}[w.dice(4)](w)
	}), lookback(100))
	add("unwatched-receiver", "a receiver fails and returns while no assembler, or no collector, is there to see it", 240, inTurn(75,
		together(kill("assemblers", 35), after(3, pause("receiver", 18))), together(kill("collectors", 35), after(3, pause("receiver", 18))), together(kill("assemblers", 35), after(3, kill("receivers", 18)))))
	add("receiver-then-leader", "the leader is lost while traces wait for a receiver's senders", 240, inTurn(75,
		together(pause("receiver", 25), after(4, kill("leader", 5))), together(kill("receivers", 20), after(19, kill("assemblers", 0))), together(after(1, pause("receiver", 25)), kill("assemblers", 5))), bucket)
	add("drain-all", "all nodes get SIGTERM at once, and come back 20 s later", 90, inTurn(0, func(w *World) {
		w.during(Fault{How: "SIGTERM", Effect: Outage}, w.all(""), func() { w.each(w.all(""), func(n *Node) { w.terminate(n); rest(20); w.start(n) }) })
	}))
	add("trickle", "a few spans a second, and random faults", 300, chaos(2, everyRole...), rate(40), lookback(100), func(s *Setup) { s.OneIn = 2 })
	edges := func(s *Setup) {
		s.Hold, s.Lookback, s.Rate, s.OneIn, s.Mix = 25, 35, 1500, 8, Mix{"end of hold": 1, "end of lookback": 1, "end of lookback, after": 1, "slow leaf": 1}
	}
	add("edges-calm", "spans come up to 3 s before the end of the hold or the lookback, with no fault", 60, nothing, edges, also("end of reach", 1))
	add("edges-workers", "the same, with random faults of collectors and assemblers", 260, chaos(2, workers...), edges, also("end of reach", 1))
	add("edges-workers-bucket", "the same on a bucket", 260, chaos(2, workers...), edges, bucket)
	add("edges-receiver", "the same, while one receiver is killed and paused", 220, inTurn(60, after(25, pause("receiver", 15)), after(25, kill("receiver", 15)), after(25, pause("receiver", 4))), edges)
	add("edges-outage", "the same, while all receivers, the bucket and everything are away", 280, inTurn(80, after(25, kill("receivers", 15)), after(25, func(w *World) { w.pauseBucket(15) }), after(25, kill("everything", 15))), edges, bucket)
	add("slow-nodes", "a receiver, a collector and the leader run for only 30 ms in each second or two", 200, inTurn(45,
		func(w *World) { w.stutter(w.who("receiver"), 2, 25) }, func(w *World) { w.stutter(w.who("collector"), 1, 25) }, func(w *World) { w.stutter(w.who("leader"), 1, 25) }, func(w *World) { w.stutter(w.who("receiver"), 0.9, 25) }), bucket)
	add("bucket-brownout", "each request to the bucket takes 0.5 s, 1 s and 3 s for a while", 220, inTurn(65, func(w *World) { w.brownOut(0.5, 30) }, func(w *World) { w.brownOut(1, 30) }, func(w *World) { w.brownOut(3, 30) }), bucket)
	add("log-apart", "the store's bucket is paused, while the log in a folder takes requests", 180, inTurn(50, func(w *World) { w.pauseBucket(20) }, together(func(w *World) { w.pauseBucket(70) }, after(5, pause("receiver", 20)))),
		bucket, lookback(45), func(s *Setup) { s.LogApart = true })
	add("senders-back-off", "all receivers are away for 60 s, and senders back off as a Collector does", 110, inTurn(0, kill("receivers", 60)), func(s *Setup) { s.Backoff = true })
	add("old-copies", "copies and spans come long after the lookback, while assemblers fail and their number changes", 280, again(10, func(w *World) {
		w.randomFault(workers)
		w.resize("assembler", 1+w.dice(4))
	}), lookback(20), only(Mix{"ordinary": 6, "timeout": 1, "delivered late": 2}), func(s *Setup) { s.Copies, s.CopyAfter = 0.2, 150 })
	add("new-slots", "receivers are added while the leader, the collectors or all assemblers are away", 200, func(w *World) {
		for _, fault := range []func(*World){nothing, pause("leader", 8), pause("collector", 8), kill("assemblers", 15), kill("collectors", 15), cut("leader", "bucket", "both", 15), nothing} {
			rest(12)
			w.meanwhile(func() { rest(1); w.resize("receiver", len(w.all("receiver"))+1) })
			fault(w)
			rest(6)
		}
	}, bucketOf(0.02), nodes(1, 3, 3), also("slow leaf", 30))
	add("chaos-folder", "random overlapping faults of every role", 300, chaos(3, everyRole...), nodes(3, 3, 3), burst(100, 160))
	add("chaos-bucket", "random overlapping faults of every role and of a bucket of 50 ms, on 64MiB", 300, chaos(3, withBucket...), nodes(3, 3, 3), bucketOf(0.05), small, lookback(100))
	add("reconfigure", "the settings change at random", 200, again(12, reconfigureAtRandom), also("by rule", 8))
	add("reconfigure-chaos", "the same, while collectors and assemblers fail", 260, together(again(15, reconfigureAtRandom), chaos(2, workers...)), also("by rule", 8), bucket)
	add("retain-chaos", "--retain 40s, while nodes fail", 260, chaos(2, everyRole...), lookback(100), func(s *Setup) { s.Retain = 40 })
	add("retain-size", "--retain-size, while assemblers fail and their number changes", 260, again(15, func(w *World) { w.randomFault(workers); rest(8); w.resize("assembler", 2+w.dice(3)) }), bucket, func(s *Setup) { s.RetainSize = 5e6 })
	add("all-at-once", "random faults, settings, numbers of nodes and retention together, on a bucket", 300, together(again(25, reconfigureAtRandom), func(w *World) {
		again(10, func(w *World) { w.randomFault(withBucket); rest(5); resizeAtRandom(w) })(w)
	}), also("by rule", 8), bucket, small, func(s *Setup) { s.Retain = 100 })
	add("small-log-chaos", "the log holds less than the lookback, while collectors and assemblers fail and their number changes", 260, again(8, func(w *World) {
		w.randomFault(workers)
		w.resize("assembler", 1+w.dice(4))
	}), logOf(150), func(s *Setup) { s.Retain = 60 })
	add("disk-chaos", "another program fills the disk now and then, while nodes fail", 260, together(again(35, func(w *World) { w.fillDisk(w.between(1, 20)) }), chaos(2, everyRole...)), func(s *Setup) { s.Disk = 300e6 })
	add("backlog-small", "64MiB nodes work through 80 s of backlog at 30,000 spans/s, in which a third of the traces fail", 130, inTurn(0, func(w *World) {
		w.kill(w.all("assembler"), 80)
		w.during(Fault{How: catchingUp, Effect: Stop}, nil, func() {
			for since := now(); now() < since+60 && (w.latest.Load().From < since || w.latest.Load().Verdict.Condition != "flowing"); {
				rest(0.2)
			}
		})
	}), rate(30000), small, nodes(2, 2, 2), func(s *Setup) { s.OneIn = 3 })
	add("heavy-small", "40,000 spans/s on 64MiB nodes, with a burst and faults", 150, inTurn(35, kill("leader", 15), kill("collectors", 20), kill("assemblers", 20)), rate(40000), small, burst(30, 110), lookback(100))
	add("defaults-long", "the default settings, beyond the lookback, with errors 200 s late and an outage of the assemblers of 320 s", 760, func(w *World) {
		inTurn(70, kill("leader", 20), kill("receiver", 20), kill("everything", 20), kill("collectors", 20), pause("leader", 20), kill("assemblers", 320))(w)
	}, also("very late error", 4), rate(1500))
	add("disk-filled", "another program fills the disk, briefly and for 40 s", 170, inTurn(55, func(w *World) { w.fillDisk(8) }, func(w *World) { w.fillDisk(40) }), func(s *Setup) { s.Disk = 200e6 })
	add("disk-small", "the log and the traces outgrow the disk, with --retain-size", 200, inTurn(90, nothing, kill("leader", 10)), func(s *Setup) { s.Disk, s.RetainSize, s.LogHolds, s.OneIn = 60e6, 500e6, 20, 8 })
	add("up-bare", "a bare `etg up`: each node is killed, then all of it, then it gets SIGINT", 230, inTurn(42, kill("collector", 0), kill("assembler", 0), kill("receiver", 0),
		func(w *World) { w.stopUp(syscall.SIGKILL, 8) }, func(w *World) { w.stopUp(syscall.SIGINT, 8) }), up(1))
	add("up-resized", "`etg up` on a bucket is killed, and comes back with other numbers of nodes", 170, inTurn(50,
		func(w *World) { w.stopUp(syscall.SIGKILL, 3, "--collectors", "3", "--assemblers", "5") }, func(w *World) { w.stopUp(syscall.SIGTERM, 3, "--collectors", "1", "--assemblers", "1") },
		func(w *World) { w.stopUp(syscall.SIGKILL, 3, "--collectors", "2", "--assemblers", "3") }), up(2, "--collectors", "2", "--assemblers", "2"), bucket)

	// The kinds of request and fault behind the known failures in guarantees.md.
	add("late-server-parent", "the parent of a server span comes 15 s after it", 30, nothing, only(Mix{"ordinary": 3, "late server parent": 1}))
	outside := only(Mix{"ordinary": 3, "outside caller": 1})
	add("outside-caller", "callers that send no spans. That must be learned, and stay learned when the leader is lost", 130, inTurn(0, func(w *World) { w.at(105); kill("leader", 5)(w) }), outside)
	add("outside-caller-light", "the same under light traffic, in which no later trace may have a mark", 150, inTurn(0, func(w *World) { w.at(115); kill("leader", 5)(w) }), outside, rate(40), func(s *Setup) { s.OneIn = 2 })
	add("outside-caller-named", "the same, and --silent-peer names their entry service", 30, nothing, outside, func(s *Setup) { s.EdgeNamed = true })
	add("older-than-lookback", "a job and its consumer take 70% of the lookback each", 70, nothing, lookback(35), only(Mix{"ordinary": 3, "older than lookback": 1}))
	add("error-beyond-lookback", "errors come 30 s after their other spans, with a lookback of 20 s", 70, nothing, lookback(20), only(Mix{"ordinary": 1, "late error": 1}), func(s *Setup) { s.Hold, s.OneIn = 10, 2 })
	add("copy-beyond-small-log", "the same on a log that holds less still, while a fifth of all requests are sent again", 70, nothing, lookback(20), logOf(25), only(Mix{"ordinary": 1, "late error": 1}),
		func(s *Setup) { s.Hold, s.OneIn, s.Copies = 10, 2, 0.2 })
	add("short-timeout", "an HTTP call times out after 20 ms, and its callee comes 15 s later", 30, nothing, only(Mix{"ordinary": 3, "short timeout": 1}))
	add("marks-in-backlog", "all assemblers are away for 80 s, a minute after a receiver's fault", 170, inTurn(70, pause("receivers", 10), kill("assemblers", 80)))
	add("small-log", "a log of 40 s fills while the assemblers are away", 170, inTurn(0, func(w *World) { w.at(40); kill("assemblers", 50)(w) }), logOf(40), only(Mix{"ordinary": 8, "timeout": 1, "slow leaf": 1}))
	add("medium-log", "a log of 120 s fills while the assemblers are away", 290, inTurn(0, func(w *World) { w.at(90); kill("assemblers", 110)(w) }), logOf(120))
	add("default-log-pause", "no --log-size, and the assemblers are paused for over three lookbacks", 230, inTurn(0, func(w *World) { w.at(40); pause("assemblers", 150)(w) }), lookback(45))
	add("default-log-up", "the same under a bare `etg up`, at 20,000 spans/s", 190, inTurn(0, func(w *World) { w.at(30); pause("assemblers", 110)(w) }), up(1), lookback(45), rate(20000), func(s *Setup) { s.OneIn = 200 })
	add("default-log-overdraws", "no --log-size on a small disk, and the log passes a third of it while the assemblers are paused", 200, inTurn(0, func(w *World) { w.at(100); pause("assemblers", 60)(w) }),
		rate(6000), only(Mix{"ordinary": 4, "timeout": 1, "late error": 2}), func(s *Setup) { s.Disk, s.Overdraws, s.LogHolds, s.OneIn = 200e6, true, 38, 50 })
	add("backlog-in-log", "the assemblers are away for 30 s, in which the log reaches about 85% and late errors are acknowledged", 50, func(w *World) { w.at(25); kill("assemblers", 30)(w) },
		logOf(70), only(Mix{"late error": 1}), func(s *Setup) { s.LogHolds = 35 })
	add("ample-log", "a log of twice the lookback fills while the assemblers are away", 330, inTurn(0, func(w *World) { w.at(30); kill("assemblers", 190)(w) }), logOf(170), lookback(60), func(s *Setup) { s.LogHolds = 0 })
	closeCalls := func(s *Setup) { s.Hold, s.Rate, s.OneIn, s.Mix = 15, 1000, 4, Mix{"end of hold": 1, "end of reach": 1} }
	add("close-calls", "spans come 0.4 s or more before the end of the hold or the reach, while nodes are paused for 0.5 to 4 s", 240, again(9, func(w *World) {
		pause([]string{"receiver", "receivers", "everything", "assemblers", "collectors", "leader"}[w.dice(6)], w.between(0.5, 4))(w)
	}), closeCalls)
	add("close-calls-bucket", "the same, while the bucket is paused for 0.5 to 2.5 s", 160, again(14, func(w *World) { w.pauseBucket(w.between(0.5, 2.5)) }), closeCalls, bucket)
	add("close-calls-cut", "the same, while a receiver is cut off from the bucket or from everything for 0.5 to 2.5 s", 160, again(14, func(w *World) {
		cut("receiver", []string{"bucket", "all"}[w.dice(2)], "both", w.between(0.5, 2.5))(w)
	}), closeCalls, bucket)
	add("receiver-blinks", "a receiver is cut off from everything for 1.1 s now and then, and leaves come 5.2 to 5.6 s after their error", 90, again(7, cut("receiver", "all", "both", 1.1)),
		closeCalls, only(Mix{"end of reach": 1}), bucket)
	add("timeout-burst", "a fifth of all traces time out or fail late, on a bucket of 100 ms, and an assembler is lost", 120, inTurn(45, nothing, kill("assembler", 20)), bucketOf(0.1), rate(20000), burst(20, 100), only(Mix{"timeout": 1, "late error": 1}))

	// The kinds of request and fault behind the other bugs that lost spans or cut traces short.
	backoff := func(s *Setup) { s.Backoff = true }
	balancer := func(s *Setup) { s.Backoff, s.Lag = true, 4.5 }
	unannounced := only(Mix{"ordinary": 6, "slow leaf": 2, "timeout": 1, "late error": 1})
	rolling := again(1, func(w *World) {
		for _, n := range w.all("receiver") {
			if now() < w.Seconds-15 {
				w.restart(n)
				rest(w.Lag + 1)
			}
		}
	})
	add("rolling-balancer", "receivers restart in turn behind a balancer that learns 4.5 s late, and senders back off as a Collector does", 130, rolling, balanced, unannounced)
	add("rolling-balancer-bucket", "the same with three receivers, on a bucket", 130, rolling, balanced, unannounced, bucket, nodes(3, 3, 3))
	add("short-back-off", "all receivers are away for 1, 4.5 and 15 s, and senders back off", 190, inTurn(55, kill("receivers", 1), kill("receivers", 4.5), kill("receivers", 15)), backoff, unannounced)
	add("one-back-off", "one receiver is killed and paused, and senders back off", 140, inTurn(60, kill("receiver", 20), pause("receiver", 20)), balancer, unannounced)
	add("overloaded", "bursts of requests of 3 MiB overload receivers of 64MiB, and senders back off", 110, inTurn(45, slices.Repeat([]func(*World){func(w *World) {
		inject("bulky", 24)(w)
		rest(2.9)
		w.during(Fault{How: "overload", Effect: OneReceiver}, w.all("receiver"), func() { rest(2) })
	}}, 2)...), backoff, small, unannounced, nodes(1, 3, 3), bucketOf(0.1))
	growing := func(w *World) {
		inject("endless job", 5)(w)
		again(25, together(inject("long job", 10), inject("large job", 1)))(w)
	}
	patient := only(Mix{"ordinary": 8, "timeout": 1})
	add("growing-jobs", "jobs fail early and run on: beyond the hold, beyond 4 MiB, and for over two lookbacks", 150, growing, patient, lookback(100), func(s *Setup) { s.Calm = true })
	add("growing-jobs-chaos", "the same, while collectors and assemblers fail", 150, together(growing, chaos(2, workers...)), patient, lookback(100))
	add("huge-job", "a job makes 280,000 spans and then fails, while a fifth of all requests are sent again", 70, inject("huge job", 1), patient, func(s *Setup) { s.Calm, s.Copies, s.CopyAfter = true, 0.2, 60 })
	add("late-producer", "the parent of a consumer span comes 15 s after it", 30, nothing, only(Mix{"ordinary": 3, "late producer": 1}))
	add("second-group", "a message has two consumer groups, and one is sometimes 15 s slow", 60, nothing, only(Mix{"ordinary": 3, "two groups": 1}))
	lateErrors := only(Mix{"ordinary": 4, "slow leaf": 1, "late error": 2})
	add("disk-borrowed", "another program takes most of the disk for 3 s and for 15 s", 150, inTurn(55, nothing, func(w *World) { w.borrowDisk(10e6, 3); rest(45); w.borrowDisk(20e6, 15) }), lateErrors, func(s *Setup) { s.Disk = 300e6 })
	add("old-limit", "a receiver with a tiny --log-size has run before, and the leader changes", 100, inTurn(30, nothing, kill("leader", 5), kill("assemblers", 0)), lateErrors, func(s *Setup) { s.OldLimit = true })
	add("segments-refused", "the bucket refuses segments but nothing else, for longer than the lookback", 130, inTurn(25, nothing, trouble("refused segments", 1, 60)), bucket, lateErrors, lookback(40))
	add("segments-refused-quiet", "the same, with few senders, which back off", 150, inTurn(25, nothing, trouble("refused segments", 1, 80)), bucket, lateErrors, lookback(40), backoff, rate(60), func(s *Setup) { s.OneIn = 2 })
	add("replies-lost-long", "no packet of any receiver reaches a sender, for longer than the lookback", 140, inTurn(25, nothing, cut("receivers", "senders", "out", 70)), lateErrors, lookback(40))
	add("restarts-in-outage", "receivers restart again and again while the disk is full, for longer than the lookback", 140, inTurn(25, nothing, together(func(w *World) { w.fillDisk(70) }, func(w *World) {
		for range 7 {
			rest(8)
			kill("receivers", 0)(w)
		}
	})), lateErrors, lookback(40), func(s *Setup) { s.Disk = 300e6 })

	// The kinds of request and fault behind the bugs that were found in the fixes.
	crash := func(s *Setup) { s.Familiar, s.Crash, s.Hold, s.OneIn = true, 45, 20, 40 }
	add("peer-crashes", "a peer that answers in healthy traces is dead for 45 s, and then 11 s late", 130, nothing, crash, only(Mix{"ordinary": 3, "no callee": 1}))
	add("caller-crashes", "the same with the caller of an endpoint", 130, nothing, crash, only(Mix{"ordinary": 3, "killed caller": 1}))
	add("crashes-chaos", "both, while collectors and assemblers fail and their number changes", 160, again(8, func(w *World) { w.randomFault(workers); w.resize("assembler", 1+w.dice(4)) }),
		crash, only(Mix{"ordinary": 3, "no callee": 1, "killed caller": 1}))
	add("peer-slower-than-hold", "a peer that answers in healthy traces is 15 s late in all failing ones, with a hold of 10 s", 80, nothing, patient, func(s *Setup) { s.Familiar, s.Hold = true, 10 })
	for _, hold := range []float64{3, 6} {
		add(fmt.Sprint("hold-of-", hold), "jobs fail early and run on, with a hold that is no longer than the reach", 70, nothing, only(Mix{"ordinary": 8, "long, early error": 1}), func(s *Setup) { s.Hold = hold })
	}
	for _, length := range []float64{20, 35} {
		add(fmt.Sprint("calm-log-of-", length), "no fault, and a log that holds well under a minute", 150, nothing, logOf(length), only(Mix{"ordinary": 8, "timeout": 1, "slow leaf": 1}))
	}
	add("retries-in-turn", "three receivers are paused one after the other, and senders back off behind a balancer that learns late", 170, again(45, func(w *World) {
		for _, n := range w.all("receiver") {
			w.meanwhile(func() { w.pause([]*Node{n}, 18) })
			rest(w.between(11, 16))
		}
	}), nodes(3, 2, 2), balancer, unannounced)
	add("retries-chaos", "random overlapping faults of receivers, and senders back off behind a balancer that learns late", 240, chaos(3, "receiver"), nodes(3, 2, 2), balancer, unannounced)
	add("retries-chaos-bucket", "the same with every role and the bucket", 240, chaos(3, withBucket...), nodes(3, 2, 2), balancer, unannounced, bucket)
	add("retries-small-log", "the same with every role, on a log that holds less than the lookback", 240, chaos(2, everyRole...), nodes(3, 2, 2), backoff, unannounced, logOf(200))
	add("tiny-disk", "a disk with room for 45 s of traffic fills while the assemblers are away", 150, inTurn(0, func(w *World) { w.at(50); kill("assemblers", 50)(w) }),
		only(Mix{"ordinary": 8, "timeout": 1, "slow leaf": 1}), func(s *Setup) { s.Disk, s.Cramped, s.LogHolds, s.OneIn = 27e6, true, 8, 200 })
	add("only-sender-cut", "a receiver is cut off from its only sender, in both directions", 130, inTurn(60, slices.Repeat([]func(*World){func(w *World) {
		w.cut(w.sendersReceiver(), "senders", "both", 25)
	}}, 2)...), unannounced, rate(200), func(s *Setup) { s.OneSender, s.OneIn = true, 3 })

	// What an operator does beside the load.
	secure := func(s *Setup) { s.TLS = true }
	add("tls-chaos", "TLS and a token, with random overlapping faults of every role", 200, chaos(3, everyRole...), secure, nodes(3, 3, 3), small)
	add("tls-new-authority", "the authority is replaced in three steps, and nodes are lost after each", 130, together(func(w *World) { w.replaceAuthority(30) },
		inTurn(30, nothing, kill("leader", 3), kill("collector", 3), kill("leader", 3))), secure)
	for _, command := range []string{"repair", "accept-gap"} {
		mend := again(2, func(w *World) { w.mendSound(command) })
		add(command+"-folder", "`etg "+command+"` runs again and again on a sound store, while nodes fail", 180, together(mend, chaos(2, everyRole...)), lookback(45))
		add(command+"-bucket", "the same on a bucket that fails too, with retention", 180, together(mend, chaos(2, withBucket...)), lookback(45), bucket, func(s *Setup) { s.Retain = 60 })
	}

	// A bucket with a long tail.
	tail := func(s *Setup) { s.Bucket, s.Delay, s.Tail = true, 0.03, true }
	add("tail-calm", "no fault, on a bucket with a long tail", 120, nothing, tail, burst(40, 80), lookback(45))
	add("tail-close-calls", "the same, and spans come just before the end of the hold or the reach", 120, nothing, tail, closeCalls)
	add("tail-chaos", "random faults of every role on that bucket, with retention, and nodes return with an old disk", 200, chaos(2, everyRole...), tail, nodes(3, 3, 3), lookback(45),
		func(s *Setup) { s.Retain, s.OldDisks, s.Forwards = 40, true, true })

	// Senders that keep what is declared of them.
	for _, twin := range all {
		if slices.Contains([]string{"rolling-restart", "resize-folder", "resize-bucket"}, twin.Name) {
			twin.Name, twin.About, twin.Declared = twin.Name+"-balanced", twin.About+", with --balanced", "--balanced"
			twin.Lag = 4.5 // without a balancer, senders connect to a draining receiver again, which the declaration rules out
			all = append(all, twin)
		}
	}
	add("rolling-undeclared", "receivers restart in turn behind a balancer that is not declared", 110, rolling, balancer, unannounced)
	for _, it := range []struct {
		name string
		option
	}{{"failover", failover}, {"retry", quickRetry}} {
		add("declared-"+it.name+"-kill", "a receiver is dead for 100 s", 130, inTurn(0, kill("receiver", 100)), it.option, unannounced)
		add("declared-"+it.name+"-pause", "a receiver is paused for 100 s, and spans come close to the limits", 130, inTurn(0, pause("receiver", 100)), it.option, closeCalls, bucket)
		add("declared-"+it.name+"-zone", "a third of all nodes, with the leader, is silent for 100 s", 130, inTurn(0, loseZone(100)), it.option, unannounced, bucket, nodes(3, 3, 3))
		add("declared-"+it.name+"-all", "all receivers are away, which no declaration covers", 150, inTurn(65, kill("receivers", 15), func(w *World) { w.pauseBucket(15) }), it.option, unannounced, bucket)
	}
	add("declared-failover-zone-tail", "a third of all nodes, with the leader, is silent for 100 s in a burst, on a bucket with a long tail", 130, inTurn(0, loseZone(100)),
		failover, unannounced, tail, nodes(3, 3, 3), rate(10000), burst(10, 60), func(s *Setup) { s.Forwards, s.Page, s.Counts = true, true, true })
	add("declared-failover-wakes", "a receiver is paused for 72 s, on a bucket of 120 ms", 110, inTurn(0, pause("receiver", 72)), failover, closeCalls, bucketOf(0.12))
	add("declared-failover-replaced", "every 5 s a receiver is replaced by one at a new address, with 15 s of notice", 110, again(5, replaceReceiver), failover, unannounced, bucket, nodes(4, 2, 2))
	add("declared-failover-chaos", "random overlapping faults of every role, with --failover", 200, chaos(3, "receiver", "receiver", "leader", "collector"), failover, unannounced, bucket, nodes(3, 2, 2))

	// Retention behind an exporter.
	forwards := func(s *Setup) { s.Forwards = true }
	shortLived := func(s *Setup) { s.Forwards, s.Retain, s.Lookback = true, 20, 30 }
	add("backend-away", "the backend refuses and the exporter is dead, each for longer than --retain, while workers fail", 200, together(inTurn(90, refuse(503, 75), killExporter(75)), chaos(2, workers...)), shortLived, unannounced)
	add("backend-rejects", "the backend calls every request invalid, or fails on it, for longer than --retain", 170, inTurn(80, refuse(400, 70), refuse(500, 60)), shortLived, unannounced, bucket)
	overdraw := inTurn(0, func(w *World) {
		w.during(Fault{How: "overdrawn disk", Effect: Outage}, w.all("receiver"), func() { refuse(503, 130)(w) })
	})
	add("backend-fills-disk", "the backend is away until the disk is full, with --retain-size", 170, overdraw, forwards, unannounced, lookback(20),
		func(s *Setup) { s.Disk, s.RetainSize, s.OneIn, s.LogHolds = 40e6, 5e6, 2, 15 })
	add("backend-fills-disk-late", "the same on a larger disk, which is full for a shorter time", 170, overdraw, forwards, unannounced, lookback(20), backoff, rate(8000),
		func(s *Setup) { s.Disk, s.RetainSize, s.OneIn, s.LogHolds = 130e6, 10e6, 2, 15 })
	add("full-log-unattended", "a log of 40 s fills while the assemblers are away, and no operator comes", 100, inTurn(0, func(w *World) { w.at(25); kill("assemblers", 50)(w) }),
		logOf(40), backoff, unannounced, func(s *Setup) { s.Unattended = true })

	// Span metrics, shared exporters and the page.
	counts := func(s *Setup) { s.Counts = true }
	copies := func(s *Setup) { s.Copies, s.CopyAfter = 0.2, 100 }
	page := func(s *Setup) { s.Page = true }
	shared := func(shares int64) option {
		return func(s *Setup) { s.Forwards, s.Exporters, s.Shares = true, 3, shares }
	}
	pageKills := inTurn(28, killPage("kept"), killPage("empty"), killPage("kept"), killPage("old"), killPage("empty"))
	add("plants-readers", "no fault; then faults are planted in what the metrics, the exporters and the page gave", 50, nothing, counts, page, shared(4), unannounced)
	add("metrics-chaos", "span metrics, while every role fails and a fifth of the requests are sent again", 160, chaos(3, everyRole...), counts, copies, small, nodes(3, 3, 3))
	add("metrics-chaos-bucket", "the same on a bucket that fails too, with a short lookback", 160, chaos(3, withBucket...), counts, copies, bucket, lookback(40), nodes(3, 3, 3))
	add("metrics-leader-flaps", "span metrics, while the leader is killed or paused every few seconds, on a bucket with a long tail", 140, again(5, func(w *World) {
		[]func(*World){kill("leader", 0), kill("assemblers", 0), pause("leader", w.between(2, 9)), kill("collectors", 0)}[w.dice(4)](w)
	}), counts, copies, tail, lookback(40), unannounced)
	add("metrics-zombie-leader", "span metrics, while the leader is paused for longer than the retention and the lookback", 130, inTurn(0, pause("leader", 90)), counts, bucket, shortLived, unannounced)
	add("shares-lost", "one of three exporters with --shares is killed or paused again and again, while workers fail", 160, together(again(8, loseExporter), chaos(1, workers...)), shared(8), shortLived, unannounced)
	add("shares-raised", "the same on a bucket with a long tail, while --shares is first given and then raised, and the number of assemblers changes", 160, together(
		inTurn(25, raiseShares(2), loseExporter, raiseShares(4), loseExporter, raiseShares(32), loseExporter), again(20, func(w *World) { w.resize("assembler", 1+w.dice(4)) })), shared(0), shortLived, unannounced, tail)
	add("shares-backend-away", "exporters with --shares are lost while the backend refuses, for longer than --retain, and --shares is raised meanwhile", 160, together(again(5, loseExporter),
		inTurn(48, refuse(503, 40), refuse(400, 40), refuse(500, 30)), after(85, raiseShares(16))), shared(4), shortLived, unannounced, bucket)
	add("page-chaos", "the page is killed, and returns with its index, an old one or none, while every role fails", 160, together(pageKills, chaos(2, everyRole...)), page, burst(60, 100), nodes(3, 3, 3))
	add("page-chaos-bucket", "the same on a bucket that fails too", 160, together(pageKills, chaos(2, withBucket...)), page, rate(8000), bucket, nodes(3, 3, 3))
	add("page-retention", "the same with --retain 60s, while workers fail", 160, together(pageKills, chaos(1, workers...)), page, rate(8000), lookback(45), func(s *Setup) { s.Retain = 60 })

	// Reports that travel by calls, writes that overlap, and a number of shards that changes. Span metrics show the loss of any request.
	add("uncalled", "no collector, or only some, can call the receivers, which reach the bucket", 140, inTurn(30, hideReceivers("collectors", 20), hideReceivers("collector", 20), hideReceivers("collectors", 3), hideReceivers("collectors", 20)),
		bucketOf(0.03), closeCalls, counts)
	add("uncalled-faults", "a receiver fails while it cannot be called, and just after", 170, inTurn(55, together(hideReceivers("collectors", 30), after(1, pause("receiver", 12))),
		together(hideReceivers("collectors", 30), after(8, cut("receiver", "bucket", "both", 12))), together(hideReceivers("collectors", 6), after(6.5, kill("receiver", 12)))), bucketOf(0.03), closeCalls, counts)
	add("uncalled-blinks", "calls are lost and receivers are paused for seconds at random, and spans come close to the limits", 160, together(
		again(5, func(w *World) { hideReceivers("collectors", w.between(0.5, 6))(w) }), again(16, func(w *World) { pause("receiver", w.between(0.5, 2.4))(w) })), bucketOf(0.03), closeCalls, counts)
	add("unwatched-blinks", "a receiver is paused or killed for seconds, and the collectors or the leader that have heard of it are killed", 160, again(30, func(w *World) {
		pause("receiver", w.between(1, 4))(w)
		rest(w.between(0, 0.5))
		together(kill([]string{"collectors", "leader"}[w.dice(2)], 0), []func(*World){nothing, kill("receiver", 0)}[w.dice(2)])(w)
	}), bucketOf(0.03), closeCalls, counts)
	add("supplanted", "receivers with one ID take each other's slots while they sleep across a trim, on a bucket with a long tail", 170, inTurn(50,
		supplant(func(w *World, old []*Node) { w.pause(old, 48) }), supplant(func(w *World, old []*Node) { w.cut(old, "bucket", "out", 48) }), supplant(func(w *World, old []*Node) { w.stutter(old, 2, 30) })),
		tail, nodes(2, 2, 2), lookback(10), failover, counts, only(Mix{"ordinary": 8, "slow leaf": 1}), func(s *Setup) { s.SameID = true })
	add("overlapping-writes", "bursts of 50 MB make writes overlap on a bucket with a long tail, while receivers are killed and writes land late", 130, together(
		again(9, func(w *World) {
			inject("ballast", 24)(w)
			if rest(w.between(1.2, 2)); w.dice(2) == 0 {
				w.kill(w.all("receiver")[1:], 0)
			}
		}), inTurn(45, nothing, trouble("late writes", 0.2, 20), trouble("lost replies", 0.2, 15))), tail, bucketOf(0.15), lookback(10), counts, only(Mix{"ordinary": 8, "slow leaf": 4}))
	reshards := inTurn(35, reshard(5), reshard(2), reshard(8), reshard(12))
	add("shards-change", "--min-shards changes, and assemblers fail just then, beside the page and shared exporters", 160, reshards, bucket, counts, copies, page, shared(4), lookback(45))
	add("shards-change-folder", "the same in a folder, and nodes return with an old disk", 160, reshards, counts, copies, page, shared(4), func(s *Setup) { s.OldDisks = true })
	add("shards-follow-load", "the load rises twentyfold, and assemblers fail just then, on a bucket with a long tail", 100, func(w *World) {
		w.at(w.between(43, 47))
		kill("leader", 5)(w)
		rest(8)
		pause("assembler", 15)(w)
	}, tail, counts, shared(4), burst(40, 58), lookback(45), func(s *Setup) { s.Surge = 20 })

	// Sampled traces.
	samples := func(s *Setup) { s.Samples, s.Forwards, s.OneIn, s.Mix = true, true, 10, sampledMix }
	add("plants-sampled", "no fault; then faults are planted in the sampled traces", 40, nothing, samples)
	add("sampled-workers", "policies keep more traces, while collectors and assemblers fail and a fifth of the requests are sent again", 140, chaos(3, workers...), samples, copies, small)
	add("sampled-chaos", "the same with every role, on a bucket that fails too", 140, chaos(2, withBucket...), samples, copies, bucket, nodes(3, 3, 3))
	add("sampled-resized", "the same while the number of assemblers changes", 140, again(8, func(w *World) { w.randomFault(workers); w.resize("assembler", 1+w.dice(4)) }), samples, lookback(45))

	// What exporters send of each class, what retention keeps of it, and what the page shows.
	allPolicies := func(s *Setup) { s.Samples, s.Forwards, s.OneIn, s.Mix = true, true, 5, policyMix }
	limited := func(s *Setup) { s.ExportLimit = 250 }
	rare := again(5, inject("rare failure", 1))
	resized := again(8, func(w *World) { w.randomFault(workers); w.resize("assembler", 1+w.dice(4)) })
	add("plants-policies", "no fault; then faults are planted in what the backend got of each class, and in the look-ups", 50, nothing, allPolicies, also("unkept", 2))
	add("plants-limit", "no fault; then faults are planted in what --export-limit let pass", 50, rare, allPolicies, limited, func(s *Setup) { s.Calm = true })
	add("policies-workers", "policies drop traces and keep some by chance, while workers fail and their number changes", 140, resized, allPolicies, copies, small, lookback(45), func(s *Setup) { s.OldDisks = true })
	add("policies-resharded", "the same while --min-shards changes, beside the page", 160, reshards, allPolicies, copies, page, bucket)
	add("policies-shares", "the same while every role and shared exporters fail, on a bucket with a long tail", 160, together(again(8, loseExporter), chaos(2, everyRole...)), allPolicies, shared(8), tail, failover, nodes(3, 3, 3))
	add("policies-retention", "--retain-sampled 30s, while workers fail, and the backend and then the exporter are away for longer", 150, together(inTurn(65, refuse(503, 55), killExporter(55)), chaos(1, workers...)),
		allPolicies, lookback(45), func(s *Setup) { s.RetainSampled = 30 })
	add("limit-workers", "--export-limit, while workers fail and their number changes", 140, together(rare, resized), allPolicies, limited, copies)
	add("limit-resharded", "the same while --min-shards changes and shared exporters fail", 160, together(rare, reshards, again(8, loseExporter)), allPolicies, limited, shared(4), bucket)
	add("unkept-chaos", "`etg show` and the page are asked for healthy traces, while every role fails", 120, chaos(2, everyRole...), page, unannounced, also("unkept", 3), lookback(45), bucket, failover, nodes(3, 3, 3))
	add("page-divided", "two pages divide the indexing of a surge on a bucket with a long tail, while either and the workers fail", 130, together(again(6, loseOtherPage), chaos(1, workers...),
		inTurn(35, nothing, killPage("kept"), killPage("old"))), page, tail, unannounced, burst(30, 90), func(s *Setup) { s.Divided, s.Surge = true, 8 })
	add("page-bucket-away", "the page is asked while the bucket answers only errors, and is restarted then", 100, together(inTurn(45, trouble("errors", 1, 20), trouble("errors", 1, 20)), after(55, killPage("kept"))),
		page, bucket, unannounced)
	add("giants-chaos", "jobs of 20,000 and 280,000 spans beside the usual traces, while workers fail on a bucket with a long tail", 110, together(inject("huge job", 1), again(25, inject("large job", 2)), chaos(1, workers...)),
		patient, tail, forwards, small)

	// Assemblers that keep another's shard ready, and shards that move away from a slow one.
	standby := func(s *Setup) { s.Standby = true }
	add("standby-workers", "--standby with policies and span metrics, while workers fail and their number changes", 140, resized, standby, allPolicies, counts, copies, lookback(45), bucket)
	add("standby-chaos", "--standby on 64MiB, with overlapping faults of workers, which return with an old disk", 160, chaos(3, workers...), standby, small, forwards, burst(60, 100), func(s *Setup) { s.OldDisks = true })
	add("slow-assemblers", "one assembler after the other runs for only 30 ms at a time, on a bucket with a long tail", 130, again(8, func(w *World) { w.stutter(w.who("assembler"), w.between(0.2, 0.6), 20) }),
		tail, counts, forwards, burst(30, 100))

	if previous := os.Getenv("PREVIOUS_ETG"); previous != "" {
		everything := []option{allPolicies, counts, page, shared(4), balanced, nodes(2, 2, 2), func(s *Setup) { s.Release = previous }}
		add("upgrade-swap", "nodes drain in any order and return with the new release, `etg upgrade` confirms it, and workers fail", 190,
			inTurn(0, swap(rollOut), after(15, chaos(1, workers...))), append(everything, bucket)...)
		add("upgrade-in-order", "the receivers, the readers, the collectors and the assemblers get the new release in that order", 150,
			swap(rollOutInOrder), append(everything, bucket)...)
		add("upgrade-mixed-chaos", "one node of each role has the new release while every role fails, and then the upgrade is finished", 200,
			inTurn(0, swap(withoutOutput(inTurn(0, mixReleases(90), killOldNodes)))), append(everything, failover, bucket)...)
		add("upgrade-readers-first", "the same, but the readers are replaced first, so that only nodes hold the version back", 200,
			inTurn(0, swap(withoutOutput(inTurn(0, (*World).replaceReaders, mixReleases(90), killOldNodes)))), append(everything, failover, bucket)...)
		add("upgrade-rolled-back", "all but one collector and one assembler get the new release, and then the previous one again", 200,
			rollOutAndBack, append(everything, bucket)...)
	}
	if old := os.Getenv("OLD_ETG"); old != "" {
		upgrades := func(s *Setup) { s.Release, s.Forwards = old, true }
		add("upgrade-at-once", "all nodes are stopped, and started with the new release", 120, after(45, upgrade(allAtOnce)), upgrades, backoff)
		add("upgrade-rolling", "they are replaced one by one, on a bucket", 170, after(45, upgrade(oneByOne)), upgrades, bucket, nodes(2, 2, 2))
		add("upgrade-any-order", "they are killed and replaced in any order", 140, after(45, upgrade(inAnyOrder)), upgrades)
		add("upgrade-readers", "the same on a bucket that has a long tail from then on, beside the page, and the exporter then gets --shares", 140, after(45, func(w *World) {
			upgrade(inAnyOrder)(w)
			raiseShares(4)(w)
		}), upgrades, page, tail, func(s *Setup) { s.Exporters = 1 })
		add("upgrade-in-outage", "the upgrade comes while traces wait for senders that back off", 140, after(45, func(w *World) {
			kill("receivers", 25)(w)
			rest(3)
			upgrade(func(w *World) { kill("everything", 0)(w) })(w)
		}), upgrades, backoff)
	}
	return all
}
