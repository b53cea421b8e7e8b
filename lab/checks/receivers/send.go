package main

// Senders do what the documents demand: a try times out after 10 s, and the next goes to a receiver whose /readyz answers.

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

const patience = 300 // seconds, as an OpenTelemetry Collector has

type instance struct {
	resource     []byte
	skew, timer  float64
	grpc, gzip   bool
	place        int
	service      int
	batch, alone []pending
	sync.Mutex
	link *link
}

// A link is an instance's connection. It is kept until a try on it fails, which ends the other tries on it too.
type link struct {
	to        *Node
	since     float64
	secure    bool
	transport *http.Transport
	context   context.Context
	cancel    func()
}

func (w *World) probe(n *Node) {
	client := &http.Client{Timeout: time.Second, Transport: &http.Transport{DisableKeepAlives: true}}
	for ; ; time.Sleep(250 * time.Millisecond) {
		reply, err := client.Get("http://" + *n.metrics.Load() + "/readyz")
		if err == nil {
			reply.Body.Close()
		}
		if ready := err == nil && reply.StatusCode == 200; n.ready.Swap(ready) != ready {
			if w.Lag == 0 {
				n.listed.Store(ready)
			} else {
				time.AfterFunc(seconds(w.Lag), func() { n.listed.Store(ready) })
			}
			w.note(func(r *Record) { r.Probes = append(r.Probes, Probe{now(), n.Name, ready}) })
		}
	}
}

// pick stands for a load balancer. Later receivers get more instances than earlier ones. If none is ready, any is tried.
func (w *World) pick(place int, failed *Node) *Node {
	all := w.all("receiver")
	ready := slices.DeleteFunc(slices.Clone(all), func(n *Node) bool { return !n.listed.Load() })
	if len(ready) > 1 && w.Lag == 0 {
		ready = slices.DeleteFunc(ready, func(n *Node) bool { return n == failed })
	} else if len(ready) == 0 {
		ready = all
	}
	return ready[max(place%len(ready), place/31%len(ready))]
}

func (w *World) connect(at *instance, failed *Node) *link {
	at.Lock()
	defer at.Unlock()
	old := at.link
	if old != nil && old.context.Err() == nil && (!w.failsOver() || old.to.listed.Load()) {
		// Connections are renewed now and then, so that a receiver that is back gets its share again.
		if w.OneSender || now() < old.since+10+float64(at.place%10) || !old.to.ready.Load() {
			return old
		}
		time.AfterFunc(11*time.Second, old.transport.CloseIdleConnections)
	}
	l := &link{to: w.pick(at.place, failed), since: now(), secure: w.TLS, transport: &http.Transport{Protocols: &http.Protocols{}, MaxIdleConnsPerHost: 1}}
	if w.Lag > 0 && !w.failsOver() { // the balancer chooses anew for each connection
		l.transport.DialContext = func(limited context.Context, network, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(limited, network, w.pick(at.place, nil).address)
		}
	}
	l.transport.Protocols.SetHTTP1(!at.grpc)
	if l.transport.TLSClientConfig = w.trust.Clone(); w.TLS {
		l.transport.Protocols.SetHTTP2(at.grpc)
	} else {
		l.transport.Protocols.SetUnencryptedHTTP2(at.grpc)
	}
	l.context, l.cancel = context.WithCancel(background)
	at.link = l
	return l
}

var packers = sync.Pool{New: func() any { return must(gzip.NewWriterLevel(nil, 1)) }}

func pack(body []byte) []byte {
	var packed bytes.Buffer
	packer := packers.Get().(*gzip.Writer)
	defer packers.Put(packer)
	packer.Reset(&packed)
	packer.Write(body)
	packer.Close()
	return packed.Bytes()
}

