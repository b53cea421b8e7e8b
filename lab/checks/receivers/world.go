package main

// One scenario's machines. Each node has a network namespace of its own, and all packets pass through a router that can drop them.

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const senderIP, bucketIP, token = "10.9.1.2", "10.9.1.3", "a-token-of-the-check"

var (
	began      = time.Now()
	background = context.Background()
)

func now() float64                    { return time.Since(began).Seconds() }
func seconds(s float64) time.Duration { return time.Duration(s * 1e9) }

type Node struct {
	program     string // that of its latest process
	Name, Role  string
	ID          int
	ip, address string
	flags       []string
	metrics     atomic.Pointer[string]
	ready       atomic.Bool
	listed      atomic.Bool // what the balancer believes
	pid         atomic.Int64
	ending      atomic.Bool // the scenario has ended it
	exited      chan int
	started     time.Time
	removed     bool
	busy        atomic.Bool // a random fault has it
	isUpgraded  atomic.Bool // ahead of the others
}

type World struct {
	Scenario
	sync.Mutex  // guards the record and the generator
	record      *Record
	program     string
	folder      string
	disk        string // a tmpfs for the store
	store       string
	random      *rand.Rand
	bucket      *bucket
	backend     backend
	page        reader
	otherPage   reader
	isUpgraded  atomic.Bool
	isSwapping  atomic.Bool            // each node has its own release
	oldManifest atomic.Pointer[string] // as it was when an upgrade began
	traffic     *generator
	instances   []*instance
	unanswered  atomic.Int64
	closing     atomic.Bool
	room        atomic.Int64 // the --log-size that the operator has given after a stop
	latest      atomic.Pointer[Status]
	faults      sync.WaitGroup
	resuming    sync.Mutex
	operating   sync.Mutex
	up          *exec.Cmd
	trust       *tls.Config // nil without TLS

	layout sync.Mutex // guards what follows
	nodes  []*Node
	cuts   map[[2]string]int
	peaks  map[string]Peak
	logs   map[string]*os.File
}

func (w *World) note(change func(*Record)) {
	w.Lock()
	defer w.Unlock()
	change(w.record)
}

func (w *World) log(name string) *os.File {
	w.layout.Lock()
	defer w.layout.Unlock()
	if w.logs[name] == nil {
		w.logs[name] = must(os.OpenFile(w.folder+"/"+name+".log", os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644))
	}
	return w.logs[name]
}

func (w *World) say(format string, values ...any) {
	fmt.Fprintf(w.log("events"), "%s %6.1f %s\n", time.Now().UTC().Format("15:04:05.000"), now(), fmt.Sprintf(format, values...))
}

func (w *World) lastWords(name string) string {
	return lastLine(string(must(os.ReadFile(w.log(name).Name()))))
}

func (w *World) incident(promise, kind, example string) {
	w.say("%s %s: %s", promise, kind, example)
	w.note(func(r *Record) {
		r.Incidents = append(r.Incidents, Finding{promise, kind, fmt.Sprintf("at %.1f: %s", now(), example)})
	})
}

func shell(format string, values ...any) {
	if output, err := exec.Command("sh", "-ec", fmt.Sprintf(format, values...)).CombinedOutput(); err != nil {
		check(fmt.Errorf("%s: %s", fmt.Sprintf(format, values...), output))
	}
}

func (w *World) etg(words ...string) *exec.Cmd {
	program := w.release()
	if words[0] == "cat" {
		program = w.program
	}
	return exec.Command(program, append(words, "--store", w.store)...)
}

