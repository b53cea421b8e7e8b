package main

// Made-up services with uneven load. Each instance exports as an SDK does: at 512 spans, or every 5 s.

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

var le = binary.LittleEndian

const (
	internal, server, client, producer, consumer = 1, 2, 3, 4, 5
	ticksPerSecond                               = 100
	schema                                       = "https://opentelemetry.io/schemas/1.26.0"
	rule                                         = "app.risk>=90"
	silentPeer                                   = "bank.example"
	edge                                         = 15 // the service that outside callers reach
)

// Mix gives the weight of each shape of failing trace. Shapes are made in (*draft).shape.
type Mix map[string]int

var usualMix = Mix{"ordinary": 60, "slow leaf": 4, "timeout": 10, "late root": 4, "message": 4, "late error": 6, "long, early error": 2, "long, late error": 2, "surprise": 2, "second error": 2, "no callee": 1}

// lasts says for how long a shape goes on. None is begun that would keep the run waiting long after its end.
var lasts = map[string]float64{"late error": 30, "long, early error": 45, "long, late error": 80, "surprise": 25, "second error": 25, "no callee": 60, "delivered late": 60, "end of hold": 40, "end of lookback": 40, "end of lookback, after": 40, "very late error": 200, "older than lookback": 50}

// afterCrash says what a shape becomes once a peer or a caller that had crashed is back.
var afterCrash = map[string]string{"no callee": "slow callee", "killed caller": "slow caller"}

var jobs = map[string]struct {
	seconds float64
	spans   int
}{"long job": {85, 85}, "large job": {25, 20_000}, "endless job": {230, 230}, "huge job": {40, 280_000}}

func field(to []byte, number int, data []byte) []byte {
	return append(binary.AppendUvarint(binary.AppendUvarint(to, uint64(number<<3|2)), uint64(len(data))), data...)
}

func attributes(number int, pairs ...any) (out []byte) {
	for i := 0; i < len(pairs); i += 2 {
		var value []byte
		if text, is := pairs[i+1].(string); is {
			value = field(nil, 1, []byte(text))
		} else {
			value = binary.AppendUvarint([]byte{0x18}, uint64(pairs[i+1].(int)))
		}
		out = field(out, number, field(field(nil, 1, []byte(pairs[i].(string))), 2, value))
	}
	return out
}

// noise is text that hardly compresses.
func noise(length int) string {
	raw := make([]byte, length*3/4)
	rand.NewChaCha8([32]byte{}).Read(raw)
	return base64Raw.EncodeToString(raw)
}

func digest(pieces ...[]byte) uint64 {
	hash := sha256.New()
	for _, it := range pieces {
		hash.Write(le.AppendUint32(nil, uint32(len(it))))
		hash.Write(it)
	}
	return le.Uint64(hash.Sum(nil))
}

var (
	scopes = [2][]byte{field(field(nil, 1, []byte("io.opentelemetry.http")), 2, []byte("2.9.0")), field(nil, 1, []byte("shop.manual"))}
	tagsOf = map[string][]byte{
		"server": attributes(9, "http.request.method", "GET", "http.route", "/api/v2/orders/{id}/items", "http.response.status_code", 200, "url.scheme", "https", "server.port", 8443,
			"user_agent.original", "Mozilla/5.0 (X11; Linux x86_64) Firefox/133.0", "network.protocol.version", "1.1"),
		"call":     attributes(9, "http.request.method", "GET", "server.address", "orders.shop.svc.cluster.local", "server.port", 8443, "http.response.status_code", 200),
		"timeout":  attributes(9, "rpc.system", "grpc", "rpc.service", "shop.Stock", "server.address", "stock.shop.svc", "rpc.grpc.status_code", 4),
		"stock":    attributes(9, "rpc.system", "grpc", "rpc.service", "shop.Stock", "server.address", "stock.shop.svc", "rpc.grpc.status_code", 0),
		"short":    attributes(9, "http.request.method", "GET", "server.address", "stock.shop.svc", "error.type", "java.net.SocketTimeoutException"),
		"silent":   attributes(9, "http.request.method", "POST", "server.address", silentPeer, "error.type", "timeout"),
		"query":    attributes(9, "db.system", "postgresql", "db.statement", "SELECT id, seat, price FROM tickets WHERE event = $1 AND state = 'free'"),
		"message":  attributes(9, "messaging.system", "kafka", "messaging.destination.name", "orders"),
		"internal": attributes(9, "thread.name", "http-nio-8443-exec-17", "code.function", "reserve"),
		"public":   attributes(9, "http.request.method", "GET", "http.route", "/public"),
		"topic":    attributes(9, "messaging.system", "kafka", "messaging.destination.name", "sales"),
		"mail":     attributes(9, "messaging.system", "kafka", "messaging.destination.name", "sales", "messaging.consumer.group.name", "mail"),
		"billing":  attributes(9, "messaging.system", "kafka", "messaging.destination.name", "sales", "messaging.consumer.group.name", "billing"),
		"bulky":    attributes(9, "http.request.body", strings.Repeat("x", 3<<20)),
		"noise":    attributes(9, "http.request.body", noise(3<<20)),
		"risky":    attributes(9, "app.risk", 95),
		"probe":    attributes(9, "app.caller", "probe"),
		"free":     attributes(9, "app.tier", "free"),
	}
	idKey = field(nil, 1, []byte("request.id"))
)