func (w *World) send(at *instance, request *Request, body []byte, after float64) {
	if w.unanswered.Add(1); w.OneSender {
		at = w.instances[0]
	}
	go func() {
		defer w.unanswered.Add(-1)
		time.Sleep(seconds(after))
		zipped := at.gzip && len(body) < 1<<20 // the bulky ones must take their room
		if zipped {
			body = pack(body)
		}
		w.note(func(*Record) { request.Sent = now() })
		var failed *Node
		for backoff := 5.0; now() < request.Due+patience; backoff = min(30, backoff*1.5) {
			l := w.connect(at, failed)
			try := Try{From: now()}
			var rest float64
			watched, receiver := w.watchConnection(l)
			limited, end := w.limitTry(watched, l)
			try.Status, try.Text, rest = post(limited, l, at, zipped, body)
			end()
			try.To, try.Receiver = now(), receiver().ID
			w.note(func(*Record) {
				if request.Tries = append(request.Tries, try); try.Status == 200 {
					request.Acked = try.To
				}
			})
			if try.Status != 0 && try.Status != 503 {
				return
			}
			if failed = l.to; try.Status == 0 {
				l.cancel()
			} else {
				at.Lock()
				if at.link == l {
					at.link = nil
				}
				at.Unlock()
			}
			time.AfterFunc(time.Second, l.transport.CloseIdleConnections)
			if w.Backoff {
				rest = max(rest, backoff*(0.5+rand.Float64()))
			}
			time.Sleep(seconds(rest))
		}
	}()
}

// watchConnection tells which receiver a try has reached: that of the connection that carried it, or else the one that it dialled.
// A try whose dial has hung for a second stays with that receiver, even if it then takes another's idle connection.
func (w *World) watchConnection(l *link) (context.Context, func() *Node) {
	var dialed, connected atomic.Pointer[Node]
	since := now()
	find := func(address string) *Node {
		w.layout.Lock()
		defer w.layout.Unlock()
		return w.nodes[slices.IndexFunc(w.nodes, func(n *Node) bool { return n.address == address })]
	}
	watched := httptrace.WithClientTrace(l.context, &httptrace.ClientTrace{
		ConnectStart: func(_, address string) { dialed.Store(find(address)) },
		GotConn: func(it httptrace.GotConnInfo) {
			if dialed.Load() == nil || now() < since+1 {
				connected.Store(find(it.Conn.RemoteAddr().String()))
			}
		},
	})
	return watched, func() *Node { return cmp.Or(connected.Load(), dialed.Load(), l.to) }
}

// post returns the status as HTTP would give it, the reply's text, and the time to rest before the next try.
func post(watched context.Context, l *link, at *instance, zipped bool, body []byte) (int, string, float64) {
	path, header := "/v1/traces", http.Header{"Content-Type": {"application/x-protobuf"}}
	encoding, flag := "Content-Encoding", byte(0)
	if zipped {
		flag = 1
	}
	if at.grpc {
		path, header = "/opentelemetry.proto.collector.trace.v1.TraceService/Export", http.Header{"Content-Type": {"application/grpc"}, "Te": {"trailers"}}
		encoding, body = "Grpc-Encoding", append(binary.BigEndian.AppendUint32([]byte{flag}, uint32(len(body))), body...)
	}
	if zipped {
		header.Set(encoding, "gzip")
	}
	limited, cancel := context.WithTimeout(watched, 10*time.Second)
	defer cancel()
	scheme := "http://"
	if l.secure {
		scheme = "https://"
		header.Set("Authorization", "Bearer "+token)
	}
	request := must(http.NewRequestWithContext(limited, "POST", scheme+l.to.address+path, bytes.NewReader(body)))
	request.Header = header
	reply, err := l.transport.RoundTrip(request)
	if err != nil {
		return 0, fmt.Sprintf("%.100s", err), 0.5
	}
	defer reply.Body.Close()
	text, err := io.ReadAll(reply.Body)
	get := func(key string) string { return reply.Header.Get(key) + reply.Trailer.Get(key) }
	rest, _ := strconv.ParseFloat(get("Retry-After"), 64)
	message, _ := url.PathUnescape(get("Grpc-Message"))
	switch {
	case err != nil:
		return 0, fmt.Sprintf("%.100s", err), 0.5
	case reply.StatusCode != 200:
		return reply.StatusCode, fmt.Sprintf("%.200q", text), max(rest, 1)
	case at.grpc && get("Grpc-Status") == "14":
		return 503, message, retryDelay(get("Grpc-Status-Details-Bin"))
	case at.grpc && get("Grpc-Status") != "0":
		return 400, "gRPC " + get("Grpc-Status") + " " + message, 0
	case len(text) > 7:
		return 206, fmt.Sprintf("a partial success: %.200q", text), 0
	}
	return 200, "", 0
}

// retryDelay reads the seconds in a gRPC status with RetryInfo.
func retryDelay(details string) float64 {
	status, _ := base64Raw.DecodeString(details)
	if delay := child(child(child(status, 3), 2), 1); len(delay) > 1 && delay[0] == 8 {
		return float64(delay[1])
	}
	return 1
}