func (w *World) build() {
	w.disk = w.folder + "/disk"
	shell(`mount -t tmpfs none /run; mkdir -p %[1]s; mount -t tmpfs -o size=%[2]d none %[1]s
		ip link set lo up; ip netns add router
		ip link add name out type veth peer name clients netns router
		ip addr add %[3]s/24 dev out; ip addr add %[4]s/24 dev out; ip link set out up; ip route add default via 10.9.1.1
		ip -n router addr add 10.9.1.1/24 dev clients; ip -n router link set clients up
		nsenter --net=/run/netns/router sh -c 'echo 1 > /proc/sys/net/ipv4/ip_forward'
		nsenter --net=/run/netns/router nft 'add table ip t; add set ip t cuts { type ipv4_addr . ipv4_addr; }
			add chain ip t forward { type filter hook forward priority 0; }; add rule ip t forward ip saddr . ip daddr @cuts drop'`,
		w.disk, w.Disk, senderIP, bucketIP)
	for key, value := range map[string]string{"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "testsecret", "AWS_REGION": "us-east-1",
		"AWS_ENDPOINT": "http://" + bucketIP + ":7070", "AWS_ALLOW_HTTP": "true", "TMPDIR": "/run", "HOME": "/run", "NO_PROXY": "*", "no_proxy": "*"} {
		os.Setenv(key, value)
	}
	if os.Unsetenv("ETG_CONFIG"); w.TLS {
		w.makeCertificates()
	}
	if w.store = w.disk + "/etg-data/store"; w.Bucket {
		w.store = "s3://bkt/etg"
		w.startBucket()
	}
	if w.Up != nil {
		for id := range w.Receivers {
			n := &Node{Name: fmt.Sprint("receiver-", id), Role: "receiver", ID: id, address: fmt.Sprint("127.0.0.1:", 22000+id)}
			n.metrics.Store(&n.address)
			w.nodes = append(w.nodes, n)
			go w.probe(n)
		}
		w.startUp()
	} else {
		if output, err := w.etg(append([]string{"init", "--request-log"}, append(w.settingFlags(), w.logFlags()...)...)...).CombinedOutput(); err != nil {
			check(fmt.Errorf("etg init: %s", output))
		}
		for role, count := range map[string]int{"receiver": w.Receivers, "collector": w.Collectors, "assembler": w.Assemblers} {
			for range count {
				w.newNode(role)
			}
		}
		w.writeLists()
		if n := w.all("receiver")[0]; w.OldLimit {
			usual := n.flags
			n.flags = append(slices.Clone(usual), "--log-size", "1MB")
			for w.start(n); !n.ready.Load() && now() < 60; {
				rest(0.1)
			}
			rest(2)
			w.terminate(n)
			n.flags = usual
		}
		for _, n := range w.all("") {
			w.start(n)
		}
	}
	for w.status().Verdict.Condition != "flowing" || slices.ContainsFunc(w.all("receiver"), func(n *Node) bool { return !n.ready.Load() || !n.listed.Load() }) {
		if time.Sleep(300 * time.Millisecond); now() > 90 {
			check(fmt.Errorf("the cluster did not come up: %+v", w.status()))
		}
	}
}

// makeCertificates makes two authorities. Nodes and commands use /run/tls, which begins as the old one. Senders trust both.
func (w *World) makeCertificates() {
	shell(`cd /run; %[1]s certs old; %[1]s certs new; ln -s old tls; cat old/ca.crt new/ca.crt > both.crt; echo %[2]s > token; echo 'tls = "/run/tls"' > tls.toml`, w.program, token)
	os.Setenv("ETG_CONFIG", "/run/tls.toml")
	w.trust = &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "etg-node"}
	w.trust.RootCAs.AppendCertsFromPEM(must(os.ReadFile("/run/both.crt")))
}

func (w *World) securityFlags(role string) []string {
	if !w.TLS {
		return []string{"--no-tls"}
	} else if role == "receiver" {
		return []string{"--otlp-cert", "/run/tls/tls.crt", "--otlp-key", "/run/tls/tls.key", "--otlp-token-file", "/run/token"}
	}
	return []string{"--tls", "/run/tls"}
}

// settingFlags leaves out what is the default, so that the program's own defaults are what runs.
func (w *World) settingFlags() (flags []string) {
	for _, it := range []struct {
		flag         string
		value, usual float64
	}{{"--reach-time", w.Reach, 6}, {"--lookback", w.Lookback, 300}, {"--hold", w.Hold, 60}} {
		if it.value != it.usual {
			flags = append(flags, it.flag, fmt.Sprint(it.value, "s"))
		}
	}
	if w.Mix["silent peer"] > 0 {
		flags = append(flags, "--silent-peer", silentPeer)
	}
	if w.Declared != "" {
		flags = append(flags, w.Declared)
	}
	if w.Counts {
		flags = append(flags, "--span-metrics")
	}
	if w.Samples {
		check(os.WriteFile("/run/policies.yaml", []byte(policies), 0o644))
		flags = append(flags, "--policies", "/run/policies.yaml")
	}
	if w.ExportLimit > 0 {
		flags = append(flags, "--export-limit", fmt.Sprint(w.ExportLimit))
	}
	if w.EdgeNamed {
		flags = append(flags, "--silent-peer", fmt.Sprint("service-", edge))
	}
	return flags
}

func (w *World) logFlags() []string {
	if w.LogApart {
		return []string{"--streams", w.disk + "/log"}
	}
	return nil
}