type pending struct {
	bytes    []byte
	instance *instance
	scope    int
	trace    *Trace // nil if it is healthy
	index    int
	alone    bool   // exported at once, in a request of its own
	series   string // with --span-metrics
	millis   float64
}

type generator struct {
	*World
	random   *rand.Rand
	services [][]*instance
	wheel    map[int][]pending
	shapes   []string
}

// A draft is a trace in the making. Its times are seconds since the run's start.
type draft struct {
	*generator
	Trace
	made  []made
	alone bool
}

type made struct {
	id       uint64
	kind     int
	tags     string
	instance *instance
	alone    bool
	behind   float64
}

func newGenerator(w *World) *generator {
	g := &generator{World: w, random: rand.New(rand.NewPCG(w.record.Seed, digest([]byte(w.Name)))), wheel: map[int][]pending{}}
	for service := range 16 {
		var instances []*instance
		for n := range 1 + 2/(1+service/3) {
			resource := attributes(1, "service.name", fmt.Sprint("service-", service), "host.name", fmt.Sprintf("pod-%d-%d", service, n), "telemetry.sdk.language", "java", "process.pid", 1+n)
			it := &instance{service: service, resource: resource, skew: g.random.Float64()*0.1 - 0.05, timer: g.random.Float64() * 5, grpc: g.random.IntN(3) > 0, gzip: g.random.IntN(4) > 0, place: g.random.IntN(1000)}
			it.grpc = it.grpc || w.OneSender
			instances, w.instances = append(instances, it), append(w.instances, it)
		}
		g.services = append(g.services, instances)
	}
	for shape, weight := range w.Mix {
		g.shapes = append(g.shapes, slices.Repeat([]string{shape}, weight)...)
	}
	slices.Sort(g.shapes)
	return g
}

func (g *generator) anyInstance() *instance {
	instances := g.services[int(math.Pow(g.random.Float64(), 2.5)*float64(len(g.services)))]
	return instances[g.random.IntN(len(instances))]
}

func (d *draft) add(parent int, at *instance, kind int, tags string, start, end float64) int {
	d.Spans = append(d.Spans, Span{Start: start, End: end, Parent: parent, Request: -1, Replied: tags == "call"})
	d.made = append(d.made, made{d.random.Uint64() | 1, kind, tags, at, d.alone, 0})
	return len(d.Spans) - 1
}

// serve adds a server span and the work under it, and returns the server span's index.
func (d *draft) serve(parent int, start, end float64, depth int) int {
	at := d.anyInstance()
	top := d.add(parent, at, server, "server", start, end)
	d.work(top, start, end, depth)
	return top
}

func (d *draft) work(under int, start, end float64, depth int) {
	at := d.made[under].instance
	for range 1 + d.random.IntN(3) {
		from := start + d.random.Float64()*(end-start)/2
		to := from + d.random.Float64()*(end-from)
		switch choice := d.random.IntN(4); {
		case choice < 2 && depth > 0:
			d.serve(d.add(under, at, client, "call", from, to), from+(to-from)/10, to-(to-from)/10, depth-1)
		case choice%2 == 0:
			d.add(under, at, client, "query", from, to)
		default:
			d.add(under, at, internal, "internal", from, to)
		}
	}
}

