package main

// Each fault is a call that returns once the fault is over.

import (
	"fmt"
	"math"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

func (w *World) at(t float64) { time.Sleep(seconds(t - now())) }
func rest(s float64)          { time.Sleep(seconds(s)) }

func (w *World) meanwhile(work func()) {
	w.faults.Add(1)
	go func() { defer w.faults.Done(); work() }()
}

func (w *World) each(nodes []*Node, work func(*Node)) {
	var all sync.WaitGroup
	for _, n := range nodes {
		all.Add(1)
		go func() { defer all.Done(); work(n) }()
	}
	all.Wait()
}

// during records a fault for as long as the work takes.
func (w *World) during(f Fault, nodes []*Node, work func()) {
	for _, n := range nodes {
		f.Nodes = append(f.Nodes, n.Name)
	}
	f.Missed = (f.How == "kill" || f.How == "pause") && w.Up != nil && !slices.ContainsFunc(nodes, func(n *Node) bool { return n.pid.Load() > 0 })
	w.say("FAULT %s %v", f.How, f.Nodes)
	var index int
	f.From, f.To = now(), math.Inf(1)
	w.note(func(r *Record) { index, r.Faults = len(r.Faults), append(r.Faults, f) })
	work()
	w.note(func(r *Record) { r.Faults[index].To = now() })
	w.say("OVER  %s %v", f.How, f.Nodes)
}

func (w *World) storeWasAway(since float64) (was bool) {
	w.note(func(r *Record) {
		was = slices.ContainsFunc(r.Faults, func(f Fault) bool {
			return f.To > since && (strings.Contains(f.How, "bucket") || strings.Contains(f.How, "disk") || strings.HasPrefix(f.How, "cut") || f.Freeze)
		})
	})
	return was
}

// failsReads says whether the bucket may fail anybody's reads.
func (f Fault) failsReads() bool {
	return f.How == "pause of the bucket" || strings.HasPrefix(f.How, "errors at") || strings.HasPrefix(f.How, "bucket of")
}

// commandsFailed says whether the store could fail a command, which no cut between nodes affects.
func (w *World) commandsFailed(since float64, writes bool) (could bool) {
	w.note(func(r *Record) {
		could = slices.ContainsFunc(r.Faults, func(f Fault) bool {
			reads := f.failsReads() || f.Freeze && w.Bucket
			return f.To > since && (reads || writes && (strings.Contains(f.How, "at the bucket") || f.How == "full disk"))
		})
	})
	return could
}

// effect says what the loss of these nodes may cost.
func (w *World) effect(nodes []*Node) (worst Effect) {
	for _, n := range nodes {
		every := !slices.ContainsFunc(w.all(n.Role), func(other *Node) bool { return !slices.Contains(nodes, other) })
		switch {
		case n.Role == "receiver" && every:
			worst = Outage
		case n.Role == "receiver":
			worst = max(worst, OneReceiver)
		case every:
			worst = max(worst, Stop)
		default:
			worst = max(worst, Takeover)
		}
	}
	return worst
}

func (w *World) one(role string) []*Node {
	nodes := w.all(role)
	if role == "leader" {
		nodes = w.all("assembler")
		for _, it := range w.latest.Load().Nodes {
			if at := slices.IndexFunc(nodes, func(n *Node) bool { return n.address == it.Address }); at >= 0 && it.State == "planning" {
				return nodes[at : at+1]
			}
		}
	}
	if role == "assembler" && len(nodes) > 1 {
		leader := w.one("leader")[0]
		nodes = slices.DeleteFunc(nodes, func(n *Node) bool { return n == leader })
	}
	return []*Node{nodes[w.dice(len(nodes))]}
}

func (w *World) dice(sides int) int {
	w.layout.Lock()
	defer w.layout.Unlock()
	return w.random.IntN(sides)
}

func (w *World) between(low, high float64) float64 {
	return low + (high-low)*float64(w.dice(1000))/1000
}

func (w *World) signal(nodes []*Node, signal syscall.Signal) {
	for _, n := range nodes {
		if w.measure(n); signal == syscall.SIGKILL || signal == syscall.SIGTERM {
			n.ending.Store(true)
		}
		if pid := n.pid.Load(); pid > 0 {
			syscall.Kill(int(pid), signal)
		}
	}
}

// kill brings the nodes back after that time. Under `etg up`, it leaves that to the program.
func (w *World) kill(nodes []*Node, length float64) {
	w.during(Fault{How: "kill", Effect: w.effect(nodes)}, nodes, func() {
		var pids []int64
		for _, n := range nodes {
			pids = append(pids, n.pid.Load())
		}
		w.signal(nodes, syscall.SIGKILL)
		for i, n := range nodes {
			for since := now(); n.pid.Load() == pids[i] && pids[i] != 0; rest(0.02) {
				if now() > since+40 {
					w.incident("R34", "a node was not restarted", n.Name)
					break
				}
			}
		}
		if w.Up == nil {
			rest(length)
			for _, n := range nodes {
				w.start(n)
			}
		}
	})
}

func (w *World) pause(nodes []*Node, length float64) {
	w.during(Fault{How: "pause", Effect: w.effect(nodes)}, nodes, func() {
		w.signal(nodes, syscall.SIGSTOP)
		rest(length)
		w.signal(nodes, syscall.SIGCONT)
	})
}

// freeze pauses the nodes and this process, with its senders and its bucket, as when a laptop sleeps.
func (w *World) freeze(length float64) {
	pids := fmt.Sprint(os.Getpid())
	for _, n := range w.all("") {
		pids += fmt.Sprint(" ", n.pid.Load())
	}
	w.during(Fault{How: "freeze", Effect: Outage, Freeze: true}, w.all(""), func() { shell("kill -STOP %[1]s; sleep %[2]f; kill -CONT %[1]s", pids, length) })
}

func (w *World) terminate(n *Node) {
	rest(time.Until(n.started.Add(300 * time.Millisecond)).Seconds()) // no program can catch a signal before it has been loaded
	if n.pid.Load() == 0 {
		n.ending.Store(true)
		return
	}
	w.signal([]*Node{n}, syscall.SIGTERM)
	select {
	case code := <-n.exited:
		if code != 0 && (n.Role == "receiver" || !w.isOutdated(n.program, w.lastWords(n.Name))) {
			w.incident("R16", fmt.Sprintf("one %s exited with code %d after SIGTERM", n.Role, code), w.lastWords(n.Name))
		}
	case <-time.After(26 * time.Second): // --drain is 25 s
		w.incident("R16", fmt.Sprintf("one %s still ran 26 s after SIGTERM", n.Role), w.lastWords(n.Name))
		w.signal([]*Node{n}, syscall.SIGKILL)
		<-n.exited
	}
}

func (w *World) restart(n *Node) {
	w.during(Fault{How: "drain", Effect: Drain}, []*Node{n}, func() { w.terminate(n); rest(1); w.start(n); rest(2) })
}

// resize adds nodes at the end of the list, or removes them there.
func (w *World) resize(role string, count int) {
	w.during(Fault{How: fmt.Sprintf("resize to %d %ss", count, role), Effect: Drain}, nil, func() {
		for len(w.all(role)) < count {
			n := w.newNode(role)
			w.writeLists()
			w.start(n)
		}
		leaving := w.all(role)[count:]
		w.layout.Lock()
		for _, n := range leaving {
			n.removed = true
		}
		w.layout.Unlock()
		w.writeLists()
		for _, n := range leaving {
			w.terminate(n)
		}
		rest(3)
	})
}

func (w *World) drop(pairs [][2]string, change int) {
	w.layout.Lock()
	defer w.layout.Unlock()
	for _, pair := range pairs {
		w.cuts[pair] += change
	}
	script := "flush set ip t cuts"
	for pair, count := range w.cuts {
		if count > 0 {
			script += fmt.Sprintf("; add element ip t cuts { %s . %s }", pair[0], pair[1])
		}
	}
	if output, err := exec.Command("nsenter", "--net=/run/netns/router", "nft", script).CombinedOutput(); err != nil {
		check(fmt.Errorf("nft: %s", output))
	}
}

// cut drops packets between the nodes and their peers, which are "all", "bucket", "senders", "nodes" or a role. The way is "both", "in" or "out".
func (w *World) cut(nodes []*Node, peers, way string, length float64) {
	var others []string
	if peers == "all" || peers == "bucket" {
		others = append(others, bucketIP)
	}
	if peers == "all" || peers == "senders" {
		others = append(others, senderIP)
	}
	for _, n := range w.all("") {
		if peers == "all" || peers == "nodes" || peers == n.Role {
			others = append(others, n.ip)
		}
	}
	var pairs [][2]string
	for _, n := range nodes {
		for _, other := range others {
			if way != "in" {
				pairs = append(pairs, [2]string{n.ip, other})
			}
			if way != "out" {
				pairs = append(pairs, [2]string{other, n.ip})
			}
		}
	}
	w.during(Fault{How: fmt.Sprintf("cut from %s (%s)", peers, way), Effect: w.effect(nodes), NoLog: peers == "bucket"}, nodes, func() {
		w.drop(pairs, 1)
		rest(length)
		w.drop(pairs, -1)
	})
}

func (w *World) pauseBucket(length float64) {
	f, nodes := Fault{How: "pause of the bucket", Effect: Outage, NoLog: true}, w.all("receiver")
	if w.LogApart {
		f.Effect, nodes = Stop, w.all("assembler")
	}
	w.during(f, nodes, func() {
		w.bucket.gate.Lock()
		rest(length)
		w.bucket.gate.Unlock()
	})
}

// stutter lets the nodes run for only a moment at a time, as on a machine that swaps.
func (w *World) stutter(nodes []*Node, stop, length float64) {
	w.during(Fault{How: "stutter", Effect: w.effect(nodes)}, nodes, func() {
		for until := now() + length; now() < until; rest(0.03) {
			w.signal(nodes, syscall.SIGSTOP)
			rest(stop)
			w.signal(nodes, syscall.SIGCONT)
		}
	})
}

func (w *World) brownOut(delay, length float64) {
	w.during(Fault{How: fmt.Sprintf("bucket of %g s", delay), Effect: Outage}, w.all("receiver"), func() { w.slowBucket(delay); rest(length); w.slowBucket(w.Delay) })
}

func (w *World) slowBucket(delay float64) {
	w.bucket.Lock()
	defer w.bucket.Unlock()
	w.bucket.delay = delay
}

// troubleBucket spoils a share of its writes with "lost replies", "no replies", "late writes" or "refused segments", or of all its requests with "errors".
// With "no replies ever" a connection stays open and silent, and the fault lasts until clients have given those up, for at most 30 s more.
func (w *World) troubleBucket(trouble string, share, length float64) {
	set := func(share float64) {
		w.bucket.Lock()
		defer w.bucket.Unlock()
		w.bucket.trouble, w.bucket.share = trouble, share
	}
	w.during(Fault{How: fmt.Sprintf("%s at the bucket (%.0f%%)", trouble, share*100), Effect: Outage, NoLog: share == 1 && trouble == "errors"}, w.all("receiver"), func() {
		set(share)
		rest(length)
		set(0)
		for until := now() + 30; w.bucket.hanging.Load() > 0 && now() < until; {
			rest(0.1)
		}
	})
}

// fillDisk stands for another program that takes every free byte.
func (w *World) fillDisk(length float64) {
	w.during(Fault{How: "full disk", Effect: Outage, NoLog: true}, w.all("receiver"), func() {
		file, block := must(os.Create(w.disk+"/filler")), make([]byte, 1<<16)
		for until := now() + length; now() < until; {
			if _, err := file.Write(block); err != nil {
				w.note(func(r *Record) {
					for i, f := range r.Faults {
						if f.How == "full disk" && f.Full == 0 {
							r.Faults[i].Full = now()
						}
					}
				})
				rest(0.05)
			}
		}
		file.Close()
		check(os.Remove(file.Name()))
	})
}

// borrowDisk stands for another program that takes all but so many bytes.
func (w *World) borrowDisk(left int64, length float64) {
	w.during(Fault{How: "borrowed disk", Effect: Outage}, w.all("receiver"), func() {
		var disk syscall.Statfs_t
		check(syscall.Statfs(w.disk, &disk))
		shell("fallocate --length %d %s/borrowed", int64(disk.Bavail)*disk.Bsize-left, w.disk)
		rest(length)
		check(os.Remove(w.disk + "/borrowed"))
	})
}

// operate stands for an operator. If requests are refused, and the status names the two ways on, the receivers or the disk get ten times the room, 10 s after any other fault.
// They also get it, so that the run ends, if requests are still refused 70 s after a fault with no such word. That excuses no refusal.
func (w *World) operate() {
	for ; ; rest(0.5) {
		refused, faulty, how := math.Inf(-1), 0.0, ""
		look := func(r *Record) {
			faulty = 0
			for _, f := range r.Faults {
				if f.How != how {
					faulty = max(faulty, f.To)
				}
			}
			for _, q := range r.Requests {
				if last := len(q.Tries) - 1; last >= 0 && q.Tries[last].Status == 503 {
					refused = max(refused, q.Tries[last].To)
				}
			}
		}
		w.note(look)
		s := w.latest.Load()
		named := s.Verdict.Condition != "flowing" && slices.ContainsFunc(append([]string{s.Verdict.Sentence}, s.Warnings...), func(it string) bool {
			return strings.Contains(it, "accept-gap") && (strings.Contains(it, "--log-size") || strings.Contains(it, "room"))
		})
		if refused < now()-6 || !named && now() < faulty+70 {
			continue
		}
		how = map[bool]string{true: stopped, false: "more room, unasked"}[named]
		w.operating.Lock()
		defer w.operating.Unlock()
		w.during(Fault{How: how, Effect: Outage}, w.all("receiver"), func() {
			for since := now(); now() < since+10 || now() < faulty+10 && now() < since+60; w.note(look) {
				rest(0.5)
			}
			if w.Cramped {
				shell("mount -o remount,size=%d %s", 10*w.Disk, w.disk)
				rest(1)
				return
			}
			w.room.Store(10 * w.LogSize)
			w.each(w.all("receiver"), func(n *Node) {
				w.terminate(n)
				w.layout.Lock()
				n.flags[slices.Index(n.flags, "--log-size")+1] = fmt.Sprint(w.room.Load())
				w.layout.Unlock()
				w.start(n)
			})
			rest(1)
		})
		return
	}
}

// replaceAuthority takes the three steps of the documents, each after a pause. None is a fault.
func (w *World) replaceAuthority(pause float64) {
	for step, files := range []string{"old/tls.* both.crt", "new/tls.* both.crt", "new/*"} {
		rest(pause)
		shell("cd /run; mkdir step-%[1]d; cp %[2]s step-%[1]d; test -e step-%[1]d/ca.crt || mv step-%[1]d/both.crt step-%[1]d/ca.crt; ln -s step-%[1]d next; mv -T next tls", step, files)
		w.say("step %d of replacing the authority", step+1)
	}
}

// mendSound runs `etg repair` or `etg accept-gap` on a sound store. The judge excuses nothing for it, so whatever it gives up is a loss.
func (w *World) mendSound(command string) {
	since := now()
	output, err := w.etg(append([]string{command}, w.logFlags()...)...).CombinedOutput()
	if w.say("%s: %s", command, lastLine(string(output))); err != nil && !w.commandsFailed(since, true) {
		w.incident(map[string]string{"repair": "R45", "accept-gap": "R57"}[command], "`etg "+command+"` failed on a sound store", lastLine(string(output)))
	}
}

// sendersReceiver is the one to which the only sender is connected.
func (w *World) sendersReceiver() []*Node { return []*Node{w.connect(w.instances[0], nil).to} }

// stopUp ends `etg up` with all its nodes, and runs the command again with these flags.
func (w *World) stopUp(signal syscall.Signal, length float64, flags ...string) {
	w.during(Fault{How: fmt.Sprint("`etg up` ", signal), Effect: Outage}, w.all(""), func() {
		if signal == syscall.SIGKILL {
			syscall.Kill(-w.up.Process.Pid, signal)
			w.signal(w.all(""), signal)
		} else {
			w.up.Process.Signal(signal)
		}
		w.up.Wait()
		rest(length)
		if flags != nil {
			w.Up = flags
		}
		w.startUp()
		rest(1)
	})
}

func (w *World) reconfigure(change func(*Settings)) {
	var s Settings
	w.note(func(r *Record) { s = r.Settings[len(r.Settings)-1] })
	change(&s)
	flags := []string{"reconfigure", "--reach-time", fmt.Sprint(s.Reach, "s"), "--lookback", fmt.Sprint(s.Lookback, "s"), "--hold", fmt.Sprint(s.Hold, "s"), "--no-error-rules"}
	if s.Rule {
		flags = append(flags[:7], "--error-rule", rule)
	}
	s.From = now()
	said := ""
	for {
		w.say("%s", strings.Join(flags, " "))
		since := now()
		output, err := w.etg(flags...).CombinedOutput()
		said = string(output)
		if w.say("it says: %s", lastLine(string(output))); err == nil {
			break
		} else if !w.commandsFailed(since, true) || now() > s.From+120 {
			w.incident("R29", "`etg reconfigure` failed", lastLine(string(output)))
			break
		}
		rest(2)
	}
	// With no leader to take it up, it applies once there is one. Asking again must find it stored.
	if strings.Contains(said, "next start") {
		w.note(func(r *Record) {
			if !slices.ContainsFunc(r.Faults, func(f Fault) bool { return f.To > s.From-5 }) {
				r.Incidents = append(r.Incidents, Finding{"R29", "`etg reconfigure` finds no cluster, with no fault", lastLine(said)})
			}
		})
	}
	for since := now(); strings.Contains(said, "next start"); rest(1) {
		output, err := w.etg(flags...).CombinedOutput()
		if err == nil {
			said = string(output)
		}
		if err == nil && !strings.Contains(said, "nothing changes") || now() > since+120 {
			w.incident("R29", "a change that was put off was lost, or never applied", lastLine(string(output)))
			break
		}
	}
	s.Done = now()
	w.note(func(r *Record) { r.Settings = append(r.Settings, s) })
}

// chaos runs several threads of random faults, which overlap by chance. No node has two faults at once.
func (w *World) chaos(threads int, roles ...string) {
	for range threads {
		w.meanwhile(func() {
			for rest(w.between(8, 20)); now() < w.Seconds-25; rest(w.between(3, 25)) {
				w.randomFault(roles)
			}
		})
	}
}

var bucketBusy = make(chan bool, 1)

func (w *World) randomFault(roles []string) {
	length := min(w.Seconds-10-now(), []float64{w.between(3, 6), w.between(6, 15), w.between(15, 40)}[w.dice(3)])
	role := roles[w.dice(len(roles))]
	if role == "bucket" {
		bucketBusy <- true
		switch choice := w.dice(6); choice {
		case 0, 1:
			w.pauseBucket(length)
		case 2:
			w.cut(w.all(""), "bucket", "both", length)
		default:
			w.troubleBucket([]string{"lost replies", "late writes", "errors"}[choice-3], []float64{0.05, 0.3, 1}[w.dice(3)], length)
		}
		<-bucketBusy
		return
	}
	nodes := w.one(role)
	if choice := w.dice(12); choice == 0 && slices.Contains(roles, "receiver") {
		nodes = w.all("")
	} else if choice < 3 {
		nodes = w.all(nodes[0].Role)
	}
	if nodes = slices.DeleteFunc(nodes, func(n *Node) bool { return n.busy.Swap(true) }); len(nodes) == 0 {
		return
	}
	way, receives := []string{"both", "in", "out"}[w.dice(3)], slices.ContainsFunc(nodes, func(n *Node) bool { return n.Role == "receiver" })
	switch choice := w.dice(5); {
	case choice == 0 && w.Bucket:
		w.cut(nodes, "bucket", way, length)
	case choice == 1 && (w.Bucket || !receives): // cuts between senders and a receiver that still writes have scenarios of their own
		w.cut(nodes, "all", way, length)
	case choice == 2:
		w.pause(nodes, length)
	default:
		w.kill(nodes, length)
	}
	for _, n := range nodes {
		n.busy.Store(false)
	}
}