// all gives the nodes of a role, or of every role.
func (w *World) all(role string) (nodes []*Node) {
	w.layout.Lock()
	defer w.layout.Unlock()
	for _, n := range w.nodes {
		if !n.removed && (role == "" || n.Role == role) {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

func (w *World) newNode(role string) *Node {
	n := &Node{Role: role, ID: len(w.all(role))}
	w.layout.Lock()
	defer w.layout.Unlock()
	net := len(w.nodes) + 2
	n.Name, n.ip = fmt.Sprint(role, "-", n.ID), fmt.Sprintf("10.9.%d.2", net)
	metrics := n.ip + ":22002"
	n.address = n.ip + ":22000"
	n.metrics.Store(&metrics)
	shell(`ip netns add %[1]s; ip -n %[1]s link add name out type veth peer name to%[2]d netns router
		ip -n %[1]s link set lo up; ip -n %[1]s addr add %[1]s/24 dev out; ip -n %[1]s link set out up; ip -n %[1]s route add default via 10.9.%[2]d.1
		ip -n router addr add 10.9.%[2]d.1/24 dev to%[2]d; ip -n router link set to%[2]d up`, n.ip, net)
	n.flags = slices.Concat([]string{role, "--store", w.store, "--metrics", metrics, "--memory", fmt.Sprint(w.Memory)}, w.securityFlags(role), w.logFlags())
	switch role {
	case "receiver":
		id := n.ID
		if w.SameID {
			id = 0
		}
		if n.flags = append(n.flags, "--listen-otlp", n.address, "--id", fmt.Sprint(id)); w.LogSize > 0 {
			n.flags = append(n.flags, "--log-size", fmt.Sprint(w.LogSize))
		}
		go w.probe(n)
	case "collector":
		n.flags = append(n.flags, "--listen", n.address)
	case "assembler":
		if n.flags = append(n.flags, "--listen", n.address, "--config", "/run/etg.toml"); w.Retain > 0 {
			n.flags = append(n.flags, "--retain", fmt.Sprint(w.Retain, "s"))
		}
		if w.RetainSize > 0 {
			n.flags = append(n.flags, "--retain-size", fmt.Sprint(w.RetainSize))
		}
		if w.RetainSampled > 0 {
			n.flags = append(n.flags, "--retain-sampled", fmt.Sprint(w.RetainSampled, "s"))
		}
	}
	w.nodes = append(w.nodes, n)
	return n
}

func (w *World) writeLists() {
	text := ""
	for _, role := range []string{"collector", "assembler"} {
		var addresses []string
		for _, n := range w.all(role) {
			addresses = append(addresses, n.address)
		}
		text += fmt.Sprintf("%ss = %s\n", role, must(json.Marshal(addresses)))
	}
	check(os.WriteFile("/run/etg.new", []byte(text), 0o644))
	check(os.Rename("/run/etg.new", "/run/etg.toml"))
}

// start gives the node a disk of its own, which is empty or old. Like a supervisor, it restarts a node that exits, except on code 3.
func (w *World) start(n *Node) {
	own := "/run/disk-" + n.ip
	if w.OldDisks {
		shell("test -d %[1]s.old || test ! -d %[1]s || mv %[1]s %[1]s.old", own)
	}
	check(os.RemoveAll(own))
	check(os.MkdirAll(own, 0o755))
	if w.OldDisks {
		shell("test ! -d %[1]s.old || cp -a %[1]s.old/. %[1]s", own)
	}
	program := w.releaseOf(n)
	command := exec.Command("nsenter", append([]string{"--net=/run/netns/" + n.ip, program}, n.flags...)...)
	command.Env, command.Dir = append(os.Environ(), "TMPDIR="+own, "HOME="+own), own
	command.Stdout, command.Stderr = w.log(n.Name), w.log(n.Name)
	startedAt, exited := now(), make(chan int, 1)
	check(command.Start())
	n.exited, n.started, n.program = exited, time.Now(), program
	n.ending.Store(false)
	n.pid.Store(int64(command.Process.Pid))
	go func() {
		command.Wait()
		n.pid.Store(0)
		code, expected := command.ProcessState.ExitCode(), n.ending.Load()
		if exited <- code; expected {
			return
		}
		// A node may refuse to start while its store is away.
		if code == 1 && now() < startedAt+60 && w.storeWasAway(startedAt-1) && w.storeWasAway(now()-30) {
			w.say("%s could not start: %s", n.Name, w.lastWords(n.Name))
		} else if n.Role != "receiver" && w.isOutdated(program, w.lastWords(n.Name)) {
			w.say("%s has exited, as the store's version has risen", n.Name)
		} else {
			w.incident("R18", fmt.Sprintf("one %s ended by itself (%v)", n.Role, command.ProcessState), w.lastWords(n.Name))
		}
		if time.Sleep(time.Second); code != 3 && !n.ending.Load() && n.pid.Load() == 0 {
			w.start(n)
		}
	}()
}

func (w *World) startUp() {
	flags := slices.Concat([]string{"up"}, w.Up, w.settingFlags())
	for _, n := range w.all("receiver") {
		flags = append(flags, "--listen-otlp", n.address)
	}
	if w.LogSize > 0 {
		flags = append(flags, "--log-size", fmt.Sprint(w.LogSize))
	}
	if w.RetainSize > 0 {
		flags = append(flags, "--retain-size", fmt.Sprint(w.RetainSize))
	}
	if w.Bucket || w.Receivers > 1 {
		flags = append(flags, "--store", w.store, "--run-dir", w.disk+"/etg-data/run")
	} else {
		flags = append(flags, "--page", "127.0.0.1:22686")
	}
	command := exec.Command(w.program, flags...)
	command.Dir, command.Stdout, command.Stderr, command.SysProcAttr = w.disk, w.log("up"), w.log("up"), &syscall.SysProcAttr{Setpgid: true}
	check(command.Start())
	w.up = command
	w.learnNodes()
}

// learnNodes follows the nodes.json of `etg up`.
func (w *World) learnNodes() {
	var listed []struct {
		Role, Addr, Metrics string
		ID                  int
		Pid                 int64
		Argv                []string
	}
	text, _ := os.ReadFile(w.disk + "/etg-data/run/nodes.json")
	json.Unmarshal(text, &listed)
	w.layout.Lock()
	defer w.layout.Unlock()
	for _, it := range listed {
		name := fmt.Sprint(it.Role, "-", it.ID)
		at := slices.IndexFunc(w.nodes, func(n *Node) bool { return n.Name == name })
		if it.Role == "query" {
			continue
		} else if at < 0 {
			at, w.nodes = len(w.nodes), append(w.nodes, &Node{Name: name, Role: it.Role, ID: it.ID})
		}
		if n := w.nodes[at]; n.pid.Swap(it.Pid) != it.Pid {
			if n.flags = it.Argv; n.Role != "receiver" {
				n.address = it.Addr
			}
			n.metrics.Store(&it.Metrics)
		}
	}
}

func (w *World) measure(n *Node) {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", n.pid.Load()))
	peak := Peak{Node: n.Name, Budget: 512e6}
	if _, rest, found := strings.Cut(string(text), "VmHWM:"); found {
		fmt.Sscan(rest, &peak.Bytes)
	}
	w.layout.Lock()
	defer w.layout.Unlock()
	if at := slices.Index(n.flags, "--memory"); at >= 0 {
		fmt.Sscan(n.flags[at+1], &peak.Budget)
	}
	if peak.Bytes *= 1024; peak.Bytes > w.peaks[n.Name].Bytes {
		w.peaks[n.Name] = peak
	}
}

// sizes gives those of the store's objects whose names contain the text, in blocks of 4 KiB.
func (w *World) sizes(text string) (sum, largest int64) {
	count := func(name string, size int64) {
		if size = (size + 4095) &^ 4095; strings.Contains(name, text) {
			sum, largest = sum+size, max(largest, size)
		}
	}
	if w.bucket != nil {
		w.bucket.Lock()
		for name, o := range w.bucket.objects {
			count(name, int64(o.Size))
		}
		w.bucket.Unlock()
	}
	// Files that are gone after the walk are left out, so the sum is never more than there was at one moment.
	var names []string
	filepath.WalkDir(w.disk, func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && strings.Contains(name, text) {
			names = append(names, name)
		}
		return nil
	})
	for _, name := range names {
		if info, err := os.Stat(name); err == nil {
			count(name, info.Size())
		}
	}
	return sum, largest
}

func (w *World) watchNodes() {
	for round := 0; ; round++ {
		if w.Up != nil {
			w.learnNodes()
		}
		for _, n := range w.all("") {
			w.measure(n)
		}
		if w.LogSize > 0 && round%8 == 0 {
			sum, largest := w.sizes("/segments/")
			w.note(func(r *Record) {
				r.LogSizes = append(r.LogSizes, LogSize{now(), sum, largest, max(w.LogSize, w.room.Load())})
			})
		}
		time.Sleep(250 * time.Millisecond)
	}
}

func (w *World) watchStalls() {
	for {
		before := now()
		if time.Sleep(20 * time.Millisecond); now() > before+0.15 {
			w.note(func(r *Record) { r.Stalls = append(r.Stalls, [2]float64{before, now()}) })
		}
	}
}

// settle waits until every span of every failing trace has been printed, or until nothing has happened for longer than any hold.
func (w *World) settle() {
	for w.unanswered.Load() > 0 {
		time.Sleep(time.Second)
	}
	for previous, since := -1, now(); now() < since+w.Hold+15+caughtUp; time.Sleep(time.Second) {
		open, absent := 0, 0
		w.note(func(r *Record) {
			seen, out := map[uint64]bool{}, map[ID]bool{}
			for _, o := range slices.Concat(r.Followed, r.FollowedLate, r.Sampled) {
				for _, sum := range o.Sums {
					seen[sum], out[o.ID] = true, true
				}
			}
			for _, t := range r.Traces {
				if !t.mayBeAbsent() && !out[t.ID] {
					absent++
				}
				if !t.mayBeAbsent() && slices.ContainsFunc(t.Spans, func(s Span) bool { return !seen[s.Sum] }) {
					open++
				}
			}
		})
		if open != previous {
			previous, since = open, now()
		}
		if s := w.latest.Load(); absent == 0 && s.Counts.Arriving == 0 && s.Verdict.Condition == "flowing" && (open == 0 && now() > since+4 || now() > since+15) {
			return
		}
	}
}

func play(program string, s Scenario, seed uint64, folder string) int {
	w := &World{Scenario: s, program: program, folder: folder, random: rand.New(rand.NewPCG(digest([]byte(s.Name)), seed)),
		cuts: map[[2]string]int{}, peaks: map[string]Peak{}, logs: map[string]*os.File{},
		record: &Record{Scenario: s.Name, Seed: seed, Setup: s.Setup, Thresholds: map[uint64]string{}, Settings: []Settings{{Reach: s.Reach, Lookback: s.Lookback, Hold: s.Hold}}}}
	r := w.record
	go w.watchNodes()
	w.build()
	w.note(func(r *Record) {
		began, r.LogSizes = time.Now(), nil
		for i := range r.Probes {
			r.Probes[i].At = 0
		}
	})
	w.traffic = newGenerator(w)
	go w.watchStalls()
	go w.watchStatus()
	if (w.LogSize > 0 || w.Cramped) && !w.Unattended {
		go w.operate()
	}
	if w.Forwards {
		go w.forward()
	}
	if w.Counts {
		go w.watchMetrics()
	}
	if w.Page {
		go w.servePage()
		go w.watchPage()
	}
	if w.Samples {
		go w.follow("sampled-follower", &r.Sampled, "--class", "sampled")
		go w.follow("sampled-late-follower", &r.SampledLate, "--class", "sampled", "--late")
	}
	if w.Mix["unkept"] > 0 {
		go w.lookUpUnkept()
	}
	go w.follow("follower", &r.Followed)
	go w.follow("late-follower", &r.FollowedLate, "--late")
	for _, ask := range []func(){w.show, w.resume, func() { w.readAnew(false) }} {
		go func() {
			for time.Sleep(25 * time.Second); !w.closing.Load(); time.Sleep(seconds(max(25, now()/3))) {
				ask()
			}
		}()
	}
	w.meanwhile(func() { s.Script(w) })
	w.traffic.run()
	w.faults.Wait()
	w.settle()
	if w.Forwards {
		w.awaitExport()
	}
	if w.Counts {
		w.awaitMetrics()
	}
	if w.Page {
		w.surveyPage()
	}
	w.operating.Lock()

	w.closing.Store(true)
	final := w.status()
	if w.bucket != nil {
		w.slowBucket(0)
	}
	w.readAnew(true)
	w.resume()
	r.Verified, r.VerifyCode = w.verify()
	late, _, err := w.cat("--late")
	if err != nil {
		w.incident("R9", "`etg cat --late` failed", err.Error())
	}
	if w.Samples {
		w.readSampled()
	}
	parts, _ := w.sizes(".pa")
	if os.Getenv("KEEP_STORE") != "" {
		shell("cp -a %s %s/kept || true", w.disk, w.folder)
	}
	followed := must(os.ReadFile(w.log("follower").Name()))
	w.layout.Lock()
	w.Lock()
	r.Statuses, r.Late, r.PartBytes, r.FollowedMarks, r.End = append(r.Statuses, final), late, parts, marksIn(followed), now()
	for _, peak := range w.peaks {
		r.Peaks = append(r.Peaks, peak)
	}
	logs, _ := filepath.Glob(folder + "/*.log")
	for _, name := range logs {
		if _, rest, found := strings.Cut(string(must(os.ReadFile(name))), "panicked"); found {
			r.Incidents = append(r.Incidents, Finding{"R18", "a panic", fmt.Sprintf("%s: %.300s", filepath.Base(name), rest)})
		}
	}
	r.save(folder + "/record.gz")
	return conclude(r)
}