func (d *draft) fail(index int) int { d.Spans[index].Error = true; return index }

func (d *draft) giveUp(root int, start, end float64) int {
	call := d.fail(d.add(root, d.made[root].instance, client, "timeout", start, end))
	d.Spans[call].Awaits = true
	return call
}

// calledEndpoint makes a failing request to the edge service. Its caller is killed before it sends its spans, or else sends them 11 s late.
func (d *draft) calledEndpoint(t, end float64) {
	call := -1
	if d.Shape == "slow caller" {
		root := d.add(-1, d.services[0][0], server, "server", t, end+11)
		call = d.add(root, d.services[0][0], client, "call", t, end+11)
	}
	d.Spans[d.fail(d.add(call, d.services[edge][0], server, "public", t, end))].Orphan = call < 0
}

func (d *draft) shape(t float64) {
	end := t + 0.02 + 0.3*d.random.Float64()*d.random.Float64()
	d.alone = d.Shape == "slow leaf" || d.Shape == "sampled, slow" || strings.HasPrefix(d.Shape, "end of") || d.Shape == "canary" || d.Shape == "bulky"
	if d.Shape == "canary" {
		d.fail(d.add(-1, d.anyInstance(), server, "server", t-0.01, t))
		return
	}
	if d.Shape == "ballast" { // healthy, and large enough for a receiver to overlap its writes
		d.alone = true
		d.add(-1, d.instances[d.random.IntN(len(d.instances))], internal, "noise", t+0.9, t+1+0.3*d.random.Float64())
		return
	}
	if d.Shape == "late producer" {
		root := d.add(-1, d.anyInstance(), server, "server", t, end+15)
		d.fail(d.add(d.add(root, d.made[root].instance, producer, "message", t, end+15), d.anyInstance(), consumer, "message", t, end))
		return
	}
	if strings.HasSuffix(d.Shape, " caller") && d.Shape != "outside caller" {
		d.calledEndpoint(t, end)
		return
	}
	if d.Shape == "late server parent" { // a caller whose exporter is behind, or that streams for longer than its callee
		root := d.add(-1, d.anyInstance(), server, "server", t, end+15)
		d.fail(d.serve(d.add(root, d.made[root].instance, client, "call", t, end+15), t, end, 1))
		return
	}
	depth := 3
	if d.alone {
		depth = 0
	}
	root := d.serve(-1, t, end, depth)
	at := d.made[root].instance
	switch d.Shape {
	case "healthy":
		if d.Familiar && d.random.IntN(4) == 0 {
			d.add(d.add(root, at, client, "stock", t, end), d.anyInstance(), server, "server", t, end)
			d.add(d.add(root, at, client, "call", t, end), d.services[edge][0], server, "public", t, end)
		}
	case "ordinary":
		for i := d.random.IntN(len(d.Spans)); i >= 0; i = d.Spans[i].Parent {
			if d.fail(i); d.random.IntN(2) == 0 {
				break
			}
		}
	case "by rule":
		d.Spans[d.add(root, at, internal, "risky", t, end)].ByRule = true
	case "sampled":
		d.add(root, d.anyInstance(), internal, "risky", t, end)
	case "sampled, slow": // no single span is long
		d.add(root, d.anyInstance(), internal, "internal", end+2.9, end+3)
	case "sampled, then failing":
		d.add(root, at, internal, "risky", t, end)
		later := end + 5 + 15*d.random.Float64()
		d.fail(d.add(root, at, internal, "internal", later-0.1, later))
	case "unkept": // healthy, but recorded
	case "rare failure":
		d.fail(d.add(root, d.services[edge][0], internal, "rare", t, end))
	case "by chance", "by chance, then failing":
		d.add(root, d.anyInstance(), internal, "free", t, end)
		if later := end + 5 + 15*d.random.Float64(); d.Shape != "by chance" {
			d.fail(d.add(root, at, internal, "internal", later-0.1, later))
		}
	case "dropped, healthy":
		d.add(root, at, internal, "risky", t, end)
		d.add(root, d.anyInstance(), internal, "probe", t, end)
	case "dropped", "dropped, second error":
		d.add(d.fail(root), d.anyInstance(), internal, "probe", t, end)
		if d.Shape != "dropped" {
			d.Spans[d.fail(d.add(root, at, internal, "internal", end+19.9, end+20))].Surprise = true
		}
	case "slow leaf": // the callee's SDK takes its full 5 s
		d.fail(root)
		d.add(d.add(root, at, client, "call", t, end), d.anyInstance(), server, "server", t, end+5)
	case "timeout":
		d.serve(d.giveUp(root, t, end), t+0.001, end+15, 0)
		for i := len(d.Spans) - 1; d.made[i].kind != server; i-- {
			d.Spans[i].End = end + 14.9
		}
	case "slow callee":
		d.add(d.giveUp(root, t, end), d.anyInstance(), server, "server", t, end+11)
	case "short timeout":
		call := d.giveUp(root, end-0.02, end)
		d.made[call].tags = "short"
		d.add(call, d.anyInstance(), server, "server", end-0.019, end+15)
	case "end of hold":
		d.add(d.giveUp(root, t, end), d.anyInstance(), server, "server", t, end+d.Hold-0.4-2*d.random.Float64()*d.random.Float64())
	case "end of reach":
		d.fail(root)
		d.add(d.add(root, at, client, "call", t, end), d.anyInstance(), server, "server", t, end+d.Reach-0.4-0.4*d.random.Float64())
	case "end of lookback":
		later := end + d.Lookback - 1 - 2*d.random.Float64()
		d.fail(d.add(root, at, internal, "internal", later-0.1, later))
	case "end of lookback, after":
		d.fail(root)
		later := end + d.Lookback - 1 - 2*d.random.Float64()
		d.Spans[d.add(root, at, internal, "internal", later-0.1, later)].Surprise = true
	case "delivered late": // its exporter is over a lookback behind
		d.fail(root)
		late := d.add(root, d.anyInstance(), internal, "internal", t, end)
		d.Spans[late].Surprise, d.made[late].behind = true, d.Lookback+35
	case "no callee":
		d.giveUp(root, t, end)
	case "outside caller":
		d.made[root].instance, d.made[root].tags, d.Spans[root].Outside = d.services[edge][0], "public", true
		d.fail(root)
	case "silent peer":
		d.fail(d.add(root, at, client, "silent", t, end))
	case "late root":
		d.Spans[root].End += 20
		d.fail(d.add(root, at, internal, "internal", t, end))
	case "message":
		d.fail(root)
		sent, later := d.add(root, at, producer, "message", t, end), end+8+12*d.random.Float64()
		d.Spans[sent].Awaits = true
		d.work(d.add(sent, d.anyInstance(), consumer, "message", later, later+0.1), later, later+0.1, 1)
	case "two groups": // after 25 s in which both are prompt, the second is sometimes slow
		d.fail(root)
		sent, later := d.add(root, at, producer, "topic", t, end), end
		if t > 25 && d.random.IntN(5) == 0 {
			later += 15
		}
		d.Spans[sent].Awaits, d.Spans[sent].Groups = true, 2
		d.add(sent, d.services[3][0], consumer, "mail", end, end+0.1)
		d.add(sent, d.services[4][0], consumer, "billing", later, later+0.1)
	case "bulky":
		d.fail(root)
		d.add(root, d.instances[d.random.IntN(len(d.instances))], internal, "bulky", t, t+3+0.05*d.random.Float64())
	case "long job", "large job", "endless job", "huge job": // all but the last handle an error at once, and run on
		job := jobs[d.Shape]
		d.Spans[root].End, d.Grows = end+job.seconds, true
		for n := range job.spans {
			done := end + job.seconds*float64(n)/float64(job.spans)
			d.add(root, at, internal, "internal", done-0.001, done)
		}
		if d.Shape == "huge job" {
			d.fail(root)
		} else {
			d.fail(d.add(root, at, internal, "internal", t, end))
		}
	case "late error":
		d.fail(d.add(root, at, internal, "internal", end+29.9, end+30))
	case "older than lookback": // a job queues a message, whose consumer fails. Each takes 70% of the lookback
		half := 0.7 * d.Lookback
		d.Spans[root].End += half
		sent := d.add(root, at, producer, "message", end+half-0.1, end+half)
		d.fail(d.add(sent, d.anyInstance(), consumer, "message", end+half, end+2*half))
	case "very late error":
		d.fail(d.add(root, at, internal, "internal", end+199.9, end+200))
	case "long, early error", "long, late error":
		length := lasts[d.Shape]
		d.Spans[root].End, d.Grows = d.Spans[root].End+length, true
		for step := 3.0; step < length; step += 3 {
			d.add(root, at, internal, "internal", t+step-0.1, t+step)
		}
		if d.Shape == "long, early error" {
			d.fail(d.add(root, at, internal, "internal", t, end))
		} else {
			d.fail(root)
		}
	case "surprise", "second error":
		d.fail(root)
		late := d.add(root, at, internal, "internal", end+19.9, end+20)
		d.Spans[late].Surprise, d.Spans[late].Error = true, d.Shape == "second error"
	default:
		check(fmt.Errorf("no shape is called %s", d.Shape))
	}
}

