package main

// A bucket in memory, behind a front that plays its faults. With VERSITYGW set to that program, the front passes requests on to it instead.

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

type listed struct {
	Key          string
	LastModified time.Time
	ETag         string
	Size         int
}

type object struct {
	listed
	data []byte
}

type bucket struct {
	sync.Mutex
	objects map[string]object
	keys    []string // sorted
	backend http.Handler
	gate    sync.RWMutex // locked while it is paused
	delay   float64
	hasTail func() bool
	trouble string // what happens to a share of the requests
	share   float64
	hanging atomic.Int64
	keptIn  string // the folder that gets a copy of each object but the log's segments, and from which none is deleted

	manifestWrites atomic.Int64
}

func (w *World) startBucket() {
	b := &bucket{objects: map[string]object{}, delay: w.Delay}
	b.hasTail = func() bool { return w.Tail && w.release() == w.program } // the previous release is not what is checked
	b.backend = http.HandlerFunc(b.serve)
	if os.Getenv("KEEP_STORE") != "" {
		b.keptIn = w.folder + "/kept-bucket/"
	}
	if program := os.Getenv("VERSITYGW"); program != "" {
		check(os.MkdirAll(w.disk+"/s3/bkt", 0o755))
		check(exec.Command(program, "--access", "test", "--secret", "testsecret", "--port", "127.0.0.1:7071", "--quiet", "posix", w.disk+"/s3").Start())
		proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: "127.0.0.1:7071"})
		proxy.Transport = &http.Transport{MaxIdleConnsPerHost: 256, DisableCompression: true}
		b.backend = proxy
		time.Sleep(2 * time.Second)
	}
	w.bucket = b
	go http.Serve(must(net.Listen("tcp", bucketIP+":7070")), b)
}

func (b *bucket) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.Method == "PUT" && r.URL.Path == "/bkt/etg/manifest" {
		b.manifestWrites.Add(1)
	}
	body, err := io.ReadAll(r.Body)
	if err != nil {
		return
	}
	// A request that has arrived takes effect even if its client has gone.
	gone := r.Context().Done()
	r = r.Clone(background)
	r.Body = io.NopCloser(bytes.NewReader(body))
	b.Lock()
	delay, trouble := b.delay, b.trouble
	if rand.Float64() >= b.share || r.Method != "PUT" && trouble != "errors" || trouble == "refused segments" && !strings.Contains(r.URL.Path, "/segments/") {
		trouble = ""
	}
	b.Unlock()
	if b.hasTail() && delay > 0 {
		delay = longTail(delay)
	}
	time.Sleep(seconds(delay / 2))
	b.gate.RLock()
	b.gate.RUnlock()
	switch trouble {
	case "errors", "refused segments":
		http.Error(w, "<Error><Code>SlowDown</Code></Error>", 503)
		return
	case "late writes":
		time.AfterFunc(seconds(rand.Float64()*8), func() { b.backend.ServeHTTP(httptest.NewRecorder(), r) })
		panic(http.ErrAbortHandler)
	}
	reply := httptest.NewRecorder()
	b.backend.ServeHTTP(reply, r)
	time.Sleep(seconds(delay / 2))
	switch trouble {
	case "lost replies":
		if rand.IntN(2) == 0 {
			panic(http.ErrAbortHandler)
		}
		http.Error(w, "<Error><Code>InternalError</Code></Error>", 500)
		return
	case "no replies ever":
		b.hanging.Add(1)
		<-gone
		b.hanging.Add(-1)
		panic(http.ErrAbortHandler)
	case "no replies":
		for hangs := true; hangs; time.Sleep(100 * time.Millisecond) { // until the fault is over
			b.Lock()
			hangs = b.share > 0
			b.Unlock()
		}
		panic(http.ErrAbortHandler)
	}
	for key, values := range reply.Header() {
		w.Header()[key] = values
	}
	w.WriteHeader(reply.Code)
	w.Write(reply.Body.Bytes())
}

func longTail(usual float64) float64 {
	switch luck := rand.IntN(1000); {
	case luck < 1:
		return usual + 5
	case luck < 11:
		return usual + 1
	case luck < 61:
		return usual * 5
	}
	return usual
}

