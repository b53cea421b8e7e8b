package main

// Exporters and the page, which run beside the cluster under a supervisor.

import (
	"os"
	"sync"
	"syscall"
)

type reader struct {
	down       sync.Mutex // locked while it is not to be restarted
	sync.Mutex            // guards what follows
	process    *os.Process
	started    float64
}

func (r *reader) signal(signal syscall.Signal) {
	r.Lock()
	defer r.Unlock()
	if r.process != nil {
		r.process.Signal(signal)
	}
}

func (r *reader) startedAt() float64 {
	r.Lock()
	defer r.Unlock()
	return r.started
}

// stayDown kills it, and lets it start again after the work.
func (r *reader) stayDown(work func()) {
	r.down.Lock()
	defer r.down.Unlock()
	r.signal(syscall.SIGKILL)
	work()
}

// loseReader kills or pauses a reader for a while.
func (w *World) loseReader(r *reader, name string) {
	length := w.between(2, 25)
	if w.dice(2) == 0 {
		w.say("%s is killed for %.1f s", name, length)
		r.stayDown(func() { rest(length) })
		return
	}
	w.say("%s is paused for %.1f s", name, length)
	r.signal(syscall.SIGSTOP)
	rest(length)
	r.signal(syscall.SIGCONT)
}

// keepRunning restarts a command whenever it ends. If it ends by itself while its store is there, that breaks the promise.
func (w *World) keepRunning(r *reader, name, promise string, words func() []string) {
	for ; ; rest(1) {
		r.down.Lock()
		command := w.etg(words()...)
		command.Stdout, command.Stderr = w.log(name), w.log(name)
		r.Lock()
		r.started = now()
		check(command.Start())
		r.process = command.Process
		r.Unlock()
		r.down.Unlock()
		if command.Wait(); command.ProcessState.Exited() && !w.storeWasAway(now()-30) && !w.isOutdated(command.Args[0], w.lastWords(name)) {
			w.incident(promise, name+" ended by itself", w.lastWords(name))
		}
	}
}