// begin makes a trace and records it.
func (g *generator) begin(shape string, t float64) (spans []pending, ticks []int) {
	spans, ticks = g.compose(shape, t)
	g.keep(spans)
	return spans, ticks
}

func (g *generator) keep(spans []pending) {
	if g.record.Spans += len(spans); spans[0].trace != nil {
		g.record.Traces = append(g.record.Traces, spans[0].trace)
	}
}

// compose returns the spans of a new trace, each with the tick at which it ends.
func (g *generator) compose(shape string, t float64) (spans []pending, ticks []int) {
	d := &draft{generator: g, Trace: Trace{Shape: shape}}
	le.PutUint64(d.ID[:], g.random.Uint64())
	le.PutUint64(d.ID[8:], g.random.Uint64())
	d.shape(t)
	var kept *Trace
	if shape != "healthy" && shape != "ballast" {
		kept = &Trace{d.ID, shape, d.Spans, d.Grows}
	}
	for i, s := range d.Spans {
		m := d.made[i]
		nanos := func(at float64) uint64 { return uint64(began.UnixNano() + int64((at+m.instance.skew)*1e9)) }
		b := field(field(make([]byte, 0, 448), 1, d.ID[:]), 2, le.AppendUint64(nil, m.id))
		if s.Parent >= 0 {
			b = field(b, 4, le.AppendUint64(nil, d.made[s.Parent].id))
		} else if s.Outside || s.Orphan {
			b = field(b, 4, le.AppendUint64(nil, m.id-1))
		}
		b = append(field(b, 5, []byte(m.tags)), 0x30, byte(m.kind), 0x39)
		b = append(le.AppendUint64(append(le.AppendUint64(b, nanos(s.Start)), 0x41), nanos(s.End)), tagsOf[m.tags]...)
		b = field(b, 9, field(slices.Clone(idKey), 2, field(nil, 1, fmt.Appendf(nil, "%016x", g.random.Uint64()))))
		if s.Error {
			b = field(b, 15, append(field(nil, 2, []byte("it failed: \xc3\xa9|&\n")), 0x18, 2))
		}
		if m.id&0xf0 == 0 {
			b = field(b, 99, []byte("a field of a future version"))
		}
		scope := m.kind % 2
		if kept != nil {
			kept.Spans[i].Sum = digest(m.instance.resource, []byte(schema), scopes[scope], b)
			kept.Spans[i].ID, kept.Spans[i].Service = bits.ReverseBytes64(m.id), m.instance.service
		}
		tick := int(math.Ceil((s.End + m.behind) * ticksPerSecond))
		if m.alone && s.End < t+1 { // such spans end together
			tick = int(math.Ceil(d.Spans[0].End * ticksPerSecond))
		}
		series, millis := "", float64(max(0, int64(nanos(s.End)-nanos(s.Start))))/1e6
		if g.Counts {
			series = seriesOf(m.instance.service, m.tags, m.kind, s.Error)
		}
		spans, ticks = append(spans, pending{b, m.instance, scope, kept, i, m.alone, series, millis}), append(ticks, tick)
	}
	return spans, ticks
}