func (b *bucket) serve(w http.ResponseWriter, r *http.Request) {
	_, key, _ := strings.Cut(r.URL.Path[1:], "/")
	body, _ := io.ReadAll(r.Body)
	b.Lock()
	defer b.Unlock()
	o, exists := b.objects[key]
	switch {
	case key != "" && r.URL.RawQuery != "" || r.Header.Get("X-Amz-Copy-Source") != "" || r.Header.Get("If-Match") != "" && r.Method == "PUT":
		check(fmt.Errorf("the bucket in memory lacks %s %s: set VERSITYGW", r.Method, r.URL))
	case r.Method == "PUT" && exists && r.Header.Get("If-None-Match") == "*":
		http.Error(w, "<Error><Code>PreconditionFailed</Code></Error>", 412)
	case r.Method == "PUT":
		if at, found := slices.BinarySearch(b.keys, key); !found {
			b.keys = slices.Insert(b.keys, at, key)
		}
		b.objects[key] = object{listed{key, time.Now().UTC(), fmt.Sprintf(`"%x"`, digest(body)), len(body)}, bytes.Clone(body)}
		w.Header().Set("ETag", b.objects[key].ETag)
		if b.keptIn != "" && !strings.Contains(key, "/segments/") {
			check(os.MkdirAll(path.Dir(b.keptIn+key), 0o755))
			check(os.WriteFile(b.keptIn+key, body, 0o644))
		}
	case r.Method == "DELETE":
		b.remove(key)
		w.WriteHeader(204)
	case r.Method == "POST":
		var many struct{ Object []struct{ Key string } }
		xml.Unmarshal(body, &many)
		fmt.Fprint(w, "<DeleteResult>")
		for _, it := range many.Object {
			b.remove(it.Key)
			fmt.Fprintf(w, "<Deleted><Key>%s</Key></Deleted>", it.Key)
		}
		fmt.Fprint(w, "</DeleteResult>")
	case key == "":
		b.list(w, r.URL.Query())
	case !exists:
		http.Error(w, "<Error><Code>NoSuchKey</Code></Error>", 404)
	default:
		w.Header().Set("ETag", o.ETag)
		w.Header().Set("Content-Type", "application/octet-stream")
		http.ServeContent(w, r, "", o.LastModified, bytes.NewReader(o.data))
	}
}

func (b *bucket) remove(key string) {
	if at, found := slices.BinarySearch(b.keys, key); found {
		b.keys = slices.Delete(b.keys, at, at+1)
		delete(b.objects, key)
	}
}

func (b *bucket) list(w io.Writer, query url.Values) {
	var page struct {
		XMLName               xml.Name `xml:"ListBucketResult"`
		IsTruncated           bool
		NextContinuationToken string `xml:",omitempty"`
		Contents              []listed
		CommonPrefixes        []struct{ Prefix string }
	}
	prefix, delimiter, most := query.Get("prefix"), query.Get("delimiter"), 1000
	if given, err := strconv.Atoi(query.Get("max-keys")); err == nil {
		most = min(most, given)
	}
	at, _ := slices.BinarySearch(b.keys, max(prefix, query.Get("start-after")+"\x00", query.Get("continuation-token")))
	for at < len(b.keys) && strings.HasPrefix(b.keys[at], prefix) {
		if len(page.Contents)+len(page.CommonPrefixes) == most {
			page.IsTruncated, page.NextContinuationToken = true, b.keys[at]
			break
		}
		if folder, _, deeper := strings.Cut(b.keys[at][len(prefix):], delimiter); delimiter != "" && deeper {
			page.CommonPrefixes = append(page.CommonPrefixes, struct{ Prefix string }{prefix + folder + delimiter})
			at, _ = slices.BinarySearch(b.keys, prefix+folder+delimiter+"\xff")
		} else {
			page.Contents = append(page.Contents, b.objects[b.keys[at]].listed)
			at++
		}
	}
	xml.NewEncoder(w).Encode(page)
}