func (g *generator) export(at *instance, batch []pending, due float64) {
	var byScope [2][]byte
	request := &Request{Due: due, Spans: len(batch), Tallies: Tallies{}}
	for _, it := range batch {
		if g.Counts {
			request.Tallies.count(it.series, it.millis)
		}
		if byScope[it.scope] = field(byScope[it.scope], 2, it.bytes); it.trace != nil {
			it.trace.Spans[it.index].Request = len(g.record.Requests)
		}
	}
	g.record.Requests = append(g.record.Requests, request)
	body := field(nil, 1, at.resource)
	for scope, spans := range byScope {
		if spans != nil {
			body = field(body, 2, append(field(nil, 1, scopes[scope]), spans...))
		}
	}
	body = field(nil, 1, field(body, 3, []byte(schema)))
	g.send(at, request, body, 0)
	if g.random.Float64() < g.Copies { // as if its acknowledgement had been lost
		again := &Request{Due: due + min(g.CopyAfter, max(1, g.Seconds+20-due))*g.random.Float64(), Spans: len(batch)}
		request.Copy, g.record.Requests = len(g.record.Requests), append(g.record.Requests, again)
		g.send(g.anyInstance(), again, body, again.Due-due)
	}
}

// canary sends a failing trace of one span at once, and returns its index.
func (g *generator) canary() int {
	g.Lock()
	defer g.Unlock()
	spans, _ := g.begin("canary", now())
	g.export(spans[0].instance, spans, now())
	return len(g.record.Traces) - 1
}

// inject begins so many traces of a shape, beside the usual ones. They are made without the lock, which would hold up the senders.
func inject(shape string, count int) func(*World) {
	return func(w *World) {
		own, t := &generator{World: w, services: w.traffic.services, random: rand.New(rand.NewPCG(uint64(w.dice(1<<62)), 0))}, now()
		for range count {
			spans, ticks := own.compose(shape, t)
			w.Lock()
			w.traffic.keep(spans)
			soonest := int(now()*ticksPerSecond) + 1
			for i, it := range spans {
				tick := max(soonest, ticks[i])
				w.traffic.wheel[tick] = append(w.traffic.wheel[tick], it)
			}
			w.Unlock()
		}
	}
}

func (g *generator) run() {
	credit := 0.0
	for tick := 0; ; tick++ {
		t := float64(tick) / ticksPerSecond
		time.Sleep(seconds(t - now()))
		g.Lock()
		oneIn, rate := g.OneIn, g.Rate*(1+0.4*math.Sin(t/7))
		if t >= g.Burst[0] && t < g.Burst[1] {
			oneIn, rate = 5, rate*max(1, g.Surge)
		}
		if t < g.Seconds && now() < t+1 {
			credit += rate / ticksPerSecond
		}
		for credit > 0 {
			shape := "healthy"
			if g.random.IntN(oneIn) == 0 {
				if shape = g.shapes[g.random.IntN(len(g.shapes))]; t+lasts[shape] > g.Seconds+20 {
					shape = "ordinary"
				} else if later := afterCrash[shape]; g.Crash > 0 && t > g.Crash && later != "" {
					shape = later
				}
			}
			spans, ticks := g.begin(shape, t)
			for i, it := range spans {
				g.wheel[max(tick, ticks[i])] = append(g.wheel[max(tick, ticks[i])], it)
			}
			credit -= float64(len(spans))
		}
		for _, it := range g.wheel[tick] {
			if at := it.instance; it.alone {
				at.alone = append(at.alone, it)
			} else if at.batch = append(at.batch, it); len(at.batch) == 512 {
				g.export(at, at.batch, t)
				at.batch, at.timer = nil, t+5
			}
		}
		delete(g.wheel, tick)
		idle := t >= g.Seconds && len(g.wheel) == 0
		for _, at := range g.instances {
			if at.alone != nil {
				g.export(at, at.alone, t)
				at.alone = nil
			}
			if t >= at.timer {
				if at.batch != nil {
					g.export(at, at.batch, t)
				}
				at.batch, at.timer = nil, t+5
			}
			idle = idle && at.batch == nil
		}
		g.Unlock()
		if idle {
			return
		}
	}
}
